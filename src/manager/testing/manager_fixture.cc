#include "manager/testing/manager_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/records.h"

namespace spindown::manager {
namespace {

Task<> RunNode(Node& node) { EXPECT_TRUE(co_await node.Run()); }

}  // namespace

ManagerFixture::NodeBoot::NodeBoot(ManagerFixture& fixture, NodeId id)
    : process(fixture.world_, GetNodeAddress(id), &fixture.GetStorage(id)),
      metadata(fixture.metadata_, process),
      disks(std::make_unique<SimulatedDisks>(process.runtime(), fixture.config_)),
      node(MakeNode(
          {process.runtime(), metadata, fixture.config_, *disks, id, fixture.racks_[id]})) {
  tasks.Spawn(RunNode(*node));
}

ManagerFixture::ManagerProcess::ManagerProcess(ManagerFixture& fixture, Epoch epoch)
    : process(fixture.world_, GetManagerAddress(epoch)),
      metadata(fixture.metadata_, process),
      server(process.network()),
      host(MakeManagerHost(
          {process.runtime(), metadata, server, fixture.config_, fixture.manager_node_, epoch,
           [] {},
           ResolveDiskProfile(fixture.config_.disk).DescribeDevice().access.GetBreakEvenSize(),
           fixture.replicate_volume_record_, fixture.replicate_volume_state_})) {
  process.runtime().memory.SetTotalSize(fixture.config_.node.memory_size, /*checksum_size=*/0);
}

ManagerFixture::ManagerFixture() {
  spdlog::set_level(spdlog::level::off);
  config_.node.disk_count = 1;
  config_.node.cache_size = 0;
  config_.disk.capacity = 256 * kMiB;
  config_.disk.log_capacity = 32 * kMiB;
  config_.disk.extent_size = kMiB;
  record_ = {.id = kVolume, .name = "volume", .size = 2 * kRunSize};
  record_.runs = {{{0, kRunSize}, {{1, 0}, {2, 0}}}, {{kRunSize, kRunSize}, {{1, 0}, {2, 0}}}};
  directive_.volume = kVolume;
  directive_.log_pairs = {{DiskId{3, 0}, DiskId{4, 0}}, {DiskId{5, 0}, DiskId{6, 0}}};
}

void ManagerFixture::StartCluster() {
  for (NodeId node = 1; node <= kNodeCount; ++node) {
    servers_[node] = {.storage = std::make_unique<VirtualStorage>(world_),
                      .view = {.id = node,
                               .address = GetNodeAddress(node),
                               .log_capacity = config_.disk.log_capacity,
                               .disks = std::vector<DiskView>(config_.node.disk_count)}};
    servers_[node].view.rack = racks_[node];
    StartNode(node);
    if (node > 2) GetDisk(node).Wake();
  }
  world_.RunFor(14s);
  StoreRecord();
  StartManager();
  tasks_.Spawn(RunController());
  WaitUntilServing();
  world_.RunFor(100ms);
}

void ManagerFixture::StartNode(NodeId node) {
  Server& server = servers_.at(node);
  server.boot = std::make_unique<NodeBoot>(*this, node);
  world_.RunFor(200ms);
  // The disk stops after the boot. Once it has been woken, it keeps spinning.
  GetDisk(node).ApplyDirective({0s});
  world_.RunFor(100ms);
  GetDisk(node).ApplyDirective({Duration::max()});
  ++server.view.boot_id;
  if (server.view.power_state != NodePowerState::kOff) {
    server.view.unplanned_boot_id = server.view.boot_id;
  }
  server.view.power_state = NodePowerState::kOn;
}

void ManagerFixture::KillNode(NodeId node, NodePowerState published_state) {
  servers_.at(node).boot.reset();
  servers_.at(node).view.power_state = published_state;
}

void ManagerFixture::RemoveNode(NodeId node) {
  KillNode(node);
  servers_.at(node).view.is_removed = true;
}

uint64_t ManagerFixture::CountAccesses(NodeId node, IoPriority priority) {
  return GetDisk(node).GetStatistics().access_counts[std::to_underlying(priority)];
}

bool ManagerFixture::HasStoredSector(NodeId node, char byte) {
  const SparseContents& contents = GetStorage(node).GetContents("disk00.homes");
  return std::ranges::any_of(contents.ListStoredRanges(), [&](ByteRange range) {
    return contents.Read(range).ToString().contains(std::string(kSectorSize, byte));
  });
}

void ManagerFixture::CorruptSector(NodeId node, char byte, size_t sector_index) {
  VirtualStorage& storage = GetStorage(node);
  const std::string sector(kSectorSize, byte);
  for (const std::string& name : storage.ListFiles()) {
    const Payload contents = storage.GetContents(name).Read({0, 2 * config_.disk.capacity});
    uint64_t offset = 0;
    for (const Segment& segment : contents.segments()) {
      const std::string_view bytes = segment.buffer ? segment.bytes() : "";
      for (size_t position = bytes.find(sector); position != std::string_view::npos;
           position = bytes.find(sector, position + kSectorSize)) {
        if (sector_index-- == 0) return storage.FlipBit(name, offset + position + 100);
      }
      offset += segment.length;
    }
  }
  FAIL() << "node " << node << " stores no such sector";
}

void ManagerFixture::StartManager(std::vector<StreamProgress> open_streams) {
  const Epoch epoch = ++directive_.epoch;
  const EpochRecord record{
      record_.id, epoch, manager_node_, epoch, GetManagerAddress(epoch), std::move(open_streams)};
  const EpochPageRecord page{.epochs = std::vector(record_.id + 1, epoch)};
  ASSERT_TRUE(
      metadata_.Commit({.puts = {{MakeKey<EpochRecord>(record_.id), EncodeRecord(record)},
                                 {MakeKey<EpochPageRecord>(page.id), EncodeRecord(page)}}}));
  managers_.push_back(std::make_unique<ManagerProcess>(*this, epoch));
  PublishViews();
}

void ManagerFixture::FailOver() {
  KillManager();
  StartManager();
  WaitUntilServing();
}

VolumeState ManagerFixture::GetStoredState() {
  return DecodeRecord<VolumeState>(metadata_.Get(MakeKey<VolumeState>(record_.id))).value().record;
}

HomeRecord ManagerFixture::GetStoredHome(NodeId node) {
  const VolumeState state = GetStoredState();
  for (const HomeRecord& home : state.runs[0].homes) {
    if (home.disk.node == node) return home;
  }
  return {.is_readable = false};
}

void ManagerFixture::StoreRecord() {
  directive_.record_revision =
      metadata_.Commit({.puts = {{MakeKey<VolumeRecord>(record_.id), EncodeRecord(record_)}}})
          .value();
}

bool ManagerFixture::WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = GetTime() + timeout;
  while (!condition() && GetTime() < deadline) world_.RunFor(10ms);
  return condition();
}

void ManagerFixture::WaitUntilServing() {
  ASSERT_TRUE(WaitUntil([&] { return GetReport().phase == ManagerPhase::kServing; }))
      << GetReport().blocked_reason;
}

void ManagerFixture::ReclaimEverything() {
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kNone;
  world_.RunFor(config_.manager.commit_interval + 1s);
}

bool ManagerFixture::HasStreamOn(NodeId node) {
  return std::ranges::any_of(GetStoredState().streams, [&](const StreamRecord& stream) {
    return stream.members[0].disk.node == node || stream.members[1].disk.node == node;
  });
}

uint64_t ManagerFixture::CountProbeHits(std::string_view name) {
  const auto entry = world_.probes().hit_counts().find(name);
  return entry == world_.probes().hit_counts().end() ? 0 : entry->second;
}

WriteVolumeRequest ManagerFixture::MakeWrite(ByteRange range, char byte) {
  return {.write_id = next_write_id_++,
          .range = range,
          .data = byte == 0 ? Payload() : Payload::FromBytes(std::string(range.length, byte))};
}

void ManagerFixture::Write(ByteRange range, char byte) {
  const Result<WriteVolumeResponse> written = Call(MakeWrite(range, byte));
  ASSERT_TRUE(written) << written.error().message;
}

std::string ManagerFixture::Read(ByteRange range) {
  const Result<ReadVolumeResponse> response = Call(ReadVolumeRequest{.range = range});
  if (!response) return response.error().message;
  const std::string bytes = response->data.ToString();
  std::string sectors;
  for (size_t offset = 0; offset < bytes.size(); offset += kSectorSize) {
    EXPECT_EQ(bytes.substr(offset, kSectorSize), std::string(kSectorSize, bytes[offset]));
    sectors += bytes[offset] == 0 ? '0' : bytes[offset];
  }
  return sectors;
}

void ManagerFixture::PublishViews() {
  if (!managers_.back()) return;
  ManagerProcess& manager = *managers_.back();
  std::vector<NodeView> views;
  for (auto& [node, server] : servers_) {
    for (uint32_t index = 0; index < server.view.disks.size(); ++index) {
      const DiskState state =
          server.boot ? server.boot->disks->GetDisk(index).GetState() : DiskState::kOff;
      if (server.boot || server.view.power_state != NodePowerState::kOn) {
        GetView(node, index).state = state == DiskState::kActive ? DiskState::kIdle : state;
      }
    }
    views.push_back(server.view);
  }
  if (std::exchange(manager.known_views, views) != views) manager.host->UpdateNodeViews(views);
  manager.host->ApplyDirectives({&directive_, 1});
}

Task<> ManagerFixture::RunController() {
  while (true) {
    co_await world_.clock().SleepFor(50ms);
    PublishViews();
  }
}

}  // namespace spindown::manager

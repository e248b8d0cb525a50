#include "fault_simulation/log_loss_simulation.h"

#include <algorithm>
#include <map>

#include "base/byte_ranges.h"
#include "controller/volumes/snapshot_checks.h"
#include "fault_simulation/retrying_client.h"

namespace spindown::fault_simulation {
namespace {

constexpr VolumeId kVolume = 1;
constexpr uint64_t kMaxWriteSize = 8 * kKiB;
constexpr size_t kMaxModelSnapshotCount = 4;
constexpr uint64_t kMaxStepCount = 24;
constexpr int kLaterWriteCount = 4;
constexpr Duration kReadTimeout = 5min;

class LogLossSimulation {
 public:
  explicit LogLossSimulation(SimulationContext& context) : context_(context) {
    gateways_.emplace_back(cluster_, "gateway:1");
  }

  Task<> Run() {
    const Result<> created = co_await cluster_.CreateVolumes({volume_});
    if (!created) {
      co_return context_.ReportViolation("cannot create a volume: {}", created.error().message);
    }
    for (uint64_t count = 1 + random_.DrawBelow(kMaxStepCount); count > 0; --count) {
      co_await RunStep();
    }
    co_await LoseRecords();
    if (!co_await AcceptLoss()) co_return;
    co_await CheckSnapshots();
    // The preservation for these writes must not build on a lost record.
    for (int count = 0; count < kLaterWriteCount; ++count) co_await WriteRange();
    (co_await cluster_.WaitForLeader())->SetReclaimAll(true);
    co_await context_.clock.SleepFor(DrawDuration(random_, 1s, 2min));
    cluster_.SetMainsPower(false);
    cluster_.SetMainsPower(true);
    co_await CheckSnapshots();
  }

 private:
  Task<> RunStep() {
    Leader* const leader = co_await cluster_.WaitForLeader();
    if (random_.DrawBernoulli(0.6)) {
      co_await WriteRange();
    } else if (random_.DrawBernoulli(0.3)) {
      leader->SetReclaimAll(random_.DrawBernoulli(0.7));
    } else if (snapshots_.size() > random_.DrawBelow(2 * kMaxModelSnapshotCount)) {
      const auto snapshot = snapshots_.extract(std::next(
          snapshots_.begin(), static_cast<ptrdiff_t>(random_.DrawBelow(snapshots_.size()))));
      std::ignore = co_await leader->DeleteSnapshot({volume_.name, snapshot.key()});
    } else {
      co_await CreateSnapshot();
    }
    co_await context_.clock.SleepFor(DrawDuration(random_, 1ms, 1min));
  }

  Task<> CreateSnapshot() {
    // No name is a prefix of another.
    const std::string name = fmt::format("s{:03}", ++last_value_);
    Leader* const leader = co_await cluster_.WaitForLeader();
    if (co_await leader->CreateSnapshots({{volume_.name, name}})) snapshots_[name] = contents_;
  }

  // Returns while a home has been overwritten, and only the logs may have its old data.
  Task<> RunUntilPreservation() {
    co_await CreateSnapshot();
    (co_await cluster_.WaitForLeader())->SetReclaimAll(true);
    co_await context_.clock.SleepFor(2min);
    const auto count_preserved_units = [&] {
      const auto& hit_counts = context_.world.probes().hit_counts();
      const auto entry = hit_counts.find("snapshot.unit_preserved");
      return entry == hit_counts.end() ? 0 : entry->second;
    };
    const uint64_t unit_count = count_preserved_units();
    co_await WriteRange();
    const TimePoint deadline = context_.clock.GetTime() + 30s;
    while (count_preserved_units() == unit_count && context_.clock.GetTime() < deadline) {
      co_await context_.clock.SleepFor(5ms);
    }
    co_await context_.clock.SleepFor(DrawDuration(random_, 10ms, 1s));
  }

  Task<> WriteRange() {
    const uint64_t offset = AlignDown(random_.DrawBelow(volume_.size), kSectorSize);
    const ByteRange range{offset,
                          std::min(AlignUp(1 + random_.DrawBelow(kMaxWriteSize), kSectorSize),
                                   volume_.size - offset)};
    const WriteValue value = random_.DrawBernoulli(0.1) ? kZeroValue : ++last_value_;
    co_await client_.Call({volume_.name},
                          {.type = SessionRequest::Type::kWrite, .range = range, .value = value});
    std::fill_n(&contents_[offset / kSectorSize], range.length / kSectorSize, value);
  }

  // Returns the log files of each node that is in one stream, or in any.
  std::map<NodeId, VirtualStorage::Snapshot> CopyLogs() {
    std::vector<StreamRecord> streams = context_.GetMetadata<VolumeState>(kVolume).streams;
    if (!streams.empty() && random_.DrawBernoulli(0.5)) {
      streams = {streams[random_.DrawBelow(streams.size())]};
    }
    std::map<NodeId, VirtualStorage::Snapshot> logs;
    for (const StreamRecord& stream : streams) {
      for (const StreamMember& member : stream.members) {
        auto& files = logs[member.disk.node] =
            cluster_.GetServer(member.disk.node).storage().TakeSnapshot();
        std::erase_if(files, [](const auto& file) { return !file.first.ends_with(".log"); });
      }
    }
    return logs;
  }

  // Erases the logs, rolls them back, or keeps them. The power fails soon after a write, so that a
  // preservation or a reclaim pass is often in progress.
  Task<> LoseRecords() {
    const std::map<NodeId, VirtualStorage::Snapshot> logs = CopyLogs();
    for (uint64_t count = random_.DrawBelow(3); count > 0; --count) co_await RunStep();
    if (random_.DrawBernoulli(0.5)) {
      co_await RunUntilPreservation();
    } else if (random_.DrawBernoulli(0.7)) {
      co_await WriteRange();
      co_await context_.clock.SleepFor(DrawDuration(random_, 100ms, 20s));
    }
    cluster_.SetMainsPower(false);
    const bool should_erase = random_.DrawBernoulli(0.4);
    const bool should_roll_back = !should_erase && random_.DrawBernoulli(0.6);
    for (const auto& [node, files] : logs) {
      VirtualStorage& storage = cluster_.GetServer(node).storage();
      if (should_roll_back) storage.RestoreSnapshot(files);
      for (const auto& [name, file] : files) {
        if (should_erase) storage.EraseFile(name);
      }
      // As `metadata restore --missing-journal` does.
      auto record = context_.GetMetadata<NodeRecord>(node);
      std::ranges::fill(record.log_reset_boot_ids, record.boot_id + 1);
      SPINDOWN_CHECK(cluster_.metadata().Commit(
          {.puts = {{MakeKey<NodeRecord>(node), EncodeRecord(record)}}}));
    }
    cluster_.SetMainsPower(true);
  }

  // Returns false if the volume has recovered without the command.
  Task<bool> AcceptLoss() {
    const auto get_volume = [&](const Leader* leader) -> const VolumeEntry& {
      return leader->cluster().volumes().at(kVolume);
    };
    Leader* leader = co_await cluster_.WaitForLeader();
    while (get_volume(leader).observation.report->lost_streams.empty()) {
      if (leader->cluster().IsServing(get_volume(leader))) co_return false;
      co_await context_.clock.SleepFor(1s);
      leader = co_await cluster_.WaitForLeader();
    }
    std::string refusal;
    while (true) {
      const Result<> accepted = co_await leader->AcceptVolumeLoss(
          kVolume, IsNeverCancelled, /*discards_snapshots=*/!refusal.empty());
      leader = co_await cluster_.WaitForLeader();
      if (accepted) break;
      if (accepted.error().message.contains("--discard-snapshots")) {
        refusal = accepted.error().message;
      }
    }
    std::erase_if(snapshots_, [&](const auto& snapshot) {
      const SnapshotName name{volume_.name, snapshot.first};
      const bool is_lost = !FindIntactSnapshot(leader->cluster(), name);
      if (is_lost && !refusal.contains(name.Format())) {
        context_.ReportViolation("P1: accept-loss has given up {} without naming it",
                                 name.Format());
      }
      if (is_lost) context_.world.probes().RecordHit("log_loss.snapshot_discarded");
      return is_lost;
    });
    co_return true;
  }

  Task<> CheckSnapshots() {
    SimulatedGateway gateway(cluster_, "reader:1");
    for (const auto& [snapshot_name, expected] : snapshots_) {
      const ExportName name{.volume_name = volume_.name, .snapshot_name = snapshot_name};
      auto connection = co_await gateway.client->Open(name.Format());
      while (!connection) connection = co_await gateway.client->Open(name.Format());
      SectorValues actual = expected;
      const Result<> read = co_await ReadIntactSectors(**connection, {0, volume_.size}, actual);
      if (!read) {
        co_return context_.ReportViolation("P4: a read of {} failed: {}", name.Format(),
                                           read.error().message);
      }
      client_.CompareSectors(name, actual, expected);
      context_.world.probes().RecordHit("log_loss.snapshot_kept");
    }
  }

  // Stores each readable sector of `range` in `values`. A power cut can damage a unit of the only
  // remaining home, so kIoError is tolerated once a home has failed a checksum.
  Task<Result<>> ReadIntactSectors(VolumeConnection& connection, ByteRange range,
                                   SectorValues& values) {
    const Result<Payload> data = co_await connection.ReadWithin(range, kReadTimeout);
    if (data) {
      std::ranges::copy(ListSectorValues(range.offset, *data), &values[range.offset / kSectorSize]);
      co_return {};
    }
    if (!HasError(data, ErrorCode::kIoError) ||
        !context_.world.probes().hit_counts().contains("extent_store.checksum_mismatch")) {
      co_return ForwardError(data);
    }
    if (range.length == kSectorSize) co_return {};
    const ByteRange first{range.offset, AlignDown(range.length / 2, kSectorSize)};
    const Result<> read = co_await ReadIntactSectors(connection, first, values);
    if (!read) co_return read;
    co_return co_await ReadIntactSectors(connection, MakeRange(first.end(), range.end()), values);
  }

  SimulationContext& context_;
  SimulatedCluster& cluster_ = context_.cluster;
  Random& random_ = context_.random;
  const VolumeSpecification& volume_ = context_.scenario.volumes.front();
  std::deque<GatewayHost> gateways_;
  RetryingClient client_{context_, gateways_};
  WriteValue last_value_ = kZeroValue;
  SectorValues contents_ = SectorValues(volume_.size / kSectorSize);
  std::map<std::string, SectorValues> snapshots_;
};

}  // namespace

Task<> SimulateLogLoss(SimulationContext& context) {
  LogLossSimulation simulation(context);
  co_await simulation.Run();
}

}  // namespace spindown::fault_simulation

#include "fault_simulation/repair_simulation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/disk_layout.h"
#include "fault_simulation/scenario.h"
#include "metadata/failure_domain.h"
#include "metadata/records.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint32_t kNodeCount = 6;
constexpr VolumeId kVolume = 1;
constexpr uint64_t kBlockSize = 64 * kKiB;
constexpr size_t kBlockCount = 256;
constexpr uint64_t kLogCapacity = 2 * kMiB;
constexpr Duration kPollInterval = 100ms;
// A write fails after this time, which is far below the repair delay.
constexpr Duration kRequestTimeout = 5min;
constexpr Duration kRepairDelay = 1h;
constexpr Duration kPhaseTimeout = 30min;

SimulatedClusterOptions DrawClusterOptions(Random& random) {
  Config config;
  config.policy.name = DrawPolicyName(random);
  config.disk.profile = DrawChoice(random, {"sas-10k", "passthrough"});
  config.disk.extent_size = kBlockSize;
  config.disk.log_capacity = kLogCapacity;
  // The volume has one run, and so one target.
  config.disk.capacity = kLogCapacity + DiskLayout::kReservedSize + kGiB;
  config.node.disk_count = 1;
  config.node.cache_size = 0;
  config.node.max_copy_mib_per_second = 1;
  config.controller.off_check_interval = 10min;
  config.manager.request_timeout = kRequestTimeout;
  config.controller.repair_delay = kRepairDelay;
  SimulatedClusterOptions options{.config = config, .node_count = kNodeCount};
  if (random.DrawBernoulli(0.5)) options.racks = MakeEqualRackLabels(kNodeCount, 3).value();
  return options;
}

}  // namespace

RepairSimulation::RepairSimulation(uint64_t seed)
    : world_(seed), cluster_(world_, DrawClusterOptions(random_)), expected_values_(kBlockCount) {}

std::string RepairSimulation::Run() {
  RunPhase("the creation of the volume", kPhaseTimeout, CreateVolume());
  RunPhase("the first writes", kPhaseTimeout, WriteBlocks(kBlockCount, 'a'));
  RunPhase("their reclaim", kPhaseTimeout, ReclaimAll());
  RunPhase("the start of the first repair", kRepairDelay + kPhaseTimeout, FailHomeAndTarget());
  RunPhase("the writes without a target", kPhaseTimeout, WriteBlocks(kBlockCount / 2, 'b'));
  RunPhase("the second repair", kRepairDelay + kPhaseTimeout, WaitForRepair());
  RunPhase("the reclaim after the repair", kPhaseTimeout, ReclaimAll());
  RunPhase("the read after the repair", kPhaseTimeout, VerifyBlocks());
  return violation_;
}

void RepairSimulation::RunPhase(std::string_view phase, Duration timeout, Task<> task) {
  if (!violation_.empty()) return;
  spdlog::info("start of {}", phase);
  TaskScope tasks;
  tasks.Spawn(std::move(task));
  if (!world_.RunUntil([&] { return tasks.empty(); }, timeout)) {
    ReportViolation(fmt::format("{} took longer than {} s", phase, ToSeconds(timeout)));
  }
}

VolumeState RepairSimulation::ReadState() {
  return DecodeRecord<VolumeState>(cluster_.metadata().Get(MakeKey<VolumeState>(kVolume)))->record;
}

Task<> RepairSimulation::CreateVolume() {
  const Result<> created =
      co_await cluster_.CreateVolumes({{.name = "volume1", .size = kBlockCount * kBlockSize}});
  if (!created) co_return ReportViolation("cannot create the volume: " + created.error().message);
  auto connection = co_await gateway_.client->Open("volume1");
  if (!connection) co_return ReportViolation("cannot connect: " + connection.error().message);
  connection_ = *std::move(connection);
}

Task<> RepairSimulation::WriteBlocks(size_t block_count, char value) {
  for (size_t index = kBlockCount; index-- > kBlockCount - block_count;) {
    const Result<> written = co_await connection_->Write(
        index * kBlockSize, Payload::FromBytes(std::string(kBlockSize, value)));
    if (!written) {
      co_return ReportViolation(
          fmt::format("the write of block {} failed: {}", index, written.error().message));
    }
    expected_values_[index] = value;
  }
}

Task<> RepairSimulation::VerifyBlocks() {
  for (size_t index = 0; index < kBlockCount; ++index) {
    const Result<Payload> data = co_await connection_->Read({index * kBlockSize, kBlockSize});
    if (!data || data->ToString() != std::string(kBlockSize, expected_values_[index])) {
      co_return ReportViolation(fmt::format("the read of block {} failed or was stale", index));
    }
  }
}

Task<> RepairSimulation::ReclaimAll() {
  constexpr Duration kReportTime = 10s;
  for (bool is_done = false; !is_done;) {
    (co_await cluster_.WaitForLeader())->SetReclaimAll(true);
    co_await world_.clock().SleepFor(kReportTime);
    Leader* const leader = co_await cluster_.WaitForLeader();
    is_done = leader->observation().volumes.at(kVolume).report->offloaded_bytes == 0;
    leader->SetReclaimAll(!is_done);
  }
}

Task<> RepairSimulation::FailHomeAndTarget() {
  const std::vector<HomeRecord> homes = ReadState().runs.front().homes;
  FailServer(homes[random_.DrawBelow(homes.size())].disk.node);
  while (true) {
    co_await world_.clock().SleepFor(kPollInterval);
    const VolumeState state = ReadState();
    const auto target =
        std::ranges::find_if(state.runs.front().homes, &HomeRecord::is_repair_target);
    if (target == state.runs.front().homes.end()) continue;
    // The copy takes 16 s, after the boots and the spin-ups.
    co_await world_.clock().SleepFor(DrawDuration(random_, 100ms, 80s));
    co_return FailServer(target->disk.node);
  }
}

Task<> RepairSimulation::WaitForRepair() {
  const auto is_copy = [&](const HomeRecord& home) {
    return home.is_readable && !failed_nodes_.contains(home.disk.node);
  };
  while (std::ranges::count_if(ReadState().runs.front().homes, is_copy) < 2) {
    co_await world_.clock().SleepFor(10 * kPollInterval);
  }
}

// A failed disk starts its repair at once, and a silent server after the delay.
void RepairSimulation::FailServer(NodeId node) {
  const bool is_disk_failure = random_.DrawBernoulli(0.3);
  spdlog::info("fail {}{}", is_disk_failure ? "the disk of " : "", FormatNodeName(node));
  failed_nodes_.insert(node);
  if (is_disk_failure) {
    cluster_.GetServer(node).SetDiskFault(0, {.is_failed = true});
  } else {
    cluster_.GetServer(node).power().SetMainsPower(false);
  }
}

void RepairSimulation::ReportViolation(std::string message) {
  if (violation_.empty()) violation_ = "repair: " + std::move(message);
}

}  // namespace spindown::fault_simulation

// plan_cost NODES VOLUMES READ_PERCENT MINUTES
//
// Measures the CPU time of the default policy's calls. The volumes fill 4 TB for each node, and
// READ_PERCENT of them are read and written. The others report a few writes once a minute. The
// cluster follows each plan at once. It also prints a checksum of all placements and plans, which
// an optimization must not change.

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <random>
#include <set>

#include "device/disk_profile.h"
#include "policy/placement/placer.h"
#include "policy/power_policy.h"

namespace spindown {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr Duration kQuietReportInterval = 1min;
constexpr Duration kStep = 250ms;  // Between two plans.
constexpr uint32_t kDiskCount = 12;
constexpr uint32_t kRackSize = 30;
constexpr double kBytesPerNode = 4e12;

double GetCpuMilliseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (static_cast<double>(time.tv_sec) * 1e3) + (static_cast<double>(time.tv_nsec) / 1e6);
}

class PlanBenchmark {
 public:
  PlanBenchmark(uint32_t node_count, uint32_t volume_count, uint32_t read_percent)
      : read_percent_(read_percent) {
    const uint32_t rack_count = std::max(3U, node_count / kRackSize);
    for (NodeId id = 1; id <= node_count; ++id) {
      cluster_.nodes[id] = {.record = {.id = id,
                                       .rack = std::to_string((id - 1) * rack_count / node_count),
                                       .bmc_url = "bmc",
                                       .disk_count = kDiskCount,
                                       .home_capacity = GetHomeRegionSize(config_.disk)},
                            .disks = std::vector<DiskReport>(kDiskCount, {DiskState::kIdle})};
    }
    // The mean of a log-normal distribution with sigma 1 is exp(mu + 0.5).
    std::lognormal_distribution<double> sizes(
        std::log(kBytesPerNode * node_count / volume_count) - 0.5, 1);
    const RunPlacer place_runs = MakeRunPlacer(config_, cluster_);
    std::vector<VolumeRecord> records;
    for (VolumeId id = 1; id <= volume_count; ++id) {
      VolumeRecord& record = records.emplace_back(
          VolumeRecord{.id = id, .size = AlignUp(static_cast<uint64_t>(sizes(random_)), kGiB)});
      MeasureCall("placement of a volume", [&] { record.runs = place_runs(record).value(); });
    }
    for (VolumeRecord& record : records) AddVolume(std::move(record));
  }

  void Run(Duration duration) {
    MeasureCall("first plan", [&] { plan_ = &policy_->UpdatePlan(cluster_); });
    for (Duration elapsed = kStep; elapsed <= duration; elapsed += kStep) {
      FollowPlan();
      AddRequests(elapsed);
      AdvanceTime(kStep);
      SortAndDeduplicate(changed_ids_);
      const double start_time = GetCpuMilliseconds();
      plan_ = &policy_->UpdatePlanIncrementally(cluster_, std::exchange(changed_ids_, {}));
      milliseconds_[plan_->updated_volumes ? "incremental plan" : "full plan"].push_back(
          GetCpuMilliseconds() - start_time);
      if (elapsed % 1min != 0s) continue;
      MeasureCall("moves", [&] { AddToChecksum(policy_->PlanMoves(cluster_, {}).size()); });
    }
    for (auto& [name, times] : milliseconds_) {
      std::ranges::sort(times);
      fmt::print("{:24} count={:<7} p50={:.3f} ms  p99={:.3f} ms  max={:.3f} ms\n", name,
                 times.size(), times[times.size() / 2], times[times.size() * 99 / 100],
                 times.back());
    }
    fmt::print("checksum={:016x}\n", checksum_);
  }

 private:
  void MeasureCall(const std::string& name, const std::function<void()>& call) {
    const double start_time = GetCpuMilliseconds();
    call();
    milliseconds_[name].push_back(GetCpuMilliseconds() - start_time);
  }
  void AddToChecksum(uint64_t value) { checksum_ = (checksum_ ^ value) * 0x100000001b3; }
  void AddToChecksum(DiskId disk) { AddToChecksum((uint64_t{disk.node} << 32U) + disk.index); }
  void AdvanceTime(Duration duration) {
    cluster_.time += duration;
    cluster_.wall_time += duration;
  }

  void AddVolume(VolumeRecord record) {
    VolumeObservation& volume = cluster_.volumes[record.id];
    std::set<DiskId> disks;
    std::vector<RunState> runs;
    for (const RunPlacement& run : record.runs) {
      RunState& state = runs.emplace_back();
      for (const DiskId disk : run.disks) {
        state.homes.push_back({.disk = disk});
        disks.insert(disk);
        AddToChecksum(disk);
      }
    }
    for (const DiskId disk : disks) volume.report.GetMutable().home_disks.push_back({.disk = disk});
    volume.report.GetMutable().phase = ManagerPhase::kServing;
    volume.state.runs = runs;
    volume.record = std::move(record);
  }

  void AddRequests(Duration elapsed) {
    for (VolumeId id = 1; id <= cluster_.volumes.size(); ++id) {
      const bool is_read = id % 100 < read_percent_;
      const Duration interval = is_read ? kReportInterval : kQuietReportInterval;
      if ((elapsed + (id / 100 * kStep)) % interval != 0s) continue;
      changed_ids_.push_back(id);
      VolumeObservation& volume = cluster_.volumes.at(id);
      VolumeCounters& counters = volume.report.GetMutable().counters;
      counters.read_count += is_read ? random_() % 16 : 0;
      counters.home_read_count += is_read ? random_() % 4 : 0;
      counters.write_count += 12;
      counters.written_bytes += 12 * (12 * kKiB);
      for (HomeDiskReport& disk : volume.report.GetMutable().home_disks) {
        disk.pending_bytes = kMiB;
        disk.pending_age = 1min;
      }
    }
  }

  void FollowPlan() {
    std::vector<VolumeId> ids = plan_->updated_volumes.value_or(std::vector<VolumeId>());
    if (!plan_->updated_volumes) {
      for (const auto& [id, plan] : plan_->volumes) ids.push_back(id);
    }
    for (const VolumeId id : ids) {
      const VolumePlan& plan = plan_->volumes.at(id);
      if (std::exchange(cluster_.volumes.at(id).manager, plan.manager) != plan.manager) {
        changed_ids_.push_back(id);
      }
      AddToChecksum((uint64_t{plan.manager} << 8U) + std::to_underlying(plan.power_state));
      for (const LogPair& pair : plan.log_pairs) {
        for (const DiskId disk : pair) AddToChecksum(disk);
      }
    }
    for (auto& [id, node] : cluster_.nodes) {
      const NodePlan& plan = plan_->nodes.at(id);
      node.power_state = plan.should_be_powered ? NodePowerState::kOn : NodePowerState::kOff;
      for (size_t index = 0; index < kDiskCount; ++index) {
        const DiskPlan& disk = plan.disks[index];
        DiskState& state = node.disks[index].state;
        state = disk.directive.idle_timeout ? DiskState::kStandby : DiskState::kIdle;
        if (!plan.should_be_powered) state = DiskState::kOff;
        AddToChecksum(std::to_underlying(state) + (8U * std::to_underlying(disk.reclaim_mode)) +
                      (disk.is_read_preferred ? 64 : 0));
      }
    }
  }

  uint32_t read_percent_;
  Config config_;
  std::unique_ptr<PowerPolicy> policy_ = MakePowerPolicy(config_);
  ClusterObservation cluster_;
  std::vector<VolumeId> changed_ids_;  // Since the last plan.
  const PowerPlan* plan_ = nullptr;
  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed,cert-msc51-cpp)
  std::map<std::string, std::vector<double>> milliseconds_;
  uint64_t checksum_ = 0;
};

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  std::array<uint32_t, 4> values{};
  bool is_valid = argument_count == std::ssize(values) + 1;
  for (size_t index = 0; is_valid && index < values.size(); ++index) {
    is_valid = absl::SimpleAtoi(arguments[index + 1], &values[index]);
  }
  if (!is_valid || values[0] < 3 || values[1] == 0) {
    fmt::print(stderr, "usage: plan_cost NODES VOLUMES READ_PERCENT MINUTES\n");
    return 2;
  }
  spindown::PlanBenchmark(values[0], values[1], values[2]).Run(std::chrono::minutes(values[3]));
  return 0;
}

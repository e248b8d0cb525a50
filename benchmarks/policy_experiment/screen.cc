// policy_screen WORKLOAD labelled|unlabelled NODES START_HOUR HOURS SEED
//
// Runs the product's policy against request counts in steps of 5 s, so that a week takes seconds
// and rare violated windows can be counted over many seeds. It has no cache, queueing, log space,
// scrub or faults. It screens variants for the simulator, and never supplies a result.

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <random>

#include "device/disk_profile.h"
#include "policy/placement/volume_layout.h"
#include "policy/power_policy.h"
#include "policy/tables.h"
#include "workload/late_workers.h"
#include "workload/office_week.h"
#include "workload/stress_workloads.h"

namespace spindown {
namespace {

constexpr Duration kStep = 5s;
constexpr double kStepSeconds = ToSeconds(kStep);
// For speed, plans follow every step only after the first read of an idle volume.
constexpr Duration kQuietPlanInterval = 1min;
// Estimated from timelines of the simulator.
constexpr double kHomeReadsPerRead = 0.26;
constexpr double kHomeReadsPerSequentialRead = 0.05;
constexpr double kReadSeconds = 0.007;
constexpr double kWriteSize = 12 * kKiB;
constexpr double kReclaimBytesPerSecond = kWriteSize / 0.004;
constexpr double kCopyBytesPerSecond = 100 * kMiB;
constexpr double kQueuedSlowShare = 0.0005;

class CountSimulation {
 public:
  CountSimulation(SyntheticModel workload, const SyntheticOptions& options)
      : workload_(std::move(workload)),
        options_(options),
        random_(options.seed),
        volumes_(workload_.volumes.size()) {
    config_.node.scrub_period = {};
    policy_ = MakePowerPolicy(config_);
    cluster_.wall_time = WallTime(options.calendar_start);
    for (NodeId id = 1; id <= options.node_count; ++id) {
      cluster_.nodes[id] = {
          .record = {.id = id,
                     .rack = std::to_string((id - 1) * 3 / options.node_count),
                     .bmc_url = "bmc",
                     .disk_count = options.disks_per_node,
                     .home_capacity = GetHomeRegionSize(config_.disk)},
          .disks = std::vector<DiskReport>(options.disks_per_node, {DiskState::kIdle})};
    }
    for (VolumeId id = 1; id <= volumes_.size(); ++id) {
      const WorkloadVolume& description = workload_.volumes[id - 1];
      VolumeRecord record = {
          .id = id, .size = description.size, .volume_class = description.volume_class};
      record.runs = policy_->MakeRunPlacer(cluster_)(record).value();
      VolumeObservation& volume = cluster_.volumes[id] = {.record = record};
      volume.report.phase = ManagerPhase::kServing;
      volume.state.runs.resize(record.runs.size());
      for (uint32_t index = 0; index < record.runs.size(); ++index) CompleteCopy(id, index);
    }
  }

  nlohmann::json Run() {
    const PowerPlan* plan = &policy_->UpdatePlan(cluster_);
    for (; elapsed_ < options_.duration; elapsed_ += kStep) {
      if (elapsed_ % 1min == 0s) {
        AdvanceMoves();
        DrawActivities();
      }
      for (auto& [id, volume] : cluster_.volumes) ServeRequests(volumes_[id - 1], volume.report);
      cluster_.time += kStep;
      cluster_.wall_time += kStep;
      if (elapsed_ % kQuietPlanInterval == 0s || elapsed_ - last_wake_time_ <= 20s) {
        ReportBacklogs();
        plan = &policy_->UpdatePlan(cluster_);
        for (auto& [id, volume] : cluster_.volumes) volume.manager = plan->volumes.at(id).manager;
      }
      for (auto& [id, node] : cluster_.nodes) FollowPlan(plan->nodes.at(id), node);
      if ((elapsed_ + kStep) % 15min != 0s || window_read_count_ < 1000) continue;
      if (window_slow_count_ * 100 > window_read_count_) {
        violations_.push_back(
            {ToSeconds(elapsed_) / 3600, window_slow_count_, window_read_count_ / 100});
      }
      window_read_count_ = window_slow_count_ = 0;
    }
    nlohmann::json report = {{"violations", violations_}};
    for (size_t index = 0; const std::string_view name : GetEnumNames(EnergyCause{})) {
      report["watts"][std::string(name)] = joules_[index++] / ToSeconds(elapsed_);
    }
    report["max_cycles_per_day"] = max_cycle_count_ * ToSeconds(24h) / ToSeconds(elapsed_);
    return report;
  }

 private:
  struct Volume {
    VolumeLayout layout;
    VolumeActivity activity;
    Duration last_read_time = -1h;
  };
  struct Disk {
    Duration ready_time{};
    double pending_bytes = 0;
    Duration pending_age{};
    uint32_t cycle_count = 0;
  };

  uint64_t DrawCount(double mean) {
    if (mean <= 0) return 0;
    return std::poisson_distribution<uint64_t>(mean)(random_);
  }
  // Has its own generator, so that every variant of the policy gets the same requests.
  uint64_t RoundRandomly(double value) {
    return static_cast<uint64_t>(value + std::uniform_real_distribution()(rounding_random_));
  }
  DiskReport& GetReport(DiskId id) { return cluster_.nodes.at(id.node).disks[id.index]; }
  void AddJoules(EnergyCause cause, double joules) { joules_[std::to_underlying(cause)] += joules; }
  void AddActiveTime(EnergyCause cause, double seconds) {
    AddJoules(cause, seconds * (profile_.active_watts - profile_.idle_watts));
  }

  void CompleteCopy(VolumeId id, uint32_t run_index) {
    VolumeObservation& volume = cluster_.volumes.at(id);
    std::vector<HomeRecord>& homes = volume.state.runs[run_index].homes;
    homes.clear();
    for (const DiskId disk : volume.record.runs[run_index].disks) homes.push_back({.disk = disk});
    ++volume.change_count;
    volumes_[id - 1].layout =
        BuildVolumeLayout(volume, std::vector<double>(volume.record.runs.size()));
  }

  void AdvanceMoves() {
    for (; !copies_.empty() && copies_.begin()->first <= elapsed_; copies_.erase(copies_.begin())) {
      CompleteCopy(copies_.begin()->second.volume, copies_.begin()->second.run_index);
    }
    for (const HomeMove& move : policy_->PlanMoves(cluster_, {})) {
      VolumeObservation& volume = cluster_.volumes.at(move.volume);
      if (!ApplyMove(volume.record, move)) continue;
      ++volume.change_count;
      const double seconds = volume.record.runs[move.run_index].range.length / kCopyBytesPerSecond;
      copies_.emplace(elapsed_ + FromSeconds(seconds), move);
      AddActiveTime(EnergyCause::kMigration, 2 * seconds);
    }
  }

  void DrawActivities() {
    for (uint32_t index = 0; index < volumes_.size(); ++index) {
      auto& [layout, activity, last_read_time] = volumes_[index];
      activity = workload_.get_activity(index, options_.calendar_start + elapsed_ + 30s);
      const double variation = std::lognormal_distribution(-0.125, 0.5)(random_);
      activity.read_rate *= variation;
      activity.sequential_read_rate *= variation;
      activity.write_rate = (activity.write_rate + activity.sequential_write_rate) * variation;
      for (const HomeGroup& group : layout.groups) {
        for (const DiskId disk : group.readable_disks) {
          disks_[disk].pending_bytes += activity.write_rate * 60 * kWriteSize * group.share;
        }
      }
    }
    AddActiveTime(EnergyCause::kLogs, 2 * 60);
  }

  // Wakes the homes that the reads need, and returns the number of reads that wait for them.
  uint64_t ReadHomes(const VolumeLayout& layout, uint64_t read_count, VolumeReport& report) {
    const auto is_spinning = [&](DiskId id) { return IsSpinning(GetReport(id).state); };
    const auto is_powered = [&](DiskId id) { return GetReport(id).state != DiskState::kOff; };
    uint64_t stalled_count = 0;
    for (const HomeGroup& group : layout.groups) {
      if (std::ranges::any_of(group.readable_disks, is_spinning)) continue;
      const uint64_t count = RoundRandomly(read_count * group.share);
      if (count == 0) continue;
      stalled_count += count;
      const auto home = std::ranges::find_if(group.readable_disks, is_powered);
      if (home == group.readable_disks.end()) {
        report.needed_nodes.push_back(group.readable_disks.front().node);
      } else {
        SpinUp(*home);
      }
    }
    return std::min(stalled_count, read_count);
  }

  void ServeRequests(Volume& volume, VolumeReport& report) {
    const VolumeActivity& activity = volume.activity;
    VolumeCounters& counters = report.counters;
    const uint64_t write_count = RoundRandomly(activity.write_rate * kStepSeconds);
    counters.write_count += write_count;
    counters.written_bytes += static_cast<uint64_t>(write_count * kWriteSize);
    std::erase_if(report.needed_nodes, [&](NodeId id) {
      return cluster_.nodes.at(id).power_state == NodePowerState::kOn;
    });

    const uint64_t hot_count = DrawCount(activity.read_rate * kStepSeconds);
    const uint64_t sequential_count = DrawCount(activity.sequential_read_rate * kStepSeconds);
    uint64_t cold_count = DrawCount(activity.cold_read_rate * kStepSeconds);
    if (std::bernoulli_distribution(activity.burst_rate * kStepSeconds)(random_)) {
      cold_count += 1 + std::geometric_distribution(1.0 / 20)(random_);
    }
    const uint64_t read_count = hot_count + sequential_count + cold_count;
    if (read_count == 0) return;
    if (elapsed_ - std::exchange(volume.last_read_time, elapsed_) >= 10min) {
      last_wake_time_ = elapsed_;
    }
    const uint64_t stalled_count = ReadHomes(volume.layout, read_count, report);
    const uint64_t slow_count = stalled_count + RoundRandomly(read_count * kQueuedSlowShare);
    counters.read_count += read_count;
    counters.home_read_count +=
        cold_count + RoundRandomly((hot_count * kHomeReadsPerRead) +
                                   (sequential_count * kHomeReadsPerSequentialRead));
    counters.stalled_read_count += stalled_count;
    counters.slow_read_count += slow_count;
    AddActiveTime(EnergyCause::kReads, hot_count * kHomeReadsPerRead * kReadSeconds);
    window_read_count_ += read_count;
    window_slow_count_ += slow_count;
  }

  // The policy sums the backlogs by disk, so one volume reports them all.
  void ReportBacklogs() {
    std::vector<HomeDiskReport>& reports = cluster_.volumes.begin()->second.report.home_disks;
    reports.clear();
    for (const auto& [id, node] : cluster_.nodes) {
      for (uint32_t index = 0; const Disk& disk : disks_.GetNodeValues(id)) {
        reports.push_back(
            {{id, index++}, static_cast<uint64_t>(disk.pending_bytes), disk.pending_age});
      }
    }
  }

  void CountCycle(DiskId id) {
    max_cycle_count_ = std::max(max_cycle_count_, ++disks_[id].cycle_count);
  }

  void SpinUp(DiskId id) {
    DiskReport& report = GetReport(id);
    if (report.state != DiskState::kStandby) return;
    report.state = DiskState::kSpinningUp;
    ++report.spin_up_count;
    disks_[id].ready_time = elapsed_ + profile_.spin_up_time - kStep;
    CountCycle(id);
  }

  void FollowPlan(const NodePlan& plan, NodeObservation& node) {
    using enum NodePowerState;
    const NodeId id = node.record.id;
    if (!plan.should_be_powered && node.power_state != kBooting) {
      node.power_state = kOff;
      std::ranges::fill(node.disks, DiskReport{DiskState::kOff});
    } else if (node.power_state == kOff) {
      node.power_state = kBooting;
      boot_end_times_[id] = elapsed_ + config_.node.boot_time;
      for (uint32_t index = 0; index < node.disks.size(); ++index) {
        CountCycle({id, index});
        AddJoules(EnergyCause::kBoots, (profile_.idle_watts * ToSeconds(config_.node.boot_time)) +
                                           ((profile_.spin_up_watts - profile_.idle_watts) *
                                            ToSeconds(profile_.spin_up_time)));
      }
    } else if (node.power_state == kBooting && elapsed_ >= boot_end_times_[id]) {
      node.power_state = kOn;
      ++node.record.boot_id;
      std::ranges::fill(node.disks, DiskReport{DiskState::kIdle});
    } else if (node.power_state == kOn) {
      for (uint32_t index = 0; index < node.disks.size(); ++index) {
        FollowDiskPlan(plan, {id, index}, node.disks[index]);
      }
    }
  }

  void FollowDiskPlan(const NodePlan& node_plan, DiskId id, DiskReport& report) {
    const DiskPlan& plan = node_plan.disks[id.index];
    if (plan.cause) SpinUp(id);
    const EnergyCause cause = report.state == DiskState::kStandby
                                  ? node_plan.cause
                                  : plan.cause.value_or(EnergyCause::kIdleTimeout);
    // Unlike the product's report, this charges a cause only for the power above standby.
    AddJoules(node_plan.cause, profile_.standby_watts * kStepSeconds);
    AddJoules(cause, (profile_.GetWatts(report.state) - profile_.standby_watts) * kStepSeconds);
    Disk& disk = disks_[id];
    if (IsSpinning(report.state) && plan.reclaim_mode != ReclaimMode::kNone) {
      const double size = std::min(disk.pending_bytes, kReclaimBytesPerSecond * kStepSeconds);
      disk.pending_bytes -= size;
      AddActiveTime(EnergyCause::kReclaim, size / kReclaimBytesPerSecond);
    }
    disk.pending_age = disk.pending_bytes >= 1 ? disk.pending_age + kStep : 0s;
    if (report.state == DiskState::kSpinningUp) {
      if (elapsed_ >= disk.ready_time) report.state = DiskState::kIdle;
    } else if (!plan.cause) {
      report.state = DiskState::kStandby;
    }
  }

  SyntheticModel workload_;
  SyntheticOptions options_;
  std::mt19937_64 random_;
  std::mt19937_64 rounding_random_{options_.seed};
  Config config_;
  DiskProfile profile_ = ResolveDiskProfile(config_.disk);
  std::unique_ptr<PowerPolicy> policy_;
  ClusterObservation cluster_;
  Duration elapsed_{};
  Duration last_wake_time_{};
  std::vector<Volume> volumes_;
  DiskTable<Disk> disks_;
  NodeTable<Duration> boot_end_times_;
  std::multimap<Duration, HomeMove> copies_;  // By completion time.
  uint64_t window_read_count_ = 0;
  uint64_t window_slow_count_ = 0;
  nlohmann::json violations_ = nlohmann::json::array();  // Hour, slow reads, allowed slow reads.
  IndexedTable<double> joules_;                          // By cause.
  uint32_t max_cycle_count_ = 0;
};

int RunScreen(const std::vector<std::string>& arguments) {
  const std::map<std::string, SyntheticModel (*)(const SyntheticOptions&)> workloads = {
      {"office-week", MakeOfficeWeekModel},
      {"late-workers", MakeLateWorkersModel},
      {"shifting-schedule", MakeShiftingScheduleModel},
      {"moving-hot-set", MakeMovingHotSetModel},
      {"night-pollers", MakeNightPollersModel}};
  SyntheticOptions options;
  uint32_t start_hour = 0;
  uint32_t hour_count = 0;
  if (arguments.size() != 6 || !workloads.contains(arguments[0]) ||
      (arguments[1] != "labelled" && arguments[1] != "unlabelled") ||
      !absl::SimpleAtoi(arguments[2], &options.node_count) ||
      !absl::SimpleAtoi(arguments[3], &start_hour) ||
      !absl::SimpleAtoi(arguments[4], &hour_count) ||
      !absl::SimpleAtoi(arguments[5], &options.seed)) {
    fmt::print(stderr,
               "usage: policy_screen WORKLOAD labelled|unlabelled NODES START_HOUR HOURS SEED\n");
    return 2;
  }
  options.calendar_start = start_hour * 1h;
  options.duration = hour_count * 1h;
  SyntheticModel workload = workloads.at(arguments[0])(options);
  for (WorkloadVolume& volume : workload.volumes) {
    if (arguments[1] == "unlabelled") volume.volume_class = VolumeClass::kStandard;
  }
  fmt::print("{}\n", CountSimulation(std::move(workload), options).Run().dump());
  return 0;
}

}  // namespace
}  // namespace spindown

int main(int argument_count, char** arguments) {
  return spindown::RunScreen({arguments + 1, arguments + argument_count});
}

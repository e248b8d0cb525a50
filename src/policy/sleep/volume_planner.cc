#include "policy/sleep/volume_planner.h"

#include <algorithm>

#include "policy/sleep/sleep_planner.h"

namespace spindown {
namespace {

using enum EnergyCause;
using enum VolumePowerState;

constexpr Duration kOffloadIdleTime = 60s;
constexpr Duration kWakeCommandHoldTime = 10min;
constexpr Duration kSleepCommandHoldTime = 1h;
constexpr Duration kInitialActiveTime = 2min;
constexpr Duration kUnreadHoldTime = 20min;
constexpr Duration kBurstHoldTime = 60s;
// An awake volume takes its servers out of the shed reserve.
constexpr Duration kReserveBurstHoldTime = 6s;
constexpr Duration kOverloadHoldTime = 20min;
constexpr Duration kRecurringOverloadHoldTime = 1h;
// A window that queueing violates shows that load rises faster than servers boot.
constexpr Duration kHoldTimeAfterViolation = 2h;
// Converts a forecast 15-minute mean to the rate of its busier minutes.
constexpr double kForecastPeakFactor = 1.5;
// Second homes are activated when a disk exceeds this multiple of its sustainable read rate, or
// when queueing uses this share of the cluster's allowed slow reads.
constexpr double kOverloadFactor = 2.5;
constexpr double kMaxQueueingShare = 0.6;
// The share of either limit that makes a volume one of the causes.
constexpr double kSignificantShare = 0.2;
// In a large cluster no volume reaches that share of the allowed slow reads.
constexpr double kSignificantSlowReadsPerSecond = 1;

struct Decision {
  VolumePowerState state;
  std::string_view reason;
  EnergyCause cause = kReads;
  bool should_reclaim_eagerly = false;
};

void ApplyDecision(const Decision& decision, VolumeModel& volume) {
  volume.power_state = decision.state;
  volume.reason = decision.reason;
  volume.cause = decision.cause;
  volume.should_reclaim_eagerly = decision.should_reclaim_eagerly;
}

// A `volume sleep` command holds until a read needs a home.
std::optional<Decision> DecideByCommand(const ClusterModel& model, const VolumeModel& volume) {
  const std::optional<VolumeCommand>& command = volume.observation->command;
  if (!command) return std::nullopt;
  if (!command->should_sleep) {
    if (!model.IsWithin(command->time, kWakeCommandHoldTime)) return std::nullopt;
    return Decision{kActive, "woken by command", kSettings, true};
  }
  if (!model.IsWithin(command->time, kSleepCommandHoldTime) ||
      volume.last_stall_time > command->time || volume.volume_class() == VolumeClass::kLatency) {
    return std::nullopt;
  }
  return Decision{kSleeping, "put to sleep by command"};
}

// Under `idle-timeout` each disk decides for itself, so the state only describes the disks.
Decision DescribeDisks(const ClusterModel& model, const VolumeModel& volume) {
  const size_t spinning_count = model.CountSpinningDisks(volume);
  if (spinning_count == volume.layout.footprints.size())
    return {kActive, "recent I/O", kReads, true};
  if (spinning_count > 0 || model.IsWithin(volume.last_stall_time, kBurstHoldTime) ||
      volume.age < kOffloadIdleTime || volume.volume_class() == VolumeClass::kLatency) {
    return {kReduced, "recent I/O", kReads, true};
  }
  return {kSleeping, "no I/O for 60 s", kReads, true};
}

Decision DecideOffload(const ClusterModel& model, const VolumeModel& volume) {
  if (volume.volume_class() == VolumeClass::kLatency) return {kActive, "class latency", kSettings};
  if (model.IsWithin(volume.last_stall_time, kOffloadIdleTime)) return {kActive, "read miss"};
  const Decision sleep = {kSleeping, "no read for 60 s"};
  if (!volume.is_awake()) return sleep;
  const Duration overdue_time = volume.history.idle_time() - kOffloadIdleTime;
  if (overdue_time < 0s) return {kActive, "recent reads"};
  const bool is_reclaiming =
      std::ranges::any_of(volume.observation->report.home_disks, [&](const HomeDiskReport& report) {
        return report.pending_bytes > 0 && report.pending_age >= overdue_time &&
               IsSpinning(model.GetDisk(report.disk).report.state);
      });
  return is_reclaiming ? Decision{kActive, "reclaiming before it sleeps", kReclaim, true} : sleep;
}

// Returns nullopt for an idle volume, for which the stall budget decides.
std::optional<Decision> DecideAdaptive(const ClusterModel& model, const VolumeModel& volume) {
  const ReadHistory& history = volume.history;
  if (volume.age < kInitialActiveTime && !history.is_restored()) {
    return Decision{kActive, "new volume", kNewVolumes};
  }
  if (volume.volume_class() == VolumeClass::kLatency)
    return Decision{kReduced, "class latency", kSettings};
  if (history.is_in_use()) return Decision{kReduced, "recent reads"};
  if (model.config.policy.uses_forecast && history.schedule().GetForecast()) {
    return Decision{kReduced, "its schedule forecasts reads", kForecast};
  }
  const Duration hold_time = history.has_been_read() ? ReadHistory::kEpisodeGap : kUnreadHoldTime;
  if (volume.age < hold_time && volume.is_awake()) {
    return Decision{kReduced, "not observed for long enough", kNewVolumes};
  }
  if (!model.config.policy.can_sleep_volumes) {
    return Decision{kReduced, "policy.sleep_volumes is false", kSettings};
  }
  return std::nullopt;
}

std::optional<Decision> DecideByPolicy(const ClusterModel& model, const VolumeModel& volume) {
  switch (model.kind) {
    case PolicyKind::kAlwaysOn:
      return Decision{kActive, "policy always-on", kSettings};
    case PolicyKind::kIdleTimeout:
      return DescribeDisks(model, volume);
    case PolicyKind::kOffload:
      return DecideOffload(model, volume);
    case PolicyKind::kAdaptive:
      return DecideAdaptive(model, volume);
  }
}

bool IsInBurst(const ClusterModel& model, const VolumeModel& volume) {
  if (!model.IsWithin(volume.last_stall_time, 2 * kBurstHoldTime)) return false;
  Duration hold_time = kBurstHoldTime;
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double /*share*/) {
    if (model.nodes[disk.id.node].is_standby_candidate()) hold_time = kReserveBurstHoldTime;
  });
  return model.IsWithin(volume.last_stall_time, hold_time) ||
         volume.history.idle_time() < hold_time;
}

Decision DecideIdle(const ClusterModel& model, const VolumeModel& volume) {
  if (volume.stall_decision == StallDecision::kOverBudget) {
    return {kReduced, "idle, but its expected stalls exceed the stall budget", kStallBudget};
  }
  if (IsInBurst(model, volume)) return {kReduced, "read miss"};
  if (model.HasServingDisk(volume, StallDecision::kOverBudget)) {
    return {kSleeping, "idle, but the stall budget keeps one or more of its disks spinning"};
  }
  return {kSleeping, "idle, and its expected stalls fit the stall budget"};
}

double GetExpectedHomeReadRate(const ClusterModel& model, const VolumeModel& volume) {
  const double forecast =
      model.config.policy.uses_forecast ? volume.history.schedule().GetForecast().value_or(0) : 0;
  return std::max(volume.home_read_rate.per_second(), kForecastPeakFactor * forecast);
}

// The queue model detects overload before reads are slow. The feedback covers what it cannot see,
// such as skew within a volume.
bool IsOverloaded(const ClusterModel& model, const VolumeModel& volume, double total_slow_rate) {
  const double read_rate = GetExpectedHomeReadRate(model, volume);
  const double significant_rate = kSignificantShare * model.max_disk_read_rate;
  if (read_rate <= significant_rate) return false;
  const double allowed_slow_rate = model.stall_budget.GetAllowedSlowRate();
  bool is_overloaded =
      total_slow_rate > kMaxQueueingShare * allowed_slow_rate &&
      volume.queued_slow_read_rate.per_second() >
          std::min(kSignificantShare * allowed_slow_rate, kSignificantSlowReadsPerSecond);
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double share) {
    if (disk.read_rate > kOverloadFactor * model.max_disk_read_rate &&
        read_rate * share > significant_rate) {
      is_overloaded = true;
    }
  });
  return is_overloaded;
}

// An overload that recurs soon after the second homes were released holds them longer.
void RecordOverload(const ClusterModel& model, VolumeModel& volume) {
  if (!model.IsWithin(volume.last_overload_time, volume.overload_hold_time)) {
    const bool has_recurred = model.IsWithin(volume.last_overload_time, kRecurringOverloadHoldTime);
    volume.overload_hold_time = has_recurred ? kRecurringOverloadHoldTime : kOverloadHoldTime;
  }
  volume.last_overload_time = model.time;
}

void ActivateSecondHomes(ClusterModel& model) {
  double total_slow_rate = 0;
  for (const auto& [id, volume] : model.volumes) {
    total_slow_rate += volume.queued_slow_read_rate.per_second();
    const double read_rate = GetExpectedHomeReadRate(model, volume);
    VisitServingDisks(model, volume,
                      [&](DiskModel& disk, double share) { disk.read_rate += read_rate * share; });
  }
  if (model.kind != PolicyKind::kAdaptive) return;

  for (auto& [id, volume] : model.volumes) {
    if (IsOverloaded(model, volume, total_slow_rate)) RecordOverload(model, volume);
    const Duration hold_time = model.stall_budget.has_recent_queueing_violation()
                                   ? kHoldTimeAfterViolation
                                   : volume.overload_hold_time;
    if (volume.is_awake() && model.IsWithin(volume.last_overload_time, hold_time)) {
      volume.power_state = kActive;
      volume.reason = "its read load needs every home";
    }
  }
}

}  // namespace

void PlanVolumeStates(ClusterModel& model) {
  std::vector<VolumeModel*> idle_volumes;
  for (auto& [id, volume] : model.volumes) {
    std::optional<Decision> decision = DecideByCommand(model, volume);
    volume.is_commanded = decision.has_value();
    if (!decision) decision = DecideByPolicy(model, volume);
    if (!decision) {
      idle_volumes.push_back(&volume);
      continue;
    }
    ApplyDecision(*decision, volume);
    volume.stall_decision = StallDecision::kNone;
    if (volume.is_awake()) {
      VisitServingDisks(model, volume,
                        [](DiskModel& disk, double /*share*/) { disk.has_busy_volume = true; });
    }
  }
  SpendStallBudget(model, idle_volumes);
  for (VolumeModel* volume : idle_volumes) ApplyDecision(DecideIdle(model, *volume), *volume);
  ActivateSecondHomes(model);
}

}  // namespace spindown

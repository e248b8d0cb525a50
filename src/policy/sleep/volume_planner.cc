#include "policy/sleep/volume_planner.h"

#include <algorithm>
#include <ranges>

#include "policy/sleep/sleep_planner.h"

namespace spindown {
namespace {

using enum EnergyCause;
using enum VolumePowerState;

struct Decision {
  VolumePowerState state;
  std::string_view reason;
  EnergyCause cause = kReads;
  bool should_reclaim_eagerly = false;
};

void ApplyDecision(const Decision& decision, VolumeStates::Volume& state) {
  state.power_state = decision.state;
  state.reason = decision.reason;
  state.cause = decision.cause;
  state.should_reclaim_eagerly = decision.should_reclaim_eagerly;
}

// After a change of leader, a volume that was sleeping keeps sleeping.
VolumeStates::Volume GetPreviousState(const ClusterModel& model, const VolumeModel& volume) {
  if (volume.was_found_sleeping && !model.decisions.sleep.volumes.contains(volume.id)) {
    return {.power_state = kSleeping, .stall_decision = StallDecision::kWithinBudget};
  }
  return model.GetState(volume);
}

// A `volume sleep` command holds until a read needs a home.
std::optional<Decision> DecideByCommand(const ClusterModel& model, const VolumeModel& volume) {
  if (!volume.has_command) return std::nullopt;
  const std::optional<VolumeCommand>& command = volume.observation->command;
  if (!command->should_sleep) {
    if (!model.IsWithin(command->time, kParameters.volumes.wake_command_hold_time)) {
      return std::nullopt;
    }
    return Decision{kActive, "woken by command", kSettings, true};
  }
  if (!model.IsWithin(command->time, kParameters.volumes.sleep_command_hold_time) ||
      volume.last_stall_time > command->time || volume.volume_class() == VolumeClass::kLatency) {
    return std::nullopt;
  }
  return Decision{kSleeping, "put to sleep by command"};
}

// Under `idle-timeout` each disk decides for itself, so the state only describes the disks.
Decision DescribeDisks(const ClusterModel& model, const VolumeModel& volume) {
  const size_t spinning_count = model.CountSpinningDisks(volume);
  if (spinning_count == volume.layout.footprints.size()) {
    return {kActive, "recent I/O", kReads, true};
  }
  if (spinning_count > 0 ||
      model.IsWithin(volume.last_stall_time, kParameters.volumes.burst_hold_time) ||
      volume.age < kParameters.volumes.offload_idle_time || volume.has_spinning_class()) {
    return {kReduced, "recent I/O", kReads, true};
  }
  return {kSleeping, "no I/O for 60 s", kReads, true};
}

Decision DecideOffload(const ClusterModel& model, const VolumeModel& volume) {
  if (volume.volume_class() == VolumeClass::kLatency) return {kActive, "class latency", kSettings};
  if (volume.has_spinning_class()) return {kReduced, "class spinning", kSettings};
  if (model.IsWithin(volume.last_stall_time, kParameters.volumes.offload_idle_time)) {
    return {kActive, "read miss"};
  }
  const Decision sleep = {kSleeping, "no read for 60 s"};
  if (!GetPreviousState(model, volume).is_awake()) return sleep;
  const Duration overdue_time = volume.history.idle_time() - kParameters.volumes.offload_idle_time;
  if (overdue_time < 0s) return {kActive, "recent reads"};
  const bool is_reclaiming = std::ranges::any_of(
      volume.observation->report->home_disks, [&](const HomeDiskReport& report) {
        return report.pending_bytes > 0 && report.pending_age >= overdue_time &&
               IsSpinning(model.GetDisk(report.disk).report.state);
      });
  return is_reclaiming ? Decision{kActive, "reclaiming before it sleeps", kReclaim, true} : sleep;
}

// True from when the backlog would reach its bound within `backlog_horizon` without reclaim, until
// it is reclaimed. Under a cap, reads have the first claim to the powered servers.
bool HasSustainedWrites(const ClusterModel& model, const VolumeModel& volume) {
  if (model.cap) return false;
  const ManagerConfig& bounds = model.config.manager;
  const double fraction = volume.backlog_fraction;
  const double fraction_per_second =
      std::max(volume.write_rate.per_second() / bounds.max_map_entry_count,
               volume.written_byte_rate.per_second() / bounds.max_offloaded_size);
  const double growth = fraction_per_second * ToSeconds(kParameters.reclaim.backlog_horizon);
  if (!model.GetState(volume).has_sustained_writes) return growth > 0 && fraction + growth >= 1;
  return fraction >= kParameters.reclaim.reclaimed_backlog_fraction ||
         growth >= kParameters.reclaim.min_sustained_growth;
}

// Returns nullopt for an idle volume, for which the stall budget decides.
std::optional<Decision> DecideAdaptive(const ClusterModel& model, const VolumeModel& volume) {
  const ReadHistory& history = volume.history;
  if (volume.age < kParameters.volumes.initial_active_time && !history.is_restored()) {
    return Decision{kActive, "new volume", kNewVolumes};
  }
  if (HasSustainedWrites(model, volume)) {
    return Decision{kActive, "its sustained writes need every home", kReclaim};
  }
  if (volume.volume_class() == VolumeClass::kLatency) {
    return Decision{kReduced, "class latency", kSettings};
  }
  if (volume.has_spinning_class()) return Decision{kReduced, "class spinning", kSettings};
  if (history.is_in_use() || (model.stall_budget.IsTargetUnreachable() &&
                              history.idle_time() < kParameters.cold_sleep.read_hold_time)) {
    return Decision{kReduced, "recent reads"};
  }
  if (model.config.policy.uses_forecast && history.schedule().GetForecast()) {
    return Decision{kReduced, "its schedule forecasts reads", kForecast};
  }
  if (volume.age < kParameters.history.episode_gap && GetPreviousState(model, volume).is_awake()) {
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
  if (!model.IsWithin(volume.last_stall_time, 2 * kParameters.volumes.burst_hold_time)) {
    return false;
  }
  Duration hold_time = kParameters.volumes.burst_hold_time;
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double /*share*/) {
    if (model.IsReserveCandidate(model.nodes[disk.id.node])) {
      hold_time = kParameters.volumes.reserve_burst_hold_time;
    }
  });
  return model.IsWithin(volume.last_stall_time, hold_time) ||
         volume.history.idle_time() < hold_time;
}

Decision DecideIdle(const ClusterModel& model, const VolumeStates& states,
                    const VolumeModel& volume) {
  // Only an awake archive has a powered home.
  if (volume.volume_class() == VolumeClass::kArchive &&
      states.volumes[volume.id].stall_decision == StallDecision::kOverBudget) {
    return {kReduced, "idle, but its expected stalls exceed the stall budget", kStallBudget};
  }
  if (IsInBurst(model, volume)) return {kReduced, "read miss"};
  if (states.volumes[volume.id].exceeds_own_allowance) {
    return {kSleeping, "idle, but its disks keep spinning: a stall would exceed its own allowance"};
  }
  if (HasServingDisk(states, volume, StallDecision::kOverBudget)) {
    return {kSleeping, "idle, but the stall budget keeps one or more of its disks spinning"};
  }
  return {kSleeping, "idle, and its expected stalls fit the stall budget"};
}

double GetExpectedHomeReadRate(const ClusterModel& model, const VolumeModel& volume) {
  const double forecast =
      model.config.policy.uses_forecast ? volume.history.schedule().GetForecast().value_or(0) : 0;
  return std::max(volume.home_read_rate.per_second(),
                  kParameters.volumes.forecast_peak_factor * forecast);
}

// A second home does not help the reads that the network or a busy host has delayed.
double LimitToDiskDelays(double slow_rate, double disk_slow_rate) {
  return std::min(slow_rate, kParameters.volumes.slow_reads_per_disk_read * disk_slow_rate);
}

// The queue model detects overload before reads are slow. The feedback covers what it cannot see,
// such as skew within a volume.
bool IsOverloaded(const ClusterModel& model, const VolumeStates& states,
                  const VolumeModel& volume) {
  const double read_rate = GetExpectedHomeReadRate(model, volume);
  const double significant_rate =
      kParameters.volumes.significant_share * model.disk_costs.min_read_rate;
  if (read_rate <= significant_rate) return false;
  const double allowed_slow_rate = model.stall_budget.GetAllowedSlowRate();
  bool is_overloaded = false;
  double disk_slow_rate = 0;
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double share) {
    const double disk_read_rate = states.disks[disk.id].read_rate;
    if (disk_read_rate <= 0) return;
    disk_slow_rate += disk.slow_read_rate.per_second() * read_rate * share / disk_read_rate;
    is_overloaded |= disk_read_rate > kParameters.volumes.overload_factor * disk.max_read_rate &&
                     read_rate * share > significant_rate;
  });
  return is_overloaded ||
         (LimitToDiskDelays(model.queued_slow_read_rate, model.disk_slow_read_rate) >
              kParameters.volumes.max_queueing_share * allowed_slow_rate &&
          LimitToDiskDelays(volume.queued_slow_read_rate.per_second(), disk_slow_rate) >
              std::min(kParameters.volumes.significant_share * allowed_slow_rate,
                       kParameters.volumes.significant_slow_reads_per_second));
}

void ActivateSecondHomes(const ClusterModel& model, VolumeStates& states) {
  if (model.kind != PolicyKind::kAdaptive) return;
  for (const VolumeModel* volume : model.updated_volumes) {
    VolumeStates::Volume& state = states.volumes[volume->id];
    if (IsOverloaded(model, states, *volume)) state.last_overload_time = model.time;
    const Duration hold_time = model.stall_budget.has_recent_queueing_violation()
                                   ? kParameters.volumes.hold_time_after_violation
                                   : kParameters.volumes.overload_hold_time;
    if (state.is_awake() && model.IsWithin(state.last_overload_time, hold_time)) {
      state.power_state = kActive;
      state.reason = "its read load needs every home";
    }
  }
}

// Only a full plan spends the stall budget. Until then, what has become idle keeps spinning.
void KeepStallDecisions(const ClusterModel& model, std::span<const VolumeModel* const> idle_volumes,
                        VolumeStates& states) {
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      const VolumeStates::Disk& previous = model.decisions.sleep.disks[disk.id];
      VolumeStates::Disk& state = states.disks[disk.id];
      if (state.has_busy_volume) continue;
      state.stall_decision =
          previous.has_busy_volume ? StallDecision::kOverBudget : previous.stall_decision;
      state.needs_slot_power = previous.needs_slot_power;
    }
  }
  for (const VolumeModel* volume : idle_volumes) {
    StallDecision& decision = states.volumes[volume->id].stall_decision;
    if (decision == StallDecision::kNone) decision = StallDecision::kOverBudget;
  }
}

}  // namespace

void VolumePlanner::UpdateDiskLoads(const ClusterModel& model, VolumeStates& states) {
  loads_.Update(model, {}, [&](const VolumeModel& volume, auto& loads) {
    const double read_rate = GetExpectedHomeReadRate(model, volume);
    const bool is_busy = states.volumes[volume.id].is_busy;
    const double pressure =
        model.config.policy.targets_each_volume
            ? volume.history.allowance().GetQueueingPressure(model.stall_budget.slow_share())
            : 0;
    if (!is_busy && read_rate == 0 && pressure == 0) return;
    for (const ServingDisk& disk : volume.serving_disks) {
      loads[disk.id] = {is_busy, read_rate * disk.read_share, pressure * disk.read_share};
    }
  });
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : std::views::reverse(node.disks)) {
      const DiskLoad& load = loads_[disk.id];
      states.disks[disk.id] = {.has_busy_volume = load.has_busy_volume,
                               .read_rate = load.read_rate,
                               .queueing_pressure = load.queueing_pressure};
    }
  }
}

VolumeStates VolumePlanner::PlanVolumeStates(const ClusterModel& model) {
  VolumeStates states;
  if (!model.is_full_plan) states.volumes = model.decisions.sleep.volumes;
  states.volumes.Reserve(model.volumes.size());
  std::vector<const VolumeModel*> idle_volumes;
  for (const VolumeModel* updated : model.updated_volumes) {
    const VolumeModel& volume = *updated;
    VolumeStates::Volume& state = states.volumes[volume.id] = GetPreviousState(model, volume);
    std::optional<Decision> decision = DecideByCommand(model, volume);
    state.is_commanded = decision.has_value();
    state.has_sustained_writes = HasSustainedWrites(model, volume);
    if (!decision) decision = DecideByPolicy(model, volume);
    state.is_busy = decision && decision->state != kSleeping;
    if (!decision) {
      idle_volumes.push_back(&volume);
      continue;
    }
    ApplyDecision(*decision, state);
    state.stall_decision = StallDecision::kNone;
  }
  UpdateDiskLoads(model, states);
  if (model.is_full_plan) {
    SpendStallBudget(model, idle_volumes, states);
  } else {
    KeepStallDecisions(model, idle_volumes, states);
  }
  for (const VolumeModel* volume : idle_volumes) {
    ApplyDecision(DecideIdle(model, states, *volume), states.volumes[volume->id]);
  }
  ActivateSecondHomes(model, states);
  return states;
}

}  // namespace spindown

#include "policy/sleep/disk_planner.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kFixedIdleTimeout = 60s;
// Longer than the delay between a read miss and the plan that keeps its disk spinning.
constexpr Duration kReleasedIdleTimeout = 5s;
// Covers the time for which a manager can keep appending to a pair that is no longer planned.
constexpr Duration kLogSwitchTime = 30s;
// Until this age, little is known about the read load of a volume.
constexpr Duration kSteadyAge = 30min;

// Under `idle-timeout` only I/O keeps the disks of most volumes spinning.
bool HoldsDisks(const ClusterModel& model, const VolumeModel& volume) {
  return volume.is_awake() && (model.kind != PolicyKind::kIdleTimeout || volume.is_commanded ||
                               volume.age < model.profile.spin_up_time ||
                               volume.volume_class() == VolumeClass::kLatency);
}

void MarkServingDisk(const ClusterModel& model, const VolumeModel& volume, const HomeGroup& group,
                     EnergyCause cause, DiskModel& disk) {
  disk.is_read_preferred = true;
  if (!group.copy_targets.empty()) disk.is_copying = true;
  if (disk.stall_decision == StallDecision::kOverBudget) {
    disk.is_needed_for_homes = true;
    disk.AddCause(EnergyCause::kStallBudget);
  }
  if (!HoldsDisks(model, volume)) return;
  disk.is_needed_for_homes = true;
  disk.AddCause(cause);
  if (volume.stall_decision != StallDecision::kWithinBudget && !volume.is_commanded &&
      volume.age > kSteadyAge) {
    disk.has_steady_volume = true;
  }
}

void MarkGroup(ClusterModel& model, const VolumeModel& volume, const HomeGroup& group) {
  for (const DiskId id : group.copy_targets) model.GetDisk(id).is_copying = true;
  bool has_home = false;
  bool has_spinning_home = false;
  for (const DiskId id : group.readable_disks) {
    DiskModel& disk = model.GetDisk(id);
    if (!disk.is_usable || !model.nodes[id.node].is_planned_on()) continue;
    const bool is_spinning = IsSpinning(disk.report.state);
    // A spinning home serves until a preferred one spins.
    if (!has_home || (is_spinning && !has_spinning_home)) {
      MarkServingDisk(model, volume, group, volume.cause, disk);
    } else if (volume.power_state == VolumePowerState::kActive) {
      const bool is_overloaded = volume.last_overload_time && !volume.is_commanded;
      MarkServingDisk(model, volume, group, is_overloaded ? EnergyCause::kReadLoad : volume.cause,
                      disk);
    }
    has_home = true;
    has_spinning_home = has_spinning_home || is_spinning;
    if (volume.should_reclaim_eagerly) disk.should_reclaim_eagerly = true;
    if (volume.is_commanded && !volume.is_awake()) disk.has_sleep_command = true;
  }
}

// Reads of data that the serving homes still lack go to the logs, which must then spin too.
void MarkUnreclaimedLogs(ClusterModel& model, const VolumeObservation& volume) {
  std::optional<Duration> pending_age;
  for (const HomeDiskReport& report : volume.report.home_disks) {
    if (report.pending_bytes > 0 && model.GetDisk(report.disk).is_needed_for_homes) {
      pending_age = std::max(pending_age.value_or(0s), report.pending_age);
    }
  }
  if (!pending_age) return;
  for (const StreamRecord& stream : volume.state.streams) {
    for (const StreamMember& member : stream.members) {
      DiskModel& disk = model.GetDisk(member.disk);
      if (model.IsWithin(disk.last_log_time, *pending_age + kLogSwitchTime)) {
        disk.is_needed_for_log = true;
        disk.AddCause(EnergyCause::kLogs);
      }
    }
  }
}

// A batch of a reclaim pass can read many logs. While it waits for one to spin up, the others would
// reach their idle timeout, so that every batch would wait for a spin-up.
void MarkTurnSourceLogs(ClusterModel& model, const VolumeObservation& volume) {
  if (std::ranges::none_of(volume.report.home_disks, [&](const HomeDiskReport& report) {
        return report.pending_bytes > 0 && model.GetDisk(report.disk).turn_start &&
               model.nodes[report.disk.node].is_running();
      })) {
    return;
  }
  for (const StreamRecord& stream : volume.state.streams) {
    if (!stream.end_index) continue;
    for (const StreamMember& member : stream.members) {
      DiskModel& disk = model.GetDisk(member.disk);
      if (!disk.is_spinning_or_starting()) continue;
      disk.is_needed_for_log = true;
      disk.AddCause(EnergyCause::kReclaim);
    }
  }
}

// Returns nullopt if the disk need not spin.
std::optional<EnergyCause> FindSpinCause(const ClusterModel& model, const DiskModel& disk) {
  using enum EnergyCause;
  std::optional<EnergyCause> cause = disk.cause;
  const auto add_if = [&](bool condition, EnergyCause added) {
    if (condition) cause = std::min(added, cause.value_or(added));
  };
  add_if(disk.is_copying, kMigration);
  add_if(disk.turn_start.has_value(), kReclaim);
  add_if(disk.is_needed_for_scrub, kScrub);
  if (disk.has_sleep_command) return cause;
  add_if(model.kind == PolicyKind::kAlwaysOn, kSettings);
  add_if(model.kind == PolicyKind::kAdaptive && disk.must_keep_spinning(), kCycleBudget);
  return cause;
}

// A drain would otherwise wait for one spin-up after another.
bool DelaysShed(const ClusterModel& model, const DiskModel& disk) {
  const NodeModel& node = model.nodes[disk.id.node];
  return model.cap_state.excess_start && node.is_capped && node.has_streams && disk.is_usable &&
         (disk.report.live_log_bytes > 0 || IsSpinning(disk.report.state));
}

}  // namespace

void MarkNeededHomeDisks(ClusterModel& model) {
  for (const auto& [id, volume] : model.volumes) {
    for (const HomeGroup& group : volume.layout.groups) MarkGroup(model, volume, group);
  }
  for (const auto& [id, volume] : model.volumes) {
    if (volume.is_awake()) MarkUnreclaimedLogs(model, *volume.observation);
    MarkTurnSourceLogs(model, *volume.observation);
  }
  // A home that wakes catches up at once.
  for (NodeModel& node : model.nodes) {
    for (DiskModel& disk : node.disks) {
      if (disk.is_needed_for_homes && !disk.was_needed_for_homes) disk.StartTurn(model.time);
    }
  }
}

DiskPlan BuildDiskPlan(const ClusterModel& model, const DiskModel& disk) {
  const NodeModel& node = model.nodes[disk.id.node];
  const bool logs_on_homes = model.kind == PolicyKind::kIdleTimeout;
  DiskPlan plan = {
      .directive = {.idle_timeout = logs_on_homes && !disk.has_sleep_command
                                        ? kFixedIdleTimeout
                                        : kReleasedIdleTimeout},
      .is_read_preferred = disk.is_read_preferred,
      .should_drain_log = !disk.is_log_member && !(node.is_planned_on() && model.CanHostLog(disk)),
      .is_drain_urgent =
          model.cap_state.are_logs_filling && node.is_rotation_slot && node.has_streams};
  if (DelaysShed(model, disk)) {
    plan.directive.idle_timeout.reset();
    plan.cause = EnergyCause::kReclaim;
  }
  const bool is_in_use = node.is_planned_on() || (node.is_power_off_deferred && disk.is_copying);
  if (!is_in_use || !disk.is_usable) return plan;
  if (const std::optional<EnergyCause> cause = FindSpinCause(model, disk)) {
    plan.cause = cause;
    plan.directive.idle_timeout.reset();
    plan.reclaim_mode = ReclaimMode::kLazy;
  }
  if (disk.turn_start || disk.should_reclaim_eagerly) plan.reclaim_mode = ReclaimMode::kEager;
  return plan;
}

}  // namespace spindown

#include "policy/sleep/disk_planner.h"

#include <boost/pfr/core.hpp>

#include <algorithm>
#include <ranges>

#include "policy/placement/migration_batch.h"
#include "policy/sleep/slot_planner.h"

namespace spindown {
namespace {

using HomeTerms = VolumeTotals<DiskId, DiskUse>::Terms;
using LogTerms = VolumeTotals<DiskId, DiskPlanner::LogNeeds>::Terms;

// Under `idle-timeout` only I/O keeps the disks of most volumes spinning.
bool HoldsDisks(const ClusterModel& model, const VolumeModel& volume) {
  return model.IsAwake(volume) &&
         (model.kind != PolicyKind::kIdleTimeout || model.GetState(volume).is_commanded ||
          volume.age < model.disk_costs.max_spin_up_time || volume.has_spinning_class());
}

bool IsOverStallBudget(const ClusterModel& model, const VolumeModel& volume) {
  return model.GetState(volume).stall_decision == StallDecision::kOverBudget;
}

void MarkServingDisk(const ClusterModel& model, const VolumeModel& volume, DiskId id,
                     EnergyCause cause, DiskUse& use) {
  use.is_read_preferred = true;
  if (model.decisions.sleep.disks[id].stall_decision == StallDecision::kOverBudget) {
    use.is_needed_for_homes = true;
    use.AddCause(EnergyCause::kStallBudget);
    if (IsOverStallBudget(model, volume)) use.has_steady_volume = true;
  }
  if (!HoldsDisks(model, volume)) return;
  use.is_needed_for_homes = true;
  use.AddCause(cause);
  if (model.GetState(volume).stall_decision != StallDecision::kWithinBudget &&
      !model.GetState(volume).is_commanded && volume.age > kParameters.disks.steady_age) {
    use.has_steady_volume = true;
  }
}

void MarkGroup(const ClusterModel& model, const VolumeModel& volume, const HomeGroup& group,
               HomeTerms& uses) {
  for (const DiskId id : group.copy_targets) uses[id].is_copying |= group.is_copying();
  const VolumeStates::Volume& state = model.GetState(volume);
  bool has_home = false;
  bool has_spinning_home = false;
  for (const DiskId id : group.readable_disks) {
    const DiskModel& disk = model.GetDisk(id);
    if (!disk.is_usable || !model.IsPlannedOn(model.nodes[id.node])) continue;
    DiskUse& use = uses[id];
    const bool is_spinning = IsSpinning(disk.report.state);
    // A spinning home serves until a preferred one spins. For a sleeping volume that would never
    // end, and the disk would attract the reads of its other volumes.
    if (!has_home || (is_spinning && !has_spinning_home && state.is_awake())) {
      MarkServingDisk(model, volume, id, state.cause, use);
      use.is_copying |= group.is_copying();
    } else if (state.power_state == VolumePowerState::kActive) {
      const bool is_overloaded = state.last_overload_time && !state.is_commanded;
      MarkServingDisk(model, volume, id, is_overloaded ? EnergyCause::kReadLoad : state.cause, use);
      use.is_copying |= group.is_copying();
    }
    if (volume.volume_class() == VolumeClass::kLatency) use.has_latency_home = true;
    if (!disk.is_avoided) {
      has_home = true;
      has_spinning_home = has_spinning_home || is_spinning;
    }
    if (model.GetState(volume).should_reclaim_eagerly) use.should_reclaim_eagerly = true;
    if (model.GetState(volume).is_commanded && !model.IsAwake(volume)) use.has_sleep_command = true;
  }
}

// True if MarkGroup would do nothing except MarkServingDisk for the first home of each group.
bool UsesOnlyServingDisks(const ClusterModel& model, const VolumeModel& volume) {
  const VolumeStates::Volume& state = model.GetState(volume);
  const auto can_serve = [&](const ServingDisk& disk) {
    const NodeModel& node = model.nodes[disk.id.node];
    return model.IsPlannedOn(node) && !model.GetDisk(disk.id).is_avoided &&
           (!state.is_awake() || IsSpinning(model.GetDisk(disk.id).report.state));
  };
  return model.uses_summaries && volume.has_regular_homes &&
         state.power_state != VolumePowerState::kActive && !state.should_reclaim_eagerly &&
         !state.is_commanded && volume.volume_class() != VolumeClass::kLatency &&
         std::ranges::all_of(volume.serving_disks, can_serve);
}

void MarkHomes(const ClusterModel& model, const VolumeModel& volume, HomeTerms& uses) {
  const VolumeStates::Volume& state = model.GetState(volume);
  if (UsesOnlyServingDisks(model, volume)) {
    for (const ServingDisk& disk : volume.serving_disks) {
      MarkServingDisk(model, volume, disk.id, state.cause, uses[disk.id]);
    }
  } else {
    for (const HomeGroup& group : volume.layout.groups) MarkGroup(model, volume, group, uses);
  }
  if (!state.has_sustained_writes) return;
  for (const HomeDiskReport& report : volume.observation->report->home_disks) {
    if (report.pending_bytes > 0) uses[report.disk].takes_sustained_writes = true;
  }
}

// Reads of data that the serving homes still lack go to the logs, which must then spin too.
void MarkUnreclaimedLogs(const VolumeModel& volume, const DiskTable<DiskUse>& uses,
                         LogTerms& logs) {
  std::optional<Duration> pending_age;
  for (const HomeDiskReport& report : volume.observation->report->home_disks) {
    if (report.pending_bytes > 0 && uses[report.disk].is_needed_for_homes) {
      pending_age = std::max(pending_age.value_or(0s), report.pending_age);
    }
  }
  if (!pending_age) return;
  for (const DiskId id : volume.stream_disks) logs[id].pending_age = pending_age;
}

bool IsRunningCatchUp(const ClusterModel& model, DiskId id) {
  return model.decisions.reclaim.disks[id].catch_up_start && model.nodes[id.node].is_running();
}

// A batch of a reclaim pass can read many logs. While it waits for one to spin up, the others would
// reach their idle timeout, so that every batch would wait for a spin-up.
void MarkCatchUpSourceLogs(const ClusterModel& model, const VolumeObservation& volume,
                           LogTerms& logs) {
  if (std::ranges::none_of(volume.report->home_disks, [&](const HomeDiskReport& report) {
        return report.pending_bytes > 0 && IsRunningCatchUp(model, report.disk);
      })) {
    return;
  }
  for (const StreamRecord& stream : volume.state.streams) {
    if (!stream.end_index) continue;
    for (const StreamMember& member : stream.members) logs[member.disk].is_catch_up_source = true;
  }
}

bool IsCatchingUp(const ClusterModel& model, DiskId id) {
  return model.decisions.reclaim.disks[id].catch_up_start ||
         model.decisions.disks[id].starts_catch_up;
}

// Returns nullopt if the disk need not spin.
std::optional<EnergyCause> FindSpinCause(const ClusterModel& model, const DiskModel& disk) {
  using enum EnergyCause;
  DiskUse use = model.decisions.disks[disk.id];
  if (model.decisions.logs.disks[disk.id].is_in_use) use.AddCause(kLogs);
  if (use.is_copying || IsHeldForMoves(model, disk.id)) use.AddCause(kMigration);
  if (IsCatchingUp(model, disk.id) || model.decisions.reclaim.disks[disk.id].is_urgent) {
    use.AddCause(kReclaim);
  }
  if (model.decisions.scrub.is_scrubbing[disk.id]) use.AddCause(kScrub);
  if (use.has_sleep_command) return use.cause;
  if (model.kind == PolicyKind::kAlwaysOn) use.AddCause(kSettings);
  // Until its budget is overdrawn, a server that is not permanent may power off and stop it anyway.
  // The budget of any disk counts, or they would overdraw in turn and never release the server.
  // Off-peak, its next catch-up can wait for the budget, so it repays that in standby.
  const NodeModel& node = model.nodes[disk.id.node];
  const bool stays_powered = model.IsPermanent(node) || (model.is_busy && node.GetBootCredit() < 0);
  if (model.kind == PolicyKind::kAdaptive && disk.must_keep_spinning() && stays_powered) {
    use.AddCause(kCycleBudget);
  }
  return use.cause;
}

// A drain would otherwise wait for one spin-up after another.
bool DelaysShed(const ClusterModel& model, const DiskModel& disk) {
  const NodeModel& node = model.nodes[disk.id.node];
  return model.decisions.exchange.excess_start && model.IsCapped(node) && node.has_streams &&
         disk.is_usable && (disk.report.live_log_bytes > 0 || IsSpinning(disk.report.state));
}

}  // namespace

void DiskUse::Merge(const DiskUse& other) {
  [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    using boost::pfr::get;
    ((get<kIndexes>(*this) |= get<kIndexes>(other)), ...);
  }(std::make_index_sequence<boost::pfr::tuple_size_v<DiskUse> - 1>());
  if (other.cause) AddCause(*other.cause);
}

// A change of DiskModel::is_usable or DiskModel::is_avoided causes a full plan.
void DiskPlanner::MarkHomeDisks(const ClusterModel& model, DiskTable<DiskUse>& uses) {
  const std::vector<VolumeId> affected_ids =
      home_inputs_.FindAffectedVolumes(model, [&](const NodeModel& node, const DiskModel& disk) {
        return std::array{
            model.IsPlannedOn(node), IsSpinning(disk.report.state),
            model.decisions.sleep.disks[disk.id].stall_decision == StallDecision::kOverBudget};
      });
  home_uses_.Update(model, affected_ids, [&](const VolumeModel& volume, HomeTerms& terms) {
    MarkHomes(model, volume, terms);
  });
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : std::views::reverse(node.disks)) {
      DiskUse& use = uses[disk.id] = home_uses_[disk.id];
      use.is_needed_for_homes |= model.decisions.reclaim.disks[disk.id].is_urgent;
    }
  }
}

void DiskPlanner::MarkLogDisks(const ClusterModel& model, DiskTable<DiskUse>& uses) {
  const std::vector<VolumeId> affected_ids =
      log_inputs_.FindAffectedVolumes(model, [&](const NodeModel& /*node*/, const DiskModel& disk) {
        return std::array{uses[disk.id].is_needed_for_homes, IsRunningCatchUp(model, disk.id)};
      });
  log_needs_.Update(model, affected_ids, [&](const VolumeModel& volume, LogTerms& logs) {
    if (!volume.has_pending_bytes) return;
    if (model.IsAwake(volume) || IsOverStallBudget(model, volume)) {
      MarkUnreclaimedLogs(volume, uses, logs);
    }
    if (volume.has_sealed_stream) MarkCatchUpSourceLogs(model, *volume.observation, logs);
  });
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      const LogNeeds& needs = log_needs_[disk.id];
      const auto add_cause = [&](EnergyCause cause) {
        uses[disk.id].is_needed_for_log_reads = true;
        uses[disk.id].AddCause(cause);
      };
      if (needs.pending_age &&
          model.IsWithin(model.decisions.logs.disks[disk.id].last_member_time,
                         *needs.pending_age + kParameters.disks.log_switch_time)) {
        add_cause(EnergyCause::kLogs);
      }
      if (needs.is_catch_up_source && disk.is_spinning_or_starting()) {
        add_cause(EnergyCause::kReclaim);
      }
    }
  }
}

DiskTable<DiskUse> DiskPlanner::PlanDiskUses(const ClusterModel& model) {
  DiskTable<DiskUse> uses;
  MarkHomeDisks(model, uses);
  MarkLogDisks(model, uses);
  for (const DiskId id : model.decisions.bulk.pairs | std::views::join) {
    uses[id].takes_sustained_writes = true;
    uses[id].AddCause(EnergyCause::kLogs);
  }
  // A home that wakes catches up at once.
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      uses[disk.id].starts_catch_up = uses[disk.id].is_needed_for_homes && disk.can_catch_up() &&
                                      !model.decisions.disks[disk.id].is_needed_for_homes;
    }
  }
  return uses;
}

DiskPlan BuildDiskPlan(const ClusterModel& model, const DiskModel& disk) {
  const NodeModel& node = model.nodes[disk.id.node];
  const DiskUse& use = model.decisions.disks[disk.id];
  const bool logs_on_homes = model.kind == PolicyKind::kIdleTimeout;
  DiskPlan plan = {.directive = {.idle_timeout = logs_on_homes && !use.has_sleep_command
                                                     ? kParameters.disks.fixed_idle_timeout
                                                     : kParameters.disks.released_idle_timeout},
                   .is_read_preferred = use.is_read_preferred,
                   .should_drain_log = !model.decisions.logs.disks[disk.id].is_member &&
                                       !(model.decisions.bulk.is_host[node.id] &&
                                         !disk.is_retired && !disk.is_avoided) &&
                                       !(model.IsPlannedOn(node) && model.CanHostLog(disk)),
                   .is_drain_urgent = model.decisions.swaps.are_logs_filling &&
                                      model.IsSwappable(node) && node.has_streams};
  plan.takes_bulk_writes =
      model.decisions.bulk.has_log[disk.id] || model.decisions.bulk.has_active_home[disk.id];
  plan.directive.should_power_off_slot = ShouldPowerOffSlot(model, disk);
  // A manager that reaches no planned pair must be able to choose another.
  if (model.has_broken_links && model.IsPlannedOn(node) && !model.IsSwappable(node)) {
    plan.should_drain_log = false;
  }
  if (disk.is_log_device) {
    plan.directive = {};
    plan.cause = EnergyCause::kLogs;
    return plan;
  }
  if (DelaysShed(model, disk)) {
    plan.directive.idle_timeout.reset();
    plan.cause = EnergyCause::kReclaim;
  }
  const bool is_in_use = model.IsPlannedOn(node) ||
                         (model.decisions.cap.is_power_off_deferred[node.id] && use.is_copying);
  if (!is_in_use || !disk.is_usable) return plan;
  if (const std::optional<EnergyCause> cause = FindSpinCause(model, disk)) {
    plan.cause = cause;
    plan.directive.idle_timeout.reset();
    plan.reclaim_mode = ReclaimMode::kLazy;
  }
  if (IsCatchingUp(model, disk.id) || use.should_reclaim_eagerly) {
    plan.reclaim_mode = ReclaimMode::kEager;
  }
  return plan;
}

}  // namespace spindown

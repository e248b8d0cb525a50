#pragma once

// The state that the planning steps share: what follows from the observations so far, and what
// earlier steps of the current plan have decided. It is copyable, for previews.

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "device/disk_profile.h"
#include "metadata/failure_domain.h"
#include "policy/forecast/read_history.h"
#include "policy/placement/volume_layout.h"
#include "policy/power_policy.h"
#include "policy/sleep/stall_budget.h"

namespace spindown {

// A write needs logs on two machines.
inline constexpr size_t kMinLoggerCount = 2;

enum class PolicyKind : uint8_t { kAlwaysOn, kIdleTimeout, kOffload, kAdaptive };

// Why a node is powered, in ascending importance.
enum class NodeDemand : uint8_t {
  kNone,
  kCheck,
  kReserve,
  kScrub,
  kReclaim,
  kSecondHome,
  kStandbyHome,
  kRepair,
  kUrgentReclaim,
  kCore,
  kServing,
  kForcedReclaim,  // Its backlog pins a full log.
  kRequest,        // A read or a recovery waits for it.
};

// What SpendStallBudget decided for a disk or a volume.
enum class StallDecision : uint8_t {
  kNone,  // The volume is not idle, or the disk is no sleep candidate.
  kWithinBudget,
  kOverBudget,  // It stays awake although it is idle.
};

struct DiskModel {
  DiskId id;
  DiskReport report;
  bool is_usable = true;  // Neither it nor its node has failed.
  bool is_retired = false;
  bool is_destroyed = false;  // As declared by an operator.
  bool has_homes = false;
  double cycle_credit = 0;  // The spin-ups and boots that its start/stop budget allows now.
  CounterTracker spin_up_counter;

  // What its homes lack.
  uint64_t pending_bytes = 0;
  Duration pending_age{};
  bool is_backlog_urgent = false;
  std::optional<TimePoint> last_urgent_time;
  std::optional<TimePoint> turn_start;  // Set during a reclaim turn.

  bool has_busy_volume = false;  // It serves a volume that is awake regardless of the stall budget.
  StallDecision stall_decision = StallDecision::kNone;
  double read_rate = 0;  // Expected client reads per second if no second home shares them.
  bool is_read_preferred = false;
  bool is_needed_for_homes = false;
  bool was_needed_for_homes = false;
  bool is_needed_for_log = false;
  bool is_needed_for_scrub = false;
  bool has_steady_volume = false;  // It serves a volume that is likely to stay awake.
  bool is_copying = false;         // It is the source or target of a repair or migration.
  bool has_sleep_command = false;
  bool should_reclaim_eagerly = false;
  bool is_log_member = false;  // Of a planned log pair.
  std::optional<TimePoint> last_log_time;
  std::optional<EnergyCause> cause;  // Of `is_needed_for_homes` and `is_needed_for_log`.

  void AddCause(EnergyCause added) { cause = std::min(added, cause.value_or(added)); }
  bool is_spinning_or_starting() const {
    return IsSpinning(report.state) || report.state == DiskState::kSpinningUp;
  }
  // Its start/stop budget does not allow another cycle yet.
  bool must_keep_spinning() const { return cycle_credit < 1 && is_spinning_or_starting(); }
  void MarkLogMember(TimePoint now) {
    is_log_member = true;
    last_log_time = now;
  }
  void StartTurn(TimePoint now) {
    if (!turn_start && is_usable && pending_bytes > 0) turn_start = now;
  }
};

struct NodeModel {
  NodeId id = 0;
  NodePowerState power_state = NodePowerState::kFailed;
  bool is_usable = false;  // It is running, or can be powered on.
  bool is_member = false;  // It is not removed, or has yet to shut down.
  bool can_power_off = false;
  bool is_evacuating = false;
  bool is_restart_pending = false;  // It stays powered, but its duties move elsewhere.
  bool allows_same_rack_logs = false;
  // A node of its rack has failed and none runs, so that its own boot is likely to fail.
  bool is_rack_down = false;
  BootId boot_id = 0;
  BootId unplanned_boot_id = 0;
  bool has_streams = false;
  bool has_recent_read = false;          // Of a sleeping volume.
  bool has_undrainable_streams = false;  // Of a volume whose recovery is blocked.
  uint32_t manager_count = 0;
  uint64_t waiting_request_count = 0;
  std::vector<DiskModel> disks;

  Duration age{};               // Since the first observation.
  bool has_last_homes = false;  // It has serving homes of volumes other than archives.
  bool is_permanent = false;    // Only a cap powers it off.
  // Core nodes host the managers and logs, and are never part of the shed reserve.
  bool is_core = false;
  // A core node, or one that serves volumes while writes outgrow the quiet disks of the core.
  bool is_log_host = false;
  double min_log_cost = 0;  // Of its disks in no log group. It prunes the search for a log disk.
  // Under a cap, its slot rotates among the nodes that must reclaim. It stays free of logs, because
  // full logs cannot be drained.
  bool is_rotation_slot = false;
  double resident_size = 0;  // The bytes that it serves of resident volumes.
  NodeDemand demand = NodeDemand::kNone;
  EnergyCause reserve_cause = EnergyCause::kStandby;  // Of the demand kReserve.
  bool is_capped = false;                             // It is in demand, but a cap keeps it off.
  bool is_power_off_deferred = false;                 // See NodePlan.
  // The first and the last plan in which reads or a recovery waited for its boot under a cap.
  std::optional<TimePoint> wait_start;
  std::optional<TimePoint> last_wait_time;
  std::optional<TimePoint> last_migration_time;  // Set while it is in the migration batch.

  // See cycle_budget.h.
  std::optional<BootId> charged_boot_id;
  Duration budget_age{};
  bool has_unsaved_cycles = false;

  bool has_homes() const { return std::ranges::any_of(disks, &DiskModel::has_homes); }
  bool has_busy_volume() const { return std::ranges::any_of(disks, &DiskModel::has_busy_volume); }
  // It joins the shed reserve, without a boot, whenever its volumes sleep.
  bool is_standby_candidate() const { return is_permanent && !is_core; }
  bool has_log_disk() const {
    return !is_evacuating && !is_restart_pending &&
           std::ranges::any_of(
               disks, [](const DiskModel& disk) { return disk.is_usable && !disk.is_retired; });
  }
  bool is_running() const { return is_usable && power_state == NodePowerState::kOn; }
  bool is_planned_on() const { return is_usable && demand != NodeDemand::kNone && !is_capped; }
  bool is_available() const { return is_running() && is_planned_on(); }
  bool is_starting_or_running() const {
    return is_running() || power_state == NodePowerState::kBooting;
  }
  bool is_running_or_draining() const {
    return is_running() || (is_usable && power_state == NodePowerState::kDraining);
  }
  // True if its homes lack only recent data, as at the end of a reclaim turn.
  bool has_caught_up() const { return GetBacklogAge() < 30s; }
  Duration GetBacklogAge() const;
  // The boots that the start/stop budget of every usable disk allows.
  double GetBootCredit() const;
  uint64_t SumLiveLogBytes() const;
  double SumReadRates() const;
  bool is_serving_volumes() const { return is_running() && (has_last_homes || has_busy_volume()); }
  void RaiseDemand(NodeDemand minimum) { demand = std::max(demand, minimum); }
};

struct VolumeModel {
  explicit VolumeModel(Duration spin_up_time) : history(spin_up_time) {}

  const VolumeObservation* observation = nullptr;  // Valid during one call of the policy.
  std::optional<uint64_t> change_count;
  VolumeLayout layout;

  Duration age{};  // Since the first observation.
  VolumeCounters counters;
  ReadHistory history;
  RateEstimator read_rate{10min};
  RateEstimator home_read_rate{1min};
  RateEstimator queued_slow_read_rate{5min};
  RateEstimator write_rate{2min};
  RateEstimator recent_write_rate{10s};
  RateEstimator written_byte_rate{2min};
  RateEstimator recent_written_byte_rate{10s};
  std::optional<TimePoint> last_stall_time;
  std::optional<TimePoint> last_overload_time;
  Duration overload_hold_time{};

  VolumePowerState power_state = VolumePowerState::kActive;
  std::string_view reason;
  EnergyCause cause = EnergyCause::kReads;  // While it is awake.
  bool is_commanded = false;  // `volume sleep` or `volume wake` determines the power state.
  StallDecision stall_decision = StallDecision::kNone;
  // The share of recent off-peak time in which it was over the stall budget.
  double over_budget_share = 0;

  bool needs_core = false;   // Elsewhere, it would often keep its nodes out of the shed reserve.
  bool is_resident = false;  // It is expected to stay awake around the clock.
  bool is_capped = false;    // It is in demand, but a cap leaves a run without a powered home.
  bool should_reclaim_eagerly = false;

  bool is_awake() const { return power_state != VolumePowerState::kSleeping; }
  VolumeClass volume_class() const { return observation->record.volume_class; }
};

struct LogUse {
  double log_count = 0;
  double total_fill = 0;  // The sum of the logs' fill fractions.
};

// A node that takes the slot of a busy node under a hard cap.
struct CapExchange {
  NodeId node = 0;
  bool is_for_reclaim = false;
  double max_displaced_read_rate = std::numeric_limits<double>::infinity();
  std::optional<TimePoint> rejoin_time;
};

// What the planners remember while a cap is set.
struct CapState {
  std::optional<TimePoint> start_time;
  std::optional<TimePoint> excess_start;  // Since then the powered nodes exceed a hard cap.
  std::optional<TimePoint> credit_start;  // The start, or the end of the last exchange.
  std::optional<CapExchange> exchange;
  std::optional<size_t> machine_count;  // That the cap allows. Unset until it is met.
  bool are_logs_filling = false;
  bool keeps_log_hosts = false;  // The logs of the serving nodes could not take all records.
  bool needs_slot = false;       // A rotation slot is kept even if every node serves volumes.
};

struct ClusterModel {
  explicit ClusterModel(const Config& cluster_config);

  // Takes the current set of nodes and volumes, and their layouts.
  void UpdateMembership(const ClusterObservation& cluster);
  // Also advances the time, takes the counters, and clears the decisions of the previous plan.
  void Observe(const ClusterObservation& cluster);

  DiskModel& GetDisk(DiskId id) { return nodes.at(id.node).disks.at(id.index); }
  const DiskModel& GetDisk(DiskId id) const { return nodes.at(id.node).disks.at(id.index); }
  // Returns the first home of `group` that has not failed.
  std::optional<DiskId> FindServingDisk(const HomeGroup& group) const;
  bool HasServingDisk(const VolumeModel& volume, StallDecision decision) const;
  size_t CountSpinningDisks(const VolumeModel& volume) const;
  // Of the usable disks of the nodes for which `is_included` holds.
  LogUse SumLogUse(bool (NodeModel::*is_included)() const) const;
  // The number of logs that the current writes fill within `duration`.
  double CountFilledLogs(Duration duration) const;
  // The number of nodes that a shed of the reserve's percentage takes from `powered_count`.
  size_t GetShedCount(size_t powered_count) const;
  // True if fewer than half of the volumes are in use.
  bool IsMostlyIdle() const;
  bool CanFormLogPair(NodeId first, NodeId second) const {
    return domains.CanFormLogPair(nodes[first], nodes[second]);
  }
  bool MustKeepLogs(const NodeModel& node) const {
    return cap_state.keeps_log_hosts && node.is_log_host && node.has_streams;
  }
  bool CanHostLog(const DiskModel& disk) const;
  double GetStandbySavingWatts() const { return profile.idle_watts - profile.standby_watts; }
  double GetStandbyNodeWatts() const { return config.node.disk_count * profile.standby_watts; }
  StallRisk EstimateStallRisk(const VolumeModel& volume) const;
  bool IsWithin(std::optional<TimePoint> event_time, Duration duration) const {
    return event_time && time - *event_time < duration;
  }
  // Keeps `start_time` at the time since which `condition` has held, and unset while it does not.
  void TrackStartTime(bool condition, std::optional<TimePoint>& start_time) const {
    start_time = condition ? std::optional(start_time.value_or(time)) : std::nullopt;
  }

  Config config;
  PolicyKind kind;
  DiskProfile profile;
  double max_disk_read_rate;

  TimePoint time;
  Duration elapsed{};  // Since the previous plan.
  bool has_observed = false;
  WallTime wall_time;
  std::optional<PowerCap> cap;
  CapState cap_state;
  bool should_reclaim_all = false;
  std::optional<TimePoint> last_log_pressure_time;
  std::optional<TimePoint> last_residency_time;
  std::map<VolumeClass, WakeRisk> typical_bursts;
  std::vector<NodeModel> nodes;  // Indexed by node ID. Unassigned IDs are unusable nodes.
  FailureDomainMap domains;
  std::map<VolumeId, VolumeModel> volumes;
  StallBudget stall_budget;
  std::map<NodeId, CycleBudgetRecord> stored_cycle_budgets;  // Until the node's first plan.
};

// Calls visit(disk, share) for the serving disk of each home group.
template <typename Model, typename Visitor>
void VisitServingDisks(Model& model, const VolumeModel& volume, Visitor visit) {
  for (const HomeGroup& group : volume.layout.groups) {
    if (const auto disk = model.FindServingDisk(group)) visit(model.GetDisk(*disk), group.share);
  }
}

}  // namespace spindown

#pragma once

// The input of every planning pass: the observed state, the learned state and the results of other
// passes. It is copyable, for previews.
//
// A full plan updates every volume. An incremental one updates only `updated_volumes`: the others
// keep their learned state and their power state, and a pass reads their VolumeTotals.

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "metadata/failure_domain.h"
#include "policy/decisions.h"
#include "policy/forecast/surge_history.h"
#include "policy/learned_state.h"
#include "policy/observed_state.h"
#include "policy/parameters.h"
#include "policy/placement/placement_prices.h"
#include "policy/sleep/stall_budget.h"
#include "policy/volume_totals.h"

namespace spindown {

// A write needs logs on two machines.
inline constexpr size_t kMinLoggerCount = 2;

enum class PolicyKind : uint8_t { kAlwaysOn, kIdleTimeout, kOffload, kAdaptive };

struct DiskModel : ObservedDisk, LearnedDisk {
  // Its start/stop budget does not allow another cycle yet.
  bool must_keep_spinning() const { return cycle_credit < 1 && is_spinning_or_starting(); }
};

struct NodeModel : ObservedNode, LearnedNode {
  std::vector<DiskModel> disks;

  bool has_homes() const { return std::ranges::any_of(disks, &DiskModel::has_homes); }
  bool has_log_disk() const {
    return !is_evacuating && !is_avoided && std::ranges::any_of(disks, [](const DiskModel& disk) {
      return disk.is_usable && !disk.is_retired && !disk.is_avoided;
    });
  }
  // True if its homes lack only recent data, as at the end of a catch-up.
  bool has_caught_up() const { return GetBacklogAge() < kParameters.reclaim.caught_up_age; }
  Duration GetBacklogAge() const;
  // The boots that the start/stop budget of every usable disk allows.
  double GetBootCredit() const;
  uint64_t SumLiveLogBytes() const;
  // What its disks draw while it is powered and none of them spins.
  double SumStandbyWatts() const;
  // The highest watts of its disks in each state.
  PowerCosts GetMaxPowerCosts() const;
};

struct VolumeModel : ObservedVolume, LearnedVolume {
  // It is expected to stay awake around the clock.
  bool is_resident() const { return history.schedule().is_continuous() || has_spinning_class(); }
};

struct ClusterModel {
  using NodePredicate = absl::FunctionRef<bool(const NodeModel&)>;
  using ChangedIds = std::optional<std::span<const VolumeId>>;

  explicit ClusterModel(const Config& cluster_config);

  // Takes the current nodes and their disks. Returns true if that can change a volume's summaries.
  bool UpdateNodes(const ClusterObservation& cluster);
  // Also takes the current set of volumes, and their layouts. With `changed_ids` it can skip
  // others.
  void UpdateMembership(const ClusterObservation& cluster, ChangedIds changed_ids = std::nullopt);
  // Also advances the time, takes `current_cap`, selects the volumes to update, and learns from
  // their counters. Without `changed_ids` the plan is a full one.
  void Observe(const ClusterObservation& cluster, const std::optional<PowerCap>& current_cap,
               ChangedIds changed_ids = std::nullopt);

  // Queries of the observed and the learned state.
  DiskModel& GetDisk(DiskId id) { return nodes.at(id.node).disks.at(id.index); }
  const DiskModel& GetDisk(DiskId id) const { return nodes.at(id.node).disks.at(id.index); }
  // Returns the first home of `group` that has not failed.
  std::optional<DiskId> FindServingDisk(const HomeGroup& group) const;
  // Rebuilds the layout and the summary of the homes.
  void UpdateLayout(VolumeModel& volume);
  size_t CountSpinningDisks(const VolumeModel& volume) const;
  LogPressure SumLogPressure(NodePredicate is_included) const;
  // The number of logs that the current writes fill within `duration`.
  double CountFilledLogs(Duration duration) const { return log_fill_rate * ToSeconds(duration); }
  // The number of nodes that a shed of the reserve's percentage takes from `powered_count`.
  size_t GetShedCount(size_t powered_count) const;
  // True if fewer than half of the volumes are in use.
  bool IsMostlyIdle() const;
  bool CanFormLogPair(NodeId first, NodeId second) const {
    return domains.CanFormLogPair(nodes[first], nodes[second]);
  }
  bool IsWithin(std::optional<TimePoint> event_time, Duration duration) const {
    return event_time && time - *event_time < duration;
  }
  // Keeps `start_time` at the time since which `condition` has held, and unset while it does not.
  void TrackStartTime(bool condition, std::optional<TimePoint>& start_time) const {
    start_time = condition ? std::optional(start_time.value_or(time)) : std::nullopt;
  }

  // Queries of the decisions.
  const VolumeStates::Volume& GetState(const VolumeModel& volume) const {
    return decisions.sleep.volumes[volume.id];
  }
  bool IsAwake(const VolumeModel& volume) const { return GetState(volume).is_awake(); }
  bool HasBusyVolume(const NodeModel& node) const;
  double SumReadRates(const NodeModel& node) const;
  bool HasLastHomes(const NodeModel& node) const {
    return decisions.homes.nodes[node.id].has_last_homes;
  }
  bool IsPermanent(const NodeModel& node) const {
    return decisions.homes.nodes[node.id].is_permanent;
  }
  bool IsServingVolumes(const NodeModel& node) const {
    return node.is_running() && (HasLastHomes(node) || HasBusyVolume(node));
  }
  bool IsSwappable(const NodeModel& node) const { return decisions.swaps.is_swappable[node.id]; }
  bool IsCore(const NodeModel& node) const { return decisions.core.is_core[node.id]; }
  bool IsLogHost(const NodeModel& node) const { return decisions.core.is_log_host[node.id]; }
  bool CanHostLog(const DiskModel& disk) const;
  // It joins the shed reserve, without a boot, whenever its volumes sleep.
  bool IsReserveCandidate(const NodeModel& node) const {
    return IsPermanent(node) && !IsCore(node);
  }
  NodeDemand GetDemand(const NodeModel& node) const { return decisions.demands[node.id]; }
  bool IsDemanded(const NodeModel& node) const {
    return node.is_usable && GetDemand(node) != NodeDemand::kNone;
  }
  bool IsCapped(const NodeModel& node) const { return decisions.cap.is_capped[node.id]; }
  bool IsPlannedOn(const NodeModel& node) const { return IsDemanded(node) && !IsCapped(node); }
  bool IsAvailable(const NodeModel& node) const { return node.is_running() && IsPlannedOn(node); }
  bool IsNeededForLog(DiskId id) const {
    return decisions.disks[id].is_needed_for_log_reads || decisions.logs.disks[id].is_in_use;
  }

  Config config;
  PolicyKind kind;
  bool uses_summaries = true;  // See ObservedVolume and PlanningOptions.
  size_t max_full_plan_volume_count = 0;

  std::vector<NodeModel> nodes;  // Indexed by node ID. Unassigned IDs are unusable nodes.
  VolumeMap<VolumeModel> volumes;

  // The scope of the current plan.
  bool is_full_plan = true;
  bool needs_full_plan = true;  // The next one cannot be incremental.
  TimePoint full_plan_time;
  // Sorted, and valid during one plan. It has each volume with irregular homes, an irregular
  // report, a command, a recent stall or sustained writes.
  std::vector<VolumeModel*> updated_volumes;
  std::vector<VolumeId> updated_ids;  // Of `updated_volumes`. Valid until the next plan.

  // Observed.
  TimePoint time;
  WallTime wall_time;
  std::optional<PowerCap> cap;
  bool should_reclaim_all = false;
  bool has_broken_links = false;
  bool needs_witness_slot = false;
  FailureDomainMap domains;
  ClusterDiskCosts disk_costs;
  VolumeTotals<DiskId, HomeBacklog> backlogs;
  VolumeTotals<NodeId, NodeDuties> duties;

  // Learned.
  bool has_observed = false;
  Duration elapsed{};  // Since the previous plan.
  std::optional<TimePoint> cap_start_time;
  bool is_busy = false;      // Many volumes are being read steadily.
  double log_fill_rate = 0;  // Logs per second.
  double queued_slow_read_rate = 0;
  double disk_slow_read_rate = 0;  // The sum of DiskModel::slow_read_rate.
  VolumeMap<VolumeActivity> activities;
  PlacementPrices placement_prices;
  NodeTable<bool> is_meant_for_reserve;    // Consolidation leaves little hot data on it.
  std::vector<double> leading_run_shares;  // See UsageHistory::EstimateReadShares.
  SurgeHistory surges;
  StallBudget stall_budget;
  std::map<NodeId, CycleBudgetRecord> stored_cycle_budgets;  // Until the node's first plan.

  Decisions decisions;
};

// Calls visit(disk, read_share) once for each disk that serves a home group.
template <typename Visitor>
void VisitServingDisks(const ClusterModel& model, const VolumeModel& volume, Visitor visit) {
  for (const ServingDisk& disk : volume.serving_disks) {
    visit(model.GetDisk(disk.id), disk.read_share);
  }
}

}  // namespace spindown

#include "policy/placement/move_planner.h"

#include <algorithm>

#include "policy/placement/growth_planner.h"
#include "policy/placement/import_planner.h"
#include "policy/placement/load_balancer.h"
#include "policy/placement/migration_batch.h"
#include "policy/placement/mirror_planner.h"
#include "policy/placement/rack_separation.h"
#include "policy/placement/replacement_planner.h"
#include "policy/placement/space_balancer.h"
#include "policy/placement/write_balancer.h"

namespace spindown {

std::vector<HomeMove> MovePlanner::PlanMoves(const ClusterObservation& cluster,
                                             const std::vector<DiskId>& lost_disks) {
  UpdateSpace(cluster, lost_disks);
  std::vector<HomeMove> moves = SelectMoves(cluster, lost_disks);
  // The controller may not commit a move whose space has been reserved.
  for (const HomeMove& move : moves) volumes_.at(move.volume).change_count.reset();
  return moves;
}

void MovePlanner::UpdateSpace(const ClusterObservation& cluster,
                              const std::vector<DiskId>& lost_disks) {
  space_.UpdateNodes(cluster, lost_disks);
  std::vector<FailureDomain> domains;
  domains.reserve(model_.nodes.size());
  for (const NodeModel& node : model_.nodes) domains.push_back(model_.domains.GetDomain(node.id));
  const double capacity = model_.disk_costs.mean_capacity;
  const bool updates_all =
      domains_ != domains || mean_capacity_ != capacity || !model_.uses_summaries;
  domains_ = std::move(domains);
  mean_capacity_ = capacity;
  for (const auto& [id, volume] : model_.volumes) {
    Volume& counted = volumes_[id];
    if (counted.change_count == volume.change_count && !updates_all) continue;
    const VolumeRecord& record = volume.observation->record;
    space_.SetVolume(record, volume.layout);
    counted.change_count = volume.change_count;
    counted.is_degraded = std::ranges::any_of(record.runs, [&](const RunPlacement& run) {
      return run.disks.size() < record.replica_count ||
             !model_.domains.SpansTwoDomains(run.disks, &DiskId::node);
    });
  }
  if (volumes_.size() == model_.volumes.size()) return;
  volumes_.EraseIf([&](const auto& entry) {
    if (model_.volumes.contains(entry.first)) return false;
    space_.EraseVolume(entry.first);
    return true;
  });
}

// A repair that is in progress may be reverted, unlike a move that consolidates or balances.
bool MovePlanner::MayNeedRepair(const std::vector<DiskId>& lost_disks) {
  const bool has_leaving_disks =
      !lost_disks.empty() || std::ranges::any_of(model_.nodes, &NodeModel::is_evacuating);
  const std::vector<VolumeId> moving_volumes = consolidation_planner_.ListMovingVolumes();
  bool may_need_repair = has_leaving_disks;
  for (const auto& [id, volume] : model_.volumes) {
    Volume& counted = volumes_.at(id);
    if (has_leaving_disks || counted.is_degraded || volume.has_regular_homes) {
      counted.is_balancing = false;
    }
    may_need_repair |= counted.is_degraded || (!volume.has_regular_homes && !counted.is_balancing &&
                                               !std::ranges::binary_search(moving_volumes, id));
  }
  return may_need_repair;
}

std::vector<HomeMove> MovePlanner::SelectMoves(const ClusterObservation& cluster,
                                               const std::vector<DiskId>& lost_disks) {
  const bool may_need_repair = MayNeedRepair(lost_disks);
  std::vector<HomeMove> moves;
  if (may_need_repair) moves = PlanReplacements(model_, lost_disks, space_);
  if (!moves.empty() || std::ranges::any_of(model_.decisions.cap.is_capped, std::identity())) {
    return moves;
  }
  if (may_need_repair) moves = PlanRackSeparation(model_, space_);
  if (!moves.empty() || cluster.should_reclaim_all) return moves;
  moves = PlanGrowthMoves(model_, space_);
  if (!moves.empty()) return moves;
  if (model_.config.policy.spreads_volumes) {
    PlanImportMoves(model_, space_, moves);
    if (moves.empty()) PlanWriteSpreadingMoves(model_, space_, moves);
    if (!moves.empty()) return moves;
    BalanceLoad(moves);
  }
  if (model_.config.policy.consolidates_volumes) {
    consolidation_planner_.PlanMoves(model_, space_, moves);
  }
  if (moves.empty()) moves = PlanRebalancingMoves(model_, space_);
  return moves;
}

void MovePlanner::BalanceLoad(std::vector<HomeMove>& moves) {
  if (model_.IsWithin(balanced_time_, kParameters.migration.balancing_interval)) return;
  ClusterLoad load = BuildClusterLoad(model_, space_);
  const bool has_pending_overload =
      PlanSpreadingMoves(model_, space_, consolidation_planner_.tiers(), load, moves);
  PlanMirrorMoves(model_, space_, load, moves);
  for (const HomeMove& move : moves) {
    const VolumeModel& volume = model_.volumes.at(move.volume);
    volumes_.at(move.volume).is_balancing |= volume.has_regular_homes;
    const VolumeRecord& record = volume.observation->record;
    AddToMigrationBatch(model_, std::span(record.runs[move.run_index].disks).subspan(1));
  }
  balanced_time_ = has_pending_overload ? std::nullopt : std::optional(model_.time);
}

}  // namespace spindown

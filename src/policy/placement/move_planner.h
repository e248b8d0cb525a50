#pragma once

#include <optional>
#include <vector>

#include "policy/placement/consolidation_planner.h"

namespace spindown {

// Implements PowerPolicy::PlanMoves. It keeps the space of the disks between calls, and visits the
// runs of a volume only if that has changed, if a home needs repair, or in a periodic pass.
class MovePlanner {
 public:
  // `model` must outlive this object.
  explicit MovePlanner(ClusterModel& model) : model_(model), space_(model) {}

  // Requires that the model has the nodes and the volumes of `cluster`.
  std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                  const std::vector<DiskId>& lost_disks);

 private:
  struct Volume {
    std::optional<uint64_t> change_count;  // At which `space_` has counted it.
    bool is_degraded = false;              // A run lacks a home, or has all in one rack.
    bool is_balancing = false;             // Its homes are irregular only through BalanceLoad.
  };

  void UpdateSpace(const ClusterObservation& cluster, const std::vector<DiskId>& lost_disks);
  bool MayNeedRepair(const std::vector<DiskId>& lost_disks);
  std::vector<HomeMove> SelectMoves(const ClusterObservation& cluster,
                                    const std::vector<DiskId>& lost_disks);
  void BalanceLoad(std::vector<HomeMove>& moves);

  ClusterModel& model_;
  SpaceMap space_;
  VolumeMap<Volume> volumes_;
  std::vector<FailureDomain> domains_;      // By node, as of `volumes_`.
  double mean_capacity_ = 0;                // Likewise. It defines the small volumes.
  std::optional<TimePoint> balanced_time_;  // Of the last pass, unless spreading was in progress.
  ConsolidationPlanner consolidation_planner_;
};

}  // namespace spindown

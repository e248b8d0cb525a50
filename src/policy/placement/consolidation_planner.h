#pragma once

#include <optional>
#include <vector>

#include "policy/placement/layout_cost.h"
#include "policy/placement/space_map.h"

namespace spindown {

// Sorts the first homes into tiers. The servers are divided into cells of a bounded size. A call
// plans at most one cell, keeps the plan if it repays its copies, and starts the moves that have
// space. A plan that has ended or stalled is replaced, so a new leader needs no state.
class ConsolidationPlanner {
 public:
  // Appends to `moves`, whose disks it leaves alone.
  void PlanMoves(ClusterModel& model, const SpaceMap& space, std::vector<HomeMove>& moves);
  std::vector<VolumeId> ListMovingVolumes() const;  // Sorted.
  // Of the last plan that was kept.
  const DiskTiers& tiers() const { return tiers_; }

 private:
  // Runs of one volume whose first homes move together.
  struct Transfer {
    VolumeId volume = 0;
    DiskId source;
    DiskId target;
    Tier tier = Tier::kHot;
    std::vector<uint32_t> run_indexes;
  };
  class TransferStarter;
  struct Cell {
    std::optional<TimePoint> progress_time;  // Of the plan, or of the start of its last move.
    Duration stall_timeout{};
    std::vector<Transfer> queue;
  };

  void PlanDueCell(ClusterModel& model, const SpaceMap& space);
  std::vector<Transfer> PlanTransfers(ClusterModel& model, const SpaceMap& space,
                                      std::span<const NodeId> nodes, bool is_continued);

  std::vector<Cell> cells_;
  std::vector<Transfer> started_;
  DiskTiers tiers_;
};

}  // namespace spindown

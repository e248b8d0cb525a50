#pragma once

#include <optional>
#include <span>
#include <vector>

#include "controller/state/leader_context.h"

namespace spindown {

// Tells the policy which disks are lost, and writes its moves to the VolumeRecords. The managers
// copy the data.
class RepairScheduler {
 public:
  explicit RepairScheduler(LeaderContext& context) : context_(context) {}

  void ApplyPlan();

 private:
  bool IsNodeLost(const NodeEntry& node) const;
  std::vector<DiskId> FindLostDisks() const;
  Task<> PlanMoves();
  // Requires moves of one volume.
  Task<> CommitMoves(std::span<const HomeMove> moves);

  LeaderContext& context_;
  std::vector<DiskId> lost_disks_;
  uint64_t home_change_count_ = 0;
  size_t evacuating_count_ = 0;
  TimePoint earliest_time_;
  TimePoint latest_time_;
  std::optional<TimePoint> space_shortage_start_time_;  // Since then a repair has not fitted.
  TaskScope tasks_;
};

}  // namespace spindown

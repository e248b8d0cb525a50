#pragma once

#include <vector>

#include "policy/placement/disk_load.h"

namespace spindown {

// Searches a few servers in each call for moves that repay their energy, and starts the moves of
// each disk in the order of that search. A new leader starts with an empty queue.
class ConsolidationPlanner {
 public:
  void PlanMoves(ClusterModel& model, const SpaceMap& space, ClusterLoad& load,
                 std::vector<HomeMove>& moves);

 private:
  struct QueuedMove {
    HomeMove move;
    TimePoint queue_time;
    bool is_started = false;
  };

  void SearchDueNodes(const ClusterModel& model, const SpaceMap& space, ClusterLoad& load);
  void StartMoves(ClusterModel& model, const SpaceMap& space, const ClusterLoad& load,
                  std::vector<HomeMove>& moves);
  void ReleaseBatchNodes(ClusterModel& model) const;

  std::vector<QueuedMove> queue_;
  NodeTable<std::optional<TimePoint>> search_times_;
  size_t target_offset_ = 0;
};

}  // namespace spindown

#pragma once

#include <optional>
#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// Keeps enough sheddable nodes powered, with few boots.
class ReservePlanner {
 public:
  // Demands nodes until the shed reserve has its size, and returns the reserve's powered nodes.
  std::vector<NodeId> PlanShedReserve(ClusterModel& model);

 private:
  void TrackBursts(const ClusterModel& model);
  void FillReserve(ClusterModel& model) const;

  // By node ID: since when reads of idle volumes have kept the node out of the reserve.
  std::vector<std::optional<TimePoint>> burst_starts_;
};

}  // namespace spindown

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
  struct NodeTimes {
    // Since then, reads of its idle volumes have kept the node out of the reserve.
    std::optional<TimePoint> burst_start;
    std::optional<TimePoint> last_need_time;  // At which the reserve needed the node.
  };

  void TrackBursts(const ClusterModel& model);
  bool ShouldStayPowered(const ClusterModel& model, const NodeModel& node) const;
  void FillReserve(ClusterModel& model);

  std::vector<NodeTimes> times_;  // Indexed by node ID.
};

}  // namespace spindown

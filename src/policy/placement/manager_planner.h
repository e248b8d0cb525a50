#pragma once

#include <optional>

#include "policy/cluster_model.h"

namespace spindown {

// Places each manager on the node that serves its reads, which saves a round trip, unless that node
// would otherwise be in the shed reserve. The other managers run on core nodes, balanced by request
// rate, since the managers of one node share its cache and CPU. A handover empties a volume's
// cache, so handovers are infrequent.
class ManagerPlanner {
 public:
  // Sets the manager of every volume in `plan`, which holds the previous choices.
  void PlanManagers(const ClusterModel& model, PowerPlan& plan);

 private:
  struct Colocation {
    NodeId node = 0;
    TimePoint last_time;  // At which the node was the volume's serving host.
  };

  void UpdateColocations(const ClusterModel& model, size_t max_count_per_node);

  std::map<VolumeId, Colocation> colocations_;
  std::optional<TimePoint> last_rebalance_time_;
};

}  // namespace spindown

#pragma once

#include <optional>

#include "policy/cluster_model.h"

namespace spindown {

// Places managers on core nodes and balances their request rates, since the managers of one node
// share its cache and CPU. A handover empties a volume's cache, so handovers are infrequent.
// While the cluster is busy, or with policy.colocate_managers, a volume in use is managed on the
// node that serves it.
class ManagerPlanner {
 public:
  // Sets the manager of every volume in `plan`, which holds the previous choices.
  void PlanManagers(const ClusterModel& model, PowerPlan& plan);

 private:
  struct Colocation {
    NodeId node = 0;
    TimePoint last_time;  // At which the node was the volume's serving host.
  };

  std::optional<NodeId> SelectColocatedHost(const ClusterModel& model, VolumeId volume);

  std::map<VolumeId, Colocation> colocations_;
  std::optional<TimePoint> last_rebalance_time_;
};

}  // namespace spindown

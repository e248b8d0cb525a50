#pragma once

#include <boost/container/flat_map.hpp>

#include <optional>
#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// Places each manager on the node that serves its reads, which saves a round trip, unless that node
// would otherwise be in the shed reserve. The other managers run on core nodes, balanced by request
// rate, since the managers of one node share its cache and CPU. A handover empties a volume's
// cache, so handovers are infrequent.
class ManagerPlanner {
 public:
  using NodeLoads = boost::container::flat_map<NodeId, double>;

  // Sets the manager of every volume in `plan`, which holds the previous choices. Returns false if
  // it has set only those that had none, all of which are among model.updated_volumes.
  bool PlanManagers(const ClusterModel& model, PowerPlan& plan);

 private:
  struct Colocation {
    NodeId node = 0;      // 0 if the volume is not colocated.
    TimePoint last_time;  // At which the node was the volume's serving host.
  };
  struct ColocatedLoad {
    size_t count = 0;
    double load = 0;
    bool has_managers = false;  // Also those that only kColocationHoldTime keeps on the node.
  };

  bool UpdateHosts(const ClusterModel& model);
  void UpdateColocations(const ClusterModel& model, std::span<const VolumeModel* const> volumes);

  // These three include the volumes that were added since the last visit of all.
  NodeLoads hosts_;
  VolumeMap<Colocation> colocations_;
  NodeTable<ColocatedLoad> colocated_loads_;
  NodeTable<bool> can_keep_managers_;
  std::optional<TimePoint> last_rebalance_time_;
};

}  // namespace spindown

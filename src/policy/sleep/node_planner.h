#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Demands the nodes that the volumes need.
class NodePlanner {
 public:
  // What the homes of the volumes need from one node. See HomeDemands::Node.
  struct HomeNeeds {
    NodeDemand demand = NodeDemand::kNone;
    bool has_last_homes = false;
    bool has_recent_reads = false;
    bool has_lasting_volume = false;
    double resident_size = 0;

    void Raise(NodeDemand minimum) { demand = std::max(demand, minimum); }
    void Merge(const HomeNeeds& other) {
      Raise(other.demand);
      has_last_homes |= other.has_last_homes;
      has_recent_reads |= other.has_recent_reads;
      has_lasting_volume |= other.has_lasting_volume;
      resident_size += other.resident_size;
    }
    bool operator==(const HomeNeeds&) const = default;
  };

  HomeDemands PlanNodeDemands(const ClusterModel& model);

 private:
  VolumeTotals<NodeId, HomeNeeds> needs_;
  DiskInputTracker<bool> running_nodes_;
};

}  // namespace spindown

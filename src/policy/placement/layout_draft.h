#pragma once

#include <deque>
#include <map>
#include <vector>

#include "policy/forecast/stall_risk.h"
#include "policy/placement/disk_load.h"
#include "policy/placement/layout_cost.h"

namespace spindown {

// A copy of the first homes of some servers, on which moves are tried and undone.
class LayoutDraft {
 public:
  struct Disk;
  struct Node;
  struct Run : RunCost {
    uint32_t index = 0;
    std::span<const DiskId> other_homes;
    double watts_per_byte = 0;  // On disks of its own. It orders runs from hot to cold.
    Disk* disk = nullptr;       // Where it occupies space.
    bool is_detached = false;   // It counts toward no Occupancy.
  };
  struct Disk {
    const DiskModel* model = nullptr;
    Node* node = nullptr;
    bool can_start_move = false;
    uint64_t free_size = 0;
    Occupancy occupancy;
    std::vector<Run*> initial_runs;
    double heat = 0;  // The sum of size times `watts_per_byte` of its runs.

    DiskId id() const { return model->id; }
  };
  struct Node {
    const NodeModel* model = nullptr;
    Occupancy occupancy;
    std::vector<Disk> disks;
  };
  struct Step {
    Run* run = nullptr;
    Disk* source = nullptr;
    Disk* target = nullptr;  // Null if the run was only detached.
    bool was_detached = false;
    double previous_watts = 0;
  };

  LayoutDraft(const ClusterModel& model, const SpaceMap& space, const ClusterLoad& load)
      : model_(model), space_(space), load_(load), cost_(model), risks_(model) {}

  // Copies the node on its first use. References stay valid.
  Node& GetNode(NodeId id);

  // Removes the cost of `run` from its disk, but not yet its space.
  void DetachRun(Run& run);
  void MoveRun(Run& run, Disk& target);
  // Undoes all but the first `step_count` steps.
  void RollBack(size_t step_count);

  const std::vector<Step>& steps() const { return steps_; }
  // The change of the estimated watts by all steps.
  double added_watts() const { return added_watts_; }
  const LayoutCost& cost() const { return cost_; }

 private:
  double EstimateWatts(const Disk& disk) const;

  const ClusterModel& model_;
  const SpaceMap& space_;
  const ClusterLoad& load_;
  LayoutCost cost_;
  StallRiskEstimator risks_;
  std::map<NodeId, Node> nodes_;
  std::deque<Run> runs_;
  std::vector<Step> steps_;
  double added_watts_ = 0;
};

}  // namespace spindown

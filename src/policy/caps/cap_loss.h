#pragma once

#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// What keeping one node off costs under a cap, from least to most.
enum class CapLoss : uint8_t {
  kNothing,
  kIdleVolume,         // The last home of an awake volume that is not being read.
  kBootForReclaim,     // A node whose backlog pins a full log, and that is not powered yet.
  kUnfinishedCatchUp,  // A powered node that has not caught up with an urgent backlog.
  kBootForRequest,     // A node that a request waits for, and that is not powered yet.
  kBusyVolume,
  kStarvedRequest,  // The node of the current exchange.
  kHotVolume,       // A busy node with more reads than that exchange may displace.
  kSlowDrain,       // A node whose logs cannot be drained in time.
  kLatencyVolume,
  kUnbootableHome,  // The last usable home of a run, on a node in maintenance.
  kUndrainableLog,  // A stream of a volume whose recovery is blocked.
};

// Evaluates the losses of one plan. They change as nodes are marked as capped.
class CapLossEstimator {
 public:
  CapLossEstimator(const ClusterModel& model, CapResult& result);

  CapLoss GetLoss(const NodeModel& node) const;
  // The home reads per second of the volumes that share their reads with `node`.
  double GetSharedReadRate(const NodeModel& node) const;
  // Marks the awake volumes whose last planned home is on `node` as capped.
  void MarkCappedVolumes(const NodeModel& node);

 private:
  struct Home {
    const VolumeModel* volume;
    const HomeGroup* group;
  };

  bool IsLastHome(const NodeModel& node, const HomeGroup& group) const;
  bool HoldsLastUsableHome(const NodeModel& node) const;
  CapLoss GetHomeLoss(const NodeModel& node) const;
  CapLoss GetLogLoss(const NodeModel& node, CapLoss home_loss) const;
  bool CanDrainForExchange(const NodeModel& node, CapLoss home_loss) const;

  const ClusterModel& model_;
  CapResult& result_;
  std::vector<std::vector<Home>> homes_;  // Indexed by node ID.
  LogPressure running_logs_;
  bool are_logs_filling_ = false;
};

}  // namespace spindown

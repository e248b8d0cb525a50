#pragma once

#include <optional>

#include "controller/state/leader_context.h"

namespace spindown {

// Maintains NodeRecord::allows_same_rack_logs. It sets the flag on the nodes of a rack once every
// node outside that rack has failed, and clears it as soon as one of those runs again.
class RackMonitor {
 public:
  explicit RackMonitor(LeaderContext& context) : context_(context) {}

  void UpdateNodeRecords();

 private:
  Task<> CommitFlag(const NodeEntry& node, bool allows_same_rack_logs);

  LeaderContext& context_;
  std::optional<TimePoint> outage_start_time_;  // Since then all racks but one have failed.
  TaskScope commits_;
};

}  // namespace spindown

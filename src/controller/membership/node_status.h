#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/state/leader_view.h"

namespace spindown {

// A node as operators see it: its reports, combined with the readings of its BMC.
struct NodeStatus {
  // kDraining, not kOff, until the server has finished its shutdown.
  NodePowerState power_state = NodePowerState::kOn;
  std::string reason;
  std::optional<uint32_t> process_id;
  std::vector<DiskMeterReading> disks;
  uint64_t live_log_bytes = 0;
  double max_log_fill_fraction = 0;
};

NodeStatus GetNodeStatus(const LeaderView& view, const NodeEntry& node);

}  // namespace spindown

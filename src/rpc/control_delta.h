#pragma once

#include <map>
#include <vector>

#include "rpc/control_messages.h"

namespace spindown {

// A node's copy of the views and the volume directives, from which it completes the deltas of a
// HeartbeatResponse.
class ControlDeltaDecoder {
 public:
  // Moves `changed_disks` into complete `changed_nodes`, and completes a partial directive. It must
  // receive every response whose version or view cursor the node adopts, in that order.
  void ExpandResponse(HeartbeatResponse& response);

 private:
  void ExpandViews(HeartbeatResponse& response);

  std::map<NodeId, NodeView> views_;
  std::vector<VolumeDirective> volumes_;  // Sorted.
};

}  // namespace spindown

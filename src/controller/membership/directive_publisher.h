#pragma once

#include <map>

#include "controller/state/leader_context.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"

namespace spindown {

// Asks `node` for a heartbeat with a report. The result also shows whether its process is alive.
PendingCall<EmptyResponse> RequestHeartbeat(LeaderContext& context, const NodeEntry& node);

// Turns the plan into versioned views and directives, of which heartbeat responses carry the delta.
class DirectivePublisher {
 public:
  explicit DirectivePublisher(LeaderContext& context) : context_(context) {}

  // Publishes the current plan, and prompts each node whose directive has changed.
  void PublishPlan();
  // Publishes the reported disk states of `node` without waiting for the next plan.
  void PublishDiskStates(const NodeEntry& node);
  // Takes time proportional to the size of the response.
  HeartbeatResponse BuildResponse(const NodeEntry& node, const HeartbeatRequest& request) const;

 private:
  struct Publication {
    NodeView view;
    uint64_t view_sequence = 0;
    NodeDirective directive;
    BootId directive_boot_id = 0;
    uint64_t directive_sequence = 0;
    // The next directive. It keeps its buffers, so an unchanged plan allocates no memory.
    NodeDirective draft;
    size_t draft_volume_count = 0;
  };

  void PublishView(const NodeEntry& node, Publication& publication);
  void DraftVolumeDirective(const VolumeEntry& volume);
  // Returns true if the directive has changed.
  bool PublishDirective(const NodeEntry& node, Publication& publication, uint32_t spin_up_limit);
  uint32_t ComputeSpinUpLimit() const;

  LeaderContext& context_;
  uint64_t sequence_ = 0;
  std::map<NodeId, Publication> publications_;
  std::map<uint64_t, const NodeView*> views_by_sequence_;
  NodeView draft_view_;
};

}  // namespace spindown

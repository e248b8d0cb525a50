#pragma once

#include "controller/membership/evacuation_service.h"
#include "controller/membership/restart_preparer.h"
#include "controller/operations.h"
#include "controller/power/boot_sequencer.h"
#include "controller/state/leader_context.h"

namespace spindown {

// Executes a NodeAction; see Leader.
class NodeService {
 public:
  NodeService(LeaderContext& context, PowerMeter& meter, BootSequencer& boots,
              EvacuationService& evacuations)
      : context_(context), meter_(meter), boots_(boots), evacuations_(evacuations) {}

  Task<Result<>> ApplyAction(NodeId id, NodeAction action);

 private:
  Task<Result<>> RestartNode(NodeEntry& node, bool is_graceful);
  Task<Result<>> CutPower(NodeEntry& node);

  LeaderContext& context_;
  PowerMeter& meter_;
  BootSequencer& boots_;
  EvacuationService& evacuations_;
  RestartPreparer restarts_{context_};
};

}  // namespace spindown

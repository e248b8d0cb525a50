#pragma once

#include "controller/membership/evacuation_service.h"
#include "controller/membership/restart_preparer.h"
#include "controller/operations.h"
#include "controller/power/boot_sequencer.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

// Executes a NodeAction; see Leader.
class NodeService {
 public:
  NodeService(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster,
              Planner& planner, PowerMeter& meter, BootSequencer& boots,
              EvacuationService& evacuations, RestartPreparer& restarts)
      : environment_(environment),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        meter_(meter),
        boots_(boots),
        evacuations_(evacuations),
        restarts_(restarts) {}

  Task<Result<>> ApplyAction(NodeId id, NodeAction action, CancellationCheck is_cancelled);

 private:
  Task<Result<>> RestartNode(NodeEntry& node, bool is_graceful,
                             const CancellationCheck& is_cancelled);
  Task<Result<>> PrepareExternalRestart(const NodeEntry& node,
                                        const CancellationCheck& is_cancelled);
  Task<Result<>> SetMaintenance(const NodeEntry& node, bool is_in_maintenance);
  Task<Result<>> CutPower(NodeEntry& node);

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  PowerMeter& meter_;
  BootSequencer& boots_;
  EvacuationService& evacuations_;
  RestartPreparer& restarts_;
};

}  // namespace spindown

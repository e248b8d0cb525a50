#pragma once

#include "controller/operations.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"
#include "controller/state/planner.h"

namespace spindown {

// Fails with the cause while `node` has a stream, a manager or the last powered home of a volume.
Result<> CheckNoDuties(const LeaderView& view, const NodeEntry& node);

// Holds `node rolling-restart` to promise P3. A restart mark in the NodeRecord keeps new streams
// off the node, and makes the policy empty its logs, move its managers and power other homes. The
// mark lapses with the node's next boot. At most one node has it.
class RestartPreparer {
 public:
  RestartPreparer(const LeaderEnvironment& environment, ClusterState& cluster, Planner& planner,
                  const LeaderView& view)
      : environment_(environment), cluster_(cluster), planner_(planner), view_(view) {
    supervision_.Spawn(SuperviseMark());
  }

  // Completes when `node` is off, or holds no needed copy while every volume has all its copies.
  // After a timeout or a cancellation it removes the mark and names the cause.
  Task<Result<>> PrepareRestart(const NodeEntry& node, const CancellationCheck& is_cancelled);
  // Repeats the wait of a successful PrepareRestart. Fails if the restart was cancelled since.
  Task<Result<>> ConfirmRestart(const NodeEntry& node, const CancellationCheck& is_cancelled);
  Task<Result<>> CancelRestart(const NodeEntry& node);

 private:
  // Removes the mark if failures have left the logs no other nodes, so that writes continue.
  Task<> SuperviseMark();
  Task<Result<>> FailRestart(const NodeEntry& node, Error error);
  Task<Result<>> AddMark(const NodeEntry& node);
  Task<Result<>> WaitUntilUnneeded(const NodeEntry& node, TimePoint deadline,
                                   const CancellationCheck& is_cancelled);

  const LeaderEnvironment& environment_;
  ClusterState& cluster_;
  Planner& planner_;
  const LeaderView& view_;
  Semaphore mark_mutex_{1};
  TaskScope supervision_;
};

}  // namespace spindown

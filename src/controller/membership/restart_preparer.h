#pragma once

#include "controller/state/leader_context.h"

namespace spindown {

// Holds `node rolling-restart` to promise P3. A restart mark in the NodeRecord keeps new streams
// off the node, and makes the policy empty its logs, move its managers and power other homes. The
// mark lapses with the node's next boot. At most one node has it.
class RestartPreparer {
 public:
  explicit RestartPreparer(LeaderContext& context);

  // Completes when `node` is off, or holds no needed copy while every volume has all its copies.
  // After a timeout it removes the mark and names the cause.
  Task<Result<>> PrepareRestart(const NodeEntry& node);
  Task<Result<>> CancelRestart(const NodeEntry& node);

 private:
  // Removes the mark if failures have left the logs no other nodes, so that writes continue.
  Task<> SuperviseMark();
  Task<Result<>> AddMark(const NodeEntry& node);
  Task<Result<>> WaitUntilUnneeded(const NodeEntry& node, TimePoint deadline);

  LeaderContext& context_;
  Semaphore mark_mutex_{1};
  TaskScope supervision_;
};

}  // namespace spindown

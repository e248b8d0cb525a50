#pragma once

#include <optional>

#include "controller/state/cluster_state.h"

namespace spindown {

// Detects that the leader itself is probably cut off: every node has fallen silent at once. The
// nodes then serve on their last directives. Failovers to those that time out last, or that return
// first, would only interrupt them, so the leader changes nothing until they have returned.
class IsolationDetector {
 public:
  IsolationDetector(const LeaderEnvironment& environment, const LeaderStore& store,
                    EventLog& events, const ClusterState& cluster)
      : environment_(environment), store_(store), events_(events), cluster_(cluster) {}

  // Call before each plan.
  void Update();
  // True while no assignment, directive or repair may change.
  bool is_isolated() const { return start_time_.has_value(); }
  // True while the last plan is better than one for a cluster without running nodes.
  bool ShouldKeepPlan() const;

 private:
  const LeaderEnvironment& environment_;
  const LeaderStore& store_;
  EventLog& events_;
  const ClusterState& cluster_;
  std::optional<TimePoint> start_time_;
  TimePoint last_isolated_time_;
  TimePoint last_progress_time_;
  size_t silent_count_ = 0;
};

}  // namespace spindown

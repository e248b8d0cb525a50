#pragma once

#include <map>
#include <optional>

#include "controller/membership/recent_maximum.h"
#include "controller/state/cluster_state.h"

namespace spindown {

// Distinguishes a node that is cut off from the metadata store from a store that is slow for every
// client. A failover cannot help in the second case, and its reads and commits would add load.
class MetadataComplaints {
 public:
  MetadataComplaints(const LeaderEnvironment& environment, LeaderStore& store,
                     const ClusterState& cluster)
      : environment_(environment), store_(store), cluster_(cluster) {}

  // `node` has reported that the store does not answer. It is 0 for a gateway.
  void AddComplaint(NodeId node);
  // Returns for how much longer than usual the store must have been silent for a complaint to prove
  // a broken link. It grows with the latency of this leader's own reads, and is at its maximum
  // while most running nodes complain. Unset while the leader has no evidence that the store works.
  std::optional<Duration> GetTimeoutExtension() const;

 private:
  Task<> ProbeStore();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  const ClusterState& cluster_;
  std::map<NodeId, TimePoint> complaint_times_;  // The latest of each recent sender.
  bool has_latency_sample_ = false;              // Since the first of those complaints.
  std::optional<TimePoint> probe_start_time_;
  RecentMaximum probe_latency_;
  TaskScope probes_;
};

}  // namespace spindown

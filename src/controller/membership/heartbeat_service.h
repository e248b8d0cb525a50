#pragma once

#include <set>

#include "controller/membership/directive_publisher.h"
#include "controller/state/leader_context.h"
#include "rpc/rpc.h"

namespace spindown {

// Answers heartbeats and merges their reports into the ClusterState. Only the first heartbeat of a
// boot needs the metadata store.
class HeartbeatService {
 public:
  HeartbeatService(LeaderContext& context, DirectivePublisher& publisher)
      : context_(context), publisher_(publisher) {}

  void HandleHeartbeat(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  // Requests a report from every running node, and waits for them until `deadline`.
  Task<> CollectReports(TimePoint deadline);
  Task<> CollectReport(const NodeEntry& node, TimePoint deadline);

 private:
  Task<bool> WaitForReport(const NodeEntry& node, TimePoint start_time, TimePoint deadline);
  Task<> RegisterBoot(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  Result<HeartbeatResponse> AcceptHeartbeat(NodeEntry& node, HeartbeatRequest& request);
  void ApplyDiskReports(NodeEntry& node, std::vector<DiskReport> disks);
  void ApplyVolumeReport(VolumeReport report);
  Task<> RefreshLayout(VolumeId id);

  LeaderContext& context_;
  DirectivePublisher& publisher_;
  std::set<NodeId> registering_nodes_;
  std::set<VolumeId> refreshing_volumes_;
  // Leaves most of the LeaderStore's concurrency to failovers and power-offs when etcd is slow.
  Semaphore layout_reads_{8};
  WaitQueue reported_;
  TaskScope tasks_;
};

}  // namespace spindown

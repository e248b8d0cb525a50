#pragma once

#include <map>
#include <set>
#include <span>

#include "controller/membership/directive_publisher.h"
#include "controller/membership/node_prober.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/telemetry/event_log.h"
#include "rpc/rpc.h"

namespace spindown {

// Answers heartbeats and merges their reports into the ClusterState. Only the first heartbeat of a
// boot needs the metadata store.
class HeartbeatService {
 public:
  HeartbeatService(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster,
                   const Planner& planner, NodeProber& prober, DirectivePublisher& publisher)
      : environment_(environment),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        prober_(prober),
        publisher_(publisher) {}

  void HandleHeartbeat(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  // Requests a report from every running node, and waits for them until `deadline`. The volumes of
  // a node that has not answered by then get the pessimistic count of copies, until it does.
  Task<> CollectReports(TimePoint deadline);
  Task<> CollectReport(const NodeEntry& node, TimePoint deadline);

 private:
  struct AppliedReport {
    BootId boot_id = 0;
    uint64_t sequence = 0;
  };

  Task<bool> WaitForReport(const NodeEntry& node, TimePoint start_time, TimePoint deadline);
  Task<> RegisterBoot(HeartbeatRequest request, Reply<HeartbeatResponse> reply);
  Result<HeartbeatResponse> AcceptHeartbeat(NodeEntry& node, HeartbeatRequest& request);
  void RenewReportsAfterLogReset(const NodeRecord& record);
  void ApplyDiskReports(NodeEntry& node, std::vector<DiskReport> disks);
  void ApplyVolumeReport(VolumeReport report, TimePoint report_time);
  Task<> RefreshLayout(VolumeId id);
  // The last reports of the volumes `ids` are still current after `report_time`.
  void ConfirmVolumeReports(const NodeEntry& node, std::span<const VolumeId> ids,
                            TimePoint report_time);

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  const Planner& planner_;
  NodeProber& prober_;
  DirectivePublisher& publisher_;
  std::map<NodeId, AppliedReport> applied_reports_;
  std::set<NodeId> registering_nodes_;
  std::set<VolumeId> refreshing_volumes_;
  // Leaves most of the LeaderStore's concurrency to failovers and power-offs when etcd is slow.
  Semaphore layout_reads_{48};
  WaitQueue reported_;
  TaskScope tasks_;
};

}  // namespace spindown

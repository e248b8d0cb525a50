#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/membership/failure_detector.h"
#include "controller/membership/metadata_complaints.h"
#include "controller/state/cluster_state.h"
#include "rpc/link_messages.h"

namespace spindown {

// The broken links that nodes and gateways report: those to a node that the leader hears, and those
// to the metadata store while the leader reaches it. A report lapses unless it is renewed.
//
// A new report counts only after a silence that slowness does not explain: that of either end's
// heartbeats, or of the store. Each link that recovers soon after it was taken for broken doubles
// that time for all links, which bounds the rate of needless failovers.
class LinkTable {
 public:
  struct Report {
    NodeId node = 0;  // 0 for a gateway.
    std::set<NodeId> unreachable_nodes;
    bool is_metadata_unreachable = false;
    std::set<VolumeId> volumes;  // Those that a gateway has had open since its first report.
    TimePoint start_time;
    TimePoint time;
    TimePoint next_survey_time;  // Of a gateway.

    // Returns the names of the unreachable nodes, and "etcd".
    std::vector<std::string> ListTargets() const;
  };

  LinkTable(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
            ClusterState& cluster, const FailureDetector& failure_detector)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        failure_detector_(failure_detector) {}

  Result<ReportLinksResponse> HandleReport(const ReportLinksRequest& request);
  // Sets NodeObservation::is_partitioned. Call before each plan.
  void Update();

  // By the name of the node, or "gateway NAME".
  const std::map<std::string, Report>& reports() const { return reports_; }
  // The nodes that `node` cannot reach or that cannot reach it, as of the last Update.
  const std::set<NodeId>& GetDisconnectedNodes(NodeId node) const;
  bool IsMetadataUnreachable(NodeId node) const { return nodes_without_metadata_.contains(node); }

 private:
  std::vector<const NodeEntry*> ListRunningNodes() const;
  // Returns the silence from which a new broken link of `node` counts. A gateway has `node` 0.
  Duration GetSilenceTimeout(NodeId node) const;
  bool IsNodeLinkBroken(NodeId sender, const NodeEntry& target, Duration silence,
                        bool was_broken) const;
  bool IsMetadataLinkBroken(NodeId node, Duration silence, bool was_broken);
  void RecordRestoredLinks(const std::string& name, const Report& previous);
  void SurveyNodes();
  std::set<NodeId> SelectPartitionedNodes() const;

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  const FailureDetector& failure_detector_;
  MetadataComplaints metadata_complaints_{environment_, store_, cluster_};
  int backoff_factor_ = 1;  // Of the silence timeout, for a while after `backoff_time_`.
  std::optional<TimePoint> backoff_time_;
  std::map<std::string, Report> reports_;
  std::map<NodeId, std::set<NodeId>> disconnected_nodes_;  // Symmetric.
  std::set<NodeId> nodes_without_metadata_;
  TimePoint next_survey_time_;
};

}  // namespace spindown

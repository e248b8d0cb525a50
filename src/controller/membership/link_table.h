#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/state/cluster_state.h"
#include "rpc/link_messages.h"

namespace spindown {

// The broken links that nodes and gateways report: those to a node that the leader hears, and those
// to the metadata store while the leader reaches it. A report lapses unless it is renewed.
class LinkTable {
 public:
  struct Report {
    NodeId node = 0;  // 0 for a gateway.
    std::set<NodeId> unreachable_nodes;
    bool is_metadata_unreachable = false;
    std::set<VolumeId> volumes;  // Those that a gateway has had open since its first report.
    TimePoint time;
    TimePoint next_survey_time;  // Of a gateway.

    // Returns the names of the unreachable nodes, and "etcd".
    std::vector<std::string> ListTargets() const;
  };

  LinkTable(const LeaderEnvironment& environment, const LeaderStore& store, EventLog& events,
            ClusterState& cluster)
      : environment_(environment), store_(store), events_(events), cluster_(cluster) {}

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
  void SurveyNodes();
  std::set<NodeId> SelectPartitionedNodes() const;

  const LeaderEnvironment& environment_;
  const LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  std::map<std::string, Report> reports_;
  std::map<NodeId, std::set<NodeId>> disconnected_nodes_;  // Symmetric.
  std::set<NodeId> nodes_without_metadata_;
  TimePoint next_survey_time_;
};

}  // namespace spindown

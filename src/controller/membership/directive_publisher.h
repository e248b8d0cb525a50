#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "controller/election/leader_store.h"
#include "controller/membership/history_gate.h"
#include "controller/membership/node_prober.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"

namespace spindown {

// Turns the plan into versioned views and directives, of which heartbeat responses carry the delta.
class DirectivePublisher {
 public:
  DirectivePublisher(const LeaderEnvironment& environment, const LeaderStore& store,
                     ClusterState& cluster, const Planner& planner, const PowerLimits& limits,
                     const HistoryGate& history, NodeProber& prober)
      : environment_(environment),
        store_(store),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        history_(history),
        prober_(prober) {}

  // Publishes the current plan, and prompts each node whose directive has changed. It visits only
  // the volumes that have changed.
  void PublishPlan() { Publish(/*visits_all_nodes=*/true); }
  // Like PublishPlan, between two plans. It also skips the nodes whose records and states are
  // unchanged.
  void PublishChanges() { Publish(/*visits_all_nodes=*/false); }
  // Publishes the reported disk states of `node` without waiting for the next plan.
  void PublishDiskStates(const NodeEntry& node);
  // Takes time proportional to the changed views, and to the volumes of a changed directive.
  HeartbeatResponse BuildResponse(const NodeEntry& node, const HeartbeatRequest& request) const;

 private:
  // What can change a view or a directive urgently between two plans.
  using Inputs = std::tuple<Revision, NodePowerState, Revision, uint32_t>;

  struct Publication {
    std::optional<Inputs> inputs;
    NodeView view;
    uint64_t view_sequence = 0;
    uint64_t node_sequence = 0;  // Of the last change of `view` outside its DiskViews.
    std::vector<uint64_t> disk_sequences;
    NodeDirective directive;
    BootId directive_boot_id = 0;
    uint64_t directive_sequence = 0;
    bool has_changed_volumes = false;  // Since `directive_sequence`.
    // These exceed each version that was sent before the change, and no version that was sent
    // after.
    std::vector<uint64_t> volume_sequences;  // Parallel to the volumes of `directive`.
    uint64_t removal_sequence = 0;           // Of the last removal of a volume.
  };

  // Both add what a node lacks that has the version `known_sequence` of this term.
  static void AddView(const Publication& publication, uint64_t known_sequence,
                      HeartbeatResponse& response);
  static void AddDirective(const Publication& publication, uint64_t known_sequence,
                           HeartbeatResponse& response);
  void Publish(bool visits_all_nodes);
  void PublishView(const NodeEntry& node, Publication& publication);
  void PublishVolume(VolumeId id);
  // Returns true if the directive has changed.
  bool PublishDirective(const NodeEntry& node, Publication& publication, uint32_t spin_up_limit);
  uint32_t ComputeSpinUpLimit() const;

  const LeaderEnvironment& environment_;
  const LeaderStore& store_;
  ClusterState& cluster_;
  const Planner& planner_;
  const PowerLimits& limits_;
  const HistoryGate& history_;
  NodeProber& prober_;
  uint64_t sequence_ = 0;
  std::map<NodeId, Publication> publications_;
  std::map<uint64_t, const Publication*> views_by_sequence_;
  NodeView draft_view_;
  NodeDirective draft_directive_;
  VolumeIdSet& changed_volumes_ = cluster_.SubscribeToVolumes(VolumeChange::kPlan);
  absl::flat_hash_map<VolumeId, NodeId> published_managers_;  // Never iterated.
  bool should_quiesce_ = false;
};

}  // namespace spindown

#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "controller/membership/node_prober.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"

namespace spindown {

// Returns what keeps `node` from powering off, according to the cache. Empty if nothing does.
std::string FindPowerOffObstacle(const LeaderView& view, const NodeEntry& node);

// Powers off the nodes that the plan does not need, in steps that any later leader can repeat:
//
//  1. Commit kDraining. From then on no manager can add a stream on the node.
//  2. Read every VolumeState again, and verify that the node holds no needed copy.
//  3. Wait for a later heartbeat from the partners, whose homes replace those of the node. A silent
//     partner may have failed, although its failure timeout has not expired.
//  4. Send the verified revision of its record. The node swaps it to kOff and shuts down.
//
// Cancelling a drain changes that revision, so either the cancellation or the power-off fails.
class PowerOffSequencer {
 public:
  PowerOffSequencer(const LeaderEnvironment& environment, ClusterState& cluster,
                    const LeaderView& view, NodeProber& prober)
      : environment_(environment), cluster_(cluster), view_(view), prober_(prober) {}

  void ApplyPlan();

 private:
  struct Candidate {
    NodeEntry* node = nullptr;
    Revision draining_revision = 0;
  };
  // Each group lists the other nodes that can serve one run.
  using PartnerGroups = std::set<std::vector<NodeId>>;

  bool ShouldPowerOff(const NodeEntry& node) const;
  Task<> CommitPowerState(NodeEntry& node, NodePowerState state);
  Task<> VerifyCandidates(std::vector<Candidate> candidates);
  bool IsEligible(const Candidate& candidate) const;
  Task<> PermitAfterHeartbeats(Candidate candidate, PartnerGroups groups);

  const LeaderEnvironment& environment_;
  ClusterState& cluster_;
  const LeaderView& view_;
  NodeProber& prober_;
  std::set<NodeId> committing_nodes_;
  std::set<NodeId> confirming_nodes_;  // In step 3.
  TaskScope commits_;
  TaskScope confirmations_;
  TaskScope verification_;
};

}  // namespace spindown

#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/failure_domain.h"
#include "metadata/history_records.h"
#include "metadata/journal/journaled_store.h"
#include "metadata/journal/known_nodes.h"
#include "metadata/schema.h"
#include "rpc/control_messages.h"
#include "rpc/restore_messages.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"

namespace spindown {

// Spreads metadata over the journals of several nodes, so that a restore or the detection of a
// rollback does not depend on one of them. It delays no commit.
//
// Each committed VolumeState goes, with the other records of its volume, to the members of its
// newest stream and to the nodes of its new streams and homes. So does a new fence token. Each node
// also journals a CheckpointRecord and a KnownNodesRecord.
//
// The NodeRecord of this boot, and a VolumeState that completes a home, are resent until a second
// node has confirmed them.
class JournalReplicator {
 public:
  // The arguments must outlive the replicator.
  JournalReplicator(Runtime& runtime, RpcServer& server, JournaledStore& store, NodeId node);
  JournalReplicator(const JournalReplicator&) = delete;
  JournalReplicator& operator=(const JournalReplicator&) = delete;
  ~JournalReplicator() {
    store_.SetCommitObserver(nullptr);
    store_.SetReadObserver(nullptr);
  }

  void ApplyResponse(const HeartbeatResponse& response);
  // Succeeds once the journaled records of `volume` are durable on a second node, which is in
  // another failure domain unless a log pair may be within one. Retry after kUnavailable.
  Task<Result<>> ReplicateVolumeRecord(VolumeId volume);
  // Succeeds once the journaled VolumeState of `volume` is durable on `peer`.
  Task<Result<>> ReplicateVolumeState(VolumeId volume, PeerId peer);
  // Completes once the journaled NodeRecord of this node is durable on a second node, which is in
  // another failure domain if one runs there.
  Task<> ReplicateNodeRecord();
  // True until that has happened, unless the node has taken part in a volume in an earlier boot.
  bool is_unknown_to_peers() const { return is_unknown_to_peers_; }
  // Journals the records that the leader has sent to only a few nodes, which can be removed later.
  Task<> RefreshClusterRecords();

 private:
  Task<Result<EmptyResponse>> HandleRequest(ReplicateJournalRequest request);
  MetadataSnapshot CopyVolumeRecords(VolumeId volume) const;
  Task<Result<>> ReplicateToAnyPeer(MetadataSnapshot records, std::string awaited_key);
  Task<> ConfirmCompletedHomes();
  std::vector<PeerId> SelectConfirmingPeers() const;
  void ReplicateCommit(const MetadataSnapshot& changes);
  void JournalKnownNodes(const std::vector<NodeView>& views);
  void RequestDeletionRefresh(const HeartbeatResponse& response);
  Task<> RefreshDeletions();
  void ReplicateFence(const MetadataSnapshot& changes);
  void ReplicateVolume(VolumeId volume, const MetadataSnapshot& changes);
  std::set<NodeId> SelectTargets(const VolumeState& previous, const VolumeState& state) const;

  Runtime& runtime_;
  JournaledStore& store_;
  NodeId node_;
  uint64_t cluster_id_;
  std::map<NodeId, PeerId> running_peers_;
  FailureDomainMap domains_;
  bool allows_same_rack_ = false;
  CheckpointRecord checkpoint_;
  KnownNodesRecord known_nodes_ =
      store_.snapshot().FindRecord<KnownNodesRecord>("").value_or(KnownNodesRecord());
  size_t first_peer_index_ = node_;  // A retry uses other peers.
  bool is_unknown_to_peers_;
  WaitQueue views_changed_;
  std::map<VolumeId, MetadataSnapshot> unconfirmed_records_;  // With a completed home.
  TaskScope confirmation_;
  size_t waiting_request_count_ = 0;
  std::map<NodeId, BootId> unplanned_boot_ids_;
  std::set<VolumeId> managed_volumes_;
  bool needs_deletion_refresh_ = false;
  TaskScope deletion_refresh_;
  TaskScope tasks_;
};

}  // namespace spindown

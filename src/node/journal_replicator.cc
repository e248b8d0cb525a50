#include "node/journal_replicator.h"

#include <algorithm>

#include "metadata/cluster_record.h"
#include "metadata/feature_level.h"
#include "metadata/settings_record.h"
#include "metadata/snapshot_schedule_record.h"

namespace spindown {
namespace {

constexpr Duration kDeletionRefreshInterval = 2s;
constexpr Duration kDeletionRefreshSpacing = 10ms;  // Between the reads of two nodes.
constexpr Duration kReplicationTimeout = 2s;
constexpr Duration kRetryDelay = 250ms;
constexpr size_t kMaxConfirmingPeerCount = 3;
constexpr size_t kMaxWaitingRequestCount = 256;

Task<> ForwardSuccess(PendingCall<EmptyResponse> call, Promise<bool> success) {
  if (co_await call) success.SetValue(true);
}

bool CompletesHome(const VolumeState& previous, const VolumeState& state) {
  for (size_t index = 0; index < std::min(previous.runs.size(), state.runs.size()); ++index) {
    const std::vector<HomeRecord>& previous_homes = previous.runs[index].homes;
    for (const HomeRecord& home : state.runs[index].homes) {
      const auto found = std::ranges::find(previous_homes, home.id, &HomeRecord::id);
      if (home.is_readable && (found == previous_homes.end() || !found->is_readable)) return true;
    }
  }
  return false;
}

}  // namespace

JournalReplicator::JournalReplicator(Runtime& runtime, RpcServer& server, JournaledStore& store,
                                     NodeId node)
    : runtime_(runtime),
      store_(store),
      node_(node),
      cluster_id_(store.snapshot().FindRecord<ClusterRecord>("").value_or(ClusterRecord()).id),
      is_unknown_to_peers_(!store.snapshot().HasVolumeKey()) {
  store.SetCommitObserver([this](const MetadataSnapshot& changes) { ReplicateCommit(changes); });
  store.SetReadObserver([this](const MetadataSnapshot& changes) { ReplicateFence(changes); });
  server.RegisterTask<ReplicateJournalRequest>(
      tasks_, std::bind_front(&JournalReplicator::HandleRequest, this));
}

Task<Result<EmptyResponse>> JournalReplicator::HandleRequest(ReplicateJournalRequest request) {
  std::string_view bytes = request.frame;
  const Result<SnapshotFrame> frame = ConsumeSnapshotFrame(bytes);
  if (!frame) co_return ForwardError(frame);
  if (request.cluster_id != cluster_id_) {
    co_return MakeError(ErrorCode::kPermissionDenied, "cluster_id={:016x} differs from {:016x}",
                        request.cluster_id, cluster_id_);
  }
  store_.AddToJournal(frame->snapshot);
  if (request.awaited_key.empty()) co_return EmptyResponse{};

  MetadataSnapshot awaited;
  awaited.MergeKey(frame->snapshot, request.awaited_key);
  if (awaited.values().empty() || awaited.GetMaxGeneration() != store_.generation()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the frame lacks key {} in generation {}",
                        request.awaited_key, store_.generation());
  }
  if (waiting_request_count_ == kMaxWaitingRequestCount) {
    co_return MakeError(ErrorCode::kUnavailable, "{} requests wait for the metadata journal",
                        waiting_request_count_);
  }
  ++waiting_request_count_;
  co_await store_.WaitUntilJournaled(frame->snapshot);
  --waiting_request_count_;
  co_return EmptyResponse{};
}

Task<Result<>> JournalReplicator::ReplicateVolumeRecord(VolumeId volume) {
  // A restore would take a VolumeRecord without its VolumeState for an unwritten volume.
  return ReplicateToAnyPeer(CopyVolumeRecords(volume), MakeKey<VolumeRecord>(volume));
}

Task<> JournalReplicator::ReplicateNodeRecord() {
  const std::string key = MakeKey<NodeRecord>(node_);
  MetadataSnapshot records;
  records.MergeKey(store_.snapshot(), key);
  for (;; co_await runtime_.clock.SleepFor(kRetryDelay)) {
    while (running_peers_.empty()) co_await views_changed_.Wait();
    if (co_await ReplicateToAnyPeer(records, key)) break;
  }
  is_unknown_to_peers_ = false;
}

Task<> JournalReplicator::ConfirmCompletedHomes() {
  while (!unconfirmed_records_.empty()) {
    auto entry = unconfirmed_records_.extract(unconfirmed_records_.begin());
    if (co_await ReplicateToAnyPeer(entry.mapped(), MakeKey<VolumeState>(entry.key()))) continue;
    unconfirmed_records_.insert(std::move(entry));  // Unless a later commit has replaced it.
    co_await runtime_.clock.SleepFor(kRetryDelay);
  }
}

Task<Result<>> JournalReplicator::ReplicateToAnyPeer(MetadataSnapshot records,
                                                     std::string awaited_key) {
  const ReplicateJournalRequest request{cluster_id_, EncodeSnapshotFrame(records), awaited_key};
  const Promise<bool> confirmation;
  const Future<bool> confirmed = confirmation.GetFuture();
  const auto first_peer_index = first_peer_index_;
  TaskScope calls;
  for (const PeerId peer : SelectConfirmingPeers()) {
    calls.Spawn(ForwardSuccess(CallPeer(runtime_.network, peer, request, kReplicationTimeout),
                               confirmation));
  }
  if (!calls.empty()) co_await runtime_.clock.WaitFor(confirmed.completed(), kReplicationTimeout);
  if (confirmation.is_set()) co_return {};
  // Concurrent attempts on the same peers advance only once, or they could always skip the others.
  if (first_peer_index_ == first_peer_index) first_peer_index_ += kMaxConfirmingPeerCount;
  co_return MakeError(ErrorCode::kUnavailable, "no other node has journaled key {}", awaited_key);
}

Task<Result<>> JournalReplicator::ReplicateVolumeState(VolumeId volume, PeerId peer) {
  ReplicateJournalRequest request{cluster_id_, EncodeSnapshotFrame(CopyVolumeRecords(volume)),
                                  MakeKey<VolumeState>(volume)};
  // The request queues behind the appends of its stream, which a timeout would send again.
  const Result<EmptyResponse> response = co_await CallPeer(
      runtime_.network, peer, std::move(request), MakeSilenceTimeout(kReplicationTimeout));
  if (!response) co_return ForwardError(response);
  co_return {};
}

std::vector<PeerId> JournalReplicator::SelectConfirmingPeers() const {
  std::vector<PeerId> peers;
  std::vector<PeerId> same_domain_peers;
  for (const auto& [node, peer] : running_peers_) {
    if (checkpoint_.removed_nodes.Contains(node)) continue;
    (domains_.AreSeparate(node_, node) ? peers : same_domain_peers).push_back(peer);
  }
  if (peers.empty() && allows_same_rack_) peers = std::move(same_domain_peers);
  std::vector<PeerId> selected_peers;
  while (selected_peers.size() < std::min(peers.size(), kMaxConfirmingPeerCount)) {
    selected_peers.push_back(peers[(first_peer_index_ + selected_peers.size()) % peers.size()]);
  }
  return selected_peers;
}

MetadataSnapshot JournalReplicator::CopyVolumeRecords(VolumeId volume) const {
  MetadataSnapshot records;
  for (const std::string& key : ListVolumeKeys(volume)) records.MergeKey(store_.snapshot(), key);
  return records;
}

void JournalReplicator::JournalKnownNodes(const std::vector<NodeView>& views) {
  bool has_new_node = false;
  for (const NodeView& view : views) {
    if (view.is_removed || known_nodes_.ids.Contains(view.id)) continue;
    known_nodes_.ids.Insert({view.id, view.id});
    has_new_node = true;
    if (view.rack.empty()) continue;
    auto members = std::ranges::find(known_nodes_.racks, view.rack, &RackMembers::rack);
    if (members == known_nodes_.racks.end()) {
      members = known_nodes_.racks.insert(members, {.rack = view.rack});
    }
    members->ids.Insert({view.id, view.id});
  }
  if (!has_new_node) return;
  Revision node_count = 0;  // The set only grows, so its size orders its versions.
  for (const auto [first, last] : known_nodes_.ids.ranges) node_count += last - first + 1;
  MetadataSnapshot changes;
  changes.Merge(MakeKey<KnownNodesRecord>(""),
                {store_.generation(), node_count, EncodeRecord(known_nodes_)});
  store_.AddToJournal(changes);
}

// Only the nodes with its data must learn of a volume's deletion, and they can all be drained and
// erased afterwards. A restore would then revive the volume without its data. So its manager reads
// the deletions too, and so does every node when another one may have lost its journal.
void JournalReplicator::RequestDeletionRefresh(const HeartbeatResponse& response) {
  for (const NodeView& view : response.changed_nodes) {
    const BootId known_boot_id =
        std::exchange(unplanned_boot_ids_[view.id], view.unplanned_boot_id);
    needs_deletion_refresh_ |= view.is_removed || view.power_state == NodePowerState::kFailed ||
                               view.unplanned_boot_id != known_boot_id;
  }
  if (response.directive) {
    std::set<VolumeId> volumes;
    for (const VolumeDirective& volume : response.directive->volumes) volumes.insert(volume.volume);
    needs_deletion_refresh_ |= !std::ranges::includes(volumes, managed_volumes_);
    managed_volumes_ = std::move(volumes);
  }
  // Until a restore is confirmed, the read would not be journaled.
  const bool can_journal = store_.generation() == 0 || checkpoint_.position != TermPosition();
  if (needs_deletion_refresh_ && can_journal && deletion_refresh_.empty()) {
    deletion_refresh_.Spawn(RefreshDeletions());
  }
}

Task<> JournalReplicator::RefreshDeletions() {
  while (needs_deletion_refresh_) {
    // All nodes learn of a failure at once, and their reads must not delay its failovers.
    const auto position = static_cast<int64_t>(node_ % (running_peers_.size() + 1));
    if (position > 0) co_await runtime_.clock.SleepFor(position * kDeletionRefreshSpacing);
    needs_deletion_refresh_ = false;
    co_await store_.RefreshDeletedVolumes();
    co_await runtime_.clock.SleepFor(kDeletionRefreshInterval);
  }
}

Task<> JournalReplicator::RefreshClusterRecords() {
  std::ignore =
      co_await store_.GetBatch({MakeKey<FeatureLevelRecord>(""), MakeKey<SettingsRecord>(""),
                                MakeKey<SnapshotScheduleRecord>("")});
}

void JournalReplicator::ApplyResponse(const HeartbeatResponse& response) {
  JournalKnownNodes(response.changed_nodes);
  for (const NodeView& view : response.changed_nodes) {
    domains_.SetNode(view);
    if (view.id == node_) allows_same_rack_ = view.allows_same_rack_logs;
    checkpoint_.nodes.Insert({view.id, view.id});
    if (view.is_removed) checkpoint_.removed_nodes.Insert({view.id, view.id});
    if (view.id != node_ && (view.power_state == NodePowerState::kOn ||
                             view.power_state == NodePowerState::kDraining)) {
      running_peers_[view.id] = runtime_.network.ResolvePeer(view.address);
    } else {
      running_peers_.erase(view.id);
    }
  }
  if (!response.view_cursor) views_changed_.NotifyAll();
  if (response.position && response.position != checkpoint_.position && !response.view_cursor) {
    checkpoint_.position = *response.position;
    MetadataSnapshot changes;
    changes.Merge(
        MakeKey<CheckpointRecord>(""),
        {store_.generation(), response.position->renewal_revision, EncodeRecord(checkpoint_)});
    store_.AddToJournal(changes);
  }
  RequestDeletionRefresh(response);
}

void JournalReplicator::ReplicateCommit(const MetadataSnapshot& changes) {
  for (const auto& state :
       changes.ListRecords<VolumeState>().value_or(std::vector<VolumeState>())) {
    ReplicateVolume(state.id, changes);
  }
}

// The fence of an idle volume causes no commit by its manager.
void JournalReplicator::ReplicateFence(const MetadataSnapshot& changes) {
  for (const auto& record :
       changes.ListRecords<VolumeRecord>().value_or(std::vector<VolumeRecord>())) {
    const auto previous = store_.snapshot().FindRecord<VolumeRecord>(record.id);
    if (record.fence_token > (previous ? previous->fence_token : 0)) {
      ReplicateVolume(record.id, changes);
    }
  }
}

void JournalReplicator::ReplicateVolume(VolumeId volume, const MetadataSnapshot& changes) {
  MetadataSnapshot records = CopyVolumeRecords(volume);
  const auto previous = records.FindRecord<VolumeState>(volume).value_or(VolumeState{.id = volume});
  records.Merge(changes);
  const auto state = changes.FindRecord<VolumeState>(volume).value_or(previous);
  const ReplicateJournalRequest request{cluster_id_, EncodeSnapshotFrame(records)};
  for (const NodeId target : SelectTargets(previous, state)) {
    CallPeer(runtime_.network, running_peers_.at(target), request, kReplicationTimeout);
  }
  if (!CompletesHome(previous, state)) return;
  unconfirmed_records_[volume] = std::move(records);
  if (confirmation_.empty()) confirmation_.Spawn(ConfirmCompletedHomes());
}

std::set<NodeId> JournalReplicator::SelectTargets(const VolumeState& previous,
                                                  const VolumeState& state) const {
  std::set<NodeId> targets;
  const auto add_target = [&](DiskId disk) {
    if (running_peers_.contains(disk.node)) targets.insert(disk.node);
  };
  const auto& streams = state.streams.empty() ? previous.streams : state.streams;
  for (const StreamRecord& stream : streams) {
    if (stream.id >= previous.next_stream_id || stream.id == streams.back().id) {
      std::ranges::for_each(stream.members, add_target, &StreamMember::disk);
    }
  }
  for (const RunState& run : state.runs) {
    for (const HomeRecord& home : run.homes) {
      if (home.id >= previous.next_home_id) add_target(home.disk);
    }
  }
  if (targets.empty() && !running_peers_.empty()) {
    targets.insert(std::next(running_peers_.begin(), state.id % std::ssize(running_peers_))->first);
  }
  return targets;
}

}  // namespace spindown

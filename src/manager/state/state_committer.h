#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <vector>

#include "manager/state/stream_table.h"
#include "manager/state/volume_metrics.h"
#include "metadata/records.h"

namespace spindown::manager {

// The addition or the drop of a home, which is stored only while its conditions hold.
struct HomeChange {
  size_t run_index = 0;
  HomeId home = 0;
  bool is_listed = false;  // In the snapshots: true for an addition.
  // The readable home is stored as a partial one instead, which counts as unlisted.
  bool is_demotion = false;
  // The home is stored as a placeholder instead, which counts as unlisted. The transaction compares
  // the VolumeRecord, which holds the consent.
  bool is_abandonment = false;
  std::vector<Transaction::Comparison> comparisons;
  std::function<bool()> is_permitted;  // Optional. Evaluated for each snapshot.
};

// Loads the tables of a volume from the metadata store, and stores snapshots, one at a time.
//
// Every snapshot is a valid state, and each transaction compares the revisions of the VolumeState
// and of the EpochRecord. A transaction with an unknown outcome is therefore harmless whenever it
// lands: the next one conflicts, reads the new revision and overwrites it.
//
// Its operations retry until they succeed. If the epoch has ended, they stop the manager and never
// complete.
class StateCommitter {
 public:
  StateCommitter(VolumeContext& volume, RunTable& runs, StreamTable& streams,
                 const VolumeMetrics& metrics)
      : volume_(volume), runs_(runs), streams_(streams), metrics_(metrics) {}

  const VolumeState& stored_state() const { return stored_state_; }
  Revision layout_revision() const { return layout_revision_; }

  // These fields of the VolumeState take effect with the next commit. Only a recovery raises the
  // decided version above RunTable::committed_version().
  uint64_t attachment_generation() const { return attachment_generation_; }
  void set_attachment_generation(uint64_t generation) { attachment_generation_ = generation; }
  uint64_t fenced_revert_id() const { return fenced_revert_id_; }
  void set_fenced_revert_id(uint64_t id) { fenced_revert_id_ = id; }
  Version decided_version() const { return decided_version_; }
  void set_decided_version(Version version) { decided_version_ = version; }
  const std::vector<UnloggedEntry>& unlogged_entries() const { return unlogged_entries_; }
  void set_unlogged_entries(std::vector<UnloggedEntry> entries) {
    unlogged_entries_ = std::move(entries);
  }
  // After recovery, an upper bound on the versions of the client writes of all epochs.
  Version last_write_version() const { return last_write_version_; }
  void RaiseLastWriteVersion(Version version) {
    last_write_version_ = std::max(last_write_version_, version);
  }

  // Must complete before any commit.
  Task<> LoadVolume();
  // Reads the VolumeRecord again and applies it.
  Task<> ReloadRecord();

  // Completes when a snapshot taken after this call is stored. Each stream that was opening is then
  // open, or was erased because the transaction conflicted.
  Task<> Commit();
  // Like Commit, but completes only once a second node has journaled the state.
  Task<> CommitAndReplicate();
  // Like Commit, for a home that the run holds throughout the call. Returns true if the stored
  // state lists the home. Otherwise the caller must remove it from the run before it suspends.
  Task<bool> CommitHomeChange(HomeChange change);
  // Call after a recovery. If that has re-logged a record, this completes once a second node has
  // journaled the stored state.
  Task<> ReplicateReloggedStreams();
  // Starts a commit.
  void RequestCommit();
  // Likewise. In a large cluster, one that would store only progress waits up to a minute for those
  // of the node's other volumes.
  void RequestSharedCommit();
  // Starts one within manager.commit_interval_seconds. This and the next one may take longer in a
  // large cluster; see manager/state/commit_postponement.h.
  void ScheduleCommit();
  // Starts one within a minute, unless one is scheduled. This bounds the age of the stored
  // committed end indexes.
  void ScheduleProgressCommit();
  // Starts one if a home was added, dropped, or became readable or unreadable.
  void CommitChangedHomes();
  // Sends the stored start index of a stream to its members again.
  void ResendTruncation(StreamId stream_id);

  // Returns true if a linearizable read shows that the epoch is current. Does not retry.
  Task<bool> ConfirmEpoch();

 private:
  Task<std::vector<KeyValue>> ReadKeys(std::vector<std::string> keys);
  template <typename Record>
  Task<Stored<Record>> DecodeOrStop(KeyValue entry);
  template <typename Record>
  Task<Stored<Record>> ReadRecord();
  Task<> StopManager(std::string reason);
  Task<> ReplicateRecord();
  void SetScheduledTime(TimePoint time);
  // Returns true if the scheduled commit, which is due, has got a later time.
  bool TryPostponeCommit();
  // Ends the postponement at the next shared time of this node.
  void ShortenPostponement();
  Task<> RunCommitLoop();
  Task<Result<>> StoreSnapshot();
  Task<> ResolveConflict();
  VolumeState BuildSnapshot() const;
  Transaction BuildTransaction(const VolumeState& snapshot) const;
  void ReleaseLogSpace(const VolumeState& previous);
  void ReleaseHomes(const VolumeState& previous);
  Task<> TruncateLog(DiskId disk_id, StreamId stream, uint64_t start_index);

  VolumeContext& volume_;
  RunTable& runs_;
  StreamTable& streams_;
  const VolumeMetrics& metrics_;
  uint64_t attachment_generation_ = 0;
  uint64_t fenced_revert_id_ = 0;
  Version decided_version_;
  Version last_write_version_;
  std::vector<UnloggedEntry> unlogged_entries_;
  VolumeState stored_state_;
  Revision state_revision_ = 0;
  Revision epoch_revision_ = 0;
  Revision layout_revision_ = 0;
  bool is_stored_layout_unknown_ = false;
  std::list<HomeChange> home_changes_;

  uint64_t requested_count_ = 0;
  uint64_t completed_count_ = 0;
  TimePoint scheduled_time_ = TimePoint::max();  // Model time.
  TimePoint postponement_end_;                   // Model time. Valid while a commit is scheduled.
  uint64_t written_bytes_at_commit_ = 0;
  uint64_t record_count_at_commit_ = 0;
  WaitQueue requested_;
  WaitQueue completed_;
  TaskScope tasks_;
};

}  // namespace spindown::manager

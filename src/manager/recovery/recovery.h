#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "manager/recovery/home_selection.h"
#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"

namespace spindown::manager {

// Takes a loaded volume over from the managers of earlier epochs: recovers their streams in
// parallel, re-logs the records that are not known to be committed, rebuilds the redirect maps by
// highest version, and stores the seals. An interrupted recovery changes nothing that a client has
// observed.
//
// It wakes no home, unless an operator has abandoned a stream or the logs are full. Then it has
// every version below the first unfinished copy reclaimed, which includes its own earlier copies.
// The recovery reserves therefore always become free again, however many volumes share them.
class Recovery final : private CommitListener {
 public:
  // `start_reclaim` starts the loops that write homes. RecoverVolume calls it once.
  Recovery(VolumeContext& volume, RunTable& runs, StreamTable& streams,
           const WritePressure& pressure, StateCommitter& committer, AppendQueue& append_queue,
           std::function<void()> start_reclaim)
      : volume_(volume),
        runs_(runs),
        streams_(streams),
        pressure_(pressure),
        committer_(committer),
        append_queue_(append_queue),
        start_reclaim_(std::move(start_reclaim)),
        charge_(volume.host().runtime.memory, MemoryUse::kRecoveries) {}

  // Completes when the volume may serve. Requires a running StreamReconciler. Call it once.
  Task<> RecoverVolume();

 private:
  using Records = std::deque<Redirect>;

  struct AcceptedLoss {
    RangeSet missing_indexes;
    std::array<BootId, 2> member_boot_ids;
  };

  void SealStreamsOfInterruptedRecoveries();
  // Returns the memory for the records that are known to be committed, and for their map entries.
  uint64_t ComputeMemorySize() const;
  Task<> ReserveMemory();
  Task<> RecoverStreams();
  Task<> RecoverStream(Stream& stream);
  // False once the leader has withdrawn a consent, or a member may have returned with other files.
  bool HasConsent() const;
  // Updates RunTable::unproven_snapshots(), and returns true if the operator has abandoned those.
  bool ProveSnapshots(std::span<const KeptHome> kept_homes);
  bool IsObsolete(const Redirect& record) const;

  Task<> RelogTails();
  Task<> AwaitCopies();
  void HandleCommit(const LogRecord& record, LogLocation location) override;
  Task<> ReclaimThrough(Version version);
  void StartReclaim();

  // Moves the records up to `version` from `records_` to the redirect maps.
  Task<> ApplyRecords(Version version);
  // Returns them in buckets. The first has the trims, and each other one changes only a small part
  // of the maps.
  Task<std::vector<Records>> TakeRecords(Version version);
  // Counts `cost` records of work. If it returns true, the caller must sleep for kTimeSliceGap.
  bool IsTimeSliceOver(uint64_t cost = 1);

  VolumeContext& volume_;
  RunTable& runs_;
  StreamTable& streams_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  AppendQueue& append_queue_;
  std::function<void()> start_reclaim_;
  MemoryCharge charge_;
  bool has_started_reclaim_ = false;
  std::map<StreamId, AcceptedLoss> accepted_losses_;  // Not yet applied.
  uint64_t time_slice_cost_ = 0;
  std::map<StreamId, Records> records_;  // Committed and unapplied.
  // The records whose copies have not committed yet. Hedging and interrupted recoveries leave
  // several copies of a record. One committed copy suffices.
  std::map<std::pair<Version, ByteRange>, LogRecord> tail_records_;
};

}  // namespace spindown::manager

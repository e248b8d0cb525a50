#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/snapshot/clone_copier.h"
#include "manager/snapshot/cut_table.h"
#include "manager/snapshot/preserver.h"
#include "manager/snapshot/reverter.h"
#include "manager/snapshot/snapshot_reader.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {

// The part of a manager that exists only if its volume has had a snapshot or is a clone; see
// "Snapshots" in docs/design/protocol.md.
class VolumeSnapshots {
 public:
  // Installs its hooks in `copies` and `write_path`.
  VolumeSnapshots(VolumeCopies& copies, const WritePressure& pressure, StateCommitter& committer,
                  AppendQueue& append_queue, WritePath& write_path, ReadBarrier& barrier);

  // Call it after construction and after each VolumeContext::ActivateRecord.
  void ApplyRecord();
  // Call it when the recovery has ended, before any request.
  void StartServing();
  SnapshotReport BuildReport() const;

  // True while the allocation map lacks the ranges that a clone has yet to copy.
  bool IsCloning() const { return clone_ && clone_->GetRemainingSize() > 0; }
  // False if a client's request for `range` must wait for a revert or for the copy of a clone.
  bool IsRangeReady(ByteRange range) const {
    // A flush or block status has no range. The allocation map covers the snapshot too.
    if (range.length == 0 && reverter_.IsOutOfSpace()) return true;
    return !reverter_.IsActive() && (!clone_ || clone_->IsCopied(range));
  }
  // True from the model time `deadline`, while the revert lacks space or the copy has stalled.
  bool MustRefuseWrite(TimePoint deadline) const {
    return volume_.model_clock().GetTime() >= deadline &&
           (reverter_.IsOutOfSpace() || (clone_ && clone_->IsStalled()));
  }
  // Works towards IsRangeReady(range). Fails with kUnavailable if the request should be resent
  // instead or if MustRefuseWrite(deadline), and with kIoError while a loss blocks the revert or
  // the copy.
  Task<Result<>> PrepareRange(ByteRange range, TimePoint deadline);

  Task<Result<EmptyResponse>> Serve(ApplyRecordRequest request);
  Task<Result<EmptyResponse>> Serve(BeginCutRequest request);
  Task<Result<EndCutResponse>> Serve(EndCutRequest request) { return cuts_.EndCut(request); }
  Task<Result<ReadVolumeResponse>> Serve(ReadSnapshotRequest request);
  Task<Result<MapSnapshotResponse>> Serve(MapSnapshotRequest request);
  Task<Result<EmptyResponse>> Serve(HoldSnapshotsRequest request);
  Task<Result<ListSnapshotHoldsResponse>> Serve(ListSnapshotHoldsRequest request);

 private:
  void ApplyVersions();
  void HoldSnapshot(const std::string& name);
  Task<> ReleaseRefusedRanges(const WritePath& write_path);
  // Returns the space of the store of a thin volume, once its last snapshot is deleted.
  Task<> TrimUnusedStore();
  // No client can overwrite the lost ranges of internal runs, so these do.
  Task<> RewriteLostRanges();
  RangeRewrite PlanRewrite(ByteRange lost_range) const;

  VolumeContext& volume_;
  RunTable& runs_;
  ReadBarrier& barrier_;
  // Of the last applied record. VolumeContext::record() can be newer, and not yet journaled twice.
  std::vector<Version> listed_versions_;
  std::optional<RevertIntent> revert_intent_;
  std::map<std::string, TimePoint> hold_end_times_;  // By the name of a listed snapshot.
  MemoryCharge waiting_charge_;                      // Of the requests in PrepareRange.
  BackgroundIo io_;
  DirectWriter direct_writer_;
  SnapshotStore store_;
  Preserver preserver_;
  SnapshotReader reader_;
  CutTable cuts_;
  Reverter reverter_;
  StateCommitter& committer_;
  std::optional<CloneCopier> clone_;
  RangeSet refused_ranges_;  // Of the failed writes whose units may still be pending.
  TaskScope release_task_;
  TaskScope task_;
};

}  // namespace spindown::manager

#include "manager/snapshot/volume_snapshots.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "base/byte_ranges.h"
#include "runtime/future.h"

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kTrimDelay = 5s;  // Model time.
// The event loop serves heartbeats between the time slices of a release.
constexpr uint64_t kReleaseSizePerTimeSlice = kGiB;
constexpr Duration kTimeSliceGap = 100us;

std::unexpected<Error> MakeBusyError(const VolumeContext& volume) {
  return MakeError(ErrorCode::kUnavailable, "volume {} is being reverted or copied",
                   volume.record().name);
}

std::unexpected<Error> MakeLossError(const VolumeContext& volume) {
  return MakeError(ErrorCode::kIoError, "the revert or the copy of volume {} needs lost data",
                   volume.record().name);
}

Task<> RunChargedCopy(Task<> copy, MemoryCharge& charge, uint64_t charged_size,
                      Promise<std::monostate> copied) {
  co_await copy;
  charge.SubtractSize(charged_size);
  copied.SetValue({});
}

// Returns the first lost part from `offset` that fits into one record.
std::optional<ByteRange> FindLostPart(RunTable& runs, uint64_t offset) {
  const std::vector<ByteRange>& ranges = runs.lost_ranges().ranges();
  const auto lost = std::ranges::upper_bound(ranges, offset, {}, &ByteRange::end);
  if (lost == ranges.end()) return std::nullopt;
  offset = std::max(offset, lost->offset);
  return MakeRange(offset, std::min({lost->end(), runs.FindRun(offset).range().end(),
                                     offset + kMaxRecordLength}));
}

}  // namespace

VolumeSnapshots::VolumeSnapshots(VolumeCopies& copies, const WritePressure& pressure,
                                 StateCommitter& committer, AppendQueue& append_queue,
                                 WritePath& write_path, ReadBarrier& barrier)
    : volume_(copies.volume),
      runs_(copies.runs),
      barrier_(barrier),
      waiting_charge_(volume_.host().runtime.memory, MemoryUse::kClientRequests),
      io_(copies, pressure, append_queue, write_path),
      direct_writer_(copies, write_path),
      store_(volume_, runs_, committer, io_, direct_writer_),
      preserver_(volume_, runs_, pressure, io_, direct_writer_, store_),
      reader_(volume_, runs_, barrier, io_, store_, write_path.limiter()),
      cuts_(volume_, runs_, committer, append_queue, write_path, [this] { ApplyVersions(); }),
      reverter_(volume_, runs_, committer, write_path, io_, preserver_, reader_),
      committer_(committer) {
  copies.preserver = &preserver_;
  write_path.set_admission_check([this](ByteRange range, bool is_trim) {
    return cuts_.is_holding_writes() ? WaitReason::kCut : preserver_.AdmitWrite(range, is_trim);
  });
  write_path.set_refusal_handler([this, &write_path](ByteRange range) {
    if (!store_.table().HasPending(range)) return;
    refused_ranges_.Insert(range);
    if (release_task_.empty()) release_task_.Spawn(ReleaseRefusedRanges(write_path));
  });
  if (runs_.chunks().is_thin()) task_.Spawn(TrimUnusedStore());
}

Task<> VolumeSnapshots::ReleaseRefusedRanges(const WritePath& write_path) {
  while (!refused_ranges_.ranges().empty()) {
    co_await volume_.clock().SleepFor(kTimeSliceGap);
    // A revert suspends between the admission of a write and its records.
    while (reverter_.IsRunning()) co_await volume_.clock().SleepFor(kRetryDelay);
    const ByteRange range =
        GetAlignedPrefix(refused_ranges_.ranges().front(), kReleaseSizePerTimeSlice);
    refused_ranges_.Erase(range);
    preserver_.ReleaseUnits(range, write_path.ListSentRanges());
  }
}

void VolumeSnapshots::ApplyRecord() {
  const VolumeRecord& record = volume_.record();
  listed_versions_.clear();
  for (const Snapshot& snapshot : record.snapshots) listed_versions_.push_back(snapshot.version);
  std::erase_if(hold_end_times_,
                [&](const auto& entry) { return record.FindSnapshot(entry.first) == nullptr; });
  cuts_.DropResolvedCuts();
  store_.SetSize(record.GetPlacedSize(kSnapshotStoreOffset));
  ApplyVersions();
  committer_.ScheduleCommit();  // A deletion can unpin records.
  revert_intent_ = record.revert_intent;
  if (volume_.phase() == ManagerPhase::kServing) reverter_.SetIntent(revert_intent_);
}

void VolumeSnapshots::ApplyVersions() {
  std::vector<Version> versions = listed_versions_;
  cuts_.AppendVersions(versions);
  runs_.SetSnapshotVersions(versions);
  store_.ApplySnapshotVersions();
  runs_.chunks().changed().Notify();
}

void VolumeSnapshots::StartServing() {
  for (const Snapshot& snapshot : volume_.record().snapshots) HoldSnapshot(snapshot.name);
  store_.AddRecoveredWrites();
  preserver_.TrackRecoveredExcess();
  reverter_.SetIntent(revert_intent_);
  if (const std::optional<CloneOrigin> origin = volume_.record().clone_origin) {
    clone_.emplace(volume_, runs_, committer_, io_, *origin);
  }
  task_.Spawn(RewriteLostRanges());
  runs_.chunks().changed().Notify();
}

// Each record is queued while the volume has neither a snapshot nor a cut, so it precedes every
// slot and entry that a later snapshot needs.
Task<> VolumeSnapshots::TrimUnusedStore() {
  ChangeSignal::Subscription changes(runs_.chunks().changed(), volume_.clock());
  const auto is_unused = [&] {
    return volume_.phase() == ManagerPhase::kServing && runs_.snapshot_versions().empty();
  };
  while (true) {
    while (!is_unused()) co_await changes.Wait();
    // A preservation for the last snapshot can still be writing.
    co_await volume_.model_clock().SleepFor(kTrimDelay);
    for (uint64_t offset = kSnapshotStoreOffset; is_unused() && runs_.HasRunAt(offset);) {
      const ByteRange part = GetAlignedPrefix(
          MakeRange(offset, runs_.FindRun(offset).range().end()), kMaxRecordLength);
      offset = part.end();
      if (runs_.chunks().used_ranges().FindPresent(part).empty()) continue;
      volume_.RecordUse();
      co_await io_.AwaitRecordSpace();
      if (!is_unused()) break;
      volume_.RecordProbe("snapshot.store_trimmed");
      io_.QueueRecord(part, {});
    }
    while (is_unused()) co_await changes.Wait();
  }
}

Task<> VolumeSnapshots::RewriteLostRanges() {
  ChangeSignal::Subscription changes(volume_.conditions_changed(), volume_.clock());
  for (;; co_await changes.Wait()) {
    uint64_t offset = kSnapshotStoreOffset;
    if (!FindLostPart(runs_, offset)) continue;
    while (!co_await store_.LoadTable()) co_await volume_.clock().SleepFor(kRetryDelay);
    while (true) {
      // A slot or a mark must not change between its plan and its record.
      co_await io_.AwaitRecordSpace();
      const std::optional<ByteRange> lost_range = FindLostPart(runs_, offset);
      if (!lost_range) break;
      RangeRewrite rewrite = PlanRewrite(*lost_range);
      if (rewrite.data) io_.QueueRecord(rewrite.range, *std::move(rewrite.data));
      offset = rewrite.range.end();
    }
    co_await io_.AwaitCommits();
  }
}

RangeRewrite VolumeSnapshots::PlanRewrite(ByteRange lost_range) const {
  if (lost_range.offset < kCloneBitmapOffset) return store_.PlanRewrite(lost_range);
  return clone_ ? clone_->PlanRewrite(lost_range) : RangeRewrite{lost_range, Payload()};
}

SnapshotReport VolumeSnapshots::BuildReport() const {
  SnapshotReport report{.cut_revision = cuts_.GetRevision(),
                        .loss_version = committer_.stored_state().snapshot_loss_version,
                        .completed_revert_id = reverter_.completed_id(),
                        .lost_snapshots = committer_.stored_state().lost_snapshots,
                        .unproven_snapshots = runs_.unproven_snapshots()};
  if (clone_) report.uncopied_size = clone_->GetRemainingSize();
  store_.AddToReport(report);
  return report;
}

Task<Result<>> VolumeSnapshots::PrepareRange(ByteRange range, TimePoint deadline) {
  if (reverter_.HasLostSnapshot() || (clone_ && clone_->is_blocked_by_loss())) {
    co_return MakeLossError(volume_);
  }
  const uint64_t memory_size = kRequestMemorySize + std::min(range.length, kMaxVolumeRequestSize);
  if (!clone_ || reverter_.IsActive() || !waiting_charge_.CanAddSize(memory_size)) {
    co_return MakeBusyError(volume_);
  }
  volume_.RecordProbe("snapshot.clone_copied_on_demand");
  waiting_charge_.AddSize(memory_size);
  // The copy must not be cancelled, so it outlives a request that fails.
  const Promise<std::monostate> promise;
  const Future<std::monostate> copied = promise.GetFuture();
  task_.Spawn(RunChargedCopy(clone_->CopyRange(range), waiting_charge_, memory_size, promise));
  while (!copied.is_ready()) {
    if (clone_->is_blocked_by_loss()) co_return MakeLossError(volume_);
    if (MustRefuseWrite(deadline)) co_return MakeBusyError(volume_);
    co_await volume_.model_clock().WaitFor(copied.completed(), kRetryDelay);
  }
  co_return {};
}

// A later manager may not have applied the record yet.
Task<Result<EmptyResponse>> VolumeSnapshots::Serve(ApplyRecordRequest /*request*/) {
  co_await barrier_.Pass();
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> VolumeSnapshots::Serve(BeginCutRequest request) {
  if (reverter_.IsActive() || IsCloning()) {
    co_return MakeBusyError(volume_);
  }
  if (store_.MayHaveLostEntries()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the snapshot store of volume {} is being repaired", volume_.record().name);
  }
  co_return co_await cuts_.BeginCut(request);
}

Task<Result<ReadVolumeResponse>> VolumeSnapshots::Serve(ReadSnapshotRequest request) {
  const Result<> valid = volume_.ValidateRange(request.range, kMaxVolumeRequestSize);
  Result<Payload> data = valid ? co_await reader_.Read(request) : ForwardError(valid);
  if (data) co_return ReadVolumeResponse{*std::move(data)};
  // Only a later manager may know the snapshot.
  co_await barrier_.Pass();
  co_return ForwardError(data);
}

Task<Result<MapSnapshotResponse>> VolumeSnapshots::Serve(MapSnapshotRequest request) {
  co_await barrier_.Pass();
  Result<> valid = volume_.ValidateRange(request.range, MapSnapshotRequest::kMaxLength);
  if (valid) valid = reader_.CheckSnapshot(request.version, request.snapshot_name);
  if (!valid) co_return ForwardError(valid);
  if (!request.base_version) {
    // The allocation map only grows while the volume has a snapshot.
    const auto allocated = runs_.allocation().FindAllocated(request.range);
    co_return MapSnapshotResponse{{allocated.begin(), allocated.end()}};
  }
  auto changes =
      co_await reader_.FindChanges(request.range, *request.base_version, request.version);
  // A later manager may have reused slots while this one read the table.
  co_await barrier_.Pass();
  if (!changes) co_return ForwardError(changes);
  co_return MapSnapshotResponse{*std::move(changes)};
}

void VolumeSnapshots::HoldSnapshot(const std::string& name) {
  if (volume_.record().FindSnapshot(name) == nullptr) return;
  hold_end_times_[name] = volume_.model_clock().GetTime() + HoldSnapshotsRequest::kHoldTime;
}

Task<Result<EmptyResponse>> VolumeSnapshots::Serve(HoldSnapshotsRequest request) {
  for (const std::string& name : request.snapshot_names) HoldSnapshot(name);
  co_return EmptyResponse{};
}

Task<Result<ListSnapshotHoldsResponse>> VolumeSnapshots::Serve(
    ListSnapshotHoldsRequest /*request*/) {
  ListSnapshotHoldsResponse response;
  for (const auto& [name, end_time] : hold_end_times_) {
    if (volume_.model_clock().GetTime() < end_time) response.snapshot_names.push_back(name);
  }
  co_return response;
}

}  // namespace spindown::manager

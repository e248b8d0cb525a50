#include "manager/snapshot/reverter.h"

#include <utility>

#include "base/byte_ranges.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kMaxGrowthTime = 1min;  // Of the snapshot store, if the cluster has space.
constexpr Duration kAdmissionInterval = 20ms;
constexpr uint64_t kMaxConcurrentRangeCount = 8;
// A window without changes does not suspend, and the event loop must serve heartbeats.
constexpr uint64_t kScanSizePerTimeSlice = 8 * MapSnapshotRequest::kMaxLength;
constexpr Duration kTimeSliceGap = 100us;

Task<> StoreFailure(Task<Result<>> task, [[maybe_unused]] Semaphore::Permit permit,
                    Result<>& status) {
  if (Result<> result = co_await task; !result) status = std::move(result);
}

}  // namespace

void Reverter::SetIntent(std::optional<RevertIntent> intent) {
  intent_ = intent;
  // A delayed write of a closed connection must not follow the revert. Later connections wait for
  // the revert, so each intent fences only once.
  if (intent && intent->id != committer_.fenced_revert_id()) {
    committer_.set_attachment_generation(write_path_.IssueConnectionNumber());
    committer_.set_fenced_revert_id(intent->id);
  }
  if (intent_ && task_.empty()) task_.Spawn(RunLoop());
}

bool Reverter::IsOutOfSpace() const {
  return space_wait_time_ && volume_.model_clock().GetTime() - *space_wait_time_ >=
                                 std::min(kMaxGrowthTime, volume_.config().request_timeout);
}

Task<> Reverter::RunLoop() {
  while (intent_ && intent_->id != completed_id_) {
    const RevertIntent intent = *intent_;
    if (HasLostSnapshot()) {
      const ScopedCount wait = volume_.waits().BeginWait(WaitReason::kLostRevertSnapshot);
      while (IsCurrent(intent)) co_await volume_.clock().SleepFor(kRetryDelay);
    } else if (co_await RevertVolume(intent)) {
      volume_.RecordProbe("snapshot.reverted");
      completed_id_ = intent.id;
      volume_.host().request_report();
    } else {
      co_await volume_.clock().SleepFor(kRetryDelay);
    }
  }
}

Task<Result<>> Reverter::RevertVolume(RevertIntent intent) {
  // This stores the fence, and resolves the accepted writes of earlier connections.
  const auto attached =
      co_await write_path_.Attach({.connection_number = committer_.attachment_generation()});
  if (!attached) co_return ForwardError(attached);
  Result<> status;
  Semaphore slots(kMaxConcurrentRangeCount);
  TaskScope tasks;
  for (uint64_t offset = 0; offset < volume_.size() && status && IsCurrent(intent);) {
    const ByteRange window =
        GetAlignedPrefix(MakeRange(offset, volume_.size()), MapSnapshotRequest::kMaxLength);
    offset = window.end();
    if (offset % kScanSizePerTimeSlice == 0) co_await volume_.clock().SleepFor(kTimeSliceGap);
    const auto changes = co_await reader_.FindChanges(window, intent.version, kLatestVersion);
    if (!changes) status = ForwardError(changes);
    std::vector<ByteRange> parts;
    for (const ByteRange range : changes.value_or(std::vector<ByteRange>())) {
      VisitAlignedParts(range, kMaxVolumeRequestSize,
                        [&](ByteRange part) { parts.push_back(part); });
    }
    for (const ByteRange part : parts) {
      Semaphore::Permit permit = co_await slots.Acquire();
      if (!status || !IsCurrent(intent)) break;
      tasks.Spawn(StoreFailure(RevertRange(intent.version, part), std::move(permit), status));
    }
  }
  co_await tasks.Join();
  co_await io_.AwaitCommits();
  if (!runs_.lost_ranges().ranges().empty()) co_await committer_.Commit();
  co_return status;
}

Task<Result<>> Reverter::RevertRange(Version version, ByteRange range) {
  // Every client of the volume waits for the revert.
  const Result<Payload> data =
      co_await reader_.Read({.version = version, .range = range, .is_urgent = true});
  if (!data && (!HasError(data, ErrorCode::kIoError) || !runs_.HasSnapshot(version))) {
    co_return ForwardError(data);
  }
  const ByteRange first_unit = GetAlignedPrefix(range, volume_.record().snapshot_unit_size);
  if (!data && first_unit != range) {
    if (Result<> status = co_await RevertRange(version, first_unit); !status) co_return status;
    co_return co_await RevertRange(version, MakeRange(first_unit.end(), range.end()));
  }
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots, range.length);
  co_await io_.AwaitLowPressure(kFullThreshold);
  for (ScopedCount wait; const auto reason = preserver_.AdmitWrite(range, /*is_trim=*/false);) {
    wait = volume_.waits().BeginWait(*reason);
    if (reason == WaitReason::kSnapshotSpace && !space_wait_time_) {
      space_wait_time_ = volume_.model_clock().GetTime();
    }
    co_await volume_.clock().SleepFor(kAdmissionInterval);
  }
  space_wait_time_.reset();
  if (data) {
    co_await io_.QueueWrite(range, data->IsAllZeros() ? Payload() : *data);
    co_return {};
  }
  // A lost range has no version, so it would also hide the unit of a newer snapshot.
  co_await preserver_.AwaitPendingUnits(range);
  if (!runs_.MarkLost(range)) co_return ForwardError(data);
  co_return {};
}

}  // namespace spindown::manager

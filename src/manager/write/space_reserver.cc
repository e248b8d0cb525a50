#include "manager/write/space_reserver.h"

#include <absl/cleanup/cleanup.h>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

constexpr Duration kMaxWaitTime = 2s;  // Then the gateway resends the write.
// Model time between two searches for unneeded chunks, each of which visits the allocation map.
constexpr Duration kReleaseInterval = 5s;

}  // namespace

Task<> SpaceReserver::RunLoop() {
  Clock& clock = volume_.model_clock();
  ChangeSignal::Subscription changes(chunks_.changed(), clock);
  TimePoint release_time = clock.GetTime();
  while (true) {
    bool is_pending = true;
    if (clock.GetTime() >= release_time) {
      release_time = clock.GetTime() + kReleaseInterval;
      is_pending = StartRelease();
    }
    is_pending |= chunks_.UpdateRequests();
    co_await changes.WaitUntil(is_pending ? release_time : TimePoint::max());
  }
}

Task<Result<>> SpaceReserver::AwaitChunks(ByteRange range, uint64_t memory_size) {
  const TimePoint deadline = volume_.clock().GetTime() + kMaxWaitTime;
  const bool has_memory = charge_.CanAddSize(memory_size);
  charge_.AddSize(memory_size);
  const absl::Cleanup release_memory = [&] { charge_.SubtractSize(memory_size); };
  ChangeSignal::Subscription changes(chunks_.changed(), volume_.clock());
  while (!chunks_.TryUseChunks(range)) {
    if (chunks_.IsRefused(range)) {
      volume_.RecordProbe("manager.write_lacks_space");
      co_return MakeError(ErrorCode::kNoSpace, "no disk space for offset={} of volume {}",
                          range.offset, volume_.id());
    }
    if (!has_memory || volume_.clock().GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "volume {} waits for a reservation",
                          volume_.id());
    }
    const ScopedCount wait = volume_.waits().BeginWait(WaitReason::kReservation);
    co_await changes.WaitUntil(deadline);
  }
  co_return {};
}

bool SpaceReserver::StartRelease() {
  if (!release_.empty()) return true;
  RangeSet needed_ranges(runs_.allocation().ranges());
  // The store uses a chunk when a unit becomes pending, which is before its slot is written.
  if (!runs_.snapshot_versions().empty()) {
    needed_ranges.Insert(MakeRange(kSnapshotStoreOffset, kCloneBitmapOffset));
  }
  const RangeSet unallocated_chunks = chunks_.FindUnneededChunks(needed_ranges);
  if (unallocated_chunks.empty()) return false;

  needed_ranges = needed_ranges.Unite(write_path_.ListAcceptedRanges());
  for (Run& run : runs_) {
    bool has_trim = false;
    for (const ByteRange range : unallocated_chunks.FindPresent(run.range())) {
      run.VisitLiveEntries(range, [&](const Redirect& entry) {
        needed_ranges.Insert(entry.range());
        return has_trim = true;
      });
    }
    if (!has_trim) continue;
    run.urgent_version = run.last_version();
    if (!volume_.record().full_runs.empty()) run.forced_version = run.last_version();
    volume_.reclaim_requested().Notify();
  }
  RangeSet chunks = chunks_.FindUnneededChunks(needed_ranges);
  if (!chunks.empty()) release_.Spawn(ReleaseChunks(std::move(chunks)));
  return true;
}

// The commit also stores the watermarks, so that no recovery uses these chunks for an old record.
Task<> SpaceReserver::ReleaseChunks(RangeSet chunks) {
  chunks_.BeginRelease(std::move(chunks));
  co_await committer_.Commit();
  chunks_.CompleteRelease();
  volume_.RecordProbe("manager.chunks_released");
  chunks_.changed().Notify();
}

}  // namespace spindown::manager

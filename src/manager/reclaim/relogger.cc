#include "manager/reclaim/relogger.h"

#include <algorithm>
#include <ranges>

#include "base/payload_cursor.h"
#include "manager/snapshot/preserver.h"
#include "manager/state/byte_ranges.h"
#include "manager/state/commit_postponement.h"

namespace spindown::manager {
namespace {

constexpr Duration kMinCheckInterval = 100ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr Duration kReleaseValidity = 5s;  // A logger repeats its request every second.
constexpr Duration kForcedReclaimDelay = 5s;
constexpr size_t kMaxStreamCount = 256;  // Bounds the fan-out of a recovery.
// Each release scans the redirect maps, so a stream is released in few steps.
constexpr uint64_t kMaxReleaseStepCount = 32;
// Dead records are truncated in steps of this share of their bound.
constexpr uint64_t kTruncationStepCount = 16;
// Above this ratio, the older half of each stream is released. That re-logs at most one range for
// every four records that it frees.
constexpr uint64_t kMinRecordsPerLiveRange = 8;
// The ratio near the record bound. It must not be much lower: reclaim takes the oldest versions
// first, and after re-logging those are no longer the ones that hold back truncation.
constexpr uint64_t kMinUrgentRecordsPerLiveRange = 3;
constexpr size_t kMinSweepEntryCount = 1U << 14U;
constexpr size_t kMaxSweepEntryCount = 1U << 18U;
constexpr size_t kMaxBatchEntryCount = 1024;
constexpr uint64_t kMaxBatchSize = kMiB;
constexpr uint64_t kMaxBatchSizeInRecords = 4;
// Client writes queue behind this much re-logged data at most, plus one record.
constexpr uint64_t kMaxUncommittedSize = 256 * kKiB;
// After the loss of a log, all volumes of its group re-log to one pair at once, and their client
// writes commit behind the copies. Each therefore pauses for this multiple of the time by which a
// commit exceeds half of the hedge delay. The pair stays busy, but its queue stays short.
constexpr int kPauseFactor = 12;
constexpr Duration kMaxPauseTime = 1s;

// True if the stream is only being moved off a node that stays powered.
bool IsPlannedDrain(const Stream& stream) {
  return stream.NeedsEvacuation() && !stream.is_damaged &&
         std::ranges::all_of(stream.disks, [](const DiskStatus* disk) {
           return disk->IsAvailable() && disk->power_state == NodePowerState::kOn &&
                  !disk->view.is_drain_urgent;
         });
}

bool DelaysPowerOff(const Stream& stream) {
  return std::ranges::count(stream.disks, NodePowerState::kDraining, &DiskStatus::power_state) > 0;
}

}  // namespace

void Relogger::ReleaseLog(const ReleaseLogRequest& request) {
  Stream* const stream = streams_.FindStream(request.stream);
  if (stream == nullptr) return;
  volume_.RecordProbe("manager.log_release_requested");
  committer_.ResendTruncation(request.stream);
  if (request.is_damaged) {
    if (request.end_index > stream->start_index) streams_.MarkDamaged(*stream);
    return;
  }
  const TimePoint now = volume_.clock().GetTime();
  if (request.end_index > std::max(stream->release_end_index, stream->start_index)) {
    const uint64_t min_count =
        (stream->committed_end_index - stream->start_index) / kMaxReleaseStepCount;
    stream->release_end_index = std::max(request.end_index, stream->start_index + min_count);
  }
  // The tail of a log with space must not move into the reserve of a full one.
  const StreamAppender* const target = append_queue_.SelectStream(now);
  if (request.fill_fraction >= kFullThreshold ||
      (target != nullptr && target->fill_fraction() < kFullThreshold)) {
    stream->tail_end_index = std::max(stream->tail_end_index, request.tail_end_index);
  }
  if (request.fill_fraction >= stream->release_fill_fraction || now >= stream->release_expiry) {
    stream->release_fill_fraction = request.fill_fraction;
    stream->release_expiry = now + kReleaseValidity;
  }
  volume_.relog_requested().Notify();
}

Task<> Relogger::RunLoop() {
  ChangeSignal::Subscription changes(volume_.relog_requested(), volume_.clock());
  while (true) {
    TruncateDeadRecords();
    const Releases releases = PlanReleases();
    if (releases.empty() && !pressure_.HasManyRecords()) {
      co_await changes.Wait();
      continue;
    }
    co_await RelogRuns(RequestReclaim(releases));
    RequestTruncation(releases);
    co_await volume_.clock().SleepFor(kMinCheckInterval);
    co_await changes.WaitFor(kMaxCheckInterval);
  }
}

Relogger::Releases Relogger::PlanReleases() {
  const TimePoint now = volume_.clock().GetTime();
  Releases releases;
  bool is_blocked = false;
  bool has_lost_stream = false;
  size_t newer_stream_count = streams_.size();
  for (const auto& [stream_id, stream] : streams_) {
    const bool is_excess = --newer_stream_count >= kMaxStreamCount && stream.end_index;
    if (stream.start_index == stream.committed_end_index) continue;
    if ((stream.NeedsEvacuation() || is_excess) && !volume_.directive().should_quiesce) {
      const bool can_relog = CanRelog(stream, true);
      is_blocked |= !can_relog;
      has_lost_stream |= HasLostMember(stream);
      // Client writes need the last log space more than a drain that nothing waits for.
      const bool is_deferred = can_relog && IsPlannedDrain(stream) &&
                               append_queue_.SelectStream(now)->fill_fraction() >= kRelocationLimit;
      releases[stream_id] = {UINT64_MAX, can_relog && !is_deferred,
                             !can_relog && now >= forced_reclaim_time_};
    } else if (now < stream.release_expiry && stream.start_index < stream.release_end_index) {
      releases[stream_id] = {stream.release_end_index, CanRelog(stream, false),
                             stream.release_fill_fraction >= kThrottleThreshold};
      if (copies_.preserver != nullptr) {
        releases[stream_id].rotation_end_index = copies_.preserver->GetRotationEndIndex(stream);
      }
    } else if (stream.IsCompacting()) {
      const bool can_relog =
          CanRelog(stream, false) && (HasManyDeadRecords() || HasSpareLogSpace());
      releases[stream_id] = {stream.compaction_end_index, can_relog, false};
    }
  }
  if (!has_lost_stream) {
    lost_stream_commit_time_.reset();
  } else if (!lost_stream_commit_time_) {
    lost_stream_commit_time_ = now + GetStreamChangeDelay(volume_.host());
  }
  forced_reclaim_time_ =
      is_blocked ? std::min(forced_reclaim_time_, now + kForcedReclaimDelay) : TimePoint::max();
  return releases;
}

bool Relogger::CanRelog(const Stream& stream, bool is_evacuation) const {
  const StreamAppender* const target = append_queue_.SelectStream(volume_.clock().GetTime());
  if (target == nullptr || target->stream().NeedsEvacuation() ||
      volume_.directive().should_quiesce) {
    return false;
  }
  if (is_evacuation) return target->fill_fraction() < 1;
  return (&target->stream() != &stream && target->fill_fraction() < kRelocationLimit) ||
         IsCompactionUseful();
}

// True if most of the volume's records are dead, so that re-logging shrinks its use of the logs.
bool Relogger::IsCompactionUseful() const {
  // A few records can pin a tail behind which the records of other volumes are dead.
  return runs_.backlog().entry_count * 2 < streams_.record_count() ||
         runs_.backlog().data_size <= append_queue_.GetMaxRecordSize();
}

bool Relogger::HasManyDeadRecords() const {
  return pressure_.HasManyRecords() &&
         runs_.backlog().entry_count * kMinRecordsPerLiveRange < streams_.record_count();
}

bool Relogger::HasSpareLogSpace() const {
  const StreamAppender* const target = append_queue_.SelectStream(volume_.clock().GetTime());
  return target != nullptr && target->fill_fraction() < kRelocationLimit;
}

bool Relogger::IsCompactionUrgent() const {
  return pressure_.IsNearRecordBound() &&
         runs_.backlog().entry_count * kMinUrgentRecordsPerLiveRange < streams_.record_count() &&
         HasSpareLogSpace();
}

void Relogger::TruncateDeadRecords() {
  if (!pressure_.HasManyRecords()) return;
  const uint64_t step = volume_.config().max_map_entry_count / kTruncationStepCount;
  const Version version = runs_.committed_version();
  if (version.value - pin_version_.value > step && IsCompactionUseful()) {
    pin_version_ = version;
    for (Run& run : runs_) run.RecomputePins();
  }
  uint64_t dead_count = 0;
  for (const auto [stream_id, start_index] : streams_.ComputeStartIndexes(runs_)) {
    dead_count += start_index - streams_.GetStream(stream_id).start_index;
  }
  if (dead_count > (pressure_.AreWritesDelayed() ? 0 : step)) {
    volume_.RecordProbe("manager.dead_records_truncated");
    committer_.RequestCommit();
  } else if (HasManyDeadRecords()) {
    StartCompaction(2);
  } else if (IsCompactionUrgent() &&
             std::ranges::none_of(streams_ | std::views::values, &Stream::IsCompacting)) {
    StartCompaction(kMaxReleaseStepCount);
  }
}

void Relogger::StartCompaction(uint64_t divisor) {
  for (auto& [stream_id, stream] : streams_) {
    if (stream.IsCompacting()) continue;
    stream.compaction_end_index =
        stream.start_index +
        DivideRoundingUp(stream.committed_end_index - stream.start_index, divisor);
  }
}

std::vector<Run*> Relogger::RequestReclaim(const Releases& releases) {
  // The reclaim to a busy home can be slower than the clients' writes.
  const bool is_compaction_urgent = IsCompactionUrgent();
  std::vector<Run*> runs_to_relog;
  for (Run& run : runs_) {
    const auto request_reclaim = [&](Version& requested_version) {
      const auto is_behind = [&](const Home& home) {
        return run.LacksVersion(home, requested_version);
      };
      if (std::ranges::any_of(run.homes(), is_behind)) return;
      requested_version = run.last_version();
      volume_.reclaim_requested().Notify();
    };
    bool should_relog = false;
    for (const LogLocation& pin : run.pins()) {
      const auto release = releases.find(pin.stream);
      if (release == releases.end() || pin.index >= release->second.end_index) continue;
      should_relog |= !run.is_internal() && pin.index < release->second.rotation_end_index;
      if (runs_.CanReclaim(run)) {
        request_reclaim(run.urgent_version);
        if (!is_compaction_urgent && !DelaysPowerOff(streams_.GetStream(pin.stream))) continue;
      } else if (release->second.is_forced) {
        request_reclaim(run.forced_version);
      }
      should_relog |= release->second.can_relog;
    }
    if (should_relog) runs_to_relog.push_back(&run);
  }
  return runs_to_relog;
}

void Relogger::RequestTruncation(const Releases& releases) {
  for (const auto [stream_id, start_index] : streams_.ComputeStartIndexes(runs_)) {
    const auto release = releases.find(stream_id);
    const Stream& stream = streams_.GetStream(stream_id);
    if (release == releases.end() || start_index == stream.start_index) continue;
    // The next round repeats this check within kMaxCheckInterval.
    if (!release->second.is_forced && HasLostMember(stream) &&
        volume_.clock().GetTime() < lost_stream_commit_time_) {
      continue;
    }
    if (release->second.is_forced ||
        start_index >= std::min(release->second.end_index, stream.committed_end_index)) {
      committer_.RequestCommit();
    } else {
      committer_.ScheduleCommit();
    }
  }
}

bool Relogger::MustRelog(const Redirect& entry, const Releases& releases) {
  const auto release = releases.find(entry.stream);
  if (release == releases.end()) return false;
  return (release->second.can_relog && entry.index < release->second.end_index) ||
         (entry.offset < kSnapshotStoreOffset && entry.index < release->second.rotation_end_index);
}

std::vector<Redirect> Relogger::ListEntries(std::span<Run* const> runs, const Releases& releases,
                                            size_t max_count) {
  std::vector<Redirect> entries;
  for (const Run* const run : runs) {
    run->VisitLiveEntries(run->range(), [&](const Redirect& entry) {
      if (entries.size() == max_count) return false;
      if (MustRelog(entry, releases)) entries.push_back(entry);
      return true;
    });
  }
  std::ranges::sort(entries, {}, [](const Redirect& entry) {
    return std::tuple(entry.stream, entry.index, entry.offset);
  });
  return entries;
}

Task<> Relogger::RelogRuns(std::vector<Run*> runs) {
  // The lists leave half of the memory to the batches.
  MemoryBudget& memory = volume_.host().runtime.memory;
  const bool has_memory =
      memory.GetFreeSize(MemoryUse::kBackgroundReads) >=
      (memory.GetLimit(MemoryUse::kBackgroundReads) / 2) + (kMaxSweepEntryCount * sizeof(Redirect));
  const std::vector<Redirect> entries =
      ListEntries(runs, PlanReleases(), has_memory ? kMaxSweepEntryCount : kMinSweepEntryCount);
  const MemoryCharge charge(memory, MemoryUse::kBackgroundReads,
                            entries.capacity() * sizeof(Redirect));
  for (std::span remaining(entries); !remaining.empty();) {
    const StreamId stream = remaining.front().stream;
    const Batch batch = TakeBatch(remaining);
    if (batch.entries.empty() || co_await RelogBatch(batch)) continue;
    remaining = {std::ranges::upper_bound(remaining, stream, {}, &Redirect::stream),
                 remaining.end()};
  }
  for (Run* const run : runs) run->RecomputePins();
}

Relogger::Batch Relogger::TakeBatch(std::span<const Redirect>& entries) {
  const Releases releases = PlanReleases();
  const auto is_planned = [&](const auto& release) {
    return IsPlannedDrain(streams_.GetStream(release.first));
  };
  Batch batch{.is_paced =
                  !pressure_.is_short_of_log_space() && std::ranges::all_of(releases, is_planned)};
  const uint64_t max_size = volume_.host().FitBatchInMemory(
      std::min(batch.is_paced ? kMaxUncommittedSize : kMaxBatchSize,
               kMaxBatchSizeInRecords * append_queue_.GetMaxRecordSize()));
  const StreamId stream = entries.front().stream;
  for (; !entries.empty() && entries.front().stream == stream &&
         batch.entries.size() < kMaxBatchEntryCount && batch.data_size < max_size;
       entries = entries.subspan(1)) {
    const Redirect& listed = entries.front();
    runs_.FindRun(listed.offset).VisitLiveEntries(listed.range(), [&](const Redirect& live) {
      if (live.version == listed.version && MustRelog(live, releases)) {
        batch.entries.push_back(live);
        batch.data_size += live.data_size();
      }
      return true;
    });
  }
  return batch;
}

Task<bool> Relogger::RelogBatch(const Batch& batch) {
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kBackgroundReads,
                            batch.data_size);
  RangeReader reader(copies_, IoPriority::kUrgentReclaim);
  for (const Redirect& entry : batch.entries) {
    if (!entry.is_zero) reader.AddRange(entry.range(), entry.version);
  }
  const Result<> read = co_await reader.Read();
  if (read) {
    co_await AppendCopies(batch.entries, reader.TakeData());
    if (batch.is_paced) {
      co_await volume_.model_clock().SleepUntil(
          volume_.host().relog_rate.ChargeBytes(batch.data_size));
    }
    co_return true;
  }
  volume_.RecordProbe("manager.relog_read_failed");
  co_await volume_.clock().SleepFor(kMinCheckInterval);
  if (HasError(read, ErrorCode::kUnavailable)) co_return false;
  // Only reclaim can mark a record without an intact copy as lost.
  for (const Redirect& entry : batch.entries) {
    Run& run = runs_.FindRun(entry.offset);
    run.forced_version = run.last_version();
  }
  volume_.reclaim_requested().Notify();
  co_return true;
}

Task<> Relogger::AppendCopies(const std::vector<Redirect>& entries, Payload data) {
  volume_.RecordProbe("manager.relogged");
  const Stream* const source = streams_.FindStream(entries.front().stream);
  const bool should_yield = source != nullptr && HasLostMember(*source) &&
                            !DelaysPowerOff(*source) && !pressure_.is_short_of_log_space();
  PayloadCursor cursor(data);
  uint64_t uncommitted_size = 0;
  for (const Redirect& entry : entries) {
    if (uncommitted_size >= kMaxUncommittedSize || append_queue_.IsWindowFull()) {
      co_await AwaitCommits(should_yield);
      uncommitted_size = 0;
    }
    // Where the entry has been superseded, the reader may have returned other data.
    const Payload entry_data = cursor.Take(entry.data_size());
    const Run& run = runs_.FindRun(entry.offset);
    run.VisitLiveEntries(entry.range(), [&](const Redirect& live) {
      if (live.version != entry.version) return true;
      LogRecord copy{.version = live.version, .range = live.range()};
      if (!live.is_zero) copy.data = entry_data.Slice(live.offset - entry.offset, live.length);
      append_queue_.AppendCopy(copy, AppendClass::kRelocation, *this);
      return true;
    });
    uncommitted_size += entry.data_size();
  }
  co_await AwaitCommits(should_yield);
}

Task<> Relogger::AwaitCommits(bool should_yield) {
  const TimePoint expected_time = volume_.clock().GetTime() + (volume_.config().hedge_delay / 2);
  co_await append_queue_.AwaitCommits();
  const Duration lateness = volume_.clock().GetTime() - expected_time;
  if (!should_yield || lateness <= 0s) co_return;
  co_await volume_.clock().SleepFor(std::min(kPauseFactor * lateness, kMaxPauseTime));
}

void Relogger::HandleCommit(const LogRecord& record, LogLocation location) {
  committer_.ScheduleCommit();  // The record may have been reclaimed meanwhile.
  runs_.FindRun(record.range.offset)
      .RelocateRecord(Redirect::Make(record.range, record.data.empty(), record.version, location));
}

}  // namespace spindown::manager

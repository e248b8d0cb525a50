#include "manager/snapshot/background_io.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "manager/read/range_reader.h"

namespace spindown::manager {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kMinRefusalTime = 1s;  // Without a commit, before TryLogging fails.
// Client writes queue behind this much data at most, plus one record of that size.
constexpr uint64_t kMaxUncommittedSize = 256 * kKiB;

uint64_t GetQueuedSize(const Payload& data) { return std::max(data.size(), kSectorSize); }

Task<> RunAndNotify(Task<> task, WaitQueue& completed) {
  co_await task;
  completed.NotifyAll();
}

}  // namespace

TimePoint BackgroundIo::GetReadDeadline() const {
  return volume_.model_clock().GetTime() + volume_.config().request_timeout;
}

Task<Result<Payload>> BackgroundIo::Read(std::vector<VersionedRange> ranges, IoPriority priority) {
  return ReadUntil(std::move(ranges), priority, GetReadDeadline());
}

Task<Result<Payload>> BackgroundIo::ReadWithinBudget(std::vector<VersionedRange> ranges,
                                                     IoPriority priority, Semaphore& budget,
                                                     Semaphore::Permit& permit) {
  uint64_t size = 0;
  for (const VersionedRange& part : ranges) size += part.range.length;
  const TimePoint deadline = GetReadDeadline();
  permit = {};
  Result<Payload> data = co_await ReadUntil(ListWakeSectors(ranges, priority), priority, deadline);
  if (HasError(data, ErrorCode::kTimeout)) co_return data;
  permit = co_await budget.Acquire(size);
  const MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots, size);
  data = co_await ReadUntil(ranges, priority, TimePoint::min());
  if (!HasError(data, ErrorCode::kTimeout)) co_return data;
  // A source has become unreachable. Under a cap, the sources may never be powered together.
  permit = {};
  data = co_await ReadUntil(ranges, priority, deadline);
  permit = co_await budget.Acquire(size);
  co_return data;
}

std::vector<VersionedRange> BackgroundIo::ListWakeSectors(const std::vector<VersionedRange>& ranges,
                                                          IoPriority priority) const {
  const ReadPlanner planner(copies_, priority);
  ReadPlan plan;
  for (const auto [range, version] : ranges) planner.PlanRange(range, plan, version);
  std::vector<VersionedRange> sectors;
  std::set<DiskId> disks;
  for (const ReadPiece& piece : plan) {
    if (!piece.data.empty()) continue;
    const SourceRank rank = planner.RankSource(piece.source);
    if (rank == SourceRank::kDestroyed) return {};
    if (rank >= SourceRank::kSpinningUp && disks.insert(piece.source.disk->id).second) {
      sectors.push_back({{piece.range.offset, kSectorSize}, piece.max_version});
    }
  }
  return sectors;
}

Task<Result<Payload>> BackgroundIo::ReadUntil(std::vector<VersionedRange> ranges,
                                              IoPriority priority, TimePoint deadline) {
  Result<Payload> data = co_await ReadOnce(ranges, priority, deadline);
  if (data) co_return data;
  // A checksum failure can be due to a concurrent repair, and only a client read waits for a boot.
  co_await volume_.clock().SleepFor(kPollInterval);
  data = co_await ReadOnce(ranges, IoPriority::kClientRead, deadline);
  const auto has_outdated_home = [&](const VersionedRange& part) {
    return std::ranges::any_of(copies_.runs.FindRun(part.range.offset).homes(), &Home::IsOutdated);
  };
  if (HasError(data, ErrorCode::kIoError) && std::ranges::any_of(ranges, has_outdated_home)) {
    co_return MakeError(kRecoverableLossError, "a home of volume {} is outdated", volume_.id());
  }
  co_return data;
}

Task<Result<Payload>> BackgroundIo::ReadOnce(const std::vector<VersionedRange>& ranges,
                                             IoPriority priority, TimePoint deadline) {
  RangeReader reader(copies_, priority);
  for (const auto [range, version] : ranges) reader.AddRange(range, version);
  const Result<> read = co_await reader.Read(deadline);
  if (!read) co_return ForwardError(read);
  co_return reader.TakeData();
}

double BackgroundIo::GetLogFillFraction() const {
  volume_.RecordUse();
  const StreamAppender* const appender = append_queue_.SelectStream(volume_.clock().GetTime());
  return appender == nullptr || volume_.directive().should_quiesce ? INFINITY
                                                                   : appender->fill_fraction();
}

bool BackgroundIo::LacksLogSpace() const {
  return !volume_.directive().should_quiesce && !write_path_.AreLoggersUnavailable() &&
         std::max(pressure_.GetBacklogFraction(), GetLogFillFraction()) >= kThrottleThreshold;
}

Task<> BackgroundIo::AwaitLowPressure(double max_fraction) {
  while (true) {
    co_await AwaitRecordSpace();
    if (std::max(pressure_.GetBacklogFraction(), GetLogFillFraction()) < max_fraction) co_return;
    co_await volume_.clock().SleepFor(kPollInterval);
  }
}

uint64_t BackgroundIo::GetMaxRecordSize() const {
  return std::min(kMaxUncommittedSize, append_queue_.GetMaxRecordSize());
}

Task<> BackgroundIo::AwaitRecordSpace(bool may_use_reserve) {
  for (ScopedCount wait;;) {
    if (GetLogFillFraction() >= (may_use_reserve ? INFINITY : kFullThreshold)) {
      if (!wait) volume_.conditions_changed().Notify();
      wait = volume_.waits().BeginWait(WaitReason::kSnapshotLogSpace);
      co_await volume_.clock().SleepFor(kPollInterval);
    } else if (uncommitted_size_ >= GetMaxRecordSize()) {
      wait.reset();
      co_await append_queue_.committed().Wait();
    } else {
      co_return;
    }
  }
}

Task<> BackgroundIo::QueueWrite(ByteRange range, Payload data, bool may_use_reserve) {
  for (uint64_t offset = range.offset; offset < range.end();) {
    co_await AwaitRecordSpace(may_use_reserve);
    const uint64_t max_length = data.empty() ? kMaxRecordLength : GetMaxRecordSize();
    const uint64_t length = std::min(
        {range.end() - offset, copies_.runs.FindRun(offset).range().end() - offset, max_length});
    QueueRecord({offset, length},
                data.empty() ? Payload() : data.Slice(offset - range.offset, length));
    offset += length;
  }
}

Task<bool> BackgroundIo::TryLogging(Task<> logging) {
  WaitQueue completed;
  TaskScope task;
  task.Spawn(RunAndNotify(std::move(logging), completed));
  TimePoint commit_time = volume_.clock().GetTime();
  while (!task.empty()) {
    if (volume_.clock().GetTime() >= commit_time + kMinRefusalTime &&
        std::isinf(GetLogFillFraction())) {
      volume_.RecordProbe("snapshot.logging_cancelled");
      co_return false;
    }
    const Version version = copies_.runs.committed_version();
    co_await volume_.clock().WaitFor(completed, kPollInterval);
    if (copies_.runs.committed_version() != version) commit_time = volume_.clock().GetTime();
  }
  co_return true;
}

void BackgroundIo::QueueRecord(ByteRange range, Payload data) {
  uncommitted_size_ += GetQueuedSize(data);
  append_queue_.Append({write_path_.AllocateVersion(), range, std::move(data)},
                       AppendClass::kClient, *this);
}

void BackgroundIo::HandleCommit(const LogRecord& record, LogLocation location) {
  uncommitted_size_ -= GetQueuedSize(record.data);
  if (record.version > copies_.runs.FindRun(record.range.offset).min_watermark()) {
    write_path_.ApplyRecord(record, location);
  } else {
    volume_.RecordProbe("snapshot.record_discarded");  // By the DirectWriter.
    copies_.runs.set_committed_version(record.version);
    volume_.conditions_changed().Notify();  // The rewrite of a lost range must be repeated.
  }
}

}  // namespace spindown::manager

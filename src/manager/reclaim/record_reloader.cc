#include "manager/reclaim/record_reloader.h"

#include <algorithm>
#include <tuple>

#include "base/payload_cursor.h"

namespace spindown::manager {
namespace {

// Longer records amortize their own access, and are reclaimed directly.
constexpr uint64_t kMaxMeanEntrySize = 64 * kKiB;
// Passes end at the ends of segments, so the homes can be this many apart without waiting.
constexpr uint64_t kSegmentCount = 4;
constexpr uint64_t kMaxSegmentEntryCount = 65536;
constexpr uint64_t kMaxReadSize = 4 * kMiB;
constexpr size_t kMaxReadEntryCount = 1024;
constexpr Duration kMaxWaitTime = 5min;  // Model time.
constexpr Duration kReadTimeout = 5s;
constexpr Duration kAvailabilityCheckInterval = 500ms;
// Bridges the gap between two reads.
constexpr Duration kAvoidanceTime = 100ms;

}  // namespace

bool RecordReloader::IsWorking(const Run& run, const Home& home) const {
  return !run.is_internal() && run.HasPendingData(home) && copies_.runs.CanReclaim(home);
}

bool RecordReloader::IsNeeded() const {
  const Backlog& backlog = copies_.runs.backlog();
  return volume_.directive().has_sustained_writes && volume_.host().tuning.has_seeks &&
         backlog.data_size < kMaxMeanEntrySize * backlog.entry_count &&
         volume_.host().memory.GetMaxReloadedSize() >= kSegmentCount * kMaxMeanEntrySize;
}

Version RecordReloader::GetEndVersion() const {
  const std::optional<Version> first = write_buffer_.first_version();
  return first ? Version{first->value - 1} : copies_.runs.committed_version();
}

void RecordReloader::Update() {
  if (!is_active_ && !IsNeeded()) return;
  Version oldest = kLatestVersion;
  for (const Run& run : copies_.runs) {
    for (const Home& home : run.homes()) {
      if (IsWorking(run, home)) oldest = std::min(oldest, home.pending_after);
    }
  }
  const bool was_active = std::exchange(is_active_, IsNeeded() && oldest < GetEndVersion());
  if (!tasks_.empty()) return;
  if (!is_active_ || !was_active || oldest < start_version_) {
    // Until it has loaded something, the buffer has only what clients have read.
    if (std::exchange(loaded_version_, {}) != Version{}) {
      write_buffer_.DropReloadedThrough(kLatestVersion);
    }
    progress_time_ = volume_.model_clock().GetTime();
  }
  if (!is_active_) return;
  start_version_ = oldest;
  loaded_version_ = std::max(loaded_version_, oldest);
  write_buffer_.DropReloadedThrough(oldest);
  const CacheBudget& budget = volume_.host().memory;
  if (loaded_version_ < GetEndVersion() &&
      budget.reloaded_size() <= budget.GetMaxReloadedSize() / kSegmentCount * (kSegmentCount - 1)) {
    tasks_.Spawn(ReloadSegment());
  }
}

std::optional<Version> RecordReloader::GetPassLimit(const Run& run, const Home& home) const {
  // Another volume can hold all the memory. The logs then serve this one's passes.
  if (!is_active_ || run.is_internal() || (tasks_.empty() && loaded_version_ == start_version_)) {
    return std::nullopt;
  }
  // A copy needs every record between the watermarks of its source and its target.
  const bool is_limited =
      !home.is_readable || (IsWorking(run, home) && home.pending_after < GetEndVersion());
  return is_limited ? std::optional(loaded_version_) : std::nullopt;
}

bool RecordReloader::ShouldWait(const Run& run, const Home& home) const {
  const std::optional<Version> limit = GetPassLimit(run, home);
  return limit && home.pending_after >= *limit && !IsStalled();
}

bool RecordReloader::IsStalled() const {
  return volume_.model_clock().GetTime() >= progress_time_ + kMaxWaitTime;
}

// A longer pass would lose the end of its data if the buffer overflowed meanwhile.
Version RecordReloader::GetMaxBufferedPassVersion(const Run& run, const Home& home) const {
  if (!IsNeeded() || !IsWorking(run, home) || home.pending_after < GetEndVersion()) {
    return kLatestVersion;
  }
  return {home.pending_after.value + (kSegmentCount / 2 * CountSegmentRecords())};
}

uint64_t RecordReloader::CountSegmentRecords() const {
  const Backlog& backlog = copies_.runs.backlog();
  const uint64_t mean_size =
      std::max(backlog.data_size / std::max<uint64_t>(backlog.entry_count, 1), kSectorSize);
  return std::min(volume_.host().memory.GetMaxReloadedSize() / kSegmentCount / mean_size,
                  kMaxSegmentEntryCount);
}

Task<> RecordReloader::ReloadSegment() {
  RunTable& runs = copies_.runs;
  const uint64_t max_size = volume_.host().memory.GetMaxReloadedSize() / kSegmentCount;
  const Version first_version{loaded_version_.value + 1};
  Version last_version =
      std::min(GetEndVersion(), Version{loaded_version_.value + CountSegmentRecords()});
  // The versions have gaps, the longest between two epochs.
  Version next_version{GetEndVersion().value + 1};
  std::vector<Redirect> entries;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].is_internal()) continue;
    runs[index].redirects().VisitRange(runs[index].range(), [&](const Redirect& entry) {
      if (entry.version > last_version) {
        next_version = std::min(next_version, entry.version);
      } else if (entry.version >= first_version && !entry.is_zero) {
        entries.push_back(entry);
      }
      return true;
    });
    co_await Yield();
  }
  last_version = {next_version.value - 1};
  std::ranges::sort(entries, {},
                    [](const Redirect& entry) { return std::pair(entry.version, entry.offset); });
  uint64_t size = 0;
  const auto excess = std::ranges::find_if(entries, [&](const Redirect& entry) {
    return (size += entry.length) > max_size && entry.version > entries.front().version;
  });
  if (excess != entries.end()) last_version = {excess->version.value - 1};
  entries.erase(excess, entries.end());

  std::ranges::sort(entries, {}, [](const Redirect& entry) {
    return std::tuple(entry.stream, entry.index, entry.offset);
  });
  const CacheBudget& budget = volume_.host().memory;
  // The segments of other volumes can take the memory first.
  for (std::span<const Redirect> remaining(entries);
       !remaining.empty() && budget.reloaded_size() < budget.GetMaxReloadedSize();) {
    size_t count = 0;
    for (size = 0; count < std::min(remaining.size(), kMaxReadEntryCount) && size < kMaxReadSize &&
                   remaining[count].stream == remaining.front().stream;
         ++count) {
      size += remaining[count].length;
    }
    co_await ReloadEntries(remaining.first(count));
    remaining = remaining.subspan(count);
  }
  loaded_version_ = last_version;
  progress_time_ = volume_.model_clock().GetTime();
  volume_.reclaim_requested().Notify();
}

// After a failure, the passes read the entries, and report the cause.
Task<> RecordReloader::ReloadEntries(std::span<const Redirect> entries) {
  const Stream* const stream = copies_.streams.FindStream(entries.front().stream);
  if (stream == nullptr) co_return;
  const ReadPlanner planner(copies_, IoPriority::kUrgentReclaim);
  const auto get_rank = [&](DiskStatus* disk) {
    return std::pair(planner.RankSource({.disk = disk, .stream = stream->id}),
                     disk->id.node != volume_.host().node);
  };
  DiskStatus& disk = *std::ranges::min(stream->disks, {}, get_rank);
  if (get_rank(&disk).first >= SourceRank::kUnreachable) co_return;

  ReadLogRequest request{
      .disk_index = disk.id.index, .stream = stream->id, .priority = IoPriority::kUrgentReclaim};
  uint64_t size = 0;
  for (const Redirect& entry : entries) {
    request.pieces.push_back({entry.index, entry.range()});
    size += entry.length;
  }
  const auto call =
      volume_.CallNode(disk, disk.boot_id, std::move(request), MakeSilenceTimeout(kReadTimeout));
  while (!call.is_ready() && disk.IsAvailable()) {
    disk.reloaded_until = volume_.clock().GetTime() + kAvailabilityCheckInterval;
    co_await volume_.clock().WaitFor(call.completed(), kAvailabilityCheckInterval);
  }
  disk.reloaded_until = volume_.clock().GetTime() + kAvoidanceTime;
  if (!call.is_ready()) co_return;
  const Result<DataResponse> response = co_await call;
  if (!response) volume_.HandleDiskError(disk, response.error());
  if (!response || response->data.size() != size) co_return;
  volume_.RecordProbe("manager.records_reloaded");
  PayloadCursor cursor(response->data);
  for (const Redirect& entry : entries) {
    write_buffer_.AddReloaded(entry.version, entry.offset, cursor.Take(entry.length));
  }
}

}  // namespace spindown::manager

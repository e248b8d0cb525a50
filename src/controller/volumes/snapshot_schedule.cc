#include "controller/volumes/snapshot_schedule.h"

#include <absl/time/time.h>
#include <fnmatch.h>

#include <algorithm>
#include <ranges>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/volumes/snapshot_checks.h"

namespace spindown {
namespace {

constexpr Duration kMinInterval = 5s;
constexpr size_t kMaxScheduleNameSize = 32;
constexpr size_t kMaxPatternCount = 64;
// A snapshot is taken before the oldest one is deleted.
constexpr uint32_t kMaxKeepCount = kMaxSnapshotCount - 1;
constexpr WallTime kFirstMonday{std::chrono::days(4)};

Result<> ValidatePatterns(const std::vector<std::string>& patterns) {
  if (patterns.size() > kMaxPatternCount) {
    return MakeError(ErrorCode::kInvalidArgument, "expected at most {} patterns in a list, not {}",
                     kMaxPatternCount, patterns.size());
  }
  for (const std::string& pattern : patterns) {
    std::string name = pattern;
    std::ranges::replace(name, '*', 'x');
    std::ranges::replace(name, '?', 'x');
    if (CheckName("volume", name)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid pattern {:?}: expected a volume name, in which * and ? are wildcards",
                     pattern.substr(0, 2 * kMaxNameSize));
  }
  return {};
}

// Fibonacci hashing distributes consecutive IDs evenly.
Duration GetVolumeOffset(const SnapshotSchedule& schedule, VolumeId volume) {
  constexpr uint32_t kGoldenRatio = 0x9E3779B9;
  const uint64_t fraction = static_cast<uint32_t>(volume * kGoldenRatio);
  return schedule.offset + std::chrono::seconds((fraction * (schedule.spread / 1s)) >> 32U);
}

}  // namespace

Result<> ValidateSchedule(const SnapshotSchedule& schedule) {
  SPINDOWN_RETURN_IF_ERROR(CheckName("schedule", schedule.name));
  if (schedule.name.size() > kMaxScheduleNameSize) {
    return MakeError(ErrorCode::kInvalidArgument, "the schedule name {} exceeds {} characters",
                     schedule.name, kMaxScheduleNameSize);
  }
  if (schedule.interval < kMinInterval || schedule.interval > std::chrono::days(366)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid interval of {} s: expected 5 s to 366 days", schedule.interval / 1s);
  }
  if (schedule.offset >= schedule.interval || schedule.spread > schedule.interval) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the offset of {} s and the spread of {} s must fit into the interval of {} s",
                     schedule.offset / 1s, schedule.spread / 1s, schedule.interval / 1s);
  }
  if (schedule.keep_count > kMaxKeepCount) {
    return MakeError(ErrorCode::kInvalidArgument, "a schedule keeps at most {} snapshots, not {}",
                     kMaxKeepCount, schedule.keep_count);
  }
  if (schedule.volume_patterns.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "a schedule needs at least one volume pattern");
  }
  SPINDOWN_RETURN_IF_ERROR(ValidatePatterns(schedule.volume_patterns));
  return ValidatePatterns(schedule.excluded_patterns);
}

bool IsVolumeSelected(const SnapshotSchedule& schedule, const VolumeRecord& volume) {
  const auto matches = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), volume.name.c_str(), 0) == 0;
  };
  return std::ranges::any_of(schedule.volume_patterns, matches) &&
         std::ranges::none_of(schedule.excluded_patterns, matches);
}

WallTime GetLastSlot(const SnapshotSchedule& schedule, VolumeId volume, WallTime time) {
  const Duration age =
      (time - kFirstMonday - GetVolumeOffset(schedule, volume)) % schedule.interval;
  return time - (age < 0s ? age + schedule.interval : age);
}

std::optional<WallTime> GetDueTime(const SnapshotSchedule& schedule, const VolumeRecord& volume,
                                   WallTime now) {
  if (schedule.keep_count == 0) return std::nullopt;
  const auto position =
      std::ranges::find(volume.schedule_positions, schedule.name, &SchedulePosition::schedule_name);
  const WallTime served_time = position != volume.schedule_positions.end()
                                   ? position->slot_time
                                   : std::max(schedule.change_time, volume.creation_time);
  if (served_time > now + schedule.interval) return now;
  return GetLastSlot(schedule, volume.id, served_time) + schedule.interval;
}

std::string MakeScheduledName(const SnapshotSchedule& schedule, WallTime slot_time) {
  return schedule.name +
         absl::FormatTime("-%Y%m%dT%H%M%SZ", absl::FromChrono(slot_time), absl::UTCTimeZone());
}

std::vector<Snapshot> ListExpiredSnapshots(const SnapshotSchedule& schedule,
                                           const VolumeEntry& volume) {
  std::vector<Snapshot> expired;
  uint32_t kept_count = 0;
  for (const Snapshot& snapshot : std::views::reverse(volume.record().snapshots)) {
    if (snapshot.schedule_name != schedule.name) continue;
    if (kept_count == schedule.keep_count) {
      expired.push_back(snapshot);
    } else if (!IsSnapshotLost(volume, snapshot)) {
      ++kept_count;
    }
  }
  return expired;
}

}  // namespace spindown

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace spindown {

// Each selected volume has a slot in every `interval`, and gets one snapshot for it. The intervals
// count from a Monday at 00:00 UTC. A volume's slot lies `offset` into the interval, plus a part of
// `spread` that depends only on its ID.
struct SnapshotSchedule {
  std::string name;
  Duration interval{};
  Duration offset{};
  Duration spread{};
  uint32_t keep_count = 0;  // 0: it takes no snapshot, and deletes those that it has taken.
  // Globs of volume names. It selects a volume that matches one of the first list only.
  std::vector<std::string> volume_patterns;
  std::vector<std::string> excluded_patterns;
  WallTime change_time;  // The first snapshot of a volume is for a later slot.

  bool operator==(const SnapshotSchedule&) const = default;
};

// Written only by the leader.
struct SnapshotScheduleRecord {
  static constexpr std::string_view kKeyPrefix = "snapshot-schedules";
  static constexpr size_t kMaxScheduleCount = 16;

  std::vector<SnapshotSchedule> schedules;  // Sorted by name.
};

}  // namespace spindown

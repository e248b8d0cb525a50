#pragma once

#include <cstdint>
#include <string>

#include "base/identifiers.h"
#include "base/units.h"

// The parts of a VolumeRecord that concern snapshots; see docs/design/formats/snapshots.md. Append
// new fields at the end of a struct.

namespace spindown {

// Runs from these offsets are internal: no client can address them. A log record ends below 2^51.
inline constexpr uint64_t kSnapshotStoreOffset = uint64_t{1} << 50U;
inline constexpr uint64_t kCloneBitmapOffset = uint64_t{3} << 49U;

// Returns 0, kSnapshotStoreOffset or kCloneBitmapOffset.
constexpr uint64_t GetBaseOffset(uint64_t offset) {
  if (offset >= kCloneBitmapOffset) return kCloneBitmapOffset;
  return AlignDown(offset, kSnapshotStoreOffset);
}

inline constexpr uint64_t kMaxSnapshotUnitSize = 64 * kKiB;
inline constexpr size_t kMaxSnapshotCount = 64;  // Of one volume.
inline constexpr size_t kMaxCutVolumeCount = 32;

struct Snapshot {
  std::string name;
  Version version;  // It has exactly the writes up to this version.
  uint64_t size = 0;
  WallTime creation_time;
  std::string schedule_name;  // Empty unless a SnapshotSchedule has taken it.

  bool operator==(const Snapshot&) const = default;
};

// The slot for which a SnapshotSchedule has last taken a snapshot of a volume. It outlasts that
// snapshot.
struct SchedulePosition {
  std::string schedule_name;
  WallTime slot_time;
};

// While a volume has this intent, its manager restores the snapshot and delays client requests.
struct RevertIntent {
  uint64_t id = 0;  // Random and nonzero.
  Version version;
};

// The snapshot that a clone is still copying.
struct CloneOrigin {
  VolumeId volume = 0;
  Version version;
  uint64_t size = 0;
};

// One bit for each unit of the origin, in whole sectors.
constexpr uint64_t GetCloneBitmapSize(uint64_t origin_size, uint64_t unit_size) {
  return AlignUp(DivideRoundingUp(origin_size, 8 * unit_size), kSectorSize);
}

// An entry of a snapshot store's table that is stored in the VolumeState.
struct UnloggedEntry {
  uint64_t slot_index = 0;
  std::string encoded_entry;  // As in a sector of the table.

  auto operator<=>(const UnloggedEntry&) const = default;
};

}  // namespace spindown

#pragma once

#include <array>
#include <cstdint>

#include "base/identifiers.h"
#include "base/random.h"
#include "base/units.h"
#include "workload/distributions.h"

namespace spindown {

// The locality of AccessKind::kRead and kWrite; see docs/evaluation/workloads.md.
inline constexpr uint64_t kAccessRangeSize = kMiB;
inline constexpr uint64_t kRangesPerWorkingSetRange = 20;
inline constexpr double kWorkingSetShare = 0.9;
inline constexpr double kSequentialShare = 0.5;

enum class AccessKind : uint8_t { kRead, kWrite, kSequentialRead, kSequentialWrite, kColdRead };

inline constexpr size_t kAccessKindCount = 5;

constexpr bool IsWrite(AccessKind kind) {
  return kind == AccessKind::kWrite || kind == AccessKind::kSequentialWrite;
}

// Chooses the offsets of one volume's requests.
class AccessPattern {
 public:
  // Requires `volume_size` >= `partition_offset` + 1 MiB. `seed` determines the working set.
  AccessPattern(uint64_t volume_size, uint64_t partition_offset, uint64_t seed);

  // Requires `length` <= 1 MiB.
  uint64_t DrawOffset(Random& random, AccessKind kind, uint64_t length, Duration calendar_time);
  // Returns the next 1 to 8 sectors of a circular region in the middle of the volume.
  ByteRange DrawJournalRange(Random& random);

 private:
  uint64_t DrawWorkingSetRange(Random& random, Duration calendar_time) const;
  uint64_t DrawOffsetInRange(Random& random, uint64_t range_index, uint64_t length) const;

  uint64_t volume_size_;
  uint64_t partition_offset_;
  uint64_t seed_;
  uint64_t range_count_;
  ZipfDistribution working_set_;
  std::array<uint64_t, kAccessKindCount> run_ends_{};  // Where each kind's last request ended.
  uint64_t journal_position_ = 0;
};

}  // namespace spindown

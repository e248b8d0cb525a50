#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown::manager {

// The end of a reclaim pass.
struct ReclaimLimit {
  Version version;
  TimePoint time;  // No higher version was applied before this model time.
};

// Keeps reclaim behind a burst of large writes that overwrite each other, so that it does not copy
// data that is about to be superseded. Other bursts are not deferred, because their data would have
// to be read back from a log. See journal/reclaim-deferral.md.
class ReclaimDeferral {
 public:
  // Deferred writes are among this many most recently written bytes, and at most about this old.
  static constexpr uint64_t kMaxDistance = 2 * kGiB;
  static constexpr Duration kMaxAge = 10s;
  // A longer interval between large writes ends a burst. All times are model times.
  static constexpr Duration kMaxWriteInterval = 1s;

  // Requires ascending versions. Memory use is proportional to kMaxDistance / range.length.
  void RecordWrite(ByteRange range, Version version, TimePoint now);
  // Returns nothing if no write is deferred.
  std::optional<ReclaimLimit> GetLimit(TimePoint now) const;

 private:
  struct Write {
    uint64_t offset = 0;
    uint64_t position = 0;  // The total length of the earlier writes.
    Version version;
    TimePoint time;
  };

  struct Burst {
    double overwrite_share = 0;  // A moving average.
    uint64_t max_overwrite_distance = 0;
    bool is_deferred = false;
  };

  bool IsInBurst(TimePoint now) const;
  void EraseDistantWrites();

  uint64_t position_ = 0;
  std::deque<Write> writes_;
  absl::flat_hash_map<uint64_t, uint64_t> last_positions_;  // Of `writes_`, by offset.
  Burst burst_;
};

}  // namespace spindown::manager

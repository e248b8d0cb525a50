#pragma once

#include <cstdint>

#include "manager/cache/block_cache.h"
#include "runtime/clock.h"

namespace spindown::manager {

// Inserts the results of misses into the cache of a node. An insertion that takes at least
// `slow_insertion_time` has stalled the event loop for new memory, which costs more than the misses
// that it saves, so the following ones are dropped for a while.
class CacheFiller {
 public:
  // A pause lasts this multiple of the duration of the slow insertion.
  static constexpr int kPauseFactor = 16;
  static constexpr Duration kMaxPause = 1s;

  CacheFiller(BlockCache& cache, const Clock& clock, Duration slow_insertion_time)
      : cache_(cache), clock_(clock), slow_insertion_time_(slow_insertion_time) {}

  bool IsPaused() const { return clock_.GetTime() < resume_time_; }
  // See BlockCache::Insert. Does nothing during a pause.
  void InsertBlocks(BlockCache::OwnerId owner, uint64_t offset, const Payload& data);

 private:
  BlockCache& cache_;
  const Clock& clock_;
  Duration slow_insertion_time_;
  TimePoint resume_time_;
};

}  // namespace spindown::manager

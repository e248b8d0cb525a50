#include "manager/cache/cache_filler.h"

#include <algorithm>

namespace spindown::manager {

void CacheFiller::InsertBlocks(BlockCache::OwnerId owner, uint64_t offset, const Payload& data) {
  const TimePoint start_time = clock_.GetTime();
  if (start_time < resume_time_) return;
  cache_.Insert(owner, offset, data);
  const TimePoint end_time = clock_.GetTime();
  if (end_time - start_time >= slow_insertion_time_) {
    resume_time_ = end_time + std::min(kPauseFactor * (end_time - start_time), kMaxPause);
  }
}

}  // namespace spindown::manager

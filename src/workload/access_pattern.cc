#include "workload/access_pattern.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;
// Each range of the working set moves once in this period, so 10% of them move each day.
constexpr Duration kRangeLifetime = 240h;
constexpr uint64_t kMaxJournalSize = 64 * kMiB;

}  // namespace

AccessPattern::AccessPattern(uint64_t volume_size, uint64_t partition_offset, uint64_t seed)
    : volume_size_(volume_size),
      partition_offset_(partition_offset),
      seed_(seed),
      range_count_((volume_size - partition_offset) / kAccessRangeSize),
      working_set_(DivideRoundingUp(range_count_, kRangesPerWorkingSetRange)) {
  Random random = MakeKeyedRandom({seed});
  for (uint64_t& run_end : run_ends_) {
    run_end = DrawOffsetInRange(random, random.DrawBelow(range_count_), kAccessRangeSize);
  }
}

uint64_t AccessPattern::DrawOffset(Random& random, AccessKind kind, uint64_t length,
                                   Duration calendar_time) {
  uint64_t& run_end = run_ends_[std::to_underlying(kind)];
  uint64_t offset = run_end + length <= volume_size_ ? run_end : partition_offset_;
  const bool has_locality = kind == AccessKind::kRead || kind == AccessKind::kWrite;
  if (has_locality ? !random.DrawBernoulli(kSequentialShare) : kind == AccessKind::kColdRead) {
    const uint64_t range_index = has_locality && random.DrawBernoulli(kWorkingSetShare)
                                     ? DrawWorkingSetRange(random, calendar_time)
                                     : random.DrawBelow(range_count_);
    offset = DrawOffsetInRange(random, range_index, length);
  }
  run_end = offset + length;
  return offset;
}

ByteRange AccessPattern::DrawJournalRange(Random& random) {
  const uint64_t journal_offset = partition_offset_ + (range_count_ / 2 * kAccessRangeSize);
  const uint64_t journal_size = std::min(kMaxJournalSize, volume_size_ - journal_offset);
  const uint64_t length = kSectorSize * (1 + random.DrawBelow(kBlockSize / kSectorSize));
  if (journal_position_ + length > journal_size) journal_position_ = 0;
  return {journal_offset + std::exchange(journal_position_, journal_position_ + length), length};
}

uint64_t AccessPattern::DrawWorkingSetRange(Random& random, Duration calendar_time) const {
  // The position of a rank is a hash of the rank and of how often it has moved.
  const uint64_t rank_hash = Random(seed_ + working_set_.DrawRank(random))();
  const Duration phase(rank_hash % kRangeLifetime.count());
  const uint64_t move_count = (calendar_time + phase) / kRangeLifetime;
  return Random(rank_hash + move_count).DrawBelow(range_count_);
}

uint64_t AccessPattern::DrawOffsetInRange(Random& random, uint64_t range_index,
                                          uint64_t length) const {
  const uint64_t block_index = random.DrawBelow(((kAccessRangeSize - length) / kBlockSize) + 1);
  return partition_offset_ + (range_index * kAccessRangeSize) + (block_index * kBlockSize);
}

}  // namespace spindown

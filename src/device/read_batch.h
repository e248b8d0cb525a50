#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace spindown {

// Reading through a gap of this size takes a tenth of the rotational delay of another command.
inline constexpr uint64_t kMaxReadGapSize = 64 * kKiB;

// Estimates the buffers of one device read. They also hold the gaps between its ranges and the rest
// of their checksum blocks, which can be a hundred times the requested data.
class ReadBatch {
 public:
  static constexpr uint64_t kMaxOverheadSize = 4 * kMiB;

  // The device reads `stored_range` for `data_size` requested bytes. Add ranges in offset order.
  void AddRange(ByteRange stored_range, uint64_t data_size) {
    const bool is_merged = buffer_size_ > 0 && stored_range.offset >= last_offset_ &&
                           stored_range.offset <= end_offset_ + kMaxReadGapSize;
    const uint64_t start_offset = is_merged ? end_offset_ : stored_range.offset;
    last_offset_ = stored_range.offset;
    end_offset_ = std::max(start_offset, stored_range.end());
    buffer_size_ += end_offset_ - start_offset;
    data_size_ += data_size;
  }
  bool IsFull() const { return buffer_size_ >= data_size_ + kMaxOverheadSize; }

 private:
  uint64_t last_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t buffer_size_ = 0;
  uint64_t data_size_ = 0;
};

// Returns the memory of a request for `data_size` bytes in `range_count` ranges that is read in
// batches.
constexpr uint64_t EstimateReadMemorySize(uint64_t data_size, uint64_t range_count) {
  return data_size + std::min(range_count * kMaxReadGapSize, ReadBatch::kMaxOverheadSize);
}

}  // namespace spindown

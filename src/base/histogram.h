#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace spindown {

// Returns the 1-based rank of the sample that is the `percentile` (0 to 100) of `sample_count`.
uint64_t GetNearestRank(double percentile, uint64_t sample_count);

// A log-linear histogram of latencies. A bucket is at most 1.024 microseconds or 0.4% wide.
class LatencyHistogram {
 public:
  // Requires a nonnegative `latency`.
  void Record(Duration latency, uint64_t count = 1) {
    const size_t index = GetBucketIndex(latency);
    if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
    bucket_counts_[index] += count;
    count_ += count;
    max_ = std::max(max_, latency);
  }
  void Merge(const LatencyHistogram& other);

  // Returns the upper bound of the bucket that holds the nearest-rank `percentile` (0 to 100), so
  // it never understates. Returns zero for an empty histogram.
  Duration GetPercentile(double percentile) const;
  uint64_t count() const { return count_; }
  Duration max() const { return max_; }

 private:
  static constexpr unsigned kUnitBits = 10;
  static constexpr unsigned kPrecisionBits = 8;

  static size_t GetBucketIndex(Duration latency) {
    const uint64_t units = static_cast<uint64_t>(latency.count()) >> kUnitBits;
    const uint64_t shift = std::bit_width(units >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (units >> shift);
  }
  static Duration GetUpperBound(size_t bucket_index);

  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace spindown

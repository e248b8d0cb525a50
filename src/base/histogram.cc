#include "base/histogram.h"

#include <cmath>

namespace spindown {

uint64_t GetNearestRank(double percentile, uint64_t sample_count) {
  // Integer arithmetic keeps the rank exact for percentiles such as 99.9.
  const uint64_t parts_per_million = std::llround(percentile * 10'000);
  return DivideRoundingUp(sample_count * parts_per_million, 1'000'000);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::GetPercentile(double percentile) const {
  const uint64_t rank = std::max<uint64_t>(1, GetNearestRank(percentile, count_));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(GetUpperBound(index), max_);
  }
  return max_;
}

Duration LatencyHistogram::GetUpperBound(size_t bucket_index) {
  const uint64_t shift = std::max<uint64_t>(bucket_index >> kPrecisionBits, 1) - 1;
  const uint64_t mantissa = bucket_index - (shift << kPrecisionBits);
  return Duration(((mantissa + 1) << (shift + kUnitBits)) - 1);
}

}  // namespace spindown

#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/random.h"

namespace spindown {

// Returns a generator that depends only on `keys`, for values that must be the same whenever and
// however often they are drawn.
inline Random MakeKeyedRandom(std::initializer_list<uint64_t> keys) {
  uint64_t state = 0;
  for (const uint64_t key : keys) state = Random(state ^ key)();
  return Random(state);
}

// Log-normal with mean 1.
double DrawLogNormal(Random& random, double sigma);

// Returns one of the two integers around a nonnegative `mean`, such that `mean` is the expectation.
inline uint32_t RoundRandomly(Random& random, double mean) {
  return mean == 0 ? 0 : static_cast<uint32_t>(mean + random.DrawFraction());
}

// Ranks in [0, rank_count) with probability proportional to (rank + 1)^-0.99. Uses the
// rejection-inversion method of Hörmann and Derflinger, which needs no table.
class ZipfDistribution {
 public:
  explicit ZipfDistribution(uint64_t rank_count);
  uint64_t DrawRank(Random& random) const;

 private:
  uint64_t rank_count_;
  double lower_integral_;
  double upper_integral_;
  double acceptance_margin_;
};

// Powers of two from 512 B to 1 MiB with log-normal weights, shifted to have the mean `mean_size`.
class RequestSizeDistribution {
 public:
  explicit RequestSizeDistribution(uint64_t mean_size);
  uint64_t DrawSize(Random& random) const;

 private:
  std::vector<uint16_t> quantile_ends_;  // Indexed by log2(size / 512).
};

}  // namespace spindown

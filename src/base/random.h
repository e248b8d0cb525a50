#pragma once

#include <cstdint>
#include <limits>

namespace spindown {

// A seeded SplitMix64 generator, usable with the standard distributions. Not for secrets.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    uint64_t value = state_ += 0x9E3779B97F4A7C15U;
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
    return value ^ (value >> 31U);
  }

  // Uniform in [0, bound).
  uint64_t DrawBelow(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>((*this)()) * bound) >> 64U);
  }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>((*this)() >> 11U) * 0x1p-53; }
  bool DrawBernoulli(double probability) { return DrawFraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace spindown

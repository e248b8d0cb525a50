#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace spindown {

// Which of the last samples of a disk or a node were late. It is part of the wire format.
struct LatenessHistory {
  static constexpr uint32_t kMaxSampleCount = 32;
  // A sample is late only if it exceeds the expected time by at least this.
  static constexpr Duration kMinLateness = 10ms;

  uint32_t late_bits = 0;  // Bit 0 is the newest sample.
  uint32_t sample_count = 0;

  void AddSample(bool is_late) {
    late_bits = (late_bits << 1U) | (is_late ? 1U : 0U);
    sample_count = std::min(sample_count + 1, kMaxSampleCount);
  }
  uint32_t CountLateSamples() const { return std::popcount(late_bits); }
  // True if each quarter of the history has a late sample, which no short burst achieves.
  bool IsPersistentlyLate() const {
    return (late_bits & 0xffU) != 0 && (late_bits & 0xff00U) != 0 && (late_bits & 0xff0000U) != 0 &&
           (late_bits & 0xff000000U) != 0;
  }
};

}  // namespace spindown

#pragma once

#include <array>

#include "base/byte_ranges.h"

namespace spindown::manager {

// Splits at a sector boundary. The first half of a single sector is empty.
constexpr std::array<ByteRange, 2> SplitInHalves(ByteRange range) {
  const uint64_t middle = range.offset + AlignDown(range.length / 2, kSectorSize);
  return {MakeRange(range.offset, middle), MakeRange(middle, range.end())};
}

}  // namespace spindown::manager

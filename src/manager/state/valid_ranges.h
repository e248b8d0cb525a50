#pragma once

#include <span>
#include <vector>

#include "manager/state/range_set.h"
#include "metadata/schema.h"
#include "rpc/home_messages.h"

namespace spindown::manager {

// Of a replacement, within one window.
struct ValidRanges {
  ValidRanges(const Replacement& replacement, ByteRange window,
              const ListHomeDataResponse& response);

  RangeSet ranges;
  RangeSet written_ranges;  // The others are zeroed.
  uint64_t unit_size = 0;

  // Returns the parts of the units of `needed_ranges` that are not valid.
  std::vector<ByteRange> FindMissingUnits(std::span<const ByteRange> needed_ranges) const;
};

}  // namespace spindown::manager

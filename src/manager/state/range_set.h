#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>
#include <vector>

#include "base/units.h"

namespace spindown::manager {

// A small set of offsets or indexes, as sorted ranges that neither overlap nor touch.
class RangeSet {
 public:
  using Ranges = absl::InlinedVector<ByteRange, 1>;

  RangeSet() = default;
  explicit RangeSet(std::vector<ByteRange> ranges) : ranges_(std::move(ranges)) {}

  const std::vector<ByteRange>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }

  // Above every element.
  uint64_t end() const { return ranges_.empty() ? 0 : ranges_.back().end(); }

  // Both require a nonempty `range`.
  void Insert(ByteRange range);
  void Erase(ByteRange range);

  bool Contains(ByteRange range) const;
  // Returns the lowest value from `offset` that is not in the set.
  uint64_t FindFirstAbsent(uint64_t offset) const;
  // These return the parts of `range` that are in the set, and those that are not.
  Ranges FindPresent(ByteRange range) const;
  Ranges FindAbsent(ByteRange range) const;
  // Returns the longest prefix of `range` that is entirely in the set, or entirely outside it.
  ByteRange GetUniformPrefix(ByteRange range) const;

  RangeSet Unite(const RangeSet& other) const;
  RangeSet Intersect(const RangeSet& other) const;
  RangeSet Subtract(const RangeSet& other) const;
  uint64_t SumLengths() const;

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace spindown::manager

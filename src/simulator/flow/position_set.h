#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace spindown::flow {

// A union of a few ranges of log positions. It does not depend on the order of the additions.
class PositionSet {
 public:
  void AddRange(double start, double end) {
    auto* const first = std::ranges::lower_bound(ranges_, start, {}, &Range::end);
    auto* const last = std::ranges::upper_bound(ranges_, end, {}, &Range::start);
    if (first == last) {
      ranges_.insert(first, {start, end});
      return;
    }
    *first = {std::min(start, first->start), std::max(end, (last - 1)->end)};
    ranges_.erase(first + 1, last);
  }

  void Merge(const PositionSet& other) {
    for (const Range& range : other.ranges_) AddRange(range.start, range.end);
  }

  double SumLengths() const {
    double length = 0;
    for (const Range& range : ranges_) length += range.end - range.start;
    return length;
  }

 private:
  struct Range {
    double start = 0;
    double end = 0;
  };

  absl::InlinedVector<Range, 1> ranges_;  // Sorted and disjoint.
};

}  // namespace spindown::flow

#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/contents/tag_page.h"
#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// A page of SparseContents that holds any bytes and tags, such as a part of a log. It refers to the
// writer's buffers, so bytes that are written twice take memory once. Offsets are relative to the
// page.
class MixedPage {
 public:
  void Write(uint64_t offset, const Segment& segment);
  // Appends the contents of `range` to `output`.
  void Read(ByteRange range, Payload& output) const;
  void PrefetchInterval(uint64_t offset) const {
    PrefetchOnce(tags_.intervals.data() + tags_.EstimateIndex(offset));
  }
  // Zeroes each interval within `range`, except the tags for which `should_retain` holds.
  void RetainTags(ByteRange range, absl::FunctionRef<bool(uint64_t)> should_retain);
  // Frees the memory that is reserved for further writes.
  void ShrinkToFit();
  bool empty() const { return tags_.intervals.empty() && bytes_.intervals.empty(); }

 private:
  // `Source` is a tag or a buffer.
  template <typename Source>
  struct IntervalList {
    struct Interval {
      uint32_t offset = 0;
      uint32_t end = 0;
      Source source{};
      uint64_t position = 0;
    };

    // An empty `interval.source` only erases the range.
    void Write(Interval interval);
    // Interpolates, since the intervals of a log are spread evenly.
    size_t EstimateIndex(uint64_t offset) const {
      return offset * intervals.size() / kContentsPageSize;
    }
    // Returns the index of the first interval that ends after `offset`.
    size_t FindIndex(uint64_t offset) const;
    // Covers `range` in order with calls of `visit_interval(source, position, length)` and
    // `visit_gap(range)`.
    void VisitRange(ByteRange range, auto visit_interval, auto visit_gap) const;

    std::vector<Interval> intervals;  // Sorted and disjoint.
  };

  IntervalList<uint64_t> tags_;
  IntervalList<BufferPtr> bytes_;  // Disjoint from `tags_`.
};

}  // namespace spindown

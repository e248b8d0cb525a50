#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// An unbounded address space of bytes and tags that initially reads as zeros. A copy is a snapshot.
class SparseContents {
 public:
  void Write(uint64_t offset, const Payload& data);
  // Appends the contents of `range` to `output`.
  void Read(ByteRange range, Payload& output) const;
  void Discard(ByteRange range);
  // Returns sorted, disjoint ranges. Everything outside them is zero.
  std::vector<ByteRange> ListStoredRanges() const;

 private:
  void SplitAt(uint64_t offset);

  absl::btree_map<uint64_t, Segment> segments_;  // By end offset.
};

}  // namespace spindown

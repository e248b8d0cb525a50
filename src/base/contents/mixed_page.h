#pragma once

#include <cstdint>
#include <vector>

#include "base/contents/tag_page.h"
#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// A page of SparseContents that holds any bytes and tags, such as a part of a log. It copies the
// bytes, so it retains no buffer of a writer. Offsets are relative to the page.
class MixedPage {
 public:
  MixedPage() = default;
  MixedPage(const MixedPage& other);
  MixedPage(MixedPage&&) = default;

  void Write(uint64_t offset, const Segment& segment);
  // Appends the contents of `range` to `output`.
  void Read(ByteRange range, Payload& output) const;
  void PrefetchRun(uint64_t offset) const { PrefetchOnce(&runs_[EstimateRunIndex(offset)]); }
  // Frees the memory that is reserved for further writes.
  void ShrinkToFit();
  bool empty() const { return runs_.empty(); }

 private:
  struct Run {
    uint32_t offset = 0;
    uint32_t end = 0;
    uint64_t tag = 0;       // 0 for bytes.
    uint64_t position = 0;  // Of the tag, or of the bytes in `arena_`.
  };

  // Interpolates, since the runs of a log are spread evenly. Requires a nonempty page.
  size_t EstimateRunIndex(uint64_t offset) const {
    return offset * runs_.size() / kContentsPageSize;
  }
  std::span<const Run> FindRunsEndingAfter(uint64_t offset) const;
  // Zeroes [offset, end), and returns the first run after it.
  std::vector<Run>::iterator EraseRange(uint32_t offset, uint32_t end);
  uint64_t CountStoredBytes() const;
  // Moves the stored bytes to the start of a new arena.
  void ReallocateArena(uint64_t capacity);

  std::vector<Run> runs_;  // Sorted and disjoint.
  BufferPtr arena_;        // Append-only, because payloads and copies of the page refer to it.
  uint64_t arena_free_size_ = 0;
};

}  // namespace spindown

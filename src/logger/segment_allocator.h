#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "logger/log_format.h"

namespace spindown {

// Orders the uses of segments within one boot, starting at 1.
using SegmentSequence = uint64_t;

// Tracks which segments of a log are in use. A segment is freed when it is sealed and no stream has
// a live record in it, and never earlier. The allocator performs no I/O.
class SegmentAllocator {
 public:
  explicit SegmentAllocator(uint32_t segment_count) : is_used_(segment_count) {}

  uint64_t GetFreeCount() const { return is_used_.size() - used_.size(); }
  // Unset until the first segment is opened.
  const std::optional<SegmentDescriptor>& open_segment() const { return open_segment_; }
  SegmentSequence last_sequence() const { return last_sequence_; }
  uint64_t freed_count() const { return freed_count_; }
  // Oldest first.
  std::vector<SegmentDescriptor> ListSegments() const;
  // Returns the oldest segment in use whose sequence is at least `sequence`, and that sequence.
  // Requires that `sequence` is at most last_sequence().
  std::pair<SegmentSequence, SegmentDescriptor> FindNextSegment(SegmentSequence sequence) const {
    const auto entry = used_.lower_bound(sequence);
    return {entry->first, entry->second.descriptor};
  }
  // Returns the newest of the `count` oldest sealed segments, or 0 if none is sealed.
  SegmentSequence FindOldestSealed(uint64_t count) const;

  // Opens the free segment with the lowest index, which keeps seeks short and overwrites allocated
  // blocks of the host's file. Requires a free segment, and that the previous one is sealed.
  void OpenSegment(uint64_t nonce);
  // Opens the segment of a stored table. Requires that it is free.
  void RestoreSegment(const SegmentDescriptor& descriptor);
  // Call OpenSegment or RestoreSegment next.
  void SealSegment(ByteRange summary);

  void PinSegment(SegmentSequence sequence) { ++used_.at(sequence).pin_count; }
  void UnpinSegment(SegmentSequence sequence);
  // Returns each freed segment once, unless it has been opened again.
  std::optional<uint32_t> TakeFreedSegment();

 private:
  struct UsedSegment {
    SegmentDescriptor descriptor;
    uint32_t pin_count = 0;  // Streams with live records, plus 1 while the segment is open.
  };

  absl::btree_map<SegmentSequence, UsedSegment> used_;
  std::optional<SegmentDescriptor> open_segment_;
  std::vector<bool> is_used_;
  absl::btree_set<uint32_t> freed_indexes_;
  SegmentSequence last_sequence_ = 0;
  uint64_t freed_count_ = 0;
};

}  // namespace spindown

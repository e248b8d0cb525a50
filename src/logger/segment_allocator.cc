#include "logger/segment_allocator.h"

#include <algorithm>

#include "base/check.h"

namespace spindown {

std::vector<SegmentDescriptor> SegmentAllocator::ListSegments() const {
  std::vector<SegmentDescriptor> descriptors;
  descriptors.reserve(used_.size());
  for (const auto& [sequence, segment] : used_) descriptors.push_back(segment.descriptor);
  return descriptors;
}

SegmentSequence SegmentAllocator::FindOldestSealed(uint64_t count) const {
  SegmentSequence newest = 0;
  for (const auto& [sequence, segment] : used_) {
    if (count-- == 0 || sequence == last_sequence_) break;
    newest = sequence;
  }
  return newest;
}

void SegmentAllocator::OpenSegment(uint64_t nonce) {
  const auto free_segment = std::ranges::find(is_used_, false);
  RestoreSegment({.index = static_cast<uint32_t>(free_segment - is_used_.begin()),
                  .nonce = nonce,
                  .is_aligned = true});
}

void SegmentAllocator::RestoreSegment(const SegmentDescriptor& descriptor) {
  SPINDOWN_CHECK(descriptor.index < is_used_.size() && !is_used_[descriptor.index]);
  is_used_[descriptor.index] = true;
  freed_indexes_.erase(descriptor.index);
  open_segment_ = descriptor;
  used_[++last_sequence_] = {.descriptor = descriptor, .pin_count = 1};
}

void SegmentAllocator::SealSegment(ByteRange summary) {
  used_.at(last_sequence_).descriptor.summary = summary;
  UnpinSegment(last_sequence_);
}

void SegmentAllocator::UnpinSegment(SegmentSequence sequence) {
  UsedSegment& segment = used_.at(sequence);
  if (--segment.pin_count > 0) return;
  is_used_[segment.descriptor.index] = false;
  freed_indexes_.insert(segment.descriptor.index);
  ++freed_count_;
  used_.erase(sequence);
}

std::optional<uint32_t> SegmentAllocator::TakeFreedSegment() {
  if (freed_indexes_.empty()) return std::nullopt;
  const uint32_t index = *freed_indexes_.begin();
  freed_indexes_.erase(freed_indexes_.begin());
  return index;
}

}  // namespace spindown

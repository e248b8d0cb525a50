#include "base/contents/mixed_page.h"

#include <algorithm>
#include <cstring>

namespace spindown {

// The free part of the arena stays with `other`.
MixedPage::MixedPage(const MixedPage& other) : runs_(other.runs_), arena_(other.arena_) {}

void MixedPage::Write(uint64_t offset, const Segment& segment) {
  Run run{.offset = static_cast<uint32_t>(offset),
          .end = static_cast<uint32_t>(offset + segment.length),
          .tag = segment.tag,
          .position = segment.position};
  const auto successor = EraseRange(run.offset, run.end);
  if (segment.is_zero()) return;
  if (segment.buffer) {
    if (arena_free_size_ < segment.length) {
      ReallocateArena(2 * (CountStoredBytes() + segment.length));
    }
    run.position = arena_->bytes().size() - arena_free_size_;
    segment.bytes().copy(&arena_->bytes()[run.position], segment.length);
    arena_free_size_ -= segment.length;
  }
  runs_.insert(successor, run);
}

void MixedPage::Read(ByteRange range, Payload& output) const {
  uint64_t offset = range.offset;
  for (const Run& run : FindRunsEndingAfter(offset)) {
    const uint64_t start = std::max<uint64_t>(run.offset, offset);
    if (start >= range.end()) break;
    output.Append(Segment{.length = start - offset});
    offset = std::min<uint64_t>(run.end, range.end());
    output.Append(Segment{.buffer = run.tag == 0 ? arena_ : nullptr,
                          .tag = run.tag,
                          .position = run.position + (start - run.offset),
                          .length = offset - start});
  }
  output.Append(Segment{.length = range.end() - offset});
}

void MixedPage::ShrinkToFit() {
  runs_.shrink_to_fit();
  if (arena_free_size_ > 0) ReallocateArena(CountStoredBytes());
}

std::span<const MixedPage::Run> MixedPage::FindRunsEndingAfter(uint64_t offset) const {
  size_t low = EstimateRunIndex(offset);
  size_t high = low;
  for (size_t step = 2; low > 0 && runs_[low].end > offset; step *= 2) low -= std::min(low, step);
  for (size_t step = 2; high < runs_.size() && runs_[high].end <= offset; step *= 2) {
    high = std::min(high + step, runs_.size());
  }
  return {
      std::ranges::upper_bound(runs_.begin() + low, runs_.begin() + high, offset, {}, &Run::end),
      runs_.end()};
}

std::vector<MixedPage::Run>::iterator MixedPage::EraseRange(uint32_t offset, uint32_t end) {
  if (empty() || runs_.back().end <= offset) return runs_.end();
  auto first = std::ranges::upper_bound(runs_, offset, {}, &Run::end);
  if (first->offset < offset) {
    if (first->end > end) first = runs_.insert(first, *first);
    first->end = offset;
    ++first;
  }
  const auto last = std::find_if(first, runs_.end(), [&](const Run& run) { return run.end > end; });
  if (last != runs_.end() && last->offset < end) {
    last->position += end - last->offset;
    last->offset = end;
  }
  return runs_.erase(first, last);
}

uint64_t MixedPage::CountStoredBytes() const {
  uint64_t size = 0;
  for (const Run& run : runs_) size += run.tag == 0 ? run.end - run.offset : 0;
  return size;
}

void MixedPage::ReallocateArena(uint64_t capacity) {
  BufferPtr arena = Buffer::Allocate(capacity);
  uint64_t size = 0;
  for (Run& run : runs_) {
    if (run.tag != 0) continue;
    std::memcpy(&arena->bytes()[size], &arena_->bytes()[run.position], run.end - run.offset);
    run.position = size;
    size += run.end - run.offset;
  }
  arena_ = std::move(arena);
  arena_free_size_ = capacity - size;
}

}  // namespace spindown

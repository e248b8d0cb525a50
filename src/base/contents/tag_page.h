#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include <bit>
#include <cstdint>
#include <span>

#include "base/check.h"
#include "base/payload.h"
#include "base/units.h"

namespace spindown {

inline constexpr uint64_t kContentsPageSize = 4 * kMiB;

// The bits of a tag above these are its prefix.
inline constexpr unsigned kTagSuffixBits = 36;

// Loads a cache line that is used once, so it displaces no line that is used often.
inline void PrefetchOnce(const void* address) { __builtin_prefetch(address, 0, 0); }

class TagPage;
using TagPagePtr = boost::intrusive_ptr<TagPage>;

// A copy-on-write page of SparseContents that takes 8 bytes an interval of sectors with one tag.
// All its tags have one prefix, and their positions are at one distance from their offsets, as in a
// home. Offsets are relative to the page.
class TagPage {
 public:
  // In both functions, a null `page` is a page of zeros.
  static bool CanStore(const TagPage* page, uint64_t offset, const Segment& segment);
  // Replaces `page` if it is shared or its capacity changes. Requires CanStore.
  static void Write(TagPagePtr& page, uint64_t offset, const Segment& segment);

  // Appends the contents of `range` to `output`.
  void Read(ByteRange range, Payload& output) const;
  // Makes the cache misses of a search overlap.
  void PrefetchIntervals() const;

  bool is_shared() const { return reference_count_ > 1; }
  uint32_t tag_prefix() const { return tag_prefix_; }
  // The position that corresponds to offset 0, modulo 2^64.
  uint64_t origin() const { return origin_; }
  bool operator==(const TagPage& other) const;

 private:
  struct Interval {
    uint64_t tag_suffix : kTagSuffixBits;
    uint64_t first_sector : 14;
    uint64_t end_sector : 14;
  };

  TagPage(uint64_t origin, uint32_t tag_prefix, uint16_t interval_count)
      : origin_(origin), tag_prefix_(tag_prefix), interval_count_(interval_count) {}

  // Rounds up to three significant bits, as the allocator does anyway.
  static size_t GetAllocationSize(size_t interval_count) {
    const size_t size = sizeof(TagPage) + (interval_count * sizeof(Interval));
    const size_t mask = (std::bit_floor(size) / 4) - 1;
    return (size + mask) & ~mask;
  }
  // Replaces `count` intervals from `index`. Requires a page that is not null.
  static void ReplaceIntervals(TagPagePtr& page, size_t index, size_t count,
                               std::span<const Interval> replacements);
  static TagPagePtr Allocate(uint64_t origin, uint32_t tag_prefix, size_t interval_count) {
    return ::new (::operator new(GetAllocationSize(interval_count)))
        TagPage(origin, tag_prefix, interval_count);
  }

  Interval* mutable_intervals() { return reinterpret_cast<Interval*>(this + 1); }
  // Sorted and disjoint. They follow the page in memory.
  std::span<const Interval> intervals() const {
    return {reinterpret_cast<const Interval*>(this + 1), interval_count_};
  }

  // NOLINTBEGIN(readability-identifier-naming): boost::intrusive_ptr requires these names.
  friend void intrusive_ptr_add_ref(TagPage* page) {
    ++page->reference_count_;
    SPINDOWN_CHECK(page->reference_count_ != 0);
  }
  friend void intrusive_ptr_release(TagPage* page) {
    if (--page->reference_count_ == 0) {
      ::operator delete(page, GetAllocationSize(page->interval_count_));
    }
  }
  // NOLINTEND(readability-identifier-naming)

  uint64_t origin_;
  uint32_t tag_prefix_;
  uint16_t interval_count_;
  uint16_t reference_count_ = 0;
};

}  // namespace spindown

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/contents/mixed_page.h"
#include "base/contents/tag_page.h"
#include "base/payload.h"
#include "base/units.h"

namespace spindown {

// An unbounded address space of bytes and tags that initially reads as zeros. It is exact: it never
// forgets or approximates what was written. A copy is a snapshot.
class SparseContents {
 public:
  void Write(uint64_t offset, const Payload& data);
  void Write(uint64_t offset, const Segment& segment);
  // Appends the contents of `range` to `output`.
  void Read(ByteRange range, Payload& output) const;
  Payload Read(ByteRange range) const;
  // Calls `visit(offset, segment)` in offset order for each segment that is not zero.
  void VisitSegments(absl::FunctionRef<void(uint64_t, const Segment&)> visit) const;
  // Returns the range of each stored segment in order. Everything outside them is zero.
  std::vector<ByteRange> ListStoredRanges() const;

  // Saves memory by zeroing bytes and tags in `range`. It keeps at least the tags for which
  // `should_retain` holds.
  void RetainTags(ByteRange range, absl::FunctionRef<bool(uint64_t)> should_retain);
  // Saves memory without changing the contents. `references[prefix]` holds the tags with that
  // prefix at their own positions. Each page that equals a page of its reference is shared.
  void SharePages(std::span<const SparseContents> references);

  // Cache hints for an access at `offset`. Issue them in this order, with other work between them.
  void PrefetchIndex(uint64_t offset) const { tag_pages_.prefetch(offset / kContentsPageSize); }
  void PrefetchPage(uint64_t offset) const;
  void PrefetchIntervals(uint64_t offset) const;

 private:
  TagPage* FindTagPage(uint64_t page_index) const;
  void WriteInPage(uint64_t page_index, uint64_t offset, const Segment& segment);
  bool TryWriteInTagPage(uint64_t page_index, uint64_t offset, const Segment& segment);
  MixedPage ExtractTagPage(uint64_t page_index);

  // By page index. A page is in at most one of them.
  absl::flat_hash_map<uint64_t, TagPagePtr> tag_pages_;
  absl::flat_hash_map<uint64_t, MixedPage> mixed_pages_;
};

}  // namespace spindown

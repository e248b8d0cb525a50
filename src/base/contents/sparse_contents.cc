#include "base/contents/sparse_contents.h"

#include <algorithm>

#include "base/prefetch.h"

namespace spindown {
namespace {

// Calls `visit(page_index, range_in_page)` for each page that `range` overlaps.
template <typename Visitor>
void VisitPages(ByteRange range, Visitor visit) {
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t offset_in_page = offset % kContentsPageSize;
    const uint64_t length = std::min(kContentsPageSize - offset_in_page, range.end() - offset);
    visit(offset / kContentsPageSize, ByteRange{offset_in_page, length});
    offset += length;
  }
}

// Loads the first intervals of `page` together with the header that holds their count.
void PrefetchPageStart(const TagPage* page) { PrefetchBytes(page, 3 * kCacheLineSize); }

}  // namespace

void SparseContents::Write(uint64_t offset, const Payload& data) {
  for (const Segment& segment : data.segments()) {
    Write(offset, segment);
    offset += segment.length;
  }
}

void SparseContents::Write(uint64_t offset, const Segment& segment) {
  uint64_t written_size = 0;
  VisitPages({offset, segment.length}, [&](uint64_t page_index, ByteRange part) {
    WriteInPage(page_index, part.offset, segment.Slice(written_size, part.length));
    written_size += part.length;
  });
}

void SparseContents::Read(ByteRange range, Payload& output) const {
  VisitPages(range, [&](uint64_t page_index, ByteRange part) {
    if (const TagPage* tag_page = FindTagPage(page_index)) {
      PrefetchPageStart(tag_page);
      tag_page->Read(part, output);
    } else if (const auto page = mixed_pages_.find(page_index); page != mixed_pages_.end()) {
      page->second.Read(part, output);
    } else {
      output.Append(Segment{.length = part.length});
    }
  });
}

Payload SparseContents::Read(ByteRange range) const {
  Payload data;
  Read(range, data);
  return data;
}

void SparseContents::VisitSegments(absl::FunctionRef<void(uint64_t, const Segment&)> visit) const {
  constexpr size_t kPrefetchDistance = 8;
  std::vector<uint64_t> page_offsets;
  page_offsets.reserve(tag_pages_.size() + mixed_pages_.size());
  for (const auto& [index, page] : tag_pages_) page_offsets.push_back(index * kContentsPageSize);
  for (const auto& [index, page] : mixed_pages_) page_offsets.push_back(index * kContentsPageSize);
  std::ranges::sort(page_offsets);

  for (size_t index = 0; index < page_offsets.size(); ++index) {
    PrefetchPage(page_offsets[std::min(index + kPrefetchDistance, page_offsets.size() - 1)]);
    uint64_t offset = page_offsets[index];
    const Payload data = Read({offset, kContentsPageSize});
    for (const Segment& segment : data.segments()) {
      if (!segment.is_zero()) visit(offset, segment);
      offset += segment.length;
    }
  }
}

std::vector<ByteRange> SparseContents::ListStoredRanges() const {
  std::vector<ByteRange> ranges;
  VisitSegments(
      [&](uint64_t offset, const Segment& segment) { ranges.push_back({offset, segment.length}); });
  return ranges;
}

void SparseContents::RetainTags(ByteRange range, absl::FunctionRef<bool(uint64_t)> should_retain) {
  VisitPages(range, [&](uint64_t page_index, ByteRange part) {
    const auto page = mixed_pages_.find(page_index);
    if (page == mixed_pages_.end()) return;
    page->second.RetainTags(part, should_retain);
    if (page->second.empty()) mixed_pages_.erase(page);
  });
}

void SparseContents::SharePages(std::span<const SparseContents> references) {
  for (auto& [index, page] : tag_pages_) {
    if (page->is_shared() || page->tag_prefix() >= references.size()) continue;
    TagPage* const reference =
        references[page->tag_prefix()].FindTagPage(page->origin() / kContentsPageSize);
    if (reference != nullptr && *reference == *page) page = reference;
  }
}

void SparseContents::PrefetchPage(uint64_t offset) const {
  const uint64_t page_index = offset / kContentsPageSize;
  if (const TagPage* const tag_page = FindTagPage(page_index)) {
    PrefetchOnce(tag_page);
  } else if (const auto page = mixed_pages_.find(page_index); page != mixed_pages_.end()) {
    page->second.PrefetchInterval(offset % kContentsPageSize);
  }
}

void SparseContents::PrefetchIntervals(uint64_t offset) const {
  if (const TagPage* const page = FindTagPage(offset / kContentsPageSize)) {
    page->PrefetchIntervals();
  }
}

TagPage* SparseContents::FindTagPage(uint64_t page_index) const {
  tag_pages_.prefetch(page_index);  // Loads the slot together with its control byte.
  const auto entry = tag_pages_.find(page_index);
  return entry == tag_pages_.end() ? nullptr : entry->second.get();
}

void SparseContents::WriteInPage(uint64_t page_index, uint64_t offset, const Segment& segment) {
  tag_pages_.prefetch(page_index);
  mixed_pages_.prefetch(page_index);
  auto page = mixed_pages_.find(page_index);
  if (page == mixed_pages_.end()) {
    if (TryWriteInTagPage(page_index, offset, segment)) return;
    page = mixed_pages_.emplace(page_index, ExtractTagPage(page_index)).first;
  }
  page->second.Write(offset, segment);
  if (page->second.empty()) {
    mixed_pages_.erase(page);
  } else if (offset + segment.length == kContentsPageSize) {
    page->second.ShrinkToFit();  // A log does not return to this page soon.
  }
}

bool SparseContents::TryWriteInTagPage(uint64_t page_index, uint64_t offset,
                                       const Segment& segment) {
  auto entry = tag_pages_.find(page_index);
  const bool exists = entry != tag_pages_.end();
  if (exists) PrefetchPageStart(entry->second.get());
  if (!TagPage::CanStore(exists ? entry->second.get() : nullptr, offset, segment)) return false;
  if (!exists) {
    if (segment.is_zero()) return true;
    entry = tag_pages_.try_emplace(page_index).first;
  }
  TagPage::Write(entry->second, offset, segment);
  if (!entry->second) tag_pages_.erase(entry);
  return true;
}

MixedPage SparseContents::ExtractTagPage(uint64_t page_index) {
  const Payload data = Read({page_index * kContentsPageSize, kContentsPageSize});
  tag_pages_.erase(page_index);
  MixedPage page;
  for (uint64_t offset = 0; const Segment& segment : data.segments()) {
    page.Write(offset, segment);
    offset += segment.length;
  }
  return page;
}

}  // namespace spindown

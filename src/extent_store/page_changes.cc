#include "extent_store/page_changes.h"

#include "base/binary_search.h"

namespace spindown {

std::span<const PageChanges::Entry> PageChanges::FindEntries(uint64_t begin_index,
                                                             uint64_t end_index) const {
  const size_t begin_position = SeekIndex(begin_index);
  return entries().subspan(begin_position, SeekIndex(end_index) - begin_position);
}

std::optional<uint32_t> PageChanges::FindValue(uint16_t index) const {
  const size_t position = SeekIndex(index);
  return HasEntryAtCursor() ? std::optional(entries_[position].value) : std::nullopt;
}

void PageChanges::SetValue(uint16_t index, uint32_t value) {
  const size_t position = SeekIndex(index);
  if (HasEntryAtCursor()) {
    entries_[position].value = value;
  } else {
    entries_.insert(entries_.begin() + position, {index, value});
  }
}

size_t PageChanges::SeekIndex(uint64_t index) const {
  if (index == cursor_index_ + 1) {
    if (HasEntryAtCursor()) ++cursor_position_;
  } else if (index != cursor_index_) {
    PrefetchSortedArray(entries_.data(), entries().size_bytes());
    cursor_position_ = FindPartitionPoint(
        entries_.size(), [&](size_t position) { return entries_[position].index < index; });
  }
  cursor_index_ = index;
  return cursor_position_;
}

bool PageChanges::HasEntryAtCursor() const {
  return cursor_position_ < entries_.size() && entries_[cursor_position_].index == cursor_index_;
}

}  // namespace spindown

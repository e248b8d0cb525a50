#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace spindown {

// The table values that supersede those of one TablePage. A lookup of the same unit as the previous
// one, or of its successor, takes constant time.
class PageChanges {
 public:
  struct Entry {
    uint16_t index = 0;  // Of the unit in the page.
    uint32_t value = 0;
  };

  // In index order.
  std::span<const Entry> entries() const { return entries_; }
  // Returns the entries from `begin_index` to `end_index`, exclusively.
  std::span<const Entry> FindEntries(uint64_t begin_index, uint64_t end_index) const;
  std::optional<uint32_t> FindValue(uint16_t index) const;
  void SetValue(uint16_t index, uint32_t value);

 private:
  // Returns the position of the first entry with at least `index`, and moves the cursor there.
  size_t SeekIndex(uint64_t index) const;
  bool HasEntryAtCursor() const;

  std::vector<Entry> entries_;
  mutable uint32_t cursor_index_ = 0;
  mutable uint32_t cursor_position_ = 0;  // Always the number of entries below `cursor_index_`.
};

}  // namespace spindown

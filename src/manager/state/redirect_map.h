#pragma once

#include <absl/container/btree_map.h>

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown::manager {

// The longest range of one log record. Only a record that zeroes its range can reach it.
inline constexpr uint64_t kMaxRecordLength = kGiB;

struct LogLocation {
  StreamId stream = 0;
  uint64_t index = 0;
};

// A part of a log record that no later version has superseded.
struct Redirect {
  uint64_t offset = 0;
  uint32_t length : 31 = 0;
  uint32_t is_zero : 1 = 0;
  StreamId stream = 0;
  uint64_t index = 0;
  Version version;

  // Requires range.length <= kMaxRecordLength.
  static Redirect Make(ByteRange range, bool is_zero, Version version, LogLocation location) {
    return {.offset = range.offset,
            .length = static_cast<uint32_t>(range.length),
            .is_zero = is_zero,
            .stream = location.stream,
            .index = location.index,
            .version = version};
  }

  uint64_t end() const { return offset + length; }
  ByteRange range() const { return {offset, length}; }
  uint64_t data_size() const { return is_zero ? 0 : length; }

  // Requires that [begin_offset, end_offset) overlaps this entry.
  Redirect Clip(uint64_t begin_offset, uint64_t end_offset) const {
    Redirect clipped = *this;
    clipped.offset = std::max(offset, begin_offset);
    clipped.length = std::min(end(), end_offset) - clipped.offset;
    return clipped;
  }
};

// An element of a list in offset order: the version for the offsets below `end_offset` that no
// earlier element covers.
struct Floor {
  uint64_t end_offset = UINT64_MAX;
  Version version;
  bool operator==(const Floor&) const = default;
};

// Disjoint Redirects in offset order. The offset space is partitioned into leaves, each a sorted
// array, so that an update touches few cache lines and a scan reads memory sequentially.
class RedirectMap {
 public:
  RedirectMap() { leaves_[UINT64_MAX]; }

  uint64_t entry_count() const { return entry_count_; }
  uint64_t data_size() const { return data_size_; }
  uint64_t GetMemorySize() const;

  // Replaces the contents of entry.range(). Calls `on_replaced(Redirect)` for each replaced part.
  template <typename Callback>
  void Assign(const Redirect& entry, Callback on_replaced) {
    for (uint64_t offset = entry.offset; offset < entry.end();) {
      auto& [leaf_end, leaf] = *leaves_.upper_bound(offset);
      const Redirect part = entry.Clip(offset, leaf_end);
      const auto first = FindFirstEndingAfter(leaf, offset);
      auto last = first;
      for (; last != leaf.cend() && last->offset < part.end(); ++last) {
        const Redirect replaced = last->Clip(part.offset, part.end());
        data_size_ -= replaced.data_size();
        on_replaced(replaced);
      }
      ReplaceEntries(leaf, first - leaf.cbegin(), last - first, part);
      offset = part.end();
    }
  }

  // Calls `visit(Redirect)` for the entries in `range`, clipped to it, in offset order, until it
  // returns false. `visit` must not modify the map.
  template <typename Visitor>
  void VisitRange(ByteRange range, Visitor visit) const {
    auto leaf = leaves_.upper_bound(range.offset);
    auto entry = FindFirstEndingAfter(leaf->second, range.offset);
    while (true) {
      for (const auto end = leaf->second.end(); entry != end; ++entry) {
        if (entry->offset >= range.end() || !visit(entry->Clip(range.offset, range.end()))) return;
      }
      if (leaf->first >= range.end()) return;
      entry = (++leaf)->second.begin();
      if (leaf->first < range.end()) PrefetchEntries(std::next(leaf)->second);
    }
  }

  using Parts = absl::InlinedVector<Redirect, 2>;
  // Returns the parts of `record` for which the map has no equal or higher version.
  Parts FindNewerParts(const Redirect& record) const;
  // Returns the parts of `copy` for which the map has exactly its version.
  Parts FindLiveParts(const Redirect& copy) const;

  // Hides the memory latency of a later access at `offset`.
  void Prefetch(uint64_t offset) const;

  // Erases the parts of entries whose version is at most their floor. `floors` covers all entries.
  void EraseThrough(std::span<const Floor> floors);

 private:
  using Leaf = std::vector<Redirect>;

  static void PrefetchEntries(const Leaf& leaf);
  static Leaf::const_iterator FindFirstEndingAfter(const Leaf& leaf, uint64_t offset);
  // Replaces the `count` entries from `index`, which `entry` overlaps, and keeps their remainders.
  void ReplaceEntries(Leaf& leaf, size_t index, size_t count, const Redirect& entry);
  void SplitLeaf(Leaf& leaf);

  // Keyed by the exclusive end of the leaf's offsets. No entry crosses a leaf boundary.
  absl::btree_map<uint64_t, Leaf> leaves_;
  uint64_t entry_count_ = 0;
  uint64_t data_size_ = 0;
  uint64_t capacity_ = 0;  // Of all leaves, in entries.
};

}  // namespace spindown::manager

#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/payload.h"

namespace spindown {

// The table values of consecutive units. It is immutable, and has the same bytes in memory as on
// the disk: either all values, or, if that is shorter, the indexes and the values of the written
// units.
class TablePage {
 public:
  // The index of a unit in the page, and its value.
  using Entry = std::pair<uint16_t, uint32_t>;

  // A page without written units.
  TablePage() = default;
  // `stored` is the result of GetBytes for a page of `unit_count` units.
  TablePage(const Payload& stored, uint64_t unit_count);
  // `entries` are the written units, in index order.
  TablePage(std::span<const Entry> entries, uint64_t unit_count);

  Payload GetBytes() const { return Payload(bytes_); }
  uint64_t size() const { return bytes_.length; }
  uint32_t GetValue(uint64_t index) const;
  // A cache hint for GetValue.
  void PrefetchValue(uint64_t index) const;
  // Returns the written units from `begin_index` to `end_index`, exclusively.
  std::vector<Entry> ListEntries(uint64_t begin_index, uint64_t end_index) const;

 private:
  uint64_t GetEntryCount() const;
  Entry GetEntry(uint64_t position) const;
  // Returns the position of the first entry with at least `index`.
  uint64_t FindPosition(uint64_t index) const;

  Segment bytes_;
  unsigned char* address_ = nullptr;  // Of `bytes_`. It saves a cache miss on the buffer header.
  bool is_dense_ = false;
};

}  // namespace spindown

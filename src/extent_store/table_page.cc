#include "extent_store/table_page.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "base/binary_search.h"
#include "extent_store/unit_state.h"

namespace spindown {
namespace {

constexpr uint64_t kIndexSize = sizeof(uint16_t);
constexpr uint64_t kValueSize = sizeof(uint32_t);
constexpr uint64_t kSparseEntrySize = kIndexSize + kValueSize;

unsigned char* GetAddress(const Segment& segment) {
  return reinterpret_cast<unsigned char*>(segment.buffer->bytes().data()) + segment.position;
}

Segment AllocateSegment(uint64_t size) {
  return {.buffer = Buffer::Allocate(size), .length = size};
}

}  // namespace

TablePage::TablePage(const Payload& stored, uint64_t unit_count)
    : is_dense_(stored.size() == unit_count * kValueSize) {
  if (stored.segments().size() == 1 && stored.segments().front().buffer) {
    bytes_ = stored.segments().front();
  } else {
    bytes_ = AllocateSegment(stored.size());
    stored.CopyTo(bytes_.buffer->bytes());
  }
  address_ = GetAddress(bytes_);
}

TablePage::TablePage(std::span<const Entry> entries, uint64_t unit_count)
    : bytes_(AllocateSegment(std::min(entries.size() * kSparseEntrySize, unit_count * kValueSize))),
      address_(GetAddress(bytes_)),
      is_dense_(size() == unit_count * kValueSize) {
  if (is_dense_) std::ranges::fill(bytes_.buffer->bytes(), 0);
  for (uint64_t offset = 0; const auto& [index, value] : entries) {
    if (is_dense_) {
      boost::endian::store_little_u32(address_ + (index * kValueSize), value);
    } else {
      boost::endian::store_little_u16(address_ + offset, index);
      boost::endian::store_little_u32(address_ + offset + kIndexSize, value);
      offset += kSparseEntrySize;
    }
  }
}

uint32_t TablePage::GetValue(uint64_t index) const {
  const uint64_t position = FindPosition(index);
  if (position == GetEntryCount()) return kUnwrittenValue;
  const auto [found_index, value] = GetEntry(position);
  return found_index == index ? value : kUnwrittenValue;
}

void TablePage::PrefetchValue(uint64_t index) const {
  if (is_dense_) {
    __builtin_prefetch(address_ + (index * kValueSize));
  } else {
    PrefetchSortedArray(address_, size());
  }
}

std::vector<TablePage::Entry> TablePage::ListEntries(uint64_t begin_index,
                                                     uint64_t end_index) const {
  std::vector<Entry> entries;
  const uint64_t end_position = FindPosition(end_index);
  for (uint64_t position = FindPosition(begin_index); position < end_position; ++position) {
    const Entry entry = GetEntry(position);
    if (entry.second != kUnwrittenValue) entries.push_back(entry);
  }
  return entries;
}

uint64_t TablePage::GetEntryCount() const {
  return is_dense_ ? size() / kValueSize : size() / kSparseEntrySize;
}

TablePage::Entry TablePage::GetEntry(uint64_t position) const {
  if (is_dense_) {
    return {position, boost::endian::load_little_u32(address_ + (position * kValueSize))};
  }
  const unsigned char* const address = address_ + (position * kSparseEntrySize);
  return {boost::endian::load_little_u16(address),
          boost::endian::load_little_u32(address + kIndexSize)};
}

uint64_t TablePage::FindPosition(uint64_t index) const {
  if (is_dense_) return index;
  return FindPartitionPoint(GetEntryCount(),
                            [&](uint64_t position) { return GetEntry(position).first < index; });
}

}  // namespace spindown

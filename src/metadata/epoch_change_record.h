#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace spindown {

// Every transaction of a leader that writes an EpochPageRecord writes this record too. A gateway
// polls only this one, and reads a page when its count or the term has changed.
struct EpochChangeRecord {
  static constexpr std::string_view kKeyPrefix = "epoch-changes";
  static constexpr uint32_t kMaxCounterCount = 256;

  uint64_t term = 0;
  // The writes of pages in that term, by page ID modulo kMaxCounterCount. A missing entry is 0.
  std::vector<uint64_t> write_counts;

  uint64_t GetWriteCount(uint32_t page_id) const {
    const uint32_t index = page_id % kMaxCounterCount;
    return index < write_counts.size() ? write_counts[index] : 0;
  }
  void CountWrite(uint32_t page_id) {
    const uint32_t index = page_id % kMaxCounterCount;
    if (index >= write_counts.size()) write_counts.resize(index + 1);
    ++write_counts[index];
  }
};

}  // namespace spindown

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "manager/state/volume.h"

namespace spindown::manager {

// What one member holds of a stream, in one boot of its node.
struct LogIndex {
  BootId boot_id = 0;
  std::vector<LogIndexEntry> entries;  // In index order, from the start index and below the seal.
  uint64_t committed_end_index = 0;
};

// Fetches the index of `member` of `stream`, whose node must be running. This fences that node.
Task<Result<LogIndex>> FetchLogIndex(Volume& volume, StreamRecord stream, size_t member);

// Returns the lowest index from `first_index` that is absent from `entries`.
uint64_t FindFirstMissingIndex(std::span<const LogIndexEntry> entries, uint64_t first_index);

}  // namespace spindown::manager

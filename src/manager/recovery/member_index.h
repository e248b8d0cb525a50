#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "manager/state/volume_context.h"
#include "rpc/log_messages.h"

namespace spindown::manager {

// What one member holds of a stream, in one boot of its node.
struct MemberIndex {
  BootId boot_id = 0;
  std::vector<LogIndexEntry> entries;  // In index order, from the start index and below the seal.
  uint64_t committed_end_index = 0;
};

// Fetches the index of `member` of `stream`, whose node must be running. This fences that node.
Task<Result<MemberIndex>> FetchMemberIndex(VolumeContext& volume, StreamRecord stream,
                                           size_t member);

// Returns the lowest index from `first_index` that is absent from `entries`.
uint64_t FindFirstMissingIndex(std::span<const LogIndexEntry> entries, uint64_t first_index);

}  // namespace spindown::manager

#pragma once

#include <cstdint>
#include <deque>

#include "manager/state/range_set.h"
#include "manager/state/redirect_map.h"
#include "manager/state/volume_context.h"

namespace spindown::manager {

// What one member holds of a stream, in one boot of its node.
struct MemberIndex {
  BootId boot_id = 0;
  RangeSet record_indexes;  // From the start index and below the seal.
  uint64_t committed_end_index = 0;
};

// The records of a stream at consecutive indexes from its start index. An unknown one has length 0.
using StreamRecords = std::deque<Redirect>;

// Fetches the index of `member` of `stream`, whose node must be running. This fences that node.
// Adds its records to `records` unless that is null, also if it then fails. It processes one page
// at a time, so the length of the index does not delay the event loop.
Task<Result<MemberIndex>> FetchMemberIndex(VolumeContext& volume, StreamRecord stream,
                                           size_t member, StreamRecords* records);

}  // namespace spindown::manager

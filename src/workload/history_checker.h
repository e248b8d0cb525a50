#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "workload/sector_contents.h"

namespace spindown {

// One request as its client saw it. All times come from one clock that never jumps. Operations
// whose times are equal count as concurrent.
struct HistoryOperation {
  uint32_t client = 0;  // Unchanged when the client reconnects or moves to another gateway.
  uint32_t volume = 0;
  bool is_write = false;
  // False after an error, a timeout or a lost connection. Such a write may have taken effect on
  // any subset of its sectors, or may still do so. Such a read is ignored.
  bool has_succeeded = false;
  uint64_t offset = 0;
  // What the read returned, or what the write sent: a unique value, or kZeroValue.
  ValueRuns values;
  Duration start_time{};
  // When the reply arrived or the client abandoned the request.
  Duration end_time = Duration::max();
};

// Checks that each sector, initially zero, is a linearizable register, and that no abandoned write
// took effect after a later write of the same client. Returns a description of each violation, up
// to `max_violation_count`. Zeroing writes are ordered greedily, which agrees with exhaustive
// search in tests but is not proven exact.
std::vector<std::string> CheckHistory(std::span<const HistoryOperation> history,
                                      size_t max_violation_count = 10);

}  // namespace spindown

#pragma once

#include <cstddef>
#include <cstdint>

#include "base/config/config.h"

namespace spindown::manager {

// Bounds one reclaim or repair message, which delays client traffic on both links and on the disk.
struct BatchLimits {
  uint64_t data_size = 0;
  size_t range_count = 0;
};

// The limits that follow from the costs of a disk. Large blocks, batches and read-ahead amortize
// its positioning time. Without that they only cost latency, memory and CPU time.
struct IoTuning {
  uint64_t cache_block_size = 0;
  uint64_t read_ahead_size = 0;
  // Longer reads do not fill the cache, and longer writes invalidate it instead of updating it.
  uint64_t max_cached_request_size = 0;
  // The count of outstanding short reads at which the next one prefers another home. Reads that go
  // to one node share its system calls and wakeups.
  uint32_t read_balancing_step = 1;
  BatchLimits background_batch;
  uint64_t max_reclaim_batch_size = 0;  // See SelectReclaimBatch.
  bool has_seeks = false;
};

// See AccessCosts::GetBreakEvenSize. Only its highest bit matters.
IoTuning SelectIoTuning(const Config& config, uint64_t break_even_size);

// Returns the limits for a volume with `uncommitted_size` bytes of writes in progress. Batches grow
// with these up to `max_reclaim_batch_size`, so that reclaim keeps up on a saturated device. If
// `worker_count` exceeds two, the workers share the size of two batches, so that appends keep
// theirs. On a rotating disk they also grow with `recent_size`, the data that has arrived lately.
BatchLimits SelectReclaimBatch(const IoTuning& tuning, uint64_t uncommitted_size,
                               uint32_t worker_count, uint64_t recent_size = 0);

}  // namespace spindown::manager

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

// The limits that depend on the disk profile. A rotating disk needs large batches and read-ahead to
// amortize its seeks. Without seeks these only cost latency, memory and CPU time; see
// journal/host-file-writes.md.
struct IoTuning {
  uint64_t cache_block_size = 0;
  // Until the cache is full for the first time, a miss prefetches its aligned unit of this size.
  uint64_t warm_up_size = 0;
  uint64_t read_ahead_size = 0;
  // Longer reads do not fill the cache. Longer writes invalidate it instead of updating it, and can
  // defer reclaim.
  uint64_t max_cached_request_size = UINT64_MAX;
  // The count of outstanding short reads at which the next one prefers another home. Reads that go
  // to one node share its system calls and wakeups.
  uint32_t read_balancing_step = 1;
  // See CacheFiller.
  Duration slow_insertion_time = Duration::max();
  // A write above `max_cached_request_size` starts a reclaim pass if its node buffers more than
  // this. Shorter writes accumulate for longer, so that more of them merge.
  uint64_t max_unflushed_size = UINT64_MAX;
  BatchLimits background_batch;
  uint64_t max_reclaim_batch_size = 0;  // See SelectReclaimBatch.
  // A volume that saturates one log pair appends to several.
  bool stripes_appends = false;
  // Each commit of a log pair restarts its hedge delay. Appends then queue for a resource that all
  // pairs share, such as the link, and hedges would multiply its load.
  bool hedges_only_stalls = false;
};

IoTuning SelectIoTuning(const Config& config);

// Returns the limits for a volume with `uncommitted_size` bytes of writes in progress. Batches grow
// with these up to `max_reclaim_batch_size`, so that reclaim keeps up on a saturated device. If
// `worker_count` exceeds two, the workers share the size of two batches, so that appends keep
// theirs.
BatchLimits SelectReclaimBatch(const IoTuning& tuning, uint64_t uncommitted_size,
                               uint32_t worker_count);

}  // namespace spindown::manager

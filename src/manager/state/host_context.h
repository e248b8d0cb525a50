#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "manager/cache/block_cache.h"
#include "manager/cache/write_buffer.h"
#include "manager/manager_host.h"
#include "manager/state/cluster_view.h"
#include "manager/state/io_tuning.h"
#include "manager/state/node_record_cache.h"
#include "rpc/epoch_confirmer.h"
#include "runtime/rate_limiter.h"
#include "runtime/semaphore.h"

namespace spindown::manager {

// What the managers of one node share.
struct HostContext : ManagerHostOptions {
  explicit HostContext(ManagerHostOptions options);

  // Converts a hardware delay to the time of Runtime::clock.
  Duration ToRealDuration(Duration model_duration) const {
    return FromSeconds(ToSeconds(model_duration) / config.time_scale);
  }
  Duration ToModelDuration(Duration real_duration) const {
    return FromSeconds(ToSeconds(real_duration) * config.time_scale);
  }

  // For the reads and writes of `disk`.
  const IoTuning& GetTuning(const DiskStatus& disk) const {
    const std::optional<uint8_t> bit_width = disk.view.break_even_bit_width;
    return bit_width ? disk_tunings_[std::min<size_t>(*bit_width, disk_tunings_.size() - 1)]
                     : tuning;
  }

  // Returns at most `data_size`. A task with two such batches leaves half of the free memory.
  uint64_t FitBatchInMemory(uint64_t data_size) const {
    const uint64_t free_size = runtime.memory.GetFreeSize(MemoryUse::kBackgroundReads);
    return std::min(data_size, std::max(free_size / 4, kSectorSize));
  }

  ClusterView cluster;
  NodeRecordCache node_records{metadata};
  IoTuning tuning;  // For the cache, which holds the blocks of all disks.
  BlockCache cache;
  CacheBudget memory;
  EpochConfirmer epoch_confirmer{runtime};

  RateLimiter relog_rate;  // Of re-logging that nothing waits for.
  RateLimiter reclaim_rate;

  // These bound the node's concurrent background operations, and thereby their memory.
  Semaphore reclaim_slots{48};
  // For volumes whose writes wait. On a busy disk, a background pass holds its slot for minutes.
  Semaphore urgent_reclaim_slots{48};
  Semaphore copy_slots{32};
  Semaphore index_fetch_slots{128};
  const uint64_t snapshot_buffer_size = runtime.memory.total_size() / 64;
  Semaphore snapshot_read_bytes{snapshot_buffer_size};
  Semaphore preservation_bytes{snapshot_buffer_size};
  uint64_t manager_count = 0;
  uint32_t preserving_volume_count = 0;  // Those that were written after one of their snapshots.

 private:
  std::array<IoTuning, 26> disk_tunings_;  // Indexed by DiskView::break_even_bit_width.
};

}  // namespace spindown::manager

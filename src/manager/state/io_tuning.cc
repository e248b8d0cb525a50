#include "manager/state/io_tuning.h"

#include <algorithm>
#include <bit>

namespace spindown::manager {
namespace {

constexpr Duration kLimitedBatchInterval = 5ms;

// Under a rate limit, a batch holds about kLimitedBatchInterval of data.
uint64_t LimitBatchSize(uint64_t size, const ManagerConfig& config) {
  const double limited_size =
      config.max_reclaim_mib_per_second * kMiB * ToSeconds(kLimitedBatchInterval);
  return limited_size > 0 ? std::clamp(std::bit_floor<uint64_t>(limited_size), 64 * kKiB, size)
                          : size;
}

}  // namespace

IoTuning SelectIoTuning(const Config& config) {
  const uint64_t block_size =
      std::bit_floor(std::min(config.manager.cache_block_size, config.disk.extent_size));
  if (config.disk.is_passthrough()) {
    return {
        .cache_block_size = 4 * kKiB,
        .warm_up_size = 4 * block_size,
        .max_cached_request_size = std::min(128 * kKiB, config.disk.extent_size),
        .read_balancing_step = 32,
        .slow_insertion_time = 1ms,
        .max_unflushed_size = 64 * kMiB,
        .background_batch = {.data_size = LimitBatchSize(kMiB, config.manager), .range_count = 64},
        .max_reclaim_batch_size = LimitBatchSize(8 * kMiB, config.manager),
        .hedges_only_stalls = true};
  }
  return {.cache_block_size = block_size,
          .read_ahead_size = config.manager.read_ahead_size,
          .background_batch = {.data_size = LimitBatchSize(512 * kKiB, config.manager),
                               .range_count = 1024},
          .stripes_appends = true};
}

BatchLimits SelectReclaimBatch(const IoTuning& tuning, uint64_t uncommitted_size,
                               uint32_t worker_count) {
  BatchLimits limits = tuning.background_batch;
  const uint64_t size = std::bit_floor(std::min(uncommitted_size, tuning.max_reclaim_batch_size));
  limits.data_size = std::max(limits.data_size, 2 * size / std::max(worker_count, 2U));
  return limits;
}

}  // namespace spindown::manager

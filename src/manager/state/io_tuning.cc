#include "manager/state/io_tuning.h"

#include <algorithm>
#include <bit>

namespace spindown::manager {
namespace {

constexpr Duration kLimitedBatchInterval = 5ms;
constexpr uint64_t kMinBlockSize = 4 * kKiB;
// Up to this size, the fixed costs of a request exceed those of its bytes on any device.
constexpr uint64_t kShortRequestSize = 128 * kKiB;
// In multiples of the break-even size. The positioning is a small part of a longer request.
constexpr uint64_t kMaxCachedRequestFactor = 8;
constexpr uint64_t kMinBatchRangeCount = 64;
constexpr uint64_t kMaxBatchRangeCount = 1024;

// Under a rate limit, a batch holds about kLimitedBatchInterval of data.
uint64_t LimitBatchSize(uint64_t size, const ManagerConfig& config) {
  const double limited_size =
      config.max_reclaim_mib_per_second * kMiB * ToSeconds(kLimitedBatchInterval);
  return limited_size > 0 ? std::clamp(std::bit_floor<uint64_t>(limited_size), 64 * kKiB, size)
                          : size;
}

}  // namespace

IoTuning SelectIoTuning(const Config& config, uint64_t break_even_size) {
  const ManagerConfig& manager = config.manager;
  const uint64_t size = std::bit_floor(break_even_size);
  const uint64_t block_size = std::max(size, kMinBlockSize);
  return {
      .cache_block_size =
          std::bit_floor(std::min({block_size, manager.cache_block_size, config.disk.extent_size})),
      .read_ahead_size = std::min(size, manager.read_ahead_size),
      .max_cached_request_size = std::max(kMaxCachedRequestFactor * size,
                                          std::min(kShortRequestSize, config.disk.extent_size)),
      .read_balancing_step = static_cast<uint32_t>(DivideRoundingUp(kShortRequestSize, block_size)),
      .background_batch = {.data_size = LimitBatchSize(kMiB, manager),
                           .range_count = std::clamp(size / kSectorSize, kMinBatchRangeCount,
                                                     kMaxBatchRangeCount)},
      .max_reclaim_batch_size = LimitBatchSize(8 * kMiB, manager),
      .has_seeks = size >= kShortRequestSize};
}

BatchLimits SelectReclaimBatch(const IoTuning& tuning, uint64_t uncommitted_size,
                               uint32_t worker_count, uint64_t recent_size) {
  BatchLimits limits = tuning.background_batch;
  const uint64_t size = std::bit_floor(std::min(uncommitted_size, tuning.max_reclaim_batch_size));
  limits.data_size = std::max(limits.data_size, 2 * size / std::max(worker_count, 2U));
  if (tuning.has_seeks) {
    limits.data_size = std::max(
        limits.data_size, std::bit_floor(std::min(recent_size, tuning.max_reclaim_batch_size)));
  }
  return limits;
}

}  // namespace spindown::manager

#include "manager/host_context.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace spindown::manager {
namespace {

constexpr double kRelogBytesPerSecond = 2 * kMiB;
constexpr Duration kLimitedBatchInterval = 5ms;

// Without a seek to amortize, reading more than a client asked for only costs CPU time.
bool HasRotatingDisks(const Config& config) { return config.disk.profile != "passthrough"; }

uint64_t GetCacheBlockSize(const Config& config) {
  if (!HasRotatingDisks(config)) return 4 * kKiB;
  return std::bit_floor(std::min(config.manager.cache_block_size, config.disk.extent_size));
}

double GetMaxReclaimRate(const Config& config) {
  return config.manager.max_reclaim_mib_per_second * kMiB;
}

uint64_t GetBackgroundBatchSize(const Config& config) {
  const uint64_t size = HasRotatingDisks(config) ? 512 * kKiB : 8 * kMiB;
  const double limited_size = GetMaxReclaimRate(config) * ToSeconds(kLimitedBatchInterval);
  return limited_size > 0 ? std::clamp(std::bit_floor<uint64_t>(limited_size), 64 * kKiB, size)
                          : size;
}

}  // namespace

HostContext::HostContext(ManagerHostOptions options)
    : ManagerHostOptions(std::move(options)),
      cluster(runtime),
      read_ahead_size(HasRotatingDisks(config) ? config.manager.read_ahead_size : 0),
      background_batch_size(GetBackgroundBatchSize(config)),
      cache(GetCacheBlockSize(config)),
      memory(cache, config.node.cache_size, config.manager.write_buffer_fraction),
      relog_rate(runtime.model_clock, kRelogBytesPerSecond),
      reclaim_rate(runtime.clock, GetMaxReclaimRate(config)) {}

}  // namespace spindown::manager

#include "manager/host_context.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace spindown::manager {
namespace {

// Without a seek to amortize, reading more than a client asked for only costs CPU time.
bool HasRotatingDisks(const Config& config) { return config.disk.profile != "passthrough"; }

uint64_t GetCacheBlockSize(const Config& config) {
  if (!HasRotatingDisks(config)) return 4 * kKiB;
  return std::bit_floor(std::min(config.manager.cache_block_size, config.disk.extent_size));
}

}  // namespace

HostContext::HostContext(ManagerHostOptions options)
    : ManagerHostOptions(std::move(options)),
      cluster(runtime),
      read_ahead_size(HasRotatingDisks(config) ? config.manager.read_ahead_size : 0),
      background_batch_size(HasRotatingDisks(config) ? 512 * kKiB : 8 * kMiB),
      cache(GetCacheBlockSize(config)),
      memory(cache, config.node.cache_size, config.manager.write_buffer_fraction) {}

}  // namespace spindown::manager

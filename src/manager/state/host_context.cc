#include "manager/state/host_context.h"

#include <utility>

namespace spindown::manager {
namespace {

constexpr double kRelogBytesPerSecond = 2 * kMiB;

}  // namespace

HostContext::HostContext(ManagerHostOptions options)
    : ManagerHostOptions(std::move(options)),
      cluster(runtime),
      tuning(SelectIoTuning(config)),
      cache(tuning.cache_block_size),
      cache_filler(cache, runtime.clock, tuning.slow_insertion_time),
      memory(cache, config.node.cache_size, config.manager.write_buffer_fraction),
      relog_rate(runtime.model_clock, kRelogBytesPerSecond),
      reclaim_rate(runtime.clock, config.manager.max_reclaim_mib_per_second * kMiB) {}

}  // namespace spindown::manager

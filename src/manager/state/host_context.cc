#include "manager/state/host_context.h"

#include <utility>

namespace spindown::manager {
namespace {

constexpr double kRelogBytesPerSecond = 2 * kMiB;

}  // namespace

HostContext::HostContext(ManagerHostOptions options)
    : ManagerHostOptions(std::move(options)),
      cluster(runtime),
      tuning(SelectIoTuning(config, break_even_size)),
      cache(runtime.memory, tuning.cache_block_size),
      memory(runtime.memory, cache, config.node.cache_size, config.manager.write_buffer_fraction),
      relog_rate(runtime.model_clock, kRelogBytesPerSecond),
      reclaim_rate(runtime.clock, config.manager.max_reclaim_mib_per_second * kMiB) {
  for (size_t bit_width = 0; bit_width < disk_tunings_.size(); ++bit_width) {
    disk_tunings_[bit_width] = SelectIoTuning(config, (uint64_t{1} << bit_width) / 2);
  }
}

}  // namespace spindown::manager

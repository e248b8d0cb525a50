#include "manager/state/host_context.h"

#include <utility>

#include "device/disk_profile.h"

namespace spindown::manager {
namespace {

constexpr double kRelogBytesPerSecond = 2 * kMiB;

}  // namespace

HostContext::HostContext(ManagerHostOptions options)
    : ManagerHostOptions(std::move(options)),
      cluster(runtime),
      tuning(SelectIoTuning(config, ResolveDiskProfile(config.disk).DescribeDevice().access.GetBreakEvenSize())),
      cache(tuning.cache_block_size),
      memory(cache, config.node.cache_size, config.manager.write_buffer_fraction),
      relog_rate(runtime.model_clock, kRelogBytesPerSecond),
      reclaim_rate(runtime.clock, config.manager.max_reclaim_mib_per_second * kMiB) {}

}  // namespace spindown::manager

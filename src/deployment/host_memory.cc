#include "deployment/host_memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/config/node_config.h"

namespace spindown {
namespace {

constexpr uint64_t kMinCacheSize = 256 * kMiB;
constexpr uint64_t kCacheMemoryDivisor = 4;

}  // namespace

uint64_t GetHostMemorySize() {
  uint64_t size = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  for (const char* path :
       {"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}) {
    if (uint64_t limit = 0; std::ifstream(path) >> limit) size = std::min(size, limit);
  }
  return size;
}

uint64_t SelectSharedCacheSize(uint64_t memory_size, uint32_t node_count) {
  return std::clamp(AlignDown(memory_size / kCacheMemoryDivisor / node_count, kMinCacheSize),
                    kMinCacheSize, NodeConfig().cache_size);
}

}  // namespace spindown

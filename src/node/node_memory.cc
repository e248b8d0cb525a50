#include "node/node_memory.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "extent_store/home_geometry.h"

namespace spindown {

void ConfigureMemory(const NodeOptions& options) {
  uint64_t checksum_size = 0;
  for (uint32_t index = 0; index < options.disks.GetDiskCount(); ++index) {
    const VersionedDevice& region = options.disks.GetDisk(index).GetHomeRegion();
    checksum_size += HomeGeometry(region.GetSize(), region.GetFormat2Size()).GetTableMemorySize();
  }
  MemoryBudget& memory = options.runtime.memory;
  memory.SetTotalSize(options.config.node.memory_size, checksum_size);
  if (memory.checksum_fraction() == 1) return;
  spdlog::warn(
      "the checksums of the disks need {} MiB, more than half of node.memory_size={}, so some "
      "reads will take two accesses",
      checksum_size / kMiB, FormatSize(memory.total_size()));
}

}  // namespace spindown

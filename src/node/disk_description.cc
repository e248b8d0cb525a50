#include "node/disk_description.h"

#include <algorithm>

#include "extent_store/extent_store.h"

namespace spindown {
namespace {

uint64_t GetMinHomeCapacity(const DiskArray& disks, uint64_t extent_size, bool has_format2_size) {
  uint64_t capacity = UINT64_MAX;
  for (uint32_t index = 0; index < disks.GetDiskCount(); ++index) {
    if (disks.GetDisk(index).GetInfo().is_log_device()) continue;
    const DiskLayout& layout = disks.GetDisk(index).GetLayout();
    std::optional<uint64_t> format2_size;
    if (has_format2_size) format2_size = layout.GetNominalSize(RegionKind::kHomes);
    const uint64_t region_size = layout.GetRegion(RegionKind::kHomes, has_format2_size).GetSize();
    capacity = std::min(capacity, GetHomeCapacity(region_size, format2_size, extent_size));
  }
  return capacity;
}

}  // namespace

void DescribeDisks(DiskArray& disks, uint64_t extent_size, NodeRecord& record) {
  const uint64_t new_capacity = GetMinHomeCapacity(disks, extent_size, false);
  const bool was_format2 =
      record.home_capacity == 0
          ? disks.owner().has_format2_size
          : record.home_capacity > new_capacity &&
                record.home_capacity == GetMinHomeCapacity(disks, extent_size, true);
  const bool has_format2_size = was_format2 || new_capacity == 0;
  disks.SetFormat2Size(has_format2_size);
  record.home_capacity = GetMinHomeCapacity(disks, extent_size, has_format2_size);
  record.log_capacity = disks.GetDisk(0).GetLayout().GetNominalSize(RegionKind::kLog);
  record.devices.clear();
  for (uint32_t index = 0; index < disks.GetDiskCount(); ++index) {
    record.devices.push_back(disks.GetDisk(index).GetInfo());
  }
}

}  // namespace spindown

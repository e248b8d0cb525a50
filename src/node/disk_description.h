#pragma once

#include "device/disk.h"
#include "metadata/schema.h"

namespace spindown {

// Sets the capacities and the devices of `record`, and DiskOwner::has_format2_size. That follows
// the capacities of the previous boot in `record`, and keeps its value if there are none. Disks
// that are too small for their metadata and one extent always get that size.
void DescribeDisks(DiskArray& disks, uint64_t extent_size, NodeRecord& record);

}  // namespace spindown

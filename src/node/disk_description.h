#pragma once

#include "device/disk.h"
#include "metadata/schema.h"

namespace spindown {

// Sets the capacities and the devices of `record`, which holds those of the previous boot. If they
// are those of disk format 2, an empty disk of `disks` will get that size too.
void DescribeDisks(DiskArray& disks, uint64_t extent_size, NodeRecord& record);

}  // namespace spindown

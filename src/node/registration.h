#pragma once

#include <cstdint>
#include <vector>

#include "metadata/records.h"
#include "metadata/schema.h"
#include "node/node.h"

namespace spindown {

struct Registration {
  NodeId node = 0;
  BootId boot_id = 0;
  // Read after the boot ID was incremented, so it includes every epoch that fenced an earlier boot.
  std::vector<Stored<EpochPageRecord>> epoch_pages;
};

// Creates the NodeRecord or increments its boot ID, and binds the data directory and the disks to
// it. Retries for as long as the metadata store is unavailable. A failure means that the node must
// not run.
Task<Result<Registration>> RegisterNode(const NodeOptions& options);

// Sets the NodeRecord to kOff if it is kDraining at `revision`. Returns whether it is kOff for this
// boot. Retries until the outcome is known.
Task<bool> SwapToPoweredOff(const NodeOptions& options, NodeId node, BootId boot_id,
                            Revision revision, std::vector<DiskReport> disks);

}  // namespace spindown

#pragma once

#include <vector>

#include "policy/placement/layout_draft.h"

namespace spindown {

struct TierAssignment {
  std::vector<uint32_t> disk_indexes;           // By run.
  std::vector<std::optional<Tier>> disk_tiers;  // By disk. Unset for one that is left empty.
  bool has_added_server = false;  // Beyond those that the sizes and loads of the tiers need.
};

// Packs the runs of each tier into the fewest disks that can carry their load, and those into the
// fewest servers: the hot tier starts in the core. A tier takes the disks that already have the
// most of it, and a run moves only if it is in the way. A run that the racks keep off the disks of
// its tier joins a hotter one, or takes a further server. Returns the layouts of both choices that
// fit once all moves have ended, each with and without the tiers that differ only in their servers.
std::vector<TierAssignment> ListTierAssignments(const ClusterModel& model,
                                                const LayoutDraft& draft);

}  // namespace spindown

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "metadata/id_ranges.h"

namespace spindown {

struct RackMembers {
  std::string rack;
  IdRanges ids;
};

// Only in journals, under the key MakeKey<KnownNodesRecord>(""). Unlike a CheckpointRecord, it does
// not wait for a new position. Its revision is local to one journal, so a restore reads every copy.
struct KnownNodesRecord {
  static constexpr std::string_view kKeyPrefix = "known-nodes";

  IdRanges ids;  // Each node that the journal's node has seen as a member of the cluster.
  std::vector<RackMembers> racks;  // The label that each of them had then, if any.
};

}  // namespace spindown

#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

struct SlowUnit {
  NodeId node = 0;
  std::optional<uint32_t> disk_index;  // Unset for the whole node.
  Duration hold_time{};                // Model time.
};

// Written only by the leader: the nodes and disks that it avoids. They affect no promise.
struct SlowUnitsRecord {
  static constexpr std::string_view kKeyPrefix = "slow-units";

  std::vector<SlowUnit> units;
};

}  // namespace spindown

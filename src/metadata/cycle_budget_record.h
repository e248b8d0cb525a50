#pragma once

#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

// Keyed by node ID and written only by the leader: the start/stop budget of a server's disks.
struct CycleBudgetRecord {
  static constexpr std::string_view kKeyPrefix = "cycle-budgets/";

  NodeId id = 0;
  WallTime time;                // On the model clock.
  Duration age{};               // For which the budget had accrued at `time`.
  BootId boot_id = 0;           // The last boot that `credits` includes.
  std::vector<double> credits;  // For each disk: the cycles that it could still make at `time`.
};

}  // namespace spindown

#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/identifiers.h"

namespace spindown {

struct LogGroupRecord {
  std::vector<DiskId> disks;
  std::optional<DiskId> stripe_disk;
  bool operator==(const LogGroupRecord&) const = default;
};

// What the StallBudget has earned and spent.
struct StallCredit {
  double violation_credit = 0;
  double earned_credit = 0;
  uint32_t met_window_count = 0;
  bool operator==(const StallCredit&) const = default;
};

// Written only by the leader: the roles that the policy has given to nodes and disks. The next
// leader starts from them, so that it moves no manager and no stream. They affect no promise.
struct RolesRecord {
  static constexpr std::string_view kKeyPrefix = "roles";

  std::vector<NodeId> core_nodes;
  std::vector<NodeId> log_hosts;
  std::vector<LogGroupRecord> log_groups;
  std::optional<StallCredit> stall_credit;
  bool operator==(const RolesRecord&) const = default;
};

}  // namespace spindown

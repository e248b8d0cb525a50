#include "controller/power/bmc_identity.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

namespace spindown {
namespace {

bool AreUrlsEqual(const std::string& left, const std::string& right) {
  return absl::EqualsIgnoreCase(absl::StripSuffix(left, "/"), absl::StripSuffix(right, "/"));
}

// A record of release 0.1.0 has no UUID until its node has booted. Until then, only a server that
// is off, or whose boot this leader has commanded, can be assumed to run nothing else.
bool IsAwaitingBoot(const NodeEntry& node, const BmcReading& reading) {
  return !node.is_running() &&
         (reading.power_state == BmcPowerState::kOff ||
          (node.lifecycle.pending_boot() && node.lifecycle.pending_boot()->is_commanded));
}

}  // namespace

Result<> CheckBmcIdentity(const ClusterState& cluster, const NodeEntry& node,
                          const BmcReading& reading) {
  const NodeRecord& record = node.record();
  const std::string& uuid = reading.system_uuid;
  const bool is_confirmed = !uuid.empty() && uuid == record.system_uuid;
  if (!uuid.empty() && !is_confirmed) {
    if (!record.system_uuid.empty()) {
      return MakeError(ErrorCode::kConflict,
                       "--bmc-url {} is system {}, but the node runs on system {}", record.bmc_url,
                       uuid, record.system_uuid);
    }
    if (!IsAwaitingBoot(node, reading)) {
      return MakeError(ErrorCode::kConflict,
                       "--bmc-url {} cannot be verified; start the node with --system-uuid",
                       record.bmc_url);
    }
  }
  // Otherwise a round of polls would take time in proportion to the square of the node count.
  if (node.reading && node.reading->system_uuid == uuid &&
      node.identity_change_count == cluster.identity_change_count()) {
    return {};
  }
  for (const auto& [id, other] : cluster.observation().nodes) {
    if (id == node.id() || other.record.is_removed) continue;
    if ((!uuid.empty() && other.record.system_uuid == uuid) ||
        (!is_confirmed && AreUrlsEqual(other.record.bmc_url, record.bmc_url))) {
      return MakeError(ErrorCode::kConflict, "--bmc-url {} is also the system of node {}",
                       record.bmc_url, FormatNodeName(id));
    }
  }
  return {};
}

}  // namespace spindown

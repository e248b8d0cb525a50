#include "controller/power/emergency_power_off.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRetryDelay = 2s;
// The time that a node has to commit kOff.
constexpr Duration kPowerOffTimeout = 2s;
// What a forced power-off leaves before the deadline.
constexpr Duration kForceOffMargin = 5s;

}  // namespace

void EmergencyPowerOff::StartRequests(TimePoint deadline) {
  force_time_ = std::min(force_time_, std::max(deadline - kForceOffMargin,
                                               start_time_ + environment_.GetShutdownTimeout()));
  tasks_.CancelAll();
  for (auto& [id, node] : cluster_.nodes()) tasks_.Spawn(PowerOffServer(node));
}

bool EmergencyPowerOff::DetectPowerReturn() {
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_in_maintenance || node.record().is_removed) {
      unpowered_nodes_.erase(id);
    } else if (meter_.IsConfirmedOff(node)) {
      unpowered_nodes_.insert(id);
    } else if (unpowered_nodes_.contains(id) &&
               (node.power_state() == NodePowerState::kOn ||
                (node.reading && node.reading->power_state != BmcPowerState::kOff))) {
      return true;
    }
  }
  return false;
}

std::optional<ResetType> EmergencyPowerOff::SelectReset(const NodeEntry& node) const {
  if (!cluster_.IsPowered(node) || !node.observation.has_power_control() ||
      unpowered_nodes_.contains(node.id()) || node.GetBmcPowerState() == BmcPowerState::kOff) {
    return std::nullopt;
  }
  const TimePoint now = environment_.GetTime();
  // A firmware update may be running during a maintenance.
  if (now >= force_time_ && !node.record().is_in_maintenance) return ResetType::kForceOff;
  // A node cannot commit kOff while the metadata store is unreachable.
  const bool may_commit_off = store_.IsTermConfirmed() && now < start_time_ + kPowerOffTimeout;
  if (may_commit_off || node.lifecycle.is_shutdown_pending() ||
      node.GetBmcPowerState() == BmcPowerState::kPoweringOff) {
    return std::nullopt;
  }
  return ResetType::kGracefulShutdown;
}

Task<> EmergencyPowerOff::PowerOffServer(NodeEntry& node) {
  std::set<std::pair<BootId, ResetType>> accepted_resets;
  for (;; co_await environment_.clock().SleepFor(kPollInterval)) {
    const std::optional<ResetType> type = SelectReset(node);
    const BootId boot_id = node.record().boot_id;
    if (!type || accepted_resets.contains({boot_id, *type})) continue;
    const auto check_state = [&]() -> Result<> {
      if (SelectReset(node)) return {};
      return MakeError(ErrorCode::kConflict, "its power state has changed");
    };
    const Result<> sent = co_await meter_.ResetServer(node, *type, {.check_state = check_state});
    if (sent) {
      accepted_resets.emplace(boot_id, *type);
      continue;
    }
    spdlog::warn("cannot shut down {}: {}", FormatNodeName(node.id()), sent.error().message);
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

}  // namespace spindown

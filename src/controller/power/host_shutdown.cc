#include "controller/power/host_shutdown.h"

#include <algorithm>

#include "rpc/connection_refusal.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryDelay = 3s;
// Lets a shed take under two minutes although a host hangs in its shutdown.
constexpr Duration kHardCapShutdownTimeout = 90s;

}  // namespace

void HostShutdown::ApplyPlan() {
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.lifecycle.is_shutdown_pending() && node.has_standard_bmc() &&
        !node.record().is_removed && active_nodes_.insert(id).second) {
      tasks_.Spawn(ShutDownHost(node));
    }
  }
}

Task<> HostShutdown::ShutDownHost(NodeEntry& node) {
  const TimePoint start_time = node.lifecycle.state_change_time();
  const auto is_pending = [&] {
    return node.lifecycle.is_shutdown_pending() && node.lifecycle.state_change_time() == start_time;
  };
  const Duration timeout = environment_.GetShutdownTimeout() + kMaxBmcStateDelay;
  const auto delays_hard_cap = [&] {
    const std::optional<PowerCap>& cap = cluster_.observation().cap;
    return cap && !cap->is_soft && !node.record().is_in_maintenance &&
           node.reading_time - start_time >=
               std::max(kHardCapShutdownTimeout, environment_.GetShutdownTimeout()) &&
           meter_.WouldExceedCap(node);
  };
  Result<> sent;
  for (const ResetType type : {ResetType::kGracefulShutdown, ResetType::kForceOff}) {
    TimePoint deadline = environment_.GetTime() + timeout;
    bool is_accepted = false;
    // Only a reading from after the deadline shows that the command had no effect.
    while (is_pending() && node.reading && node.reading_time < deadline) {
      if (type == ResetType::kGracefulShutdown && is_accepted && delays_hard_cap()) break;
      co_await environment_.clock().SleepFor(kPollInterval);
      if (is_accepted || !is_pending()) continue;
      sent = co_await SendCommand(node, type);
      if (HasError(sent, ErrorCode::kInvalidArgument)) break;
      is_accepted = sent.has_value();
      if (is_accepted) deadline = environment_.GetTime() + timeout;
      co_await environment_.clock().SleepFor(kRetryDelay);
    }
  }
  if (is_pending()) {
    node.lifecycle.AbandonShutdown();
    events_.RecordEvent("shutdown_failed", FormatNodeName(node.id()),
                        sent ? "the server stays powered" : sent.error().message);
  }
  active_nodes_.erase(node.id());
}

// The server may have been powered on again between two readings.
Task<bool> HostShutdown::HasNodeExited(const NodeEntry& node, ResetType type) {
  const Result<EmptyResponse> response = co_await prober_.RequestHeartbeat(node);
  if (!response && IsConnectionRefused(response.error())) co_return true;
  if (response || type != ResetType::kForceOff || node.record().is_in_maintenance) co_return false;
  // A host can hang after it has stopped its network. A new boot registers before it serves.
  const Result<> refreshed = co_await cluster_.RefreshNode(node.id());
  co_return refreshed.has_value() && node.record().power_state == NodePowerState::kOff;
}

Task<Result<>> HostShutdown::SendCommand(NodeEntry& node, ResetType type) {
  const bool has_exited = co_await HasNodeExited(node, type);
  const auto check_state = [&]() -> Result<> {
    if (has_exited && node.lifecycle.is_shutdown_pending()) return {};
    return MakeError(ErrorCode::kConflict, "a node process may run on the server");
  };
  if (Result<> checked = check_state(); !checked) co_return checked;
  co_return co_await meter_.ResetServer(
      node, type,
      {.check_state = check_state,
       .is_process_lost = [&] { return HasNodeExited(node, type); },
       .probe_time = environment_.GetTime()});
}

}  // namespace spindown

#include "controller/failure_detector.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "controller/directive_publisher.h"

namespace spindown {
namespace {

// Time for the first node to notice an election and find the new leader.
constexpr Duration kElectionGracePeriod = 1s;
constexpr Duration kFirstReportPollInterval = 20ms;
// Bounds the wait for the first reports while nodes keep joining.
constexpr Duration kMaxFirstReportWait = 30s;

}  // namespace

Task<> FailureDetector::Start() {
  co_await WaitForFirstReports();
  for (auto& [id, node] : context_.cluster.nodes()) {
    if (node.is_running() && node.heartbeat_boot_id == 0) {
      tasks_.Spawn(ConfirmFailure(node, "no heartbeat since the election"));
    }
  }
  tasks_.Spawn(MonitorHeartbeats());
}

// Each node that reports extends the wait, so that a starting cluster is planned as a whole.
Task<> FailureDetector::WaitForFirstReports() {
  const auto& nodes = context_.cluster.nodes();
  for (const auto& [id, node] : nodes) {
    if (node.is_running()) RequestHeartbeat(context_, node);
  }
  const auto count_missing_reports = [&] {
    return std::ranges::count_if(nodes, [](const auto& entry) {
      return entry.second.is_running() && !entry.second.report_time;
    });
  };
  const Duration timeout = context_.config.controller.failure_timeout;
  TimePoint deadline = context_.GetTime() + timeout + kElectionGracePeriod;
  const TimePoint final_deadline = deadline + kMaxFirstReportWait;
  for (auto count = count_missing_reports(); count > 0 && context_.GetTime() < deadline;) {
    co_await context_.runtime.clock.SleepFor(kFirstReportPollInterval);
    const auto previous_count = std::exchange(count, count_missing_reports());
    if (count != previous_count) deadline = std::min(final_deadline, context_.GetTime() + timeout);
  }
}

Task<> FailureDetector::MonitorHeartbeats() {
  const Duration timeout = context_.config.controller.failure_timeout;
  const Duration overdue_time = context_.config.node.heartbeat_interval * 3 / 2;
  const Duration interval = timeout / 7;
  for (TimePoint listening_since;;) {
    const TimePoint wake_time = context_.GetTime() + interval;
    co_await context_.runtime.clock.SleepUntil(wake_time);
    const TimePoint now = context_.GetTime();
    if (now - wake_time > 2 * interval) {
      // This process was paused, so the silence is no evidence about the nodes.
      context_.runtime.probes.RecordHit("controller.own_pause_detected");
      listening_since = now;
    }
    for (auto& [id, node] : context_.cluster.nodes()) {
      if (!node.is_running()) continue;
      const Duration silence = now - std::max(node.heartbeat_time, listening_since);
      if (silence >= timeout) {
        tasks_.Spawn(ConfirmFailure(node, "no heartbeat within controller.failure_timeout_ms"));
      } else if (silence >= overdue_time) {
        tasks_.Spawn(ProbeNode(node));
      }
    }
  }
}

Task<> FailureDetector::ProbeNode(NodeEntry& node) {
  if (!probed_nodes_.insert(node.id()).second) co_return;
  const TimePoint heartbeat_time = node.heartbeat_time;
  const Result<EmptyResponse> response = co_await RequestHeartbeat(context_, node);
  probed_nodes_.erase(node.id());
  if (HasError(response, ErrorCode::kUnavailable) && node.heartbeat_time == heartbeat_time) {
    co_await ConfirmFailure(node, "the node process refuses connections");
  }
}

Task<> FailureDetector::ConfirmFailure(NodeEntry& node, const char* reason) {
  if (!confirming_nodes_.insert(node.id()).second) co_return;
  const TimePoint heartbeat_time = node.heartbeat_time;
  if (node.power_state() == NodePowerState::kDraining) {
    // It may have powered itself off. If its record is unreadable, it counts as failed.
    std::ignore = co_await context_.cluster.RefreshNode(node.id());
  }
  confirming_nodes_.erase(node.id());
  if (!node.is_running() || node.heartbeat_time != heartbeat_time) co_return;
  context_.runtime.probes.RecordHit("controller.node_failed");
  context_.cluster.SetNodeState(node, NodePowerState::kFailed, reason);
}

}  // namespace spindown

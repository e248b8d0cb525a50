#include "controller/membership/failure_detector.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace spindown {
namespace {

// Time for the first node of a starting cluster to find the leader.
constexpr Duration kElectionGracePeriod = 1s;
constexpr Duration kFirstReportPollInterval = 20ms;
// Bounds the wait for the first reports while nodes keep joining.
constexpr Duration kMaxFirstReportWait = 30s;
constexpr Duration kBootGapTimeout = 6s;

}  // namespace

Task<> FailureDetector::Start(std::function<bool()> should_wait_for_boots) {
  co_await WaitForFirstReports(std::move(should_wait_for_boots));
  for (auto& [id, node] : cluster_.nodes()) {
    if (node.is_running() && node.lifecycle.heartbeat_boot_id() == 0) {
      tasks_.Spawn(ConfirmFailure(node, "no heartbeat since the election"));
    }
  }
  tasks_.Spawn(MonitorHeartbeats());
}

// Each node that reports extends the wait, so that a starting cluster is planned as a whole. If
// most nodes answer at once, the cluster is not starting, and the wait for the others is short:
// one of them may have failed together with the previous leader.
Task<> FailureDetector::WaitForFirstReports(std::function<bool()> should_wait_for_boots) {
  const auto& nodes = cluster_.nodes();
  const Duration timeout = environment_.config().controller.failure_timeout;
  TermAnnouncement announcement;
  TaskScope calls;
  size_t running_count = 0;
  for (const auto& [id, node] : nodes) {
    if (!node.is_running()) continue;
    ++running_count;
    calls.Spawn(AnnounceTerm(node, announcement));
  }
  const auto is_missing = [](const auto& entry) {
    return entry.second.is_running() && !entry.second.lifecycle.report_time();
  };
  const auto is_expected = [&](const auto& entry) {
    return is_missing(entry) && !announcement.silent_nodes.contains(entry.first);
  };
  TimePoint deadline = environment_.GetTime() + timeout + kElectionGracePeriod;
  const TimePoint final_deadline = deadline + kMaxFirstReportWait;
  for (auto count = std::ranges::count_if(nodes, is_missing); count > 0;) {
    co_await environment_.clock().SleepFor(kFirstReportPollInterval);
    const TimePoint now = environment_.GetTime();
    const auto previous_count = std::exchange(count, std::ranges::count_if(nodes, is_missing));
    if (count != previous_count) deadline = std::min(final_deadline, now + timeout);
    if (should_wait_for_boots() && now < std::min(final_deadline, deadline + kBootGapTimeout)) {
      continue;
    }
    const bool have_answers_ended = 2 * announcement.silent_nodes.size() < running_count &&
                                    now >= announcement.last_answer_time + (timeout / 4);
    if (now >= deadline || (have_answers_ended && std::ranges::none_of(nodes, is_expected))) break;
  }
}

Task<> FailureDetector::AnnounceTerm(const NodeEntry& node, TermAnnouncement& announcement) {
  announcement.silent_nodes.insert(node.id());
  if (!co_await prober_.RequestHeartbeat(node)) co_return;
  announcement.silent_nodes.erase(node.id());
  announcement.last_answer_time = environment_.GetTime();
}

Task<> FailureDetector::MonitorHeartbeats() {
  const Duration timeout = environment_.config().controller.failure_timeout;
  const Duration overdue_time = environment_.config().node.heartbeat_interval * 3 / 2;
  const Duration interval = timeout / 7;
  for (TimePoint listening_since;;) {
    const TimePoint wake_time = environment_.GetTime() + interval;
    co_await environment_.clock().SleepUntil(wake_time);
    const TimePoint now = environment_.GetTime();
    if (now - wake_time > 2 * interval) {
      // This process was paused, so the silence is no evidence about the nodes.
      environment_.probes().RecordHit("controller.own_pause_detected");
      listening_since = now;
    }
    for (auto& [id, node] : cluster_.nodes()) {
      if (!node.is_running()) continue;
      const Duration silence = now - std::max(node.lifecycle.heartbeat_time(), listening_since);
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
  const TimePoint heartbeat_time = node.lifecycle.heartbeat_time();
  const Result<EmptyResponse> response = co_await prober_.RequestHeartbeat(node);
  probed_nodes_.erase(node.id());
  if (HasError(response, ErrorCode::kUnavailable) &&
      node.lifecycle.heartbeat_time() == heartbeat_time) {
    co_await ConfirmFailure(node, "the node process refuses connections", /*is_timeout=*/false);
  }
}

Task<> FailureDetector::ConfirmFailure(NodeEntry& node, const char* reason, bool is_timeout) {
  if (!confirming_nodes_.insert(node.id()).second) co_return;
  const TimePoint heartbeat_time = node.lifecycle.heartbeat_time();
  if (node.power_state() == NodePowerState::kDraining) {
    // It may have powered itself off. If its record is unreadable, it counts as failed.
    std::ignore = co_await cluster_.RefreshNode(node.id());
  }
  confirming_nodes_.erase(node.id());
  if (!node.is_running() || node.lifecycle.heartbeat_time() != heartbeat_time) co_return;
  environment_.probes().RecordHit("controller.node_failed");
  node.lifecycle.MarkFailed(reason, is_timeout);
}

}  // namespace spindown

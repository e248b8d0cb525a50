#include "controller/membership/failure_detector.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

namespace spindown {
namespace {

// Time for the first node of a starting cluster to find the leader.
constexpr Duration kElectionGracePeriod = 1s;
constexpr Duration kFirstReportPollInterval = 20ms;
// Bounds the wait for the first reports while nodes keep joining.
constexpr Duration kMaxFirstReportWait = 30s;
constexpr Duration kBootGapTimeout = 6s;
// The failure timeout grows by this multiple of the lateness, up to kMaxTimeoutFactor times itself.
constexpr int kLatenessFactor = 4;
constexpr int kMaxTimeoutFactor = 4;

Duration GetOverdueTime(const Config& config) { return config.node.heartbeat_interval * 3 / 2; }

// Returns the highest of the lowest 1 / `divisor` of `values`.
Duration GetLowerQuantile(std::vector<Duration> values, size_t divisor) {
  if (values.empty()) return {};
  const auto quantile = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / divisor);
  std::ranges::nth_element(values, quantile);
  return *quantile;
}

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
    // Until the node has an acknowledgement, it would answer with all its volumes again.
    if (node.lifecycle.report_time()) {
      announcement.last_answer_time = environment_.GetTime();
    } else {
      calls.Spawn(AnnounceTerm(node, announcement));
    }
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
  const Duration overdue_time = GetOverdueTime(environment_.config());
  const Duration interval = environment_.config().controller.failure_timeout / 7;
  TimePoint listening_since;
  for (TimePoint wake_time = environment_.GetTime() + interval;;) {
    co_await environment_.clock().SleepUntil(wake_time);
    const TimePoint now = environment_.GetTime();
    const Duration wake_delay = now - std::exchange(wake_time, now + interval);
    if (wake_delay > 2 * interval) {
      // This process was paused, so the silence is no evidence about the nodes.
      environment_.probes().RecordHit("controller.own_pause_detected");
      listening_since = now;
    }
    UpdateLateness(listening_since);
    for (auto& [id, node] : cluster_.nodes()) {
      if (!node.is_running()) continue;
      const Duration silence = now - std::max(node.lifecycle.heartbeat_time(), listening_since);
      const Duration remaining_time = GetFailureTimeout(id) - silence;
      if (remaining_time <= 0s) {
        tasks_.Spawn(ConfirmFailure(node, "no heartbeat within controller.failure_timeout_ms"));
      } else if (silence >= overdue_time) {
        tasks_.Spawn(ProbeNode(node));
        // Nodes that fall silent together still share a few checks.
        wake_time = std::min(wake_time, now + std::max(remaining_time, interval / 4));
      }
    }
  }
}

void FailureDetector::UpdateLateness(TimePoint listening_since) {
  const Config& config = environment_.config();
  const TimePoint now = environment_.GetTime();
  std::vector<Duration> current_values;
  std::vector<Duration> recent_values;
  for (const auto& [id, node] : cluster_.nodes()) {
    HeartbeatTiming& timing = timings_[id];
    const TimePoint heartbeat_time = node.lifecycle.heartbeat_time();
    const BootId boot_id = node.lifecycle.heartbeat_boot_id();
    if (timing.boot_id != boot_id) timing = {.boot_id = boot_id};
    // A silence that no timeout would have covered was an outage.
    if (std::exchange(timing.heartbeat_time, heartbeat_time) != heartbeat_time &&
        timing.lateness < (kMaxTimeoutFactor - 1) * config.controller.failure_timeout) {
      timing.recent_lateness.AddSample(now, timing.lateness);
    }
    const Duration silence = now - std::max(heartbeat_time, listening_since);
    timing.lateness =
        silence >= GetOverdueTime(config) ? silence - config.node.heartbeat_interval : Duration();
    if (!node.is_running()) continue;
    current_values.push_back(timing.lateness);
    recent_values.push_back(timing.recent_lateness.GetMaximum(now));
  }
  common_lateness_ = GetLowerQuantile(std::move(recent_values), 2);
  // If no node responds, the IsolationDetector suspends the failovers.
  if (current_values.empty() ||
      std::ranges::min(current_values) >= config.node.heartbeat_interval) {
    return;
  }
  // The nodes of a lost rack are late together too, and can be more than half of those that run.
  common_lateness_ = std::max(common_lateness_, GetLowerQuantile(std::move(current_values), 4));
}

Duration FailureDetector::GetFailureTimeout(NodeId node) const {
  const Duration timeout = environment_.config().controller.failure_timeout;
  Duration lateness = common_lateness_;
  if (const auto timing = timings_.find(node); timing != timings_.end()) {
    lateness =
        std::max(lateness, timing->second.recent_lateness.GetMaximum(environment_.GetTime()));
  }
  return std::min(timeout + (kLatenessFactor * lateness), kMaxTimeoutFactor * timeout);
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

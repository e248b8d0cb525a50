#include "controller/membership/isolation_detector.h"

#include <utility>

namespace spindown {
namespace {

// Of the wait for the next returning node, and for all of them. The first exceeds a reconnection.
constexpr Duration kReturnGapTimeout = 3s;
constexpr Duration kReturnTimeout = 30s;
// After this time the policy may boot servers that the leader can still reach.
constexpr Duration kMaxPlanAge = 5min;

}  // namespace

void IsolationDetector::Update() {
  const TimePoint now = environment_.GetTime();
  const Duration overdue_time = 2 * environment_.config().node.heartbeat_interval;
  size_t responsive_count = 0;
  size_t silent_count = 0;
  bool has_timeout = false;
  for (const auto& [id, node] : cluster_.nodes()) {
    has_timeout |= node.lifecycle.IsSilent();
    if (node.is_running() && now - node.lifecycle.heartbeat_time() < overdue_time) {
      ++responsive_count;
    } else if (node.is_running() || node.lifecycle.IsSilent()) {
      ++silent_count;
    }
  }
  // Some nodes can be cut off together with the leader. The quorum of the store is then elsewhere.
  const bool is_cut_off =
      has_timeout &&
      (responsive_count == 0 || (responsive_count < silent_count && !store_.IsTermConfirmed()));
  if (std::exchange(silent_count_, silent_count) > silent_count) last_progress_time_ = now;
  if (is_cut_off) {
    last_isolated_time_ = last_progress_time_ = now;
    if (start_time_) return;
    start_time_ = now;
    environment_.probes().RecordHit("controller.isolated");
    events_.RecordEvent(
        "leader_isolated", kClusterSubject,
        fmt::format("{} nodes are silent at once; failovers are suspended", silent_count));
  } else if (start_time_ && (silent_count == 0 || now - last_progress_time_ >= kReturnGapTimeout ||
                             now - last_isolated_time_ >= kReturnTimeout)) {
    start_time_.reset();
    events_.RecordEvent("leader_isolation_ended", kClusterSubject,
                        fmt::format("{} nodes respond", responsive_count));
  }
}

bool IsolationDetector::ShouldKeepPlan() const {
  return start_time_ && environment_.GetTime() - *start_time_ < kMaxPlanAge;
}

}  // namespace spindown

#include "node/heartbeat_sender.h"

#include <algorithm>

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr Duration kMinHeartbeatSpacing = 20ms;
constexpr Duration kMinCallTimeout = 500ms;

}  // namespace

Task<> HeartbeatSender::SendHeartbeats() {
  Clock& clock = options_.runtime.clock;
  TaskScope leader_lookup;
  bool has_report_timed_out = false;
  for (;;) {
    const TimePoint start_time = clock.GetTime();
    Result<HeartbeatResponse> response = std::unexpected(Error{});
    const uint64_t called_term = leader_term_;
    bool has_report = false;
    if (leader_) {
      HeartbeatRequest request = BuildRequest();
      has_report = request.report.has_value();
      response = co_await CallPeer(options_.runtime.network, *leader_, std::move(request),
                                   std::max(options_.interval, kMinCallTimeout));
    }
    if (response) {
      if (std::exchange(has_report_timed_out, false) && !has_report) RequestReport();
      // A successor can have announced itself during the call.
      if (leader_term_ <= std::max(called_term, response->version.term)) HandleResponse(*response);
    } else if (has_report && HasError(response, ErrorCode::kTimeout)) {
      // An overloaded leader may still process it, so it is repeated only after a timely response.
      has_report_timed_out = true;
    } else if (has_report) {
      next_report_time_ = TimePoint::min();
    }
    if ((!response || response->is_term_unconfirmed) && leader_lookup.empty()) {
      leader_lookup.Spawn(FindLeader());
    }

    if ((response && (is_report_requested_ || view_cursor_)) ||
        co_await clock.WaitUntil(heartbeat_due_, start_time + options_.interval)) {
      co_await clock.SleepUntil(start_time + kMinHeartbeatSpacing);
    }
  }
}

HeartbeatRequest HeartbeatSender::BuildRequest() {
  HeartbeatRequest request = options_.identity;
  request.known_version = known_version_;
  request.view_cursor = view_cursor_;
  request.position = position_;
  request.unlisted_revision = options_.get_unlisted_revision();
  const TimePoint now = options_.runtime.model_clock.GetTime();
  if (std::exchange(is_report_requested_, false) || now >= next_report_time_) {
    next_report_time_ = now + kReportInterval;
    request.report_time = leader_time_;
    request.report = options_.build_report();
  }
  return request;
}

void HeartbeatSender::HandleResponse(const HeartbeatResponse& response) {
  if (response.version < known_version_ && response.refusal.empty()) {
    options_.runtime.probes.RecordHit("node.outdated_heartbeat_response");
    leader_.reset();
    return;
  }
  if (response.version.term != known_version_.term) RequestReport();
  known_version_ = response.version;
  RecordLeaderTime(response.send_time);
  view_cursor_ = response.view_cursor;
  if (response.position) position_ = response.position;
  options_.apply_response(response);
}

Task<> HeartbeatSender::FindLeader() {
  const auto stored = co_await GetRecord<LeaderRecord>(options_.metadata, std::string());
  if (stored) UpdateLeader(stored->record.term, stored->record.address);
}

void HeartbeatSender::UpdateLeader(uint64_t term, const std::string& address) {
  if (term < leader_term_) return;
  leader_term_ = term;
  const PeerId leader = options_.runtime.network.ResolvePeer(address);
  if (std::exchange(leader_, leader) != leader) RequestReport();
}

}  // namespace spindown

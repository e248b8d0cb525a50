#include "node/heartbeat_sender.h"

#include <algorithm>

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr Duration kMinHeartbeatSpacing = 20ms;
// A report is built from all volumes, at about a tenth of this time for each.
constexpr Duration kReportSpacingPerVolume = 250us;
constexpr Duration kMinCallTimeout = 500ms;
constexpr Duration kLateResponseTimeout = 5s;
// After a late response, a timeout is no reason to look for another leader for this time.
constexpr Duration kLateLeaderLifetime = 1500ms;
// A longer report adds to the round trip, so the HeartbeatDelaySampler ignores it.
constexpr size_t kMaxSampledVolumeCount = 64;

}  // namespace

Task<> HeartbeatSender::SendHeartbeats() {
  Clock& clock = options_.runtime.clock;
  TaskScope calls;
  TaskScope leader_lookup;
  TaskScope sampling;
  sampling.Spawn(delay_sampler_.RunLoop(options_.interval));
  bool has_report_timed_out = false;
  for (;;) {
    const TimePoint start_time = clock.GetTime();
    Result<> outcome = std::unexpected(Error{});
    bool has_report = false;
    if (leader_) {
      const bool is_periodic = options_.runtime.model_clock.GetTime() >= next_report_time_;
      HeartbeatRequest request = BuildRequest();
      has_report = request.report.has_value();
      outcome = co_await SendHeartbeat(std::move(request), is_periodic, calls);
    }
    const bool is_late = HasError(outcome, ErrorCode::kTimeout);
    if (outcome) {
      if (std::exchange(has_report_timed_out, false) && !has_report) {
        RequestReport(ReportScope::kActivity);
      }
    } else if (has_report && is_late) {
      // An overloaded leader may still process it, so it is repeated only after a timely response.
      has_report_timed_out = true;
    } else if (has_report) {
      next_report_time_ = TimePoint::min();
    }
    const bool is_leader_alive = outcome || (is_late && clock.GetTime() < late_leader_expiry_time_);
    if ((!is_leader_alive || is_term_unconfirmed_) && leader_lookup.empty()) {
      leader_lookup.Spawn(FindLeader());
    }

    if ((outcome && (requested_scope_ || view_cursor_)) ||
        co_await clock.WaitUntil(heartbeat_due_, start_time + options_.interval)) {
      co_await WaitForSpacing(start_time);
    }
  }
}

// Delays a heartbeat that an event has requested after the one at `previous_time`.
Task<> HeartbeatSender::WaitForSpacing(TimePoint previous_time) {
  Clock& clock = options_.runtime.clock;
  co_await clock.SleepUntil(previous_time + kMinHeartbeatSpacing);
  const TimePoint end_time = std::min(next_event_report_time_, previous_time + options_.interval);
  while (!has_leader_request_ && !view_cursor_ && clock.GetTime() < end_time) {
    co_await clock.WaitUntil(heartbeat_due_, end_time);
  }
}

// Fails with kTimeout when the next heartbeat is due. The call then continues in `calls`.
Task<Result<>> HeartbeatSender::SendHeartbeat(HeartbeatRequest request, bool is_periodic,
                                              TaskScope& calls) {
  const bool is_sampled =
      !is_periodic &&
      (!request.report || request.report->volumes.size() <= kMaxSampledVolumeCount) &&
      !options_.runtime.network.GetPeerStatus(*leader_).has_send_backlog;
  const TimePoint send_time = options_.runtime.clock.GetTime();
  const Promise<Result<>> promise;
  calls.Spawn(CallLeader(std::move(request), promise));
  const Future<Result<>> outcome = promise.GetFuture();
  const Duration timeout = std::max(options_.interval, kMinCallTimeout);
  if (!outcome.is_ready() &&
      !co_await options_.runtime.clock.WaitFor(outcome.completed(), timeout)) {
    promise.SetValue(MakeError(ErrorCode::kTimeout, "the leader is late"));
  }
  const Result<> result = co_await outcome;
  if (is_sampled && (result || HasError(result, ErrorCode::kTimeout))) {
    delay_sampler_.RecordRoundTrip(options_.runtime.clock.GetTime() - send_time);
  }
  co_return result;
}

// It continues after `outcome` is set. If a late response were discarded, a busy leader would have
// to build it again for each later heartbeat.
Task<> HeartbeatSender::CallLeader(HeartbeatRequest request, Promise<Result<>> outcome) {
  const uint64_t called_term = leader_term_;
  const std::pair called_version(request.known_version, request.view_cursor);
  const uint64_t base_sequence = request.report ? request.report->base_sequence : 0;
  Result<HeartbeatResponse> response =
      co_await CallPeer(options_.runtime.network, *leader_, std::move(request),
                        std::max(options_.interval, kLateResponseTimeout));
  if (!response) co_return outcome.SetValue(ForwardError(response));
  // A successor can have announced itself during the call.
  if (leader_term_ <= std::max(called_term, response->version.term)) {
    if (outcome.is_set()) {
      late_leader_expiry_time_ = options_.runtime.clock.GetTime() + kLateLeaderLifetime;
    }
    is_term_unconfirmed_ = response->is_term_unconfirmed;
    report_filter_.SetAcknowledgedSequence(response->report_sequence);
    if (response->report_sequence < base_sequence) RequestReport();
    // Otherwise another response to the same request has been applied, and can be newer.
    if (called_version == std::pair(known_version_, view_cursor_)) HandleResponse(*response);
  }
  outcome.SetValue({});
}

HeartbeatRequest HeartbeatSender::BuildRequest() {
  HeartbeatRequest request = options_.identity;
  request.known_version = known_version_;
  request.view_cursor = view_cursor_;
  request.position = position_;
  request.previous_delay = delay_sampler_.TakeSample();
  request.unlisted_revision = options_.get_unlisted_revision();
  const TimePoint now = options_.runtime.model_clock.GetTime();
  const bool is_periodic = now >= next_report_time_;
  const std::optional<ReportScope> scope = std::exchange(requested_scope_, std::nullopt);
  if (scope || is_periodic) {
    if (is_periodic) next_report_time_ = now + kReportInterval;
    request.report_time = leader_time_;
    request.report = options_.build_report();
    has_leader_request_ = false;
    next_event_report_time_ = options_.runtime.clock.GetTime() +
                              (kReportSpacingPerVolume * std::ssize(request.report->volumes));
    report_filter_.FilterReport(*request.report, is_periodic ? ReportScope::kPeriodic : *scope);
  }
  return request;
}

void HeartbeatSender::HandleResponse(HeartbeatResponse& response) {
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
  deltas_.ExpandResponse(response);
  options_.apply_response(response);
}

void HeartbeatSender::HandleRequest(const RequestHeartbeatRequest& request) {
  UpdateLeader(request.term, request.leader_address);
  RecordLeaderTime(request.send_time);
  has_leader_request_ = true;
  RequestReport(request.needs_activity ? ReportScope::kActivity : ReportScope::kEvents);
}

Task<> HeartbeatSender::FindLeader() {
  const auto stored = co_await GetRecord<LeaderRecord>(options_.metadata, std::string());
  if (stored) UpdateLeader(stored->record.term, stored->record.address);
}

void HeartbeatSender::UpdateLeader(uint64_t term, const std::string& address) {
  if (term < leader_term_) return;
  // A new leader would ignore a report that omits volumes.
  if (std::exchange(leader_term_, term) != term) report_filter_.SetAcknowledgedSequence(0);
  const PeerId leader = options_.runtime.network.ResolvePeer(address);
  if (std::exchange(leader_, leader) != leader) RequestReport();
}

}  // namespace spindown

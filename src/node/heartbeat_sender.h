#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>

#include "metadata/metadata_store.h"
#include "node/heartbeat_delay_sampler.h"
#include "node/report_filter.h"
#include "rpc/control_delta.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// The referenced objects must outlive the HeartbeatSender.
struct HeartbeatSenderOptions {
  Runtime& runtime;
  MetadataStore& metadata;
  Duration interval{};
  HeartbeatRequest identity;  // With `node`, `boot_id` and `process_id` set.
  std::function<NodeReport()> build_report;
  std::function<Revision()> get_unlisted_revision;
  // Receives the responses in version order, without deltas.
  std::function<void(const HeartbeatResponse&)> apply_response;
  std::function<Duration()> get_cpu_time;  // See NodeOptions.
};

// The node's side of rpc/control_messages.h. It keeps calling the last known leader while the
// metadata store is unavailable, and looks the leader up again after each failed call or
// unconfirmed term, unless the leader only answers late.
class HeartbeatSender {
 public:
  explicit HeartbeatSender(HeartbeatSenderOptions options) : options_(std::move(options)) {}

  // Never completes.
  Task<> SendHeartbeats();
  // Sends a heartbeat with a report soon. Never calls back inline.
  void RequestReport(ReportScope scope = ReportScope::kEvents) {
    requested_scope_ = std::max(requested_scope_.value_or(scope), scope);
    heartbeat_due_.NotifyAll();
  }
  void HandleRequest(const RequestHeartbeatRequest& request);
  void RecordLeaderTime(LeaderTime time) { leader_time_ = std::max(leader_time_, time); }
  // Sends later heartbeats to `address`, unless the leader of a higher term is known.
  void UpdateLeader(uint64_t term, const std::string& address);
  std::optional<PeerId> leader() const { return leader_; }
  uint64_t leader_term() const { return leader_term_; }

 private:
  Task<> WaitForSpacing(TimePoint previous_time);
  Task<Result<>> SendHeartbeat(HeartbeatRequest request, bool is_periodic, TaskScope& calls);
  Task<> CallLeader(HeartbeatRequest request, Promise<Result<>> outcome);
  HeartbeatRequest BuildRequest();
  void HandleResponse(HeartbeatResponse& response);
  Task<> FindLeader();

  HeartbeatSenderOptions options_;
  std::optional<PeerId> leader_;
  uint64_t leader_term_ = 0;
  ControlVersion known_version_;
  LeaderTime leader_time_;
  std::optional<ControlVersion> view_cursor_;
  std::optional<TermPosition> position_;
  bool is_term_unconfirmed_ = false;
  TimePoint late_leader_expiry_time_;
  ReportFilter report_filter_;
  HeartbeatDelaySampler delay_sampler_{options_.runtime.clock, options_.get_cpu_time};
  ControlDeltaDecoder deltas_;
  std::optional<ReportScope> requested_scope_;
  bool has_leader_request_ = false;
  // Before it, only a periodic heartbeat or the leader's request sends a report.
  TimePoint next_event_report_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();  // On the model clock.
  WaitQueue heartbeat_due_;
};

}  // namespace spindown

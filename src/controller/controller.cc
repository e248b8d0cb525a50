#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace spindown {
namespace {

std::unexpected<Error> MakeStandbyError() {
  return MakeError(ErrorCode::kNotLeader, "the controller is a standby");
}

}  // namespace

template <typename Request>
void Controller::RegisterHeartbeatHandler() {
  server_.RegisterCallback<Request>([this](Request&& request, auto reply) {
    if constexpr (std::is_same_v<Request, HeartbeatRequest>) {
      if (!refusal().empty()) return reply.Send(HeartbeatResponse{.refusal = refusal()});
    }
    if (leader_ != nullptr) {
      leader_->HandleHeartbeat(std::move(request), std::move(reply));
    } else {
      reply.Send(MakeStandbyError());
    }
  });
}

Controller::Controller(ControllerOptions options)
    : history_guard_(options.metadata, options.runtime.clock),
      options_{options.runtime,
               history_guard_,
               options.bmc,
               options.config,
               std::move(options.api_url),
               std::move(options.make_policy)},
      start_time_(options_.runtime.clock.GetWallTime()),
      election_(options_.runtime, options_.metadata, options_.config.controller.election_timeout,
                options_.api_url),
      server_(options_.runtime.network) {
  RegisterHeartbeatHandler<HeartbeatRequest>();
  RegisterHeartbeatHandler<GatewayHeartbeatRequest>();
  server_.RegisterCallback<ProbeLeaderRequest>([this](auto request, auto reply) {
    if (leader_ == nullptr) return reply.Send(MakeStandbyError());
    leader_->HandleProbe(request);
    reply.Send(ProbeLeaderResponse{leader_->shutdown().EncodeUnsavedEmergency()});
  });
  server_.RegisterCallback<ReportLinksRequest>([this](const auto& request, auto reply) {
    reply.Send(leader() != nullptr ? leader()->HandleLinkReport(request) : MakeStandbyError());
  });
  tasks_.Spawn(RunHistories());
}

// A controller stays available to report a rollback, so it discards its state and does not exit.
Task<> Controller::RunHistories() {
  for (;;) {
    TaskScope terms;
    terms.Spawn(RunTerms());
    const Result<> ended = co_await history_guard_.WaitForHistoryEnd();
    spdlog::error("discarding all cached metadata: {}", ended.error().message);
    terms.CancelAll();
    is_leader_ready_ = false;
    leader_.reset();
    election_.ResetLeader();
    history_guard_.ResetHistory();
  }
}

Task<> Controller::RunTerms() {
  for (;;) {
    co_await election_.Campaign();
    TaskScope startup;
    startup.Spawn(StartLeader());
    co_await election_.HoldTerm();
    startup.CancelAll();
    is_leader_ready_ = false;
    leader_.reset();
  }
}

Task<> Controller::StartLeader() {
  constexpr Duration kRetryDelay = 5s;
  for (;; co_await options_.runtime.clock.SleepFor(kRetryDelay)) {
    leader_ = std::make_unique<Leader>(options_, election_);
    const Result<> started = co_await leader_->Start(start_time_, election_.inherited_emergency());
    if (started) break;
    spdlog::error("cannot load the cluster's metadata: {}", started.error().message);
    leader_.reset();
  }
  is_leader_ready_ = true;
}

}  // namespace spindown

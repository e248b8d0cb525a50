#include "controller/controller.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace spindown {
namespace {

// Of the election timeout. For each update of a mirror, etcd reads all records of all volumes.
constexpr int kMirrorIntervalFactor = 8;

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
    : batches_(options.metadata, options.runtime, BatchedOperations::kOnlyReads),
      history_guard_(batches_, options.runtime.clock),
      options_{options.runtime,
               history_guard_,
               options.bmc,
               options.config,
               std::move(options.api_url),
               std::move(options.make_policy),
               options.host_boot_time,
               std::move(options.make_placer),
               std::move(options.run_job)},
      start_time_(options_.runtime.clock.GetWallTime()),
      election_(options_.runtime, options_.metadata, options_.config.controller.election_timeout,
                options_.api_url),
      server_(options_.runtime.network) {
  RegisterHeartbeatHandler<HeartbeatRequest>();
  RegisterHeartbeatHandler<GatewayHeartbeatRequest>();
  server_.RegisterCallback<ProbeLeaderRequest>([this](auto request, auto reply) {
    // A restarted leader is probed before it has won a term.
    election_.MergeEmergency(request.inherited_emergency);
    if (leader_ == nullptr) return reply.Send(MakeStandbyError());
    reply.Send(leader_->HandleProbe(request));
  });
  server_.RegisterCallback<ReportLinksRequest>([this](const auto& request, auto reply) {
    reply.Send(leader() != nullptr ? leader()->HandleLinkReport(request) : MakeStandbyError());
  });
  server_.RegisterTask<RelayReadRequest>(relayed_reads_,
                                         std::bind_front(&ReadRelay::HandleRequest, &relay_));
  tasks_.Spawn(RunHistories());
}

std::optional<Transaction> Controller::BuildRenewal() const {
  if (leader_ == nullptr || history_guard_.has_ended()) return std::nullopt;
  return history_guard_.AddMarkerComparisons(election_.BuildRenewal());
}

// A controller stays available to report a rollback, so it discards its state and does not exit.
Task<> Controller::RunHistories() {
  for (;;) {
    TaskScope terms;
    terms.Spawn(RunTerms());
    const Result<> ended = co_await history_guard_.WaitForHistoryEnd();
    spdlog::error("discarding all cached metadata: {}", ended.error().message);
    terms.CancelAll();
    relayed_reads_.CancelAll();
    election_.ResetLeader();
    history_guard_.ResetHistory();
  }
}

Task<> Controller::RunTerms() {
  for (;;) {
    MetadataMirror mirror(options_.metadata, options_.runtime.clock);
    TaskScope standby;
    standby.Spawn(
        mirror.FollowStore(kMirrorIntervalFactor * options_.config.controller.election_timeout));
    co_await election_.Campaign();
    standby.CancelAll();
    mirror.CompleteCopies();
    WaitQueue term_ended;
    TaskScope term;
    term.Spawn(HoldTerm(mirror, term_ended));
    co_await term_ended.Wait();
  }
}

Task<> Controller::HoldTerm(MetadataMirror& mirror, WaitQueue& term_ended) {
  const absl::Cleanup destroy_leader = [this] {
    is_leader_ready_ = false;
    leader_.reset();
  };
  TaskScope startup;
  startup.Spawn(StartLeader(mirror, term_ended));
  co_await election_.HoldTerm();
  term_ended.NotifyAll();
}

Task<> Controller::WatchForSuccessor(WaitQueue& term_ended) {
  co_await leader_->WaitForSuccessor();
  spdlog::warn("term {} has a successor; this controller steps down", leader_->store().term());
  term_ended.NotifyAll();
}

Task<> Controller::StartLeader(MetadataMirror& mirror, WaitQueue& term_ended) {
  constexpr Duration kRetryDelay = 5s;
  for (;; co_await options_.runtime.clock.SleepFor(kRetryDelay)) {
    leader_ = std::make_unique<Leader>(options_, election_, mirror);
    TaskScope watch;
    watch.Spawn(WatchForSuccessor(term_ended));
    const Result<> started = co_await leader_->Start(start_time_);
    is_leader_ready_ = started.has_value();
    if (started) co_return co_await watch.Join();
    spdlog::error("cannot load the cluster's metadata: {}", started.error().message);
    watch.CancelAll();
    leader_.reset();
  }
}

}  // namespace spindown

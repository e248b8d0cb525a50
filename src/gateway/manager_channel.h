#pragma once

#include "base/identifiers.h"
#include "gateway/auto_unlink_list.h"
#include "gateway/gateway_barrier.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc.h"
#include "rpc/volume_messages.h"
#include "runtime/runtime.h"

namespace spindown {

struct RetryPolicy {
  // See MakeSilenceTimeout. It doubles after each kTimeout. Failover does not depend on it.
  Duration first_attempt_timeout{};
  // From this age of the request, it fails within one attempt timeout. Model time.
  Duration total_timeout = Duration::max();
  bool is_io_error_final = false;
  // The request goes only to the epoch that it names. The call fails with kNotManager once the
  // route has another one, and kOutOfOrder is final.
  bool is_bound_to_epoch = false;
};

class FailoverWatchdog;
class VolumeSampler;

// Delivers the requests of one volume to its current manager.
class ManagerChannel : public AutoUnlinkHook {
 public:
  ManagerChannel(Runtime& runtime, MetadataStore& metadata, FailoverWatchdog& watchdog,
                 EpochConfirmer& confirmer, VolumeId volume)
      : runtime_(runtime),
        metadata_(metadata),
        watchdog_(watchdog),
        volume_(volume),
        barrier_(runtime, confirmer) {}

  VolumeId volume() const { return volume_; }
  // `sampler` measures the reads and writes. It may be null.
  void set_sampler(VolumeSampler* sampler) { sampler_ = sampler; }
  Runtime& runtime() const { return runtime_; }
  Epoch epoch() const { return epoch_; }
  // Notified each time that a request is retried after kIoError.
  WaitQueue& io_error_retried() { return io_error_retried_; }

  // Reads the EpochRecord. It must succeed once before the first call.
  Task<Result<>> LoadRoute();
  // Rereads the EpochRecord if `epoch` is newer than that of the route.
  void ReportEpoch(Epoch epoch) {
    if (epoch > epoch_ && !is_deleted_) StartRouteRefresh();
  }

  // Fills in the volume and the epoch, and resends `request` until it has a final result.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(Request request, RetryPolicy policy) {
    return Call(std::move(request), policy, runtime_.model_clock.GetTime());
  }
  // The age of `request` counts from `issue_time`, in model time, across all managers.
  template <typename Request>
  Task<Result<typename Request::Response>> Call(Request request, RetryPolicy policy,
                                                TimePoint issue_time) {
    CallState call(runtime_.clock.GetTime(), issue_time, policy.first_attempt_timeout);
    RegisterCall(call);
    request.volume = volume_;
    while (CanAttempt(request.epoch, policy)) {
      request.epoch = epoch_;
      PrepareAttempt(request, call);
      const auto attempt =
          CallPeer(runtime_.network, manager_, request, MakeSilenceTimeout(call.attempt_timeout));
      if (!attempt.is_ready()) {
        call.attempt_completed = &attempt.completed();
        if (policy.total_timeout == Duration::max()) {
          co_await attempt.completed().Wait();
        } else {
          while (!co_await runtime_.clock.WaitFor(attempt.completed(), call.attempt_timeout) &&
                 !attempt.is_ready() && request.epoch == epoch_ && !is_deleted_ &&
                 GetAge(issue_time) < policy.total_timeout) {
          }
        }
        call.attempt_completed = nullptr;
      }
      ErrorCode code = ErrorCode::kNotManager;  // If a new route has interrupted the attempt.
      if (attempt.is_ready()) {
        auto response = co_await FinishAttempt(request, attempt, call);
        if (response) co_return response;
        code = response.error().code;
        if (IsFinal(code, policy)) co_return RecordError(Request::kMethod, response.error());
      }
      if (GetAge(issue_time) >= policy.total_timeout) {
        co_return RecordError(Request::kMethod, MakeTimeoutError().error());
      }
      if (request.epoch == epoch_ && !is_deleted_) co_await WaitBeforeRetry(code, call);
    }
    co_return MakeRouteError(request.epoch);
  }

 private:
  friend class FailoverWatchdog;

  struct CallState : AutoUnlinkHook {
    CallState(TimePoint now, TimePoint request_issue_time, Duration timeout)
        : start_time(now), issue_time(request_issue_time), attempt_timeout(timeout) {}

    TimePoint start_time;
    TimePoint issue_time;  // Model time.
    Duration attempt_timeout;
    bool was_retried = false;
    WaitQueue* attempt_completed = nullptr;  // Set while an attempt is in flight.
    GatewayBarrier::Ticket ticket;           // Of the attempt of a read.
  };

  void RegisterCall(CallState& call);
  template <typename Request>
  void PrepareAttempt(Request& request, CallState& call) {
    if constexpr (requires { request.age; }) request.age = GetAge(call.issue_time);
    if constexpr (std::is_same_v<Request, ReadVolumeRequest>) {
      call.ticket = barrier_.TakeTicket(request);
    }
  }
  // Each overload requires a ready `attempt`, and returns an awaitable of its result. Those of
  // reads and writes record the phases. A read also waits for its barrier, unless the route
  // changes.
  template <typename Request>
  auto FinishAttempt(const Request& /*request*/, PendingCall<typename Request::Response> attempt,
                     CallState& /*call*/) {
    if (Request::kMethod == Method::kAttachVolume) attach_time_ = runtime_.model_clock.GetTime();
    return attempt;
  }
  Task<Result<ReadVolumeResponse>> FinishAttempt(const ReadVolumeRequest& request,
                                                 PendingCall<ReadVolumeResponse> attempt,
                                                 CallState& call);
  Task<Result<WriteVolumeResponse>> FinishAttempt(const WriteVolumeRequest& request,
                                                  PendingCall<WriteVolumeResponse> attempt,
                                                  CallState& call);
  Task<Result<>> AwaitBarrier(const ReadVolumeRequest& request, CallState& call);
  Duration GetAge(TimePoint issue_time) const {
    return runtime_.model_clock.GetTime() - issue_time;
  }
  // `queue_time` precedes the last attempt, whose response has `handling_time` and `manager_cause`.
  DelayCause FindDelayCause(const CallState& call, Duration latency, Duration queue_time,
                            Duration handling_time, DelayCause manager_cause) const;
  std::unexpected<Error> RecordError(Method method, const Error& error) const;
  bool CanAttempt(Epoch request_epoch, const RetryPolicy& policy) const {
    return !is_deleted_ && (!policy.is_bound_to_epoch || request_epoch == epoch_);
  }
  static bool IsFinal(ErrorCode code, const RetryPolicy& policy);
  std::unexpected<Error> MakeTimeoutError() const;
  std::unexpected<Error> MakeEpochEndedError(Epoch epoch) const;
  std::unexpected<Error> MakeRouteError(Epoch request_epoch) const;
  Task<> WaitBeforeRetry(ErrorCode code, CallState& call);
  void StartRouteRefresh();
  Task<> RefreshRoute();
  void InterruptCalls();

  Runtime& runtime_;
  MetadataStore& metadata_;
  FailoverWatchdog& watchdog_;
  VolumeSampler* sampler_ = nullptr;
  VolumeId volume_;
  GatewayBarrier barrier_;
  Epoch epoch_ = 0;
  PeerId manager_{};
  bool is_deleted_ = false;
  TimePoint next_refresh_time_ = TimePoint::min();  // The maximum during a refresh.
  Duration last_refresh_latency_{};
  TimePoint route_change_time_;
  // Model time: the same instant, and the last response to an AttachVolumeRequest.
  TimePoint epoch_start_time_;
  TimePoint attach_time_;
  AutoUnlinkList<CallState> calls_;  // Oldest first.
  WaitQueue route_changed_;
  WaitQueue io_error_retried_;
  TaskScope scope_;
};

// Makes each channel with an overdue call reread its EpochRecord. If there are many, it requests
// one poll of all epochs instead, so that an overload causes no further load. Arms no timer while
// idle.
class FailoverWatchdog {
 public:
  explicit FailoverWatchdog(Clock& clock);

  // Watches `channel` until it has no call in progress.
  void WatchChannel(ManagerChannel& channel);
  WaitQueue& poll_requested() { return poll_requested_; }

 private:
  Task<> PollChannels();

  Clock& clock_;
  AutoUnlinkList<ManagerChannel> channels_;
  WaitQueue channel_added_;
  WaitQueue poll_requested_;
  TaskScope scope_;
};

}  // namespace spindown

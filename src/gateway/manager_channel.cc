#include "gateway/manager_channel.h"

#include <algorithm>

#include "base/request_profile.h"
#include "gateway/volume_sampler.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

constexpr Duration kOverdueAge = 500ms;
constexpr Duration kWatchdogInterval = 200ms;
constexpr int kMaxRefreshedChannelCount = 32;
constexpr Duration kMinRefreshInterval = 50ms;
constexpr Duration kMaxRefreshInterval = 1s;
// The interval is this multiple of a read's latency, so that the refreshes of thousands of overdue
// volumes do not starve the commits that they wait for.
constexpr int kRefreshLatencyFactor = 16;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 1s;
constexpr Duration kMaxAttemptTimeout = 40s;

}  // namespace

Task<Result<>> ManagerChannel::LoadRoute() {
  // A new volume has no EpochRecord until its first manager is assigned.
  const bool had_route = epoch_ != 0;
  const auto stored = co_await GetRecord<EpochRecord>(metadata_, volume_);
  if (had_route && HasError(stored, ErrorCode::kNotFound)) {
    is_deleted_ = true;
    InterruptCalls();
  }
  if (!stored) co_return ForwardError(stored);
  if (stored->record.epoch < epoch_) co_return Result<>();
  manager_ = runtime_.network.ResolvePeer(stored->record.manager_address);
  if (std::exchange(epoch_, stored->record.epoch) != stored->record.epoch) InterruptCalls();
  co_return Result<>();
}

void ManagerChannel::RegisterCall(CallState& call) {
  calls_.push_back(call);
  if (!is_linked()) watchdog_.WatchChannel(*this);
}

// The `age` of the last attempt counts as queueing, so that phase includes the failed attempts.
Task<Result<ReadVolumeResponse>> ManagerChannel::FinishAttempt(
    const ReadVolumeRequest& request, PendingCall<ReadVolumeResponse> attempt, CallState& call) {
  using enum RequestPhase;
  Result<ReadVolumeResponse> response = co_await attempt;
  if (!response) co_return response;
  const Duration response_age = GetAge(call.issue_time);
  Duration age = response_age;
  if (!barrier_.HandleResponse(request, *response, call.ticket)) {
    const Result<> passed = co_await AwaitBarrier(request, call);
    if (!passed) co_return ForwardError(passed);
    age = GetAge(call.issue_time);
  }
  RequestProfile& profile = runtime_.profile;
  profile.RecordPhase(kReadTotal, age);
  profile.RecordPhase(kReadGatewayQueue, request.age);
  profile.RecordPhase(kReadManagerHop, response_age - request.age - response->handling_time);
  if (response->open_stream != 0) profile.RecordPhase(kReadBarrier, age - response_age);
  if (sampler_ != nullptr) {
    const DelayCause cause = age - response_age > response_age
                                 ? DelayCause::kBarrier
                                 : FindDelayCause(call, response_age, request.age,
                                                  response->handling_time, response->delay_cause);
    sampler_->RecordRequest(volume_, {/*is_write=*/false, request.range.length, age, cause,
                                      response->disk, response->disk_time});
  }
  co_return response;
}

Task<Result<WriteVolumeResponse>> ManagerChannel::FinishAttempt(
    const WriteVolumeRequest& request, PendingCall<WriteVolumeResponse> attempt, CallState& call) {
  using enum RequestPhase;
  const Result<WriteVolumeResponse> response = co_await attempt;
  if (!response) co_return response;
  const Duration age = GetAge(call.issue_time);
  RequestProfile& profile = runtime_.profile;
  profile.RecordPhase(kWriteTotal, age);
  profile.RecordPhase(kWriteGatewayQueue, request.age);
  profile.RecordPhase(kWriteManagerHop, age - request.age - response->handling_time);
  if (sampler_ != nullptr) {
    sampler_->RecordRequest(
        volume_,
        {/*is_write=*/true, request.data.size(), age,
         FindDelayCause(call, age, request.age, response->handling_time, response->delay_cause)});
  }
  co_return response;
}

Task<Result<>> ManagerChannel::AwaitBarrier(const ReadVolumeRequest& request, CallState& call) {
  const Promise<Result<>> promise;
  const Future<Result<>> outcome = promise.GetFuture();
  TaskScope scope;
  scope.Spawn(barrier_.AwaitPassage(request, call.ticket, manager_, promise));
  call.attempt_completed = &outcome.completed();
  while (!outcome.is_ready() && request.epoch == epoch_ && !is_deleted_) {
    co_await outcome.completed().Wait();
  }
  call.attempt_completed = nullptr;
  if (outcome.is_ready()) co_return outcome.PeekValue();
  co_return MakeEpochEndedError(request.epoch);
}

std::unexpected<Error> ManagerChannel::MakeEpochEndedError(Epoch epoch) const {
  return MakeError(ErrorCode::kNotManager, "epoch={} of volume {} has ended", epoch, volume_);
}

std::unexpected<Error> ManagerChannel::MakeRouteError(Epoch request_epoch) const {
  if (!is_deleted_) return MakeEpochEndedError(request_epoch);
  return MakeError(ErrorCode::kNotFound, "volume {} was deleted", volume_);
}

DelayCause ManagerChannel::FindDelayCause(const CallState& call, Duration latency,
                                          Duration queue_time, Duration handling_time,
                                          DelayCause manager_cause) const {
  const Duration hop_time = latency - queue_time - handling_time;
  if (handling_time >= std::max(queue_time, hop_time)) return manager_cause;
  if (hop_time >= queue_time) return DelayCause::kNetwork;
  if (epoch_start_time_ >= call.issue_time) return DelayCause::kFailover;
  if (call.was_retried) return DelayCause::kRetry;
  return attach_time_ >= call.issue_time ? DelayCause::kAttach : DelayCause::kOverlappingWrite;
}

std::unexpected<Error> ManagerChannel::RecordError(Method method, const Error& error) const {
  // The caller resends a write after kOutOfOrder.
  if (sampler_ != nullptr && error.code != ErrorCode::kOutOfOrder &&
      (method == Method::kReadVolume || method == Method::kWriteVolume)) {
    sampler_->RecordError(volume_, method == Method::kWriteVolume);
  }
  return std::unexpected(error);
}

bool ManagerChannel::IsFinal(ErrorCode code, const RetryPolicy& policy) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kNoSpace:
    case ErrorCode::kDetached:
      return true;
    case ErrorCode::kIoError:
    case kRecoverableLossError:
      return policy.is_io_error_final;
    case ErrorCode::kOutOfOrder:
      return policy.is_bound_to_epoch;
    default:
      return false;
  }
}

std::unexpected<Error> ManagerChannel::MakeTimeoutError() const {
  return MakeError(ErrorCode::kTimeout,
                   "volume {} did not answer within the timeout of the request", volume_);
}

Task<> ManagerChannel::WaitBeforeRetry(ErrorCode code, CallState& call) {
  runtime_.probes.RecordHit("gateway.retry");
  call.was_retried = true;
  StartRouteRefresh();
  if (code == ErrorCode::kIoError) io_error_retried_.NotifyAll();
  if (code == ErrorCode::kTimeout) {
    call.attempt_timeout = std::min(call.attempt_timeout * 2, kMaxAttemptTimeout);
  }
  // A delay in proportion to the outage so far lengthens any outage by at most a quarter.
  const Duration outage = runtime_.clock.GetTime() - std::max(call.start_time, route_change_time_);
  co_await runtime_.clock.WaitFor(route_changed_,
                                  std::clamp(outage / 4, kMinRetryDelay, kMaxRetryDelay));
}

void ManagerChannel::StartRouteRefresh() {
  if (runtime_.clock.GetTime() < next_refresh_time_) return;
  next_refresh_time_ = TimePoint::max();
  scope_.Spawn(RefreshRoute());
}

Task<> ManagerChannel::RefreshRoute() {
  const TimePoint start_time = runtime_.clock.GetTime();
  // After a failure the last known route stays in use, and the watchdog tries again.
  if (!co_await LoadRoute()) runtime_.probes.RecordHit("gateway.route_refresh_failed");
  const TimePoint now = runtime_.clock.GetTime();
  // One slow read indicates a failover within the store, and only a second one indicates overload.
  const Duration latency = std::min(now - start_time, last_refresh_latency_);
  last_refresh_latency_ = now - start_time;
  next_refresh_time_ =
      now + std::clamp(kRefreshLatencyFactor * latency, kMinRefreshInterval, kMaxRefreshInterval);
}

void ManagerChannel::InterruptCalls() {
  route_change_time_ = runtime_.clock.GetTime();
  epoch_start_time_ = runtime_.model_clock.GetTime();
  route_changed_.NotifyAll();
  for (const CallState& call : calls_) {
    if (call.attempt_completed == nullptr) continue;
    runtime_.probes.RecordHit("gateway.attempt_interrupted");
    call.attempt_completed->NotifyAll();
  }
}

FailoverWatchdog::FailoverWatchdog(Clock& clock) : clock_(clock) { scope_.Spawn(PollChannels()); }

void FailoverWatchdog::WatchChannel(ManagerChannel& channel) {
  channels_.push_back(channel);
  channel_added_.NotifyOne();
}

Task<> FailoverWatchdog::PollChannels() {
  while (true) {
    while (channels_.empty()) co_await channel_added_.Wait();
    co_await clock_.SleepFor(kWatchdogInterval);
    channels_.remove_if([](const ManagerChannel& channel) { return channel.calls_.empty(); });
    const TimePoint now = clock_.GetTime();
    const auto is_overdue = [now](const ManagerChannel& channel) {
      return now - channel.calls_.front().start_time >= kOverdueAge;
    };
    if (std::ranges::count_if(channels_, is_overdue) > kMaxRefreshedChannelCount) {
      poll_requested_.NotifyAll();
      continue;
    }
    for (ManagerChannel& channel : channels_) {
      if (is_overdue(channel)) channel.StartRouteRefresh();
    }
  }
}

}  // namespace spindown

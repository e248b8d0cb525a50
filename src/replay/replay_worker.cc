#include "replay/replay_worker.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kConnectTimeout = 1min;
constexpr Duration kStopCheckInterval = 50ms;

}  // namespace

Task<Result<>> ReplayWorker::ConnectVolume(size_t volume_index, NbdEndpoint endpoint) {
  auto connection = co_await NbdClient::Connect(loop_, std::move(endpoint), kConnectTimeout);
  if (!connection) co_return ForwardError(connection);
  connections_[volume_index] = *std::move(connection);
  co_return Result<>();
}

Task<Result<>> ReplayWorker::SendRequests(Workload& workload, TimePoint start_time) {
  start_time_ = start_time;
  while (queue_slots_.size() < connections_.size()) {
    queue_slots_.emplace_back(workload.description().GetMaxQueueDepth());
  }
  while (!context_.should_stop) {
    const auto batch = workload.ReadBatch();
    if (!batch) co_return ForwardError(batch);
    if (batch->empty()) break;
    for (WorkloadRequest request : *batch) {
      if (!connections_[request.volume_index]) continue;
      request.time = context_.ScaleTime(request.time);
      request.range.length = std::min(request.range.length, context_.max_request_size);
      if (!co_await WaitUntil(request.time)) break;
      Semaphore::Permit permit = co_await bytes_in_flight_.Acquire(request.range.length);
      request_scope_.Spawn(RunRequest(request, std::move(permit)));
    }
  }
  co_await WaitUntil(context_.ScaleTime(workload.description().duration));
  while (!request_scope_.empty() && !context_.should_stop) {
    co_await loop_.clock().SleepFor(kStopCheckInterval);
  }
  co_return Result<>();
}

Task<bool> ReplayWorker::WaitUntil(Duration time) {
  while (!context_.should_stop) {
    const Duration remaining = time - GetElapsedTime();
    if (remaining <= 0s) co_return true;
    co_await loop_.clock().SleepFor(std::min(remaining, kStopCheckInterval));
  }
  co_return false;
}

Task<> ReplayWorker::RunRequest(WorkloadRequest request, Semaphore::Permit /*permit*/) {
  const Duration send_delay = GetElapsedTime() - request.time;
  const Semaphore::Permit slot = co_await queue_slots_[request.volume_index].Acquire();
  ReplayedRequest replayed = co_await SendRequest(request);
  replayed.send_delay = send_delay;
  replayed.latency = GetElapsedTime() - request.time;
  context_.on_completion(replayed);
}

Task<ReplayedRequest> ReplayWorker::SendRequest(WorkloadRequest request) {
  const auto [scheduled_time, volume_index, is_write, range] = request;
  const TimePoint send_time = loop_.clock().GetTime();
  NbdClient& connection = *connections_[volume_index];
  Result<Payload> reply;
  bool is_stale = false;
  if (is_write) {
    const WriteValue value = checker_.BeginWrite(volume_index, range);
    reply = co_await connection.Write(range.offset, MakeSectorBytes(value, range));
    if (reply) checker_.RecordAcknowledgement(volume_index, range, value);
  } else {
    const Payload lower_bounds = checker_.BeginRead(volume_index, range);
    reply = co_await connection.Read(range);
    is_stale = reply && !checker_.CheckRead(volume_index, range.offset, lower_bounds,
                                            IdentifySectors(range.offset, *reply));
  }
  co_return ReplayedRequest{.request = request,
                            .service_time = loop_.clock().GetTime() - send_time,
                            .has_succeeded = reply.has_value(),
                            .is_stale = is_stale};
}

}  // namespace spindown

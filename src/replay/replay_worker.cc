#include "replay/replay_worker.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kConnectTimeout = 1min;
constexpr Duration kStopCheckInterval = 50ms;

}  // namespace

Task<Result<>> ReplayWorker::ConnectVolumes(size_t worker_index, size_t worker_count) {
  for (size_t index = worker_index; index < connections_.size(); index += worker_count) {
    auto connection =
        co_await NbdClient::Connect(loop_, context_.endpoints[index], kConnectTimeout);
    if (!connection) co_return ForwardError(connection);
    connections_[index] = *std::move(connection);
  }
  co_return Result<>();
}

Task<Result<>> ReplayWorker::SendRequests(Workload& workload, TimePoint start_time) {
  start_time_ = start_time;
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
  const auto [scheduled_time, volume_index, is_write, range] = request;
  const Duration send_delay = GetElapsedTime() - scheduled_time;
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
  const Duration completion_time = GetElapsedTime();
  const std::scoped_lock lock(context_.mutex);
  context_.latencies.RecordRequest(request, completion_time, reply.has_value());
  context_.send_delays.Record(send_delay);
  if (is_stale) ++context_.stale_read_count;
}

}  // namespace spindown

#include "controller/history/latency_history.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kJoinInterval = 1s;
constexpr Duration kJoinLifetime = 5s;
constexpr Duration kForwardTimeout = 5s;
constexpr Duration kFlushInterval = 10s;
// A minute stays open for the samples of its last period.
constexpr Duration kFlushDelay = 10s;
constexpr size_t kMaxPeerCount = 8;
constexpr size_t kMaxSourceCount = 16384;
constexpr size_t kMaxQueuedSampleCount = 65536;
constexpr size_t kMaxQueryCount = 8;

int64_t ToMinute(WallTime time) { return time.time_since_epoch() / 1min; }

Task<> SetPromise(Task<Result<QuerySamplesResponse>> query,
                  Promise<Result<QuerySamplesResponse>> promise) {
  promise.SetValue(co_await query);
}

void MergeCopy(const QuerySamplesResponse& copy, HistoryResult& result) {
  for (const SamplePoint& point : copy.points) {
    Result<VolumeSample> sample = DecodeSample(point.bytes);
    if (!sample) continue;
    VolumeSample& best = result.volumes[point.volume][point.start_minute];
    if (sample->CountRequests() > best.CountRequests()) best = *std::move(sample);
  }
  if (copy.oldest_minute != 0) {
    result.oldest_minute = std::min(result.oldest_minute.value_or(INT64_MAX), copy.oldest_minute);
  }
}

}  // namespace

LatencyHistory::LatencyHistory(LatencyHistoryOptions options)
    : options_(std::move(options)),
      clock_(options_.runtime.clock),
      network_(options_.runtime.network) {
  options_.server.RegisterCallback<AddSamplesRequest>(
      [this](AddSamplesRequest&& request, auto reply) {
        reply.Send(HandleSamples(std::move(request)));
      });
  options_.server.RegisterTask<QuerySamplesRequest>(
      tasks_, [this](QuerySamplesRequest query) { return QueryStore(std::move(query)); });
  options_.server.RegisterCallback<JoinSampleHistoryRequest>(
      [this](const JoinSampleHistoryRequest& request, auto reply) {
        if (ListPeers().size() < kMaxPeerCount) join_times_[request.address] = clock_.GetTime();
        reply.Send(EmptyResponse());
      });
  if (options_.store == nullptr) return;
  tasks_.Spawn(JoinLeader());
  tasks_.Spawn(MaintainStore());
}

int64_t LatencyHistory::GetCurrentMinute() const { return ToMinute(clock_.GetWallTime()); }

Task<Result<HistoryResult>> LatencyHistory::QueryCopies(QuerySamplesRequest query,
                                                        Duration timeout) {
  if (const Result<> valid = ValidateQuery(query); !valid) co_return ForwardError(valid);
  std::vector<PendingCall<QuerySamplesResponse>> calls;
  for (const PeerId peer : ListPeers()) {
    calls.push_back(CallPeer(network_, peer, query, timeout));
  }
  HistoryResult result;
  const Promise<Result<QuerySamplesResponse>> promise;
  const auto local_call = promise.GetFuture();
  tasks_.Spawn(SetPromise(QueryStore(query), promise));
  if (!local_call.is_ready()) co_await clock_.WaitFor(local_call.completed(), timeout);
  Result<QuerySamplesResponse> local_copy = MakeError(
      ErrorCode::kTimeout, "the latency history has not answered within {} s; use a shorter period",
      ToSeconds(timeout));
  if (local_call.is_ready()) local_copy = co_await local_call;
  bool has_copy = local_copy.has_value();
  if (local_copy) MergeCopy(*local_copy, result);
  for (const auto& call : calls) {
    const Result<QuerySamplesResponse> copy = co_await call;
    if (copy) MergeCopy(*copy, result);
    has_copy |= copy.has_value();
  }
  if (!has_copy) co_return ForwardError(local_copy);
  co_return result;
}

Result<EmptyResponse> LatencyHistory::HandleSamples(AddSamplesRequest request) {
  const bool was_forwarded = std::exchange(request.is_forwarded, true);
  if (!was_forwarded && !options_.is_leader()) {
    return MakeError(ErrorCode::kNotLeader, "the controller is a standby");
  }
  if (queued_sample_count_ >= kMaxQueuedSampleCount) {
    return MakeError(ErrorCode::kUnavailable, "{} samples wait for the latency history",
                     queued_sample_count_);
  }
  if (!was_forwarded) {
    for (const PeerId peer : ListPeers()) CallPeer(network_, peer, request, kForwardTimeout);
  }
  if (last_sequences_.size() >= kMaxSourceCount) last_sequences_.clear();
  uint64_t& last_sequence = last_sequences_[request.source_id];
  if (options_.store != nullptr && request.sequence > last_sequence) {
    last_sequence = request.sequence;
    const Duration age =
        std::clamp<Duration>(request.age, 0s, SampleStore::kRetentionMinutes * 1min);
    tasks_.Spawn(StoreSamples(ToMinute(clock_.GetWallTime() - age), std::move(request.samples)));
  }
  return EmptyResponse();
}

Task<> LatencyHistory::StoreSamples(int64_t minute, std::vector<EncodedSample> samples) {
  const size_t count = samples.size();
  queued_sample_count_ += count;
  co_await options_.run_job([store = options_.store, minute, owned_samples = std::move(samples)] {
    store->AddSamples(minute, owned_samples);
  });
  queued_sample_count_ -= count;
}

Task<Result<QuerySamplesResponse>> LatencyHistory::QueryStore(QuerySamplesRequest query) {
  if (const Result<> valid = ValidateQuery(query); !valid) co_return ForwardError(valid);
  if (options_.store == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "no running controller stores the latency history; give each one --dir");
  }
  if (query_count_ >= kMaxQueryCount) {
    co_return MakeError(ErrorCode::kUnavailable, "{} queries of the latency history are running",
                        query_count_);
  }
  ++query_count_;
  const absl::Cleanup end_query = [this] { --query_count_; };
  const auto response = std::make_shared<QuerySamplesResponse>();
  co_await options_.run_job(
      [store = options_.store, query, response] { *response = store->QuerySamples(query); });
  co_return std::move(*response);
}

std::vector<PeerId> LatencyHistory::ListPeers() {
  std::erase_if(join_times_,
                [&](const auto& entry) { return clock_.GetTime() - entry.second > kJoinLifetime; });
  std::vector<PeerId> peers;
  peers.reserve(join_times_.size());
  for (const auto& [address, time] : join_times_) peers.push_back(network_.ResolvePeer(address));
  return peers;
}

Task<> LatencyHistory::JoinLeader() {
  for (;; co_await clock_.SleepFor(kJoinInterval)) {
    const std::string address = options_.get_leader_address();
    if (address.empty() || address == network_.GetLocalAddress()) continue;
    CallPeer(network_, network_.ResolvePeer(address),
             JoinSampleHistoryRequest{network_.GetLocalAddress()}, kJoinInterval);
  }
}

Task<> LatencyHistory::MaintainStore() {
  for (;; co_await clock_.SleepFor(kFlushInterval)) {
    co_await options_.run_job([store = options_.store,
                               minute = ToMinute(clock_.GetWallTime() - kFlushDelay),
                               max_size = options_.config.latency_history_size] {
      const Result<> flushed = store->FlushMinutes(minute);
      if (!flushed) spdlog::warn("cannot store the latency history: {}", flushed.error().message);
      store->DeleteOldFiles(minute, max_size);
    });
  }
}

}  // namespace spindown

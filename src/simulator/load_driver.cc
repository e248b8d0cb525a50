#include "simulator/load_driver.h"

#include <spdlog/spdlog.h>

#include <utility>
#include "base/prefetch.h"

namespace spindown {
namespace {

// A gateway lets a read wait indefinitely. These clients then count it as failed.
constexpr Duration kReadTimeout = 1h;
// The volumes of 24 reference servers. Their peak load is 3% of the gateway's link.
constexpr size_t kVolumesPerGateway = 96;
constexpr uint64_t kMaxOutstandingCount = 4'000'000;
constexpr size_t kConnectionPrefixSize = 3 * kCacheLineSize;  // Bytes to prefetch.
constexpr uint64_t kMaxLoggedStaleReadCount = 10;

}  // namespace

Task<Result<>> LoadDriver::OpenVolumes(const std::vector<WorkloadVolume>& volumes,
                                       bool has_own_gateway) {
  for (const WorkloadVolume& volume : volumes) {
    if (has_own_gateway || connections_.size() % kVolumesPerGateway == 0) {
      gateways_.emplace_back(cluster_, fmt::format("gateway{}:7000", gateways_.size() + 1));
    }
    auto connection = co_await gateways_.back().client->Open(volume.name);
    if (!connection) co_return ForwardError(connection);
    volume_ids_.push_back((*connection)->volume_id());
    connections_.push_back(volume.is_detached ? nullptr : *std::move(connection));
    last_read_times_.push_back(TimePoint::min());
  }
  co_return {};
}

Task<Result<>> LoadDriver::IssueRequests(Workload& workload, uint32_t max_queue_depth) {
  start_time_ = clock_.GetTime();
  while (queue_slots_.size() < connections_.size()) {
    queue_slots_.emplace_back(max_queue_depth);
  }
  while (outstanding_count_ <= kMaxOutstandingCount) {
    const Result<std::span<const WorkloadRequest>> batch = workload.ReadBatch();
    if (!batch) co_return ForwardError(batch);
    if (batch->empty()) co_return {};
    for (size_t index = 0; index < batch->size(); ++index) {
      const WorkloadRequest& request = (*batch)[index];
      PrefetchCheckerState(batch->subspan(index));
      co_await clock_.SleepUntil(start_time_ + request.time);
      requests_.Spawn(MeasureRequest(request));
    }
  }
  co_return MakeError(ErrorCode::kLimitExceeded,
                      "the cluster is overloaded: {} requests are outstanding after {:.0f} s",
                      outstanding_count_, ToSeconds(clock_.GetTime() - start_time_));
}

Task<Result<>> LoadDriver::WaitForReplies() {
  const Duration timeout = cluster_.config().manager.request_timeout + kReadTimeout + 1min;
  TimePoint deadline;
  for (uint64_t previous_count = 0; outstanding_count_ > 0;) {
    if (outstanding_count_ != previous_count) {
      previous_count = outstanding_count_;
      deadline = clock_.GetTime() + timeout;
    } else if (clock_.GetTime() > deadline) {
      co_return MakeError(ErrorCode::kTimeout, "{} requests never completed", outstanding_count_);
    }
    co_await clock_.SleepFor(100ms);
  }
  co_return {};
}

Task<Result<>> LoadDriver::WriteRange(uint32_t volume_index, ByteRange range) {
  const WriteValue value = checker_.BeginWrite(volume_index, range);
  Result<> written =
      co_await GetConnection(volume_index).Write(range.offset, MakeSectorTags(value, range));
  if (written) checker_.RecordAcknowledgement(volume_index, range, value);
  co_return written;
}

Task<ReadOutcome> LoadDriver::ReadRange(uint32_t volume_index, ByteRange range) {
  const Payload lower_bounds = checker_.BeginRead(volume_index, range);
  const Result<Payload> data = co_await GetConnection(volume_index).ReadWithin(range, kReadTimeout);
  if (!data) co_return ReadOutcome::kFailed;
  const bool is_correct = checker_.CheckRead(volume_index, range.offset, lower_bounds,
                                             IdentifySectors(range.offset, *data));
  co_return is_correct ? ReadOutcome::kCorrect : ReadOutcome::kStale;
}

std::vector<VolumeId> LoadDriver::ListRecentlyReadVolumes(Duration period) const {
  std::vector<VolumeId> volumes;
  for (size_t index = 0; index < connections_.size(); ++index) {
    if (last_read_times_[index] >= clock_.GetTime() - period) {
      volumes.push_back(volume_ids_[index]);
    }
  }
  return volumes;
}

void LoadDriver::PrefetchCheckerState(std::span<const WorkloadRequest> upcoming_requests) const {
  if (upcoming_requests.size() < 5) return;
  __builtin_prefetch(&checker_.lower_bounds()[upcoming_requests[4].volume_index]);
  PrefetchBytes(connections_[upcoming_requests[1].volume_index].get(), kConnectionPrefixSize);
  const auto prefetch = [&](size_t distance, void (SparseContents::*stage)(uint64_t) const) {
    const WorkloadRequest& request = upcoming_requests[distance];
    (checker_.lower_bounds()[request.volume_index].*stage)(request.range.offset);
  };
  prefetch(3, &SparseContents::PrefetchIndex);
  prefetch(2, &SparseContents::PrefetchPage);
  prefetch(1, &SparseContents::PrefetchIntervals);
}

Task<> LoadDriver::MeasureRequest(WorkloadRequest request) {
  ++issued_count_;
  ++outstanding_count_;
  const Semaphore::Permit slot = co_await queue_slots_[request.volume_index].Acquire();
  bool has_succeeded = false;
  if (request.is_write) {
    has_succeeded = (co_await WriteRange(request.volume_index, request.range)).has_value();
  } else {
    last_read_times_[request.volume_index] = clock_.GetTime();
    const ReadOutcome outcome = co_await ReadRange(request.volume_index, request.range);
    if (outcome == ReadOutcome::kStale) ReportStaleRead(request);
    has_succeeded = outcome != ReadOutcome::kFailed;
    if (!has_succeeded) ++failed_read_counts_[request.volume_index];
  }
  --outstanding_count_;
  const Duration completion_time = clock_.GetTime() - start_time_;
  recorder_.RecordRequest(request, completion_time, has_succeeded);
  recent_statistics_.RecordRequest(request.is_write, completion_time - request.time, has_succeeded,
                                   cluster_.config().policy.target_latency);
  if (Duration& maximum = recent_statistics_.max_unaffected_latency;
      completion_time - request.time > maximum &&
      !affected_volumes_.contains(volume_ids_[request.volume_index])) {
    maximum = completion_time - request.time;
  }
}

void LoadDriver::ReportStaleRead(const WorkloadRequest& request) {
  if (++stale_read_count_ > kMaxLoggedStaleReadCount) return;
  spdlog::critical("stale read: time={:.6f} s volume={} offset={} length={}",
                   ToSeconds(request.time), GetConnection(request.volume_index).volume_id(),
                   request.range.offset, request.range.length);
}

}  // namespace spindown

#include "gateway/volume_sampler.h"

#include <algorithm>
#include <utility>

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr Duration kPeriod = 5s;  // Unscaled.
constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 2s;
constexpr uint64_t kMaxBatchSize = 256 * kKiB;
constexpr uint64_t kMaxQueuedSize = 16 * kMiB;

uint64_t ToMicroseconds(Duration duration) { return std::max(duration, Duration()) / 1us; }

}  // namespace

VolumeSampler::VolumeSampler(Runtime& runtime, MetadataStore& metadata, const PolicyConfig& policy)
    : runtime_(runtime), metadata_(metadata), policy_(policy), source_id_(runtime.random()) {
  tasks_.Spawn(SendBatches());
}

void VolumeSampler::RecordRequest(VolumeId volume, const Measurement& request) {
  VolumeSample& sample = GetSample(volume);
  OperationSample& operation = request.is_write ? sample.writes : sample.reads;
  const uint64_t microseconds = ToMicroseconds(request.latency);
  operation.latencies.Record(request.latency, 1);
  operation.size += request.size;
  operation.max_microseconds = std::max(operation.max_microseconds, microseconds);
  if (request.disk.node != 0) {
    ++sample.disk_read_count;
    sample.disk_microseconds += ToMicroseconds(request.disk_time);
  }
  if (request.latency > policy_.target_latency) {
    sample.AddCause({request.cause, 1, ToMicroseconds(request.latency - policy_.target_latency)});
  }
  if (microseconds > sample.slowest.microseconds) {
    sample.slowest = {runtime_.clock.GetWallTime(), microseconds, request.is_write, request.cause,
                      request.disk};
  }
}

void VolumeSampler::RecordError(VolumeId volume, bool is_write) {
  VolumeSample& sample = GetSample(volume);
  ++(is_write ? sample.writes : sample.reads).error_count;
}

VolumeSample& VolumeSampler::GetSample(VolumeId volume) {
  if (samples_.empty()) tasks_.Spawn(ClosePeriod());
  return samples_[volume];
}

Task<> VolumeSampler::ClosePeriod() {
  const TimePoint start_time = runtime_.clock.GetTime();
  co_await runtime_.clock.SleepFor(kPeriod);
  Batch* batch = nullptr;
  for (auto& [volume, sample] : std::exchange(samples_, {})) {
    if (batch == nullptr || batch->size >= kMaxBatchSize) {
      batch = &batches_.emplace_back(start_time + (kPeriod / 2), 0,
                                     AddSamplesRequest{source_id_, ++last_sequence_});
    }
    const EncodedSample& encoded =
        batch->request.samples.emplace_back(volume, EncodeSample(std::move(sample)));
    const uint64_t size = sizeof(encoded) + encoded.bytes.size();
    batch->size += size;
    queued_size_ += size;
  }
  while (queued_size_ > kMaxQueuedSize) DropOldestBatch();
  batch_added_.NotifyOne();
}

void VolumeSampler::DropOldestBatch() {
  queued_size_ -= batches_.front().size;
  batches_.pop_front();
}

Task<> VolumeSampler::SendBatches() {
  std::optional<PeerId> leader;
  while (true) {
    while (batches_.empty()) co_await batch_added_.Wait();
    if (leader) {
      AddSamplesRequest request = batches_.front().request;
      request.age = runtime_.clock.GetTime() - batches_.front().middle_time;
      const uint64_t sequence = request.sequence;
      if (co_await CallPeer(runtime_.network, *leader, std::move(request), kCallTimeout)) {
        if (batches_.front().request.sequence == sequence) DropOldestBatch();
        continue;
      }
      leader.reset();
    } else if (const auto stored = co_await GetRecord<LeaderRecord>(metadata_, std::string())) {
      leader = runtime_.network.ResolvePeer(stored->record.address);
      continue;
    }
    co_await runtime_.clock.SleepFor(kRetryDelay);
  }
}

}  // namespace spindown

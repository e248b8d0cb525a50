#include "simulator/flow/flow_load.h"

#include <algorithm>
#include <map>

namespace spindown::flow {
namespace {

constexpr uint32_t kNoVolumeIndex = UINT32_MAX;
// Any latency above 1 s and above the target counts as a stall.
constexpr Duration kStallTime = 10s;

}  // namespace

void FlowLoad::FindVolumes(const ClusterObservation& observation) {
  std::map<std::string, VolumeId> ids;
  for (const auto& [id, volume] : observation.volumes) ids[volume.record->name] = id;
  for (const WorkloadVolume& volume : workload_.volumes) volume_ids_.push_back(ids.at(volume.name));
  volume_indexes_.assign(std::ranges::max(volume_ids_) + 1, kNoVolumeIndex);
  for (uint32_t index = 0; index < volume_ids_.size(); ++index) {
    volume_indexes_[volume_ids_[index]] = index;
  }
}

Task<> FlowLoad::RunIdleSteps() {
  while (true) {
    co_await clock_.SleepFor(*scenario_.flow_step);
    cluster_.RunStep(*scenario_.flow_step, scenario_.max_queue_depth,
                     [](VolumeId /*id*/) { return RequestCounts(); });
  }
}

Task<Result<>> FlowLoad::RunWorkloadSteps() {
  const TimePoint start_time = clock_.GetTime();
  const Duration target_latency = scenario_.config.policy.target_latency;
  for (Duration time{}; time < workload_.duration; time += *scenario_.flow_step) {
    const Duration end_time = std::min(time + *scenario_.flow_step, workload_.duration);
    // A sample of the timeline at `end_time` includes this step.
    co_await clock_.SleepUntil(start_time + end_time - 1ns);
    if (Result<> counted = counter_->CountRequests(end_time, counts_); !counted) co_return counted;
    cluster_.RunStep(end_time - time, scenario_.max_queue_depth, [&](VolumeId id) {
      const uint32_t index = volume_indexes_.at(id);
      return index == kNoVolumeIndex ? RequestCounts() : counts_[index];
    });
    uint64_t read_count = 0;
    uint64_t stalled_count = 0;
    for (uint32_t index = 0; index < counts_.size(); ++index) {
      const ReadOutcomes& reads = cluster_.GetVolume(volume_ids_[index]).read_outcomes();
      read_count += reads.fast_count + reads.slow_count + reads.stalled_count;
      stalled_count += reads.stalled_count;
      const WorkloadRequest read{.time = time, .volume_index = index};
      RecordRequests(read, 0s, reads.fast_count);
      RecordRequests(read, target_latency, reads.slow_count);
      RecordRequests(read, std::max(kStallTime, target_latency), reads.stalled_count);
      RecordRequests({.time = time, .volume_index = index, .is_write = true}, 0s,
                     counts_[index].GetWriteCount());
    }
    sampler_.AddStep(time, cluster_.disks(), read_count, stalled_count);
  }
  co_return {};
}

void FlowLoad::RecordRequests(const WorkloadRequest& request, Duration latency, uint32_t count) {
  if (count == 0) return;
  issued_count_ += count;
  recorder_.RecordRequest(request, request.time + latency, /*has_succeeded=*/true, count);
  recent_statistics_.RecordRequest(request.is_write, latency, /*has_succeeded=*/true,
                                   scenario_.config.policy.target_latency, count);
}

std::vector<VolumeId> FlowLoad::ListRecentlyReadVolumes(Duration /*period*/) const {
  std::vector<VolumeId> ids;
  for (size_t index = 0; index < counts_.size(); ++index) {
    if (counts_[index].GetReadCount() > 0) ids.push_back(volume_ids_[index]);
  }
  return ids;
}

}  // namespace spindown::flow

#include "simulator/morning_surge.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "device/disk_profile.h"
#include "simulator/log_prefill.h"
#include "workload/distributions.h"
#include "workload/office_week.h"

namespace spindown {
namespace {

constexpr size_t kMaxSleepingVolumeCount = 200;
constexpr Duration kWakePeriod = 10s;
constexpr Duration kRampDuration = 15min;
constexpr Duration kReferenceDuration = 30min;
// Of the daytime rate. A waking volume starts at the level of a volume that reads at night.
constexpr double kInitialReadLevel = 0.2;
constexpr uint64_t kMeanWriteSize = 12 * kKiB;

// Merges a few requests into a workload.
class MergedWorkload final : public Workload {
 public:
  // Requires `extra_requests` in time order.
  MergedWorkload(std::unique_ptr<Workload> base, std::vector<WorkloadRequest> extra_requests)
      : base_(std::move(base)), extra_requests_(std::move(extra_requests)) {}

  const WorkloadDescription& description() const override { return base_->description(); }

  Result<std::span<const WorkloadRequest>> ReadBatch() override {
    Result<std::span<const WorkloadRequest>> batch = base_->ReadBatch();
    if (!batch || extra_requests_.empty()) return batch;
    const Duration end_time = batch->empty() ? description().duration : batch->back().time;
    const auto end =
        std::ranges::upper_bound(extra_requests_, end_time, {}, &WorkloadRequest::time);
    merged_batch_.clear();
    std::ranges::merge(*batch, std::span(extra_requests_.begin(), end),
                       std::back_inserter(merged_batch_), {}, &WorkloadRequest::time,
                       &WorkloadRequest::time);
    extra_requests_.erase(extra_requests_.begin(), end);
    return merged_batch_;
  }

 private:
  std::unique_ptr<Workload> base_;
  std::vector<WorkloadRequest> extra_requests_;
  std::vector<WorkloadRequest> merged_batch_;
};

// `elapsed` counts from the start of the surge.
VolumeActivity GetSurgeActivity(const OfficeVolume& volume, bool is_waking, Duration elapsed) {
  VolumeActivity activity = GetOfficeActivity(volume, 12h);
  const VolumeActivity night = GetOfficeActivity(volume, 0h);
  const double level = std::min(ToSeconds(elapsed) / ToSeconds(kRampDuration), 1.0);
  const double initial_read_rate =
      is_waking ? kInitialReadLevel * activity.read_rate : night.read_rate;
  activity.read_rate = std::lerp(initial_read_rate, activity.read_rate, level);
  activity.write_rate = std::lerp(night.write_rate, activity.write_rate, level);
  return activity;
}

// Each write is appended to two logs, so logs that can hold the written bytes once wrap twice.
uint64_t ComputeLogCapacity(std::span<const OfficeVolume> volumes,
                            const SyntheticOptions& options) {
  double write_count = 0;
  for (Duration elapsed = 30s; elapsed < kReferenceDuration; elapsed += 1min) {
    for (const OfficeVolume& volume : volumes) {
      write_count += GetSurgeActivity(volume, false, elapsed).write_rate * ToSeconds(1min);
    }
  }
  const auto capacity = static_cast<uint64_t>(write_count * options.load_factor * kMeanWriteSize /
                                              (options.node_count * options.disks_per_node));
  return std::max(AlignDown(capacity, kMiB), kMiB);
}

// Archives have no daytime reads, so they neither wake nor stay awake.
PrefillVolumes DrawPrefillVolumes(std::span<const OfficeVolume> volumes, Random& random) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    const OfficeVolume& volume = volumes[index];
    if (!volume.is_archive() && !volume.description.is_detached) indexes.push_back(index);
  }
  std::ranges::shuffle(indexes, random);
  const auto sleeping_end =
      indexes.begin() + std::min(DivideRoundingUp(volumes.size(), 3), kMaxSleepingVolumeCount);
  return {.sleeping = {indexes.begin(), sleeping_end}, .awake = {sleeping_end, indexes.end()}};
}

}  // namespace

void BuildMorningSurge(Scenario& scenario, const SyntheticOptions& options) {
  const std::vector<OfficeVolume> volumes = DrawOfficeVolumes(options);
  if (uint64_t& log_capacity = scenario.config.disk.log_capacity; log_capacity == 0) {
    log_capacity = std::min(ComputeLogCapacity(volumes, options),
                            ResolveDiskProfile(scenario.config.disk).log_capacity);
  }
  Random random = MakeKeyedRandom({options.seed, kMaxSleepingVolumeCount});
  const PrefillVolumes prefill = DrawPrefillVolumes(volumes, random);

  std::vector<bool> is_waking(volumes.size());
  std::vector<WorkloadRequest> first_reads;
  for (const uint32_t index : prefill.sleeping) {
    is_waking[index] = true;
    const uint64_t offset = AlignDown(random.DrawBelow(volumes[index].description.size), 4 * kKiB);
    first_reads.push_back({.time = Duration(random.DrawBelow(kWakePeriod.count())),
                           .volume_index = index,
                           .range = {offset, 4 * kKiB}});
  }
  std::ranges::stable_sort(first_reads, {}, &WorkloadRequest::time);

  const auto get_activity = [is_waking, start = options.calendar_start](
                                const OfficeVolume& volume, uint32_t index, Duration time) {
    return GetSurgeActivity(volume, is_waking[index], time - start);
  };
  scenario.workload = std::make_unique<MergedWorkload>(
      MakeSyntheticWorkload(MakeOfficeModel(options, get_activity), options),
      std::move(first_reads));
  scenario.preparation = MakeLogPrefill(prefill);
}

}  // namespace spindown

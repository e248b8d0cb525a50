#include "policy/residency_planner.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kUpdateInterval = 5min;
constexpr Duration kAwakeShareTimeConstant = 3h;
// Moves take hours, so the two thresholds are far apart.
constexpr double kResidentStartShare = 0.5;
constexpr double kResidentEndShare = 0.05;

// Returns, in ascending order, the volumes that would sleep if no two shared a disk.
std::vector<VolumeId> SelectUnsharedSleepers(const ClusterModel& model) {
  std::vector<SleepCandidate> candidates;
  for (const auto& [id, volume] : model.volumes) {
    if (volume.history.schedule().is_continuous()) continue;
    SleepCandidate& candidate = candidates.emplace_back(model.BuildSleepCandidate(volume));
    candidate.is_sleeping = true;
    candidate.saved_watts += model.GetStandbySavingWatts() *
                             static_cast<double>(volume.observation->record.size) /
                             static_cast<double>(model.profile.capacity);
    if (!volume.history.schedule().is_time_known()) candidate.unscheduled_starts = {};
  }
  std::vector<VolumeId> volumes = model.stall_budget.SelectVolumesToSleep(std::move(candidates));
  std::ranges::sort(volumes);
  return volumes;
}

}  // namespace

void ClassifyResidentVolumes(ClusterModel& model) {
  if (model.IsWithin(model.last_residency_time, kUpdateInterval)) return;
  model.last_residency_time = model.time;
  const double retained_weight =
      model.IsMostlyIdle() ? GetDecayFactor(kUpdateInterval, kAwakeShareTimeConstant) : 1;
  const std::vector<VolumeId> sleepers = SelectUnsharedSleepers(model);
  for (auto& [id, volume] : model.volumes) {
    const bool is_always_awake =
        volume.history.schedule().is_continuous() || volume.volume_class() == VolumeClass::kLatency;
    if (!is_always_awake) {
      volume.over_budget_share = std::lerp(std::ranges::binary_search(sleepers, id) ? 0.0 : 1.0,
                                           volume.over_budget_share, retained_weight);
    }
    volume.is_resident =
        is_always_awake ||
        (volume.volume_class() != VolumeClass::kArchive &&
         volume.over_budget_share > (volume.is_resident ? kResidentEndShare : kResidentStartShare));
  }
}

}  // namespace spindown

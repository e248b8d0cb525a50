#include "policy/sleep/residency_planner.h"

#include <cmath>

namespace spindown {
namespace {

constexpr Duration kUpdateInterval = 5min;
constexpr Duration kOverBudgetTimeConstant = 3h;
// Moves take hours, so the two thresholds are far apart.
constexpr double kOverBudgetStartShare = 0.5;
constexpr double kOverBudgetEndShare = 0.05;

// A first night does not count, because its risk of unscheduled starts does not recur.
void UpdateOverBudgetShare(const ClusterModel& model, VolumeModel& volume) {
  if (!volume.history.schedule().is_time_known()) return;
  const bool is_over_budget = model.GetState(volume).stall_decision == StallDecision::kOverBudget;
  volume.over_budget_share = std::lerp(is_over_budget ? 1.0 : 0.0, volume.over_budget_share,
                                       GetDecayFactor(kUpdateInterval, kOverBudgetTimeConstant));
}

}  // namespace

void ClassifyResidentVolumes(ClusterModel& model) {
  if (model.IsWithin(model.last_residency_time, kUpdateInterval)) return;
  model.last_residency_time = model.time;
  const bool is_off_peak = model.IsMostlyIdle();
  for (auto& [id, volume] : model.volumes) {
    if (is_off_peak) UpdateOverBudgetShare(model, volume);
    const bool is_often_awake = volume.over_budget_share >
                                (volume.needs_core ? kOverBudgetEndShare : kOverBudgetStartShare);
    volume.is_resident =
        volume.history.schedule().is_continuous() || volume.volume_class() == VolumeClass::kLatency;
    volume.needs_core =
        volume.is_resident || (is_often_awake && volume.volume_class() != VolumeClass::kArchive);
  }
}

}  // namespace spindown

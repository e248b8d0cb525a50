#include "policy/sleep_planner.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

// A standby node whose volumes all sleep replaces a node that is powered only for the shed reserve.
double GetReserveWatts(const ClusterModel& model, const NodeModel& node) {
  const bool can_join_reserve = node.is_standby_candidate() &&
                                model.config.policy.shed_reserve_percent > 0 &&
                                std::ranges::none_of(node.disks, &DiskModel::has_busy_volume);
  return can_join_reserve ? model.GetStandbyNodeWatts() : 0;
}

// A disk that spins for another reason neither saves energy nor stalls a read.
void AddExposure(const ClusterModel& model, SleepCandidate::Exposure exposure, DiskModel& disk,
                 std::vector<SleepCandidate>& candidates) {
  if (disk.has_busy_volume || disk.must_keep_spinning()) return;
  if (!disk.sleep_candidate_index) {
    disk.sleep_candidate_index = candidates.size();
    candidates.push_back(
        {.is_sleeping = disk.is_within_stall_budget ||
                        (!disk.is_over_stall_budget && !IsSpinning(disk.report.state)),
         .saved_watts =
             model.GetStandbySavingWatts() + GetReserveWatts(model, model.nodes[disk.id.node])});
  }
  auto& exposures = candidates[*disk.sleep_candidate_index].exposures;
  if (!exposures.empty() && exposures.back().risk_index == exposure.risk_index) {
    exposures.back().share += exposure.share;
  } else {
    exposures.push_back(exposure);
  }
}

bool IsKeptAwake(const ClusterModel& model, const VolumeModel& volume) {
  return volume.history.has_been_read() &&
         model.HasServingDisk(volume, &DiskModel::is_over_stall_budget) &&
         !model.HasServingDisk(volume, &DiskModel::is_within_stall_budget);
}

void SetWithinBudget(bool is_within_budget, VolumeModel& volume) {
  volume.is_within_stall_budget = is_within_budget;
  volume.is_over_stall_budget = !is_within_budget;
}

}  // namespace

void SpendStallBudget(ClusterModel& model, std::span<VolumeModel* const> idle_volumes) {
  std::vector<StallRisk> risks;
  std::vector<SleepCandidate> candidates;
  std::vector<std::pair<VolumeModel*, size_t>> archive_candidates;
  for (VolumeModel* volume : idle_volumes) {
    const size_t risk_index = risks.size();
    risks.push_back(model.EstimateStallRisk(*volume));
    if (volume->volume_class() != VolumeClass::kArchive) {
      VisitServingDisks(model, *volume, [&](DiskModel& disk, double share) {
        AddExposure(model, {risk_index, share}, disk, candidates);
      });
      continue;
    }
    // An archive sleeps as a whole, because any of its disks would keep a server powered.
    archive_candidates.emplace_back(volume, candidates.size());
    candidates.push_back({.is_sleeping = volume->is_within_stall_budget,
                          .saves_server = true,
                          .saved_watts = model.GetStandbyNodeWatts(),
                          .exposures = {{risk_index}}});
  }

  const std::vector<bool> is_selected = model.stall_budget.SelectSleepers(risks, candidates);
  for (NodeModel& node : model.nodes) {
    for (DiskModel& disk : node.disks) {
      const std::optional<size_t> index = std::exchange(disk.sleep_candidate_index, std::nullopt);
      disk.is_within_stall_budget = index && is_selected[*index];
      disk.is_over_stall_budget = index && !is_selected[*index];
    }
  }
  for (VolumeModel* volume : idle_volumes) SetWithinBudget(!IsKeptAwake(model, *volume), *volume);
  for (const auto [archive, index] : archive_candidates) {
    SetWithinBudget(is_selected[index], *archive);
  }
}

}  // namespace spindown

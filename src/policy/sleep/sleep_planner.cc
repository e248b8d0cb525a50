#include "policy/sleep/sleep_planner.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

// A standby node whose volumes all sleep replaces a node that is powered only for the shed reserve.
double GetReserveWatts(const ClusterModel& model, const NodeModel& node) {
  const bool can_join_reserve = node.is_standby_candidate() &&
                                model.config.policy.shed_reserve_percent > 0 &&
                                !node.has_busy_volume();
  return can_join_reserve ? model.GetStandbyNodeWatts() : 0;
}

SleepCandidate MakeDiskCandidate(const ClusterModel& model, const DiskModel& disk) {
  return {.is_sleeping = disk.stall_decision == StallDecision::kNone
                             ? !IsSpinning(disk.report.state)
                             : disk.stall_decision == StallDecision::kWithinBudget,
          .saved_watts =
              model.GetStandbySavingWatts() + GetReserveWatts(model, model.nodes[disk.id.node])};
}

void AddExposure(SleepCandidate::Exposure exposure, SleepCandidate& candidate) {
  auto& exposures = candidate.exposures;
  if (!exposures.empty() && exposures.back().risk_index == exposure.risk_index) {
    exposures.back().share += exposure.share;
  } else {
    exposures.push_back(exposure);
  }
}

bool IsKeptAwake(const ClusterModel& model, const VolumeModel& volume) {
  return volume.history.has_been_read() &&
         model.HasServingDisk(volume, StallDecision::kOverBudget) &&
         !model.HasServingDisk(volume, StallDecision::kWithinBudget);
}

StallDecision ToStallDecision(bool is_within_budget) {
  return is_within_budget ? StallDecision::kWithinBudget : StallDecision::kOverBudget;
}

}  // namespace

void SpendStallBudget(ClusterModel& model, std::span<VolumeModel* const> idle_volumes) {
  std::vector<StallRisk> risks;
  std::vector<SleepCandidate> candidates;
  absl::flat_hash_map<const DiskModel*, size_t> disk_candidates;
  std::vector<std::pair<VolumeModel*, size_t>> archive_candidates;
  for (VolumeModel* volume : idle_volumes) {
    const size_t risk_index = risks.size();
    risks.push_back(model.EstimateStallRisk(*volume));
    if (volume->volume_class() != VolumeClass::kArchive) {
      VisitServingDisks(model, *volume, [&](const DiskModel& disk, double share) {
        // A disk that spins for another reason neither saves energy nor stalls a read.
        if (disk.has_busy_volume || disk.must_keep_spinning()) return;
        const auto [entry, is_new] = disk_candidates.try_emplace(&disk, candidates.size());
        if (is_new) candidates.push_back(MakeDiskCandidate(model, disk));
        AddExposure({risk_index, share}, candidates[entry->second]);
      });
      continue;
    }
    // An archive sleeps as a whole, because any of its disks would keep a server powered.
    archive_candidates.emplace_back(volume, candidates.size());
    candidates.push_back({.is_sleeping = volume->stall_decision == StallDecision::kWithinBudget,
                          .saves_server = true,
                          .saved_watts = model.GetStandbyNodeWatts(),
                          .exposures = {{risk_index}}});
  }

  const std::vector<bool> is_selected = model.stall_budget.SelectSleepers(risks, candidates);
  for (NodeModel& node : model.nodes) {
    for (DiskModel& disk : node.disks) {
      const auto entry = disk_candidates.find(&disk);
      disk.stall_decision = entry == disk_candidates.end()
                                ? StallDecision::kNone
                                : ToStallDecision(is_selected[entry->second]);
    }
  }
  for (VolumeModel* volume : idle_volumes) {
    volume->stall_decision = ToStallDecision(!IsKeptAwake(model, *volume));
  }
  for (const auto [archive, index] : archive_candidates) {
    archive->stall_decision = ToStallDecision(is_selected[index]);
  }
}

}  // namespace spindown

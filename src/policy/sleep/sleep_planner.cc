#include "policy/sleep/sleep_planner.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "policy/forecast/stall_risk.h"
#include "policy/sleep/slot_planner.h"

namespace spindown {
namespace {

SleepCandidate MakeDiskCandidate(const ClusterModel& model, const DiskModel& disk) {
  const StallDecision previous = model.decisions.sleep.disks[disk.id].stall_decision;
  return {.is_sleeping = previous == StallDecision::kNone
                             ? !IsSpinning(disk.report.state)
                             : previous == StallDecision::kWithinBudget,
          .saved_watts = disk.power.idle_watts - disk.power.standby_watts};
}

void AddExposure(SleepCandidate::Exposure exposure, SleepCandidate& candidate) {
  auto& exposures = candidate.exposures;
  if (!exposures.empty() && exposures.back().risk_index == exposure.risk_index) {
    exposures.back().share += exposure.share;
  } else {
    exposures.push_back(exposure);
  }
}

bool IsKeptAwake(const VolumeStates& states, const VolumeModel& volume) {
  if (states.volumes[volume.id].exceeds_own_allowance) return true;
  return volume.history.has_been_read() &&
         HasServingDisk(states, volume, StallDecision::kOverBudget) &&
         !HasServingDisk(states, volume, StallDecision::kWithinBudget);
}

StallDecision ToStallDecision(bool is_within_budget) {
  return is_within_budget ? StallDecision::kWithinBudget : StallDecision::kOverBudget;
}

// The class `archive` permits any wait.
bool ExceedsOwnAllowance(const ClusterModel& model, const VolumeModel& volume,
                         const StallRisk& risk) {
  const double size =
      std::max(risk.bursts.stalls_per_wake, risk.unscheduled_starts.stalls_per_wake);
  return model.config.policy.targets_each_volume && size > 0 &&
         volume.volume_class() != VolumeClass::kArchive &&
         !volume.history.allowance().CanAffordWake(model.stall_budget.slow_share(), size);
}

bool IsCold(const ClusterModel& model, double first_read_rate) {
  return model.stall_budget.IsTargetUnreachable() &&
         first_read_rate * ToSeconds(24h) < kParameters.cold_sleep.max_first_reads_per_day;
}

// Returns the disks that must spin for the volumes that cannot afford a stall.
DiskTable<bool> ApplyOwnAllowances(const ClusterModel& model,
                                   std::span<const VolumeModel* const> volumes,
                                   std::span<const StallRisk> risks, VolumeStates& states) {
  DiskTable<bool> must_spin;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const VolumeModel& volume = *volumes[index];
    const bool is_exceeded = ExceedsOwnAllowance(model, volume, risks[index]);
    states.volumes[volume.id].exceeds_own_allowance = is_exceeded;
    if (!is_exceeded) continue;
    const double first_read_rate = volume.history.usage().GetFirstReadRate();
    for (const ServingDisk& disk : volume.serving_disks) {
      if (!IsCold(model, disk.read_share * first_read_rate)) must_spin[disk.id] = true;
    }
  }
  return must_spin;
}

StallDecision DecideWithoutCandidate(const VolumeStates::Disk& state, bool must_spin) {
  return must_spin && !state.has_busy_volume ? StallDecision::kOverBudget : StallDecision::kNone;
}

using CandidateIndexes = absl::flat_hash_map<const DiskModel*, size_t>;

void AddSlotCandidates(const ClusterModel& model, const CandidateIndexes& indexes,
                       std::span<const StallRisk> risks, std::vector<SleepCandidate>& candidates) {
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (!disk.power.slot || !indexes.contains(&disk)) continue;
      AddSlotCandidate(disk, indexes.at(&disk), risks, candidates);
    }
  }
}

}  // namespace

bool HasServingDisk(const VolumeStates& states, const VolumeModel& volume, StallDecision decision) {
  return std::ranges::any_of(volume.serving_disks, [&](const ServingDisk& disk) {
    return states.disks[disk.id].stall_decision == decision;
  });
}

void SpendStallBudget(const ClusterModel& model, std::span<const VolumeModel* const> idle_volumes,
                      VolumeStates& states) {
  const StallRiskEstimator estimator(model);
  std::vector<StallRisk> risks;
  std::vector<SleepCandidate> candidates;
  DiskTable<double> first_read_rates;
  CandidateIndexes disk_candidates;
  std::vector<std::pair<const VolumeModel*, size_t>> archive_candidates;
  risks.reserve(idle_volumes.size());
  for (const VolumeModel* volume : idle_volumes) risks.push_back(estimator.EstimateRisk(*volume));
  const DiskTable<bool> must_spin = ApplyOwnAllowances(model, idle_volumes, risks, states);
  for (size_t risk_index = 0; risk_index < idle_volumes.size(); ++risk_index) {
    const VolumeModel* const volume = idle_volumes[risk_index];
    if (volume->volume_class() != VolumeClass::kArchive) {
      VisitServingDisks(model, *volume, [&](const DiskModel& disk, double share) {
        // A disk that spins for another reason neither saves energy nor stalls a read.
        if (states.disks[disk.id].has_busy_volume || must_spin[disk.id] ||
            disk.must_keep_spinning()) {
          return;
        }
        const auto [entry, is_new] = disk_candidates.try_emplace(&disk, candidates.size());
        if (is_new) candidates.push_back(MakeDiskCandidate(model, disk));
        AddExposure({risk_index, share}, candidates[entry->second]);
        first_read_rates[disk.id] += share * volume->history.usage().GetFirstReadRate();
      });
      continue;
    }
    // An archive sleeps as a whole, because any of its disks would keep a server powered.
    double server_watts = 0;
    VisitServingDisks(model, *volume, [&](const DiskModel& disk, double /*share*/) {
      server_watts = std::max(server_watts, model.nodes[disk.id.node].SumStandbyWatts());
    });
    archive_candidates.emplace_back(volume, candidates.size());
    candidates.push_back(
        {.is_sleeping = states.volumes[volume->id].stall_decision == StallDecision::kWithinBudget,
         .saves_server = true,
         .saved_watts = server_watts,
         .exposures = {{risk_index}}});
  }

  AddSlotCandidates(model, disk_candidates, risks, candidates);
  const std::vector<bool> is_selected =
      model.stall_budget.SelectSleepers(risks, candidates,
                                        model.surges.EstimateRisk(model.disk_costs.max_spin_up_time,
                                                                  model.stall_budget.slow_share()));
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      const auto entry = disk_candidates.find(&disk);
      VolumeStates::Disk& state = states.disks[disk.id];
      state.stall_decision = DecideWithoutCandidate(state, must_spin[disk.id]);
      state.has_exceeded_allowance = must_spin[disk.id];
      state.needs_slot_power = false;
      if (entry == disk_candidates.end()) continue;
      const bool is_cold = IsCold(model, first_read_rates[disk.id]);
      state.stall_decision = ToStallDecision(is_selected[entry->second] || is_cold);
      const std::optional<size_t> power_off = candidates[entry->second].successor;
      state.needs_slot_power = power_off && !is_selected[*power_off] && !is_cold;
    }
  }
  for (const VolumeModel* volume : idle_volumes) {
    states.volumes[volume->id].stall_decision = ToStallDecision(!IsKeptAwake(states, *volume));
  }
  for (const auto [archive, index] : archive_candidates) {
    states.volumes[archive->id].stall_decision = ToStallDecision(is_selected[index]);
  }
}

}  // namespace spindown

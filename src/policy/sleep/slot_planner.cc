#include "policy/sleep/slot_planner.h"

namespace spindown {
namespace {

double GetSlotSavingWatts(const PowerCosts& power) {
  return power.slot ? power.standby_watts - power.slot->off_watts : 0;
}

// Returns the share of the stalls after a power-off that standby would cause too. Steady reads
// stall in proportion to the wake-up time. A burst is assumed to stall whole in both cases.
double GetStandbyStallShare(const PowerCosts& power, const StallRisk& risk) {
  const auto get_stall_rate = [](const WakeRisk& wakes) {
    return wakes.wakes_per_second * wakes.stalls_per_wake;
  };
  const double burst_rate = get_stall_rate(risk.bursts);
  const double start_rate = get_stall_rate(risk.unscheduled_starts);
  if (start_rate <= 0 || power.GetMaxWakeTime() <= 0s) return 1;
  const double time_share = ToSeconds(power.spin_up_time) / ToSeconds(power.GetMaxWakeTime());
  return (burst_rate + (time_share * start_rate)) / (burst_rate + start_rate);
}

}  // namespace

void AddSlotCandidate(const DiskModel& disk, size_t index, std::span<const StallRisk> risks,
                      std::vector<SleepCandidate>& candidates) {
  SleepCandidate power_off = {.saved_watts = GetSlotSavingWatts(disk.power), .is_successor = true};
  if (power_off.saved_watts <= 0) return;
  SleepCandidate& standby = candidates[index];
  if (disk.report.is_slot_off) {
    standby.saved_watts += power_off.saved_watts;
    return;
  }
  for (auto& [risk_index, share] : standby.exposures) {
    const double standby_share = share * GetStandbyStallShare(disk.power, risks[risk_index]);
    if (share > standby_share) power_off.exposures.push_back({risk_index, share - standby_share});
    share = standby_share;
  }
  standby.successor = candidates.size();
  candidates.push_back(std::move(power_off));
}

bool ShouldPowerOffSlot(const ClusterModel& model, const DiskModel& disk) {
  if (model.kind != PolicyKind::kAdaptive || GetSlotSavingWatts(disk.power) <= 0) return false;
  return !model.decisions.disks[disk.id].has_latency_home &&
         !model.decisions.sleep.disks[disk.id].needs_slot_power;
}

}  // namespace spindown

#include "controller/telemetry/energy_attribution.h"

#include <algorithm>

namespace spindown {
namespace {

using enum EnergyCause;

bool IsStopped(DiskState state) {
  return state == DiskState::kStandby || state == DiskState::kOff || state == DiskState::kFailed;
}

}  // namespace

JoulesByCause MakeJoulesByCause() {
  JoulesByCause joules;
  for (size_t index = 0; index < GetEnumNames(EnergyCause{}).size(); ++index) {
    joules[static_cast<EnergyCause>(index)] = 0;
  }
  return joules;
}

std::string_view DescribeCause(EnergyCause cause) {
  switch (cause) {
    case kSettings:
      return "the class latency, `volume wake`, or a policy that forbids sleep";
    case kReads:
      return "serving volumes that are being read";
    case kForecast:
      return "waiting for reads that a volume's schedule forecasts";
    case kNewVolumes:
      return "observing new volumes before their first sleep";
    case kReadLoad:
      return "second copies that share the reads of overloaded disks";
    case kLogs:
      return "logging writes";
    case kStallBudget:
      return "idle, but spin-ups would make too many reads slow";
    case kMigration:
      return "moving or repairing copies";
    case kReclaim:
      return "copying logged writes to their homes";
    case kScrub:
      return "verifying stored data";
    case kCycleBudget:
      return "idle, but out of start/stop cycles for now";
    case kIdleTimeout:
      return "waiting for the idle timeout, and spinning down";
    case kReserve:
      return "servers powered only for the shed reserve";
    case kBoots:
      return "servers booting or shutting down";
    case kStandby:
      return "disks in standby or powered off in their slots";
  }
}

double GetJoulesIncrease(double previous, double current) {
  return std::max(current - previous, 0.0);
}

EnergyCause GetEnergyCause(const PowerPlan& plan, DiskId disk, DiskState state) {
  const auto node = plan.nodes.find(disk.node);
  if (node == plan.nodes.end() || disk.index >= node->second.disks.size()) {
    return IsStopped(state) ? kStandby : kIdleTimeout;
  }
  if (IsStopped(state)) return node->second.cause;
  return node->second.disks[disk.index].cause.value_or(kIdleTimeout);
}

void AttributeDiskEnergy(const PowerPlan& plan, NodeId node, bool is_running,
                         const BmcReading& previous, const BmcReading& current,
                         JoulesByCause& joules) {
  for (uint32_t index = 0; index < current.disks.size(); ++index) {
    const DiskMeterReading& before = previous.disks[index];
    const DiskMeterReading& after = current.disks[index];
    const DiskState state = IsStopped(after.state) ? before.state : after.state;
    joules[is_running ? GetEnergyCause(plan, {node, index}, state) : kBoots] +=
        GetJoulesIncrease(before.joules, after.joules);
  }
}

}  // namespace spindown

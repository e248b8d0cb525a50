#include "simulator/energy_account.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/text.h"
#include "device/disk_watts.h"
#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;

constexpr auto kPriorityNames =
    std::to_array<const char*>({"client_read", "log_append", "urgent_reclaim", "background"});

}  // namespace

MeterSnapshot ReadClusterMeters(SimulatedCluster& cluster) {
  MeterSnapshot snapshot{.time = cluster.world().clock().GetTime()};
  for (SimulatedServer& server : cluster.servers()) {
    BmcReading reading = server.power().GetReading();
    snapshot.cluster_joules += reading.joules;
    for (const DiskMeterReading& disk : std::exchange(reading.disks, {})) {
      snapshot.disks.push_back(disk);
      snapshot.disk_joules += disk.joules;
      reading.joules -= disk.joules;
      reading.watts -= disk.watts;
    }
    snapshot.chassis.push_back(reading);
  }
  return snapshot;
}

void EnergyAccount::UsageTotals::AddDisks(SimulatedDisks& disks) {
  for (uint32_t disk_index = 0; disk_index < disks.GetDiskCount(); ++disk_index) {
    const DiskStateTimes state_times = disks.GetStateTimes(disk_index);
    const IoStatistics statistics = disks.GetStatistics(disk_index);
    const PowerCosts& power = disks.GetDisk(disk_index).GetInfo().power;
    for (size_t index = 0; index < state_joules.size(); ++index) {
      const auto state = static_cast<DiskState>(index);
      state_joules[index] +=
          GetDiskWatts(power, state, state == DiskState::kOff) * ToSeconds(state_times[index]);
    }
    for (size_t priority = 0; priority < busy_joules.size(); ++priority) {
      busy_joules[priority] += power.active_watts * ToSeconds(statistics.busy_times[priority]);
      access_counts[priority] += statistics.access_counts[priority];
    }
  }
}

EnergyAccount::EnergyAccount(SimulatedCluster& cluster)
    : cluster_(cluster), profile_(ResolveDiskProfile(cluster.config().disk)) {
  cluster.AddProcessEndObserver([this](SimulatedServer& server, ProcessEndCause /*cause*/) {
    ended_process_usage_.AddDisks(server.GetDisks());
  });
}

void EnergyAccount::RecordRunStart() {
  run_start_ = ReadClusterMeters(cluster_);
  start_usage_ = SumDiskUsage();
  cause_meter_.emplace(cluster_);
}

JoulesByCause EnergyAccount::ReadCauses() { return cause_meter_->Update().disk_joules; }

void EnergyAccount::RecordRunEnd() {
  run_end_ = ReadClusterMeters(cluster_);
  // The meters of added servers start at zero.
  run_start_.disks.resize(run_end_.disks.size());
  run_start_.chassis.resize(run_end_.chassis.size());
  end_usage_ = SumDiskUsage();
  causes_ = cause_meter_->Update();
  cause_meter_.reset();
  for (const auto& [id, footprint] : ReadVolumeFootprints(cluster_)) {
    for (const std::vector<NodeId>& nodes : footprint.home_node_sets) {
      data_nodes_.insert(nodes.begin(), nodes.end());
    }
  }
  const Leader* const leader = cluster_.FindLeader();
  if (leader == nullptr) return;
  for (const auto& [id, node] : leader->plan().nodes) {
    for (size_t index = (id - 1) * node.disks.size(); const DiskPlan& disk : node.disks) {
      if (disk.reclaim_mode == ReclaimMode::kEager && !disk.is_read_preferred) {
        reclaiming_disk_indexes_.insert(index);
      }
      ++index;
    }
  }
}

Json EnergyAccount::BuildReport() const {
  const double reclaim_seconds = ToSeconds(reclaim_end_.time - run_end_.time);
  double reclaim_disk_joules = 0;
  uint64_t spin_up_count = 0;
  uint64_t max_spin_up_count = 0;
  for (size_t index = 0; index < run_end_.disks.size(); ++index) {
    const DiskMeterReading& disk = run_end_.disks[index];
    const bool spins_for_reclaim = reclaiming_disk_indexes_.contains(index) ||
                                   reclaim_end_.disks[index].spin_up_count > disk.spin_up_count;
    const double resting_watts = spins_for_reclaim ? 0 : std::min(disk.watts, profile_.idle_watts);
    reclaim_disk_joules += std::max(
        0.0, reclaim_end_.disks[index].joules - disk.joules - (resting_watts * reclaim_seconds));
    const uint64_t disk_spin_up_count = disk.spin_up_count - run_start_.disks[index].spin_up_count;
    spin_up_count += disk_spin_up_count;
    max_spin_up_count = std::max(max_spin_up_count, disk_spin_up_count);
  }
  double reclaim_cluster_joules = reclaim_disk_joules;
  for (size_t index = 0; index < run_end_.chassis.size(); ++index) {
    const BmcReading& chassis = run_end_.chassis[index];
    const double resting_watts = std::min(chassis.watts, cluster_.config().node.idle_watts);
    reclaim_cluster_joules += std::max(0.0, reclaim_end_.chassis[index].joules - chassis.joules -
                                                (resting_watts * reclaim_seconds));
  }

  const double disk_joules = run_end_.disk_joules - run_start_.disk_joules + reclaim_disk_joules;
  const double cluster_joules =
      run_end_.cluster_joules - run_start_.cluster_joules + reclaim_cluster_joules;
  const double day_count = ToSeconds(run_end_.time - run_start_.time) / ToSeconds(24h);
  Json breakdown = BuildBreakdown();
  breakdown["final_reclaim_kwh"] = reclaim_disk_joules / kJoulesPerKilowattHour;
  JoulesByCause cause_joules = causes_.disk_joules;
  cause_joules[EnergyCause::kReclaim] += reclaim_disk_joules;
  Json causes;
  for (const auto& [cause, joules] : cause_joules) {
    causes[FormatEnum(cause)] = joules / kJoulesPerKilowattHour;
  }
  return {{"disk_kwh", disk_joules / kJoulesPerKilowattHour},
          {"cluster_kwh", cluster_joules / kJoulesPerKilowattHour},
          {"spin_up_count", spin_up_count},
          {"max_disk_cycles_per_day", max_spin_up_count > 0 ? max_spin_up_count / day_count : 0.0},
          {"final_reclaim_seconds", reclaim_seconds},
          {"disk_energy", std::move(breakdown)},
          {"disk_kwh_by_cause", std::move(causes)},
          {"reserve_disk_kwh", causes_.reserve_disk_joules / kJoulesPerKilowattHour},
          {"reserve_cluster_kwh", causes_.reserve_cluster_joules / kJoulesPerKilowattHour},
          {"empty_servers", BuildEmptyServerReport()}};
}

Json EnergyAccount::BuildEmptyServerReport() const {
  const size_t disk_count = cluster_.config().node.GetDeviceCount();
  uint32_t server_count = 0;
  double disk_joules = 0;
  double chassis_joules = 0;
  for (size_t server = 0; server < run_end_.chassis.size(); ++server) {
    if (data_nodes_.contains(server + 1)) continue;
    ++server_count;
    chassis_joules += run_end_.chassis[server].joules - run_start_.chassis[server].joules;
    for (size_t index = server * disk_count; index < (server + 1) * disk_count; ++index) {
      disk_joules += run_end_.disks[index].joules - run_start_.disks[index].joules;
    }
  }
  return {{"count", server_count},
          {"disk_kwh", disk_joules / kJoulesPerKilowattHour},
          {"cluster_kwh", (disk_joules + chassis_joules) / kJoulesPerKilowattHour}};
}

EnergyAccount::UsageTotals EnergyAccount::SumDiskUsage() {
  UsageTotals totals = ended_process_usage_;
  for (SimulatedServer& server : cluster_.servers()) {
    if (server.is_running()) totals.AddDisks(server.GetDisks());
  }
  return totals;
}

Json EnergyAccount::BuildBreakdown() const {
  Json breakdown;
  double remaining_joules = run_end_.disk_joules - run_start_.disk_joules;
  for (size_t index = 0; index < end_usage_.state_joules.size(); ++index) {
    const auto state = static_cast<DiskState>(index);
    const double joules = end_usage_.state_joules[index] - start_usage_.state_joules[index];
    breakdown[fmt::format("{}_kwh", FormatEnum(state))] = joules / kJoulesPerKilowattHour;
    remaining_joules -= joules;
  }
  breakdown["boot_and_shutdown_kwh"] = std::max(remaining_joules, 0.0) / kJoulesPerKilowattHour;
  for (size_t index = 0; index < kPriorityNames.size(); ++index) {
    const double joules = end_usage_.busy_joules[index] - start_usage_.busy_joules[index];
    breakdown["active_by_priority"][kPriorityNames[index]] = {
        {"kwh", joules / kJoulesPerKilowattHour},
        {"access_count", end_usage_.access_counts[index] - start_usage_.access_counts[index]}};
  }
  return breakdown;
}

}  // namespace spindown

#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <set>
#include <vector>

#include "simulator/cause_meter.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

inline constexpr double kJoulesPerKilowattHour = 3.6e6;

// The meters of a whole cluster at one moment.
struct MeterSnapshot {
  TimePoint time;
  double disk_joules = 0;
  double cluster_joules = 0;
  std::vector<DiskMeterReading> disks;  // Server by server.
  std::vector<BmcReading> chassis;      // Of each server without its disks.
};

MeterSnapshot ReadClusterMeters(SimulatedCluster& cluster);

// Meters a run and its final reclaim. Call the Record methods once each, in order.
class EnergyAccount {
 public:
  // `cluster` must outlive the account, and end no process after the account is destroyed.
  explicit EnergyAccount(SimulatedCluster& cluster);

  void RecordRunStart();
  void RecordRunEnd();
  void RecordReclaimEnd() { reclaim_end_ = ReadClusterMeters(cluster_); }
  // Of the disks since the start of the run. Requires that the run has not ended.
  JoulesByCause ReadCauses();

  // Returns the energy fields of `simulate --json`. During the final reclaim, a disk that spins for
  // that reclaim counts in full. Any other disk, and a server, counts with what it draws above its
  // state at the end of the run, so that the extra time does not inflate the `always-on` baseline.
  nlohmann::ordered_json BuildReport() const;

 private:
  // The sum of many DiskUsage values, whose nanosecond counts would overflow.
  struct UsageTotals {
    std::array<double, DiskStateTimes().size()> state_joules{};
    std::array<double, IoStatistics().busy_times.size()> busy_joules{};
    decltype(IoStatistics::access_counts) access_counts{};

    void AddDisks(SimulatedDisks& disks);
  };

  UsageTotals SumDiskUsage();
  nlohmann::ordered_json BuildBreakdown() const;
  nlohmann::ordered_json BuildEmptyServerReport() const;

  SimulatedCluster& cluster_;
  DiskProfile profile_;
  UsageTotals ended_process_usage_;
  UsageTotals start_usage_;
  UsageTotals end_usage_;
  MeterSnapshot run_start_;
  MeterSnapshot run_end_;
  MeterSnapshot reclaim_end_;
  std::optional<CauseMeter> cause_meter_;  // Set during the run.
  CauseMeter::Totals causes_;
  std::set<NodeId> data_nodes_;               // With homes at the end of the run.
  std::set<size_t> reclaiming_disk_indexes_;  // Spinning only to reclaim at the end of the run.
};

}  // namespace spindown

#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "metadata/energy_records.h"

namespace spindown {

struct EnergyReport {
  Energy disks;
  std::map<NodeId, Energy> servers;  // Including their disks.
  // By name. A disk's energy is divided among the volumes on it; see GetDiskShares.
  std::map<std::string, Energy> volumes;
};

// Returns the volume's fraction of the placed bytes of each disk that it is placed on.
std::map<DiskId, double> GetDiskShares(const ClusterState& cluster, const VolumeRecord& volume);

// Accumulates meter readings by UTC day in the metadata store. A period without readings, such as
// a failover, has no saving: its energy comes from the BMC's counter afterwards, for no volume, and
// without such a counter the period is left out of both the energy and the baseline.
class EnergyLedger {
 public:
  using Day = std::chrono::sys_days;
  static constexpr std::chrono::days kRetention{400};

  EnergyLedger(const LeaderEnvironment& environment, LeaderStore& store,
               const ClusterState& cluster)
      : environment_(environment), store_(store), cluster_(cluster) {}

  // Reads the latest day and starts saving periodically.
  Task<Result<>> Load();
  // Call it before `reading` replaces `node.reading`. Returns the joules that it has added.
  double AddReading(const NodeEntry& node, const BmcReading& reading, TimePoint reading_time);
  // Counts the time since the previous call as unmetered if `node` has no power reading.
  void CountUnmeteredTime(const NodeEntry& node);
  Task<> Save();
  // Both days are inclusive.
  Task<Result<EnergyReport>> BuildReport(Day first_day, Day last_day);

 private:
  Day GetToday() const;
  // `seconds` is the model time since `node.reading`. Unset: that reading cannot be used.
  double AddCounters(const NodeEntry& node, const BmcReading& reading,
                     std::optional<double> seconds);
  double IntegrateWatts(const NodeEntry& node, const BmcReading& reading, double seconds);
  double EstimateBaseline(const NodeEntry& node, const BmcReading& reading, double seconds);
  void AttributeToVolumes();
  Task<Result<>> AddStoredDay(Day day, EnergyReport& report);
  Task<> SavePeriodically();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  const ClusterState& cluster_;
  Day day_;
  EnergyReport day_report_;
  std::map<NodeId, MeterCounters> counters_;
  std::map<NodeId, TimePoint> coverage_times_;          // Of the last CountUnmeteredTime.
  std::map<NodeId, std::vector<Energy>> unattributed_;  // By disk index.
  Semaphore save_mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown

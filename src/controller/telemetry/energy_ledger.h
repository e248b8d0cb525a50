#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/telemetry/energy_attribution.h"
#include "controller/telemetry/volume_ledger.h"
#include "metadata/energy_records.h"

namespace spindown {

struct EnergyReport {
  Energy disks;
  std::map<NodeId, Energy> servers;  // Including their disks.
  // A disk's energy is divided among the volumes on it; see GetDiskShares.
  std::map<VolumeId, VolumeEnergy> volumes;
  // The disks' energy by the name of its EnergyCause. It lacks periods without readings.
  std::map<std::string, double, std::less<>> cause_joules;
  // The part of `cause_joules` that is not in `disks`, because it follows from reported states.
  double estimated_disk_joules = 0;
};

// Accumulates meter readings by UTC day in the metadata store. A period without readings, such as
// a failover, has no saving: its energy comes from the BMC's counter afterwards, for no volume, and
// without such a counter the period is left out of both the energy and the baseline.
class EnergyLedger {
 public:
  using Day = std::chrono::sys_days;
  static constexpr std::chrono::days kRetention{kEnergyDayCount};

  EnergyLedger(const LeaderEnvironment& environment, LeaderStore& store,
               const ClusterState& cluster, const Planner& planner)
      : environment_(environment), store_(store), cluster_(cluster), planner_(planner) {}

  // Reads the latest day and starts saving periodically.
  Task<Result<>> Load();
  // Call it before `reading` replaces `node.reading`. Returns the joules that it has added.
  double AddReading(const NodeEntry& node, const BmcReading& reading, TimePoint reading_time);
  // Counts the time since the previous call as unmetered if `node` has no power reading.
  void CountUnmeteredTime(const NodeEntry& node);
  bool HasEnergyCounter(NodeId node) const { return counters_.contains(node); }
  Task<> Save();
  // Both days are inclusive.
  Task<Result<EnergyReport>> BuildReport(Day first_day, Day last_day, bool includes_volumes);
  const JoulesByCause& term_joules() const { return term_joules_; }

 private:
  Day GetToday() const;
  // `seconds` is the model time since `node.reading`. Unset: that reading cannot be used.
  double AddCounters(const NodeEntry& node, const BmcReading& reading,
                     std::optional<double> seconds);
  double IntegrateWatts(const NodeEntry& node, const BmcReading& reading, double seconds);
  double EstimateBaseline(const NodeEntry& node, const BmcReading& reading, double seconds);
  void EstimateCauses(const NodeEntry& node, double seconds);
  void AddCauses(const JoulesByCause& causes);
  Task<Result<>> MigrateVolumeAccounts();
  Task<Result<>> AddStoredDay(Day day, EnergyReport& report);
  Task<> SavePeriodically();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  const ClusterState& cluster_;
  const Planner& planner_;
  JoulesByCause term_joules_ = MakeJoulesByCause();
  Day day_;
  EnergyReport day_report_;  // Without volumes.
  VolumeLedger volumes_{environment_.clock(), store_, cluster_};
  std::map<NodeId, MeterCounters> counters_;
  std::map<NodeId, TimePoint> coverage_times_;          // Of the last CountUnmeteredTime.
  std::map<NodeId, std::vector<Energy>> unattributed_;  // By disk index.
  Semaphore save_mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown

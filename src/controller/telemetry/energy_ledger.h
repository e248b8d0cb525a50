#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "controller/state/leader_context.h"

namespace spindown {

struct Energy {
  double joules = 0;
  // An estimate for the same time with every server on and every disk spinning.
  double baseline_joules = 0;

  void Add(const Energy& other, double share = 1) {
    joules += other.joules * share;
    baseline_joules += other.baseline_joules * share;
  }
};

struct EnergyReport {
  Energy disks;
  std::map<NodeId, Energy> servers;  // Including their disks.
  // By name. A disk's energy is divided among the volumes on it; see GetDiskShares.
  std::map<std::string, Energy> volumes;
};

// Returns the volume's fraction of the placed bytes of each disk that it is placed on.
std::map<DiskId, double> GetDiskShares(const ClusterState& cluster, const VolumeRecord& volume);

// Accumulates meter readings by UTC day in the metadata store. The energy of a period without
// readings, such as a failover, is counted afterwards, with no saving and for no volume.
class EnergyLedger {
 public:
  using Day = std::chrono::sys_days;
  static constexpr std::chrono::days kRetention{400};

  explicit EnergyLedger(LeaderContext& context) : context_(context) {}

  // Reads the latest day and starts saving periodically.
  Task<Result<>> Load();
  // Call it before `reading` replaces `node.reading`.
  void AddReading(const NodeEntry& node, const BmcReading& reading, TimePoint reading_time);
  Task<> Save();
  // Both days are inclusive.
  Task<Result<EnergyReport>> BuildReport(Day first_day, Day last_day);

 private:
  struct MeterCounters {
    NodeId node = 0;
    double joules = 0;
    double disk_joules = 0;
  };
  struct MeterRecord {
    static constexpr std::string_view kKeyPrefix = "meters";
    std::vector<MeterCounters> counters;
  };

  Day GetToday() const;
  double EstimateBaseline(const NodeEntry& node, const BmcReading& reading, double seconds);
  void AttributeToVolumes();
  Task<Result<>> AddStoredDay(Day day, EnergyReport& report);
  Task<> SavePeriodically();

  LeaderContext& context_;
  Day day_;
  EnergyReport day_report_;
  std::map<NodeId, MeterCounters> counters_;
  std::map<NodeId, std::vector<Energy>> unattributed_;  // By disk index.
  Semaphore save_mutex_{1};
  TaskScope tasks_;
};

}  // namespace spindown

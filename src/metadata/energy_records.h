#pragma once

// The records of the energy ledger. Only the leader writes them.

#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

struct Energy {
  double joules = 0;
  // An estimate for the same time with every server on and every disk spinning.
  double baseline_joules = 0;
  double unmetered_seconds = 0;  // For which a server had no power reading.

  void Add(const Energy& other, double share = 1) {
    joules += other.joules * share;
    baseline_joules += other.baseline_joules * share;
    unmetered_seconds += other.unmetered_seconds * share;
  }
};

struct ServerAccount {
  NodeId node = 0;
  Energy energy;
};

struct VolumeAccount {
  std::string name;
  Energy energy;
};

struct CauseAccount {
  std::string name;  // Of an EnergyCause.
  double joules = 0;
};

// Keyed by `day` modulo EnergyLedger::kRetention.
struct EnergyDayRecord {
  static constexpr std::string_view kKeyPrefix = "energy/";

  int64_t day = 0;  // Since 1970-01-01.
  Energy disks;
  std::vector<ServerAccount> servers;
  std::vector<VolumeAccount> volumes;
  std::vector<CauseAccount> causes;
  double estimated_disk_joules = 0;  // The part of `causes` that no BMC metered by disk.
};

struct MeterCounters {
  NodeId node = 0;
  double joules = 0;
  double disk_joules = 0;
  std::string system_uuid;  // Of the server that the counters belong to.
};

// The last counters of each BMC that has any.
struct MeterRecord {
  static constexpr std::string_view kKeyPrefix = "meters";

  std::vector<MeterCounters> counters;
};

}  // namespace spindown

#pragma once

// The records of the energy ledger. Only the leader writes them.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"

namespace spindown {

inline constexpr int64_t kEnergyDayCount = 400;  // The length of the rings of days.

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

// Keyed by `day` modulo kEnergyDayCount.
struct EnergyDayRecord {
  static constexpr std::string_view kKeyPrefix = "energy/";

  int64_t day = 0;  // Since 1970-01-01.
  Energy disks;
  std::vector<ServerAccount> servers;
  std::vector<VolumeAccount> volumes;  // Of earlier releases. A leader moves them into pages.
  std::vector<CauseAccount> causes;
  double estimated_disk_joules = 0;  // The part of `causes` that no BMC metered by disk.
};

// The accounts of the volumes whose ID divided by kMaxVolumeCount is `index`, on one day. Keyed by
// `day` modulo kEnergyDayCount, and `index`.
struct VolumeEnergyRecord {
  static constexpr std::string_view kKeyPrefix = "volume-energy/";
  static constexpr uint32_t kMaxVolumeCount = 1024;

  int64_t day = 0;
  uint32_t index = 0;
  // These are parallel. Each ID is the sum of the steps up to it.
  std::vector<uint32_t> id_steps;
  std::vector<uint64_t> millijoules;
  std::vector<uint64_t> baseline_millijoules;
};

struct VolumeLedgerName {
  VolumeId id = 0;
  std::string name;
  std::optional<int64_t> end_day;  // The volume was deleted, and has no account after this day.
  std::string labels;              // The last ones, as "KEY=VALUE" lines.
};

// Keyed by VolumeEnergyRecord::index: the name of each volume that has an account on any day.
struct VolumeLedgerNamesRecord {
  static constexpr std::string_view kKeyPrefix = "volume-energy-names/";

  std::vector<VolumeLedgerName> names;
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
  bool has_volume_pages = false;  // No EnergyDayRecord has `volumes` any more.
};

}  // namespace spindown

#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/state/cluster_state.h"
#include "metadata/energy_records.h"

namespace spindown {

struct VolumeEnergy {
  std::string name;
  bool is_deleted = false;
  Energy energy;
  std::string labels;  // See VolumeLedgerName.

  // Returns nothing if the volume lacks that label.
  std::optional<std::string_view> FindLabel(std::string_view key) const;
};

// Returns the volume's fraction of the placed bytes of each disk that it is placed on.
std::map<DiskId, double> GetDiskShares(const ClusterState& cluster, const VolumeRecord& volume);

// The volumes' part of the EnergyLedger. It stores about 10 bytes for each volume and day, and each
// name with its labels once, in values of bounded size. Days count from 1970. Calls must not
// overlap, except AddStoredDay.
class VolumeLedger {
 public:
  VolumeLedger(Clock& clock, LeaderStore& store, const ClusterState& cluster)
      : clock_(clock), store_(store), cluster_(cluster) {}

  // Precedes every other call.
  Task<Result<>> LoadNames();
  // Moves the accounts that `record` has by name into pages. Idempotent.
  Task<Result<>> MigrateAccounts(const EnergyDayRecord& record);
  // Reads the accounts of `day`, and deletes the expired ones that have the same keys.
  Task<Result<>> StartDay(int64_t day);
  // Divides the energy of each disk among its volumes, and stores the accounts of the day.
  Task<Result<>> AddAndSave(std::map<NodeId, std::vector<Energy>> disk_energies);
  Task<Result<>> AddStoredDay(int64_t day, std::map<VolumeId, VolumeEnergy>& volumes);
  int64_t day() const { return day_; }

 private:
  using Accounts = std::map<VolumeId, Energy>;

  void AddName(VolumeId id, std::string name, std::string labels = "");
  Task<Result<>> SaveNames();
  Task<Result<>> SaveAccounts(int64_t day, const Accounts& accounts);

  Clock& clock_;
  LeaderStore& store_;
  const ClusterState& cluster_;
  int64_t day_ = 0;
  Accounts accounts_;  // Of `day_`.
  std::map<VolumeId, VolumeLedgerName> names_;
  std::set<uint32_t> unsaved_name_pages_;
};

}  // namespace spindown

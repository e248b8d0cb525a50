#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <map>
#include <set>
#include <vector>

#include "fault_simulation/simulation_context.h"
#include "workload/history_checker.h"

namespace spindown::fault_simulation {

// What `status` shows, and what the leader can know about the nodes.
struct ReportedCopies {
  std::map<VolumeId, uint32_t> copy_counts;
  std::set<NodeId> down_nodes;        // These hold no copy.
  bool is_damage_detectable = false;  // The damaged machine then holds only what its files have.
  bool operator==(const ReportedCopies&) const = default;
};

// Checks promises P1 and P3 against the bytes on the simulated disks, independently of any record
// that the cluster keeps. The damaged machine counts as holding every sector.
class DurabilityChecker {
 public:
  explicit DurabilityChecker(SimulationContext& context);

  void RecordWriteStart(const HistoryOperation& write);
  // Call it when the write is acknowledged, fails or is abandoned.
  void RecordWriteEnd(const HistoryOperation& write);

  // Each acknowledged sector, or a write that may have superseded it, is on two machines in
  // separate racks.
  void CheckTwoCopies();
  // Each current sector in the logs of `node` is also in two other logs, or in two homes.
  void CheckLogsAreUnneeded(NodeId node);
  // Each acknowledged sector is in as many homes as its volume has replicas.
  void CheckFullyReclaimed();
  // Each acknowledged sector is on as many machines as `reported` says, or in two logs.
  void CheckReportedCopies(const ReportedCopies& reported);

 private:
  using NodeSet = std::bitset<64>;

  // A write that may be the latest one of a sector.
  struct Candidate {
    WriteValue value = kZeroValue;
    uint64_t fingerprint = 0;  // The last bytes of the sector, which are pseudorandom.
    uint32_t client = 0;
    Duration start_time{};
    Duration end_time{};
    bool has_succeeded = true;
  };
  struct Sector {
    uint32_t volume_index = 0;
    uint64_t offset = 0;
    absl::InlinedVector<Candidate, 2> candidates{Candidate()};
    NodeSet log_nodes;
    NodeSet home_nodes;
  };

  std::span<Sector> GetSectors(const HistoryOperation& write);
  // Scans the disks. Returns the sectors that cannot be zero, with the locations of their copies.
  std::vector<const Sector*> LocateCopies(bool counts_damaged_machine = true);
  static std::vector<NodeId> ListNodes(NodeSet nodes);
  void ReportSector(const Sector& sector, std::string_view problem);

  SimulationContext& context_;
  std::vector<std::vector<Sector>> volumes_;
};

}  // namespace spindown::fault_simulation

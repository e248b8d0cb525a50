#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "fault_simulation/durability_checker.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks that `status` shows no more copies than the simulated disks hold. A destroyed copy may
// count only while the leader has no evidence of the crash or the restart of its node.
//
// It reads the leader's cached counts. Those may lack a log stream that has opened since the last
// report. If such a stream is on a node that is down, it first requests reports, as `status` does.
class StatusChecker {
 public:
  StatusChecker(SimulationContext& context, DurabilityChecker& durability)
      : context_(context), durability_(durability) {}

  // Call it after each event.
  void CheckCopyCounts();

 private:
  // True if the leader knows that `node` has failed, or has stopped without a power-off.
  bool IsKnownToBeDown(const NodeEntry& node);
  // True if a process that started after the last change of the files of `node` has sent the leader
  // a heartbeat.
  bool HasRejoined(const NodeEntry& node) const;
  void CheckHomes(const ClusterState& cluster, const VolumeState& state,
                  const ReportedCopies& reported);
  // Until a refresh, which it starts, a volume counts the running members of an unreported stream.
  void LowerOutdatedCounts(Leader& leader, ReportedCopies& reported);

  SimulationContext& context_;
  DurabilityChecker& durability_;
  TimePoint next_check_time_;
  TimePoint next_scan_time_;
  uint64_t term_ = 0;
  std::map<NodeId, BootId> failed_boot_ids_;  // In `term_`.
  ReportedCopies scanned_copies_;
  std::optional<Future<Result<>>> refresh_;
  // The streams that were stored before the last refresh of `term_` started.
  std::set<std::pair<VolumeId, StreamId>> refreshed_streams_;
};

}  // namespace spindown::fault_simulation

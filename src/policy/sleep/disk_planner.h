#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Marks the disks that must spin for reads and repairs, on the nodes that are planned to be on.
class DiskPlanner {
 public:
  // Why the volumes need the records in the log of one disk.
  struct LogNeeds {
    // The age of the oldest record that a serving home lacks, of any volume with a stream on it.
    std::optional<Duration> pending_age;
    bool is_catch_up_source = false;

    void Merge(const LogNeeds& other) {
      pending_age = std::max(pending_age, other.pending_age);
      is_catch_up_source |= other.is_catch_up_source;
    }
    bool operator==(const LogNeeds&) const = default;
  };

  DiskTable<DiskUse> PlanDiskUses(const ClusterModel& model);

 private:
  void MarkHomeDisks(const ClusterModel& model, DiskTable<DiskUse>& uses);
  void MarkLogDisks(const ClusterModel& model, DiskTable<DiskUse>& uses);

  VolumeTotals<DiskId, DiskUse> home_uses_;
  DiskInputTracker<std::array<bool, 3>> home_inputs_;
  VolumeTotals<DiskId, LogNeeds> log_needs_;
  DiskInputTracker<std::array<bool, 2>> log_inputs_;
};

// Requires that the home disks, the catch-ups and the log pairs have been planned.
DiskPlan BuildDiskPlan(const ClusterModel& model, const DiskModel& disk);

}  // namespace spindown

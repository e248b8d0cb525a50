#pragma once

#include <map>
#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// Chooses the log pairs. A disk that takes appends is busy nearly all the time, whatever their
// rate, so many volumes share a few log groups. A group has up to four disks on different
// nodes: an active pair, and spares that take over when it fails or fills.
class LogPlanner {
 public:
  LogAssignment PlanLogPairs(const ClusterModel& model);

 private:
  struct LogGroup {
    std::vector<DiskId> disks;
    // In a group on three nodes: a further disk, so that a burst can use two disjoint pairs.
    std::optional<DiskId> stripe_disk;
    double load = 0;  // As a share of what one group should take.
    std::optional<TimePoint> change_time;
  };

  // Both are shares of what one group should take.
  double GetSpaceLoad(const VolumeModel& volume) const;
  double GetVolumeLoad(const ClusterModel& model, const VolumeModel& volume) const;
  void ResizeGroups(const ClusterModel& model);
  void AssignVolumes(const ClusterModel& model);
  // Selects the disks of each group, and returns its log pairs.
  std::vector<std::vector<LogPair>> UpdateGroups(const ClusterModel& model, LogAssignment& result);

  double usable_log_size_ = 0;
  std::vector<LogGroup> groups_;
  std::map<VolumeId, size_t> group_indexes_;
};

}  // namespace spindown

#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "policy/cluster_model.h"
#include "policy/logs/log_group_assigner.h"

namespace spindown {

// Chooses the log pairs. A disk that takes appends is busy nearly all the time, whatever their
// rate, so many volumes share a few log groups. A group has up to four disks on different
// nodes: an active pair, and spares that take over when it fails or fills.
class LogPlanner {
 public:
  using ManagerLookup = std::function<NodeId(const VolumeModel&)>;

  // Unless `are_all_managers_planned`, only those of model.updated_volumes may have changed.
  LogAssignment PlanLogPairs(const ClusterModel& model, const ManagerLookup& get_manager,
                             bool are_all_managers_planned);
  std::vector<LogGroupRecord> ListGroups() const;
  // Precedes the first plan, which assigns each volume to the group that has its open streams.
  void RestoreGroups(std::span<const LogGroupRecord> groups);

 private:
  struct LogGroup {
    std::vector<DiskId> disks;
    // In a group on three nodes: a further disk, so that a burst can use two disjoint pairs.
    std::optional<DiskId> stripe_disk;
    std::optional<TimePoint> change_time;
    std::optional<TimePoint> failure_time;  // Of the last node in a member's failure domain.
  };

  void UpdateLoads(const ClusterModel& model, const ManagerLookup& get_manager, bool updates_all);
  // Both are shares of what one group should take.
  double GetSpaceLoad(const VolumeModel& volume) const;
  double GetVolumeLoad(const ClusterModel& model, const VolumeModel& volume) const;
  void InheritAssignments(const ClusterModel& model);
  void ResizeGroups(const ClusterModel& model);
  void RecordFailures(const ClusterModel& model);
  static bool MustKeepMembers(const ClusterModel& model, const LogGroup& group);
  // Returns the cost that a replacement of a member must save to justify its commits.
  double GetChangeMargin(const ClusterModel& model, const LogGroup& group) const;
  // Selects the disks of each group, and returns its log pairs.
  std::vector<std::vector<LogPair>> UpdateGroups(const ClusterModel& model, LogAssignment& result);

  double usable_log_size_ = 0;
  std::vector<LogGroup> groups_;
  VolumeMap<LogGroupAssigner::Volume> loads_;  // Of every volume.
  LogGroupAssigner assigner_;
  std::set<NodeId> failed_nodes_;  // As of the previous plan.
  bool has_planned_ = false;
  // The time of the first plan, if it started from restored groups. Write rates and steady volumes
  // are unknown for a while afterwards, which must not change the groups.
  std::optional<TimePoint> inheritance_time_;
  std::map<VolumeId, size_t> inherited_group_counts_;  // Of the volumes that overflowed.
};

}  // namespace spindown

#pragma once

// The conditions that operations on a volume wait for.

#include <functional>
#include <string_view>

#include "controller/state/leader_view.h"

namespace spindown {

inline constexpr Duration kVolumeWaitSlack = 30s;

using VolumePredicate = std::function<bool(const VolumeEntry&)>;

// Fails with kNotFound.
Result<VolumeEntry*> FindVolumeById(ClusterState& cluster, VolumeId id);
Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name);
// Locks the volumes that have one of `names` when it completes.
Task<VolumeLocks::Guard> LockVolumesByName(ClusterState& cluster, std::vector<std::string> names);
bool IsVolumeSleeping(const LeaderView& view, const VolumeEntry& volume);
bool IsVolumeAwake(const LeaderView& view, const VolumeEntry& volume);

// Fails with kTimeout and a message that contains `goal`, or with kNotFound after a deletion.
// See Planner::WaitUntil, or Planner::WaitForState unless `needs_plan`.
Task<Result<>> WaitForVolume(const LeaderView& view, Planner& planner, VolumeId id,
                             std::string_view goal, Duration timeout, VolumePredicate predicate,
                             bool needs_plan = true);
Duration GetWakeTimeout(const LeaderEnvironment& environment);

}  // namespace spindown

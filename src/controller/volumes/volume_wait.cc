#include "controller/volumes/volume_wait.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

std::unexpected<Error> MakeDeletedVolumeError(VolumeId id) {
  return MakeError(ErrorCode::kNotFound, "the volume with ID {} has been deleted", id);
}

}  // namespace

Result<VolumeEntry*> FindVolumeById(ClusterState& cluster, VolumeId id) {
  if (VolumeEntry* const volume = cluster.FindVolume(id)) return volume;
  return MakeDeletedVolumeError(id);
}

Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name) {
  if (const VolumeEntry* const volume = cluster.FindVolumeByName(name)) return volume;
  return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", name);
}

Task<VolumeLocks::Guard> LockVolumesByName(ClusterState& cluster, std::vector<std::string> names) {
  const auto find_ids = [&] {
    std::vector<VolumeId> ids;
    for (const std::string& name : names) {
      if (const VolumeEntry* const volume = cluster.FindVolumeByName(name)) {
        ids.push_back(volume->id());
      }
    }
    return ids;
  };
  for (;;) {
    const std::vector<VolumeId> ids = find_ids();
    VolumeLocks::Guard guard = co_await cluster.locks().LockVolumes(ids);
    if (find_ids() == ids) co_return guard;
  }
}

bool IsVolumeSleeping(const LeaderView& view, const VolumeEntry& volume) {
  return GetVolumeStatus(view, volume).condition == VolumeCondition::kSleeping;
}

// Also requires the disks of the preferred log pair, so that a write does not stall either.
bool IsVolumeAwake(const LeaderView& view, const VolumeEntry& volume) {
  VolumeStatus status = GetVolumeStatus(view, volume);
  if (status.condition != VolumeCondition::kActive &&
      status.condition != VolumeCondition::kReduced) {
    return false;
  }
  const std::vector<LogPair>& pairs = view.planner.GetLogPairs(volume.id());
  std::set<DiskId> disks = std::move(status.home_disks);
  if (!pairs.empty()) disks.insert(pairs.front().begin(), pairs.front().end());
  return std::ranges::all_of(disks, [&](DiskId disk) {
    return IsSpinning(view.cluster.GetDiskState(disk)) || !view.planner.ShouldSpin(disk) ||
           !IsIntact(view.cluster, {.disk = disk});
  });
}

Task<Result<>> WaitForVolume(const LeaderView& view, Planner& planner, VolumeId id,
                             std::string_view goal, Duration timeout, VolumePredicate predicate,
                             bool needs_plan) {
  const std::function<bool()> condition = [&] {
    const VolumeEntry* const volume = view.cluster.FindVolume(id);
    return volume == nullptr || predicate(*volume);
  };
  const bool is_done = co_await (needs_plan ? planner.WaitUntil(condition, timeout)
                                            : planner.WaitForState(condition, timeout));
  const VolumeEntry* const volume = view.cluster.FindVolume(id);
  if (volume == nullptr) co_return MakeDeletedVolumeError(id);
  if (is_done) co_return {};
  const VolumeStatus status = GetVolumeStatus(view, *volume);
  const VolumePlan* const plan = view.planner.FindVolumePlan(id);
  co_return MakeError(ErrorCode::kTimeout, "volume {} did not {} within {:.0f} s; it is {}: {}",
                      volume->record().name, goal, ToSeconds(timeout), FormatEnum(status.condition),
                      status.blocked_reason.empty() && plan != nullptr
                          ? plan->reason
                          : std::string_view(status.blocked_reason));
}

// Allows for a shutdown, a boot and staggered spin-ups.
Duration GetWakeTimeout(const LeaderEnvironment& environment) {
  return environment.GetShutdownTimeout() + environment.GetBootTimeout() +
         environment.ToClockDuration(
             4 * environment.disk_profile().DescribeDevice().power.GetMaxWakeTime()) +
         kVolumeWaitSlack;
}

}  // namespace spindown

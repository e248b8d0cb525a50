#include "controller/volumes/volume_wait.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "controller/volumes/volume_status.h"

namespace spindown {

Result<VolumeEntry*> FindVolumeById(LeaderContext& context, VolumeId id) {
  if (VolumeEntry* const volume = context.cluster.FindVolume(id)) return volume;
  return MakeError(ErrorCode::kNotFound, "the volume with ID {} has been deleted", id);
}

Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name) {
  for (const auto& [id, volume] : cluster.volumes()) {
    if (volume.record().name == name) return &volume;
  }
  return MakeError(ErrorCode::kNotFound, "volume {:?} does not exist", name);
}

bool IsVolumeSleeping(const LeaderContext& context, const VolumeEntry& volume) {
  return GetVolumeStatus(context, volume).condition == VolumeCondition::kSleeping;
}

// Also requires the disks of the preferred log pair, so that a write does not stall either.
bool IsVolumeAwake(const LeaderContext& context, const VolumeEntry& volume) {
  VolumeStatus status = GetVolumeStatus(context, volume);
  if (status.condition != VolumeCondition::kActive &&
      status.condition != VolumeCondition::kReduced) {
    return false;
  }
  const std::vector<LogPair>& pairs = context.planner.plan().volumes.at(volume.id()).log_pairs;
  std::set<DiskId> disks = std::move(status.home_disks);
  if (!pairs.empty()) disks.insert(pairs.front().begin(), pairs.front().end());
  return std::ranges::all_of(disks, [&](DiskId disk) {
    return IsSpinning(context.cluster.GetDiskState(disk)) || !context.planner.ShouldSpin(disk) ||
           !IsIntact(context.cluster, {.disk = disk});
  });
}

Task<Result<>> WaitForVolume(LeaderContext& context, VolumeId id, std::string_view goal,
                             Duration timeout, VolumePredicate predicate) {
  const bool is_done = co_await context.planner.WaitUntil(
      [&] {
        const VolumeEntry* const volume = context.cluster.FindVolume(id);
        return volume == nullptr || predicate(*volume);
      },
      timeout);
  const Result<VolumeEntry*> volume = FindVolumeById(context, id);
  if (!volume) co_return ForwardError(volume);
  if (is_done) co_return {};
  const VolumeStatus status = GetVolumeStatus(context, **volume);
  const VolumePlan* const plan = context.planner.FindVolumePlan(id);
  co_return MakeError(
      ErrorCode::kTimeout, "volume {} did not {} within {:.0f} s; it is {}: {}",
      (*volume)->record().name, goal, ToSeconds(timeout), FormatEnum(status.condition),
      status.blocked_reason.empty() && plan != nullptr ? plan->reason : status.blocked_reason);
}

// Allows for a shutdown, a boot and staggered spin-ups.
Duration GetWakeTimeout(const LeaderContext& context) {
  return GetShutdownTimeout(context.config) + GetBootTimeout(context.config) +
         context.ToClockDuration(4 * context.disk_profile.spin_up_time) + kVolumeWaitSlack;
}

}  // namespace spindown

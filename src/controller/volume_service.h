#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "controller/heartbeat_service.h"
#include "controller/leader_context.h"
#include "controller/manager_assigner.h"
#include "controller/operations.h"

namespace spindown {

inline constexpr size_t kMaxNameLength = 64;  // Of a volume or an NBD client.
inline constexpr uint64_t kMaxVolumeSize = 1024 * kTiB;
inline constexpr size_t kMaxVolumeCount = 16384;
inline constexpr size_t kMaxAllowedClientCount = 256;

// Fails with kNotFound.
Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name);

// The operations on volumes; see Leader.
class VolumeService {
 public:
  VolumeService(LeaderContext& context, HeartbeatService& heartbeats, ManagerAssigner& assigner)
      : context_(context), heartbeats_(heartbeats), assigner_(assigner) {}

  Task<Result<>> Load();
  void ApplyPlan();

  Task<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  Task<Result<>> UpdateVolume(VolumeId id, VolumeUpdate update);
  Task<Result<>> DeleteVolume(VolumeId id);
  Task<Result<>> SleepVolume(VolumeId id);
  Task<Result<>> WakeVolume(VolumeId id);

 private:
  using VolumePredicate = std::function<bool(const VolumeEntry&)>;

  Task<Result<>> ReclaimBeforeSleep(VolumeId id);
  Task<Result<>> SetCommand(VolumeId id, bool should_sleep);
  Task<> DeleteCommand(VolumeId id);
  uint32_t CountCreation();
  Result<VolumeEntry*> GetVolume(VolumeId id) const;
  Result<VolumeRecord> MakeRecord(const VolumeSpecification& specification) const;
  Result<VolumeRecord> MakeUpdatedRecord(VolumeId id, const VolumeUpdate& update) const;
  Result<> PlaceRuns(VolumeRecord& record) const;
  bool AreIdleDisksInStandby(const VolumeEntry& volume) const;
  bool IsSleeping(const VolumeEntry& volume) const;
  bool IsAwake(const VolumeEntry& volume) const;
  // Fails with kTimeout and a message that contains `goal`, or with kNotFound after a deletion.
  Task<Result<>> WaitForVolume(VolumeId id, std::string_view goal, Duration timeout,
                               VolumePredicate predicate);
  Duration GetWakeTimeout() const;

  LeaderContext& context_;
  HeartbeatService& heartbeats_;
  ManagerAssigner& assigner_;
  VolumeId last_id_ = 0;
  uint32_t burst_creation_count_ = 0;
  TimePoint burst_end_time_;
  TaskScope tasks_;
};

}  // namespace spindown

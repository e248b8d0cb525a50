#pragma once

#include <string>
#include <string_view>

#include "controller/leader_context.h"
#include "controller/manager_assigner.h"
#include "controller/operations.h"

namespace spindown {

inline constexpr uint64_t kMaxVolumeSize = 1024 * kTiB;
inline constexpr size_t kMaxVolumeCount = 16384;
inline constexpr size_t kMaxAllowedClientCount = 256;

// Fails with kNotFound.
Result<const VolumeEntry*> FindVolumeByName(const ClusterState& cluster, std::string_view name);

// The operations on volumes; see Leader.
class VolumeService {
 public:
  VolumeService(LeaderContext& context, ManagerAssigner& assigner)
      : context_(context), assigner_(assigner) {}

  Task<Result<>> Load();

  Task<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  Task<Result<>> UpdateVolume(VolumeId id, VolumeUpdate update);
  Task<Result<>> DeleteVolume(VolumeId id);
  Task<Result<>> AcceptLoss(VolumeId id);

 private:
  Task<Result<>> AbandonLostStreams(VolumeId id);
  uint32_t CountCreation();
  Result<VolumeRecord> MakeRecord(const VolumeSpecification& specification) const;
  Result<VolumeRecord> MakeUpdatedRecord(VolumeId id, const VolumeUpdate& update) const;
  Result<> PlaceRuns(VolumeRecord& record) const;

  LeaderContext& context_;
  ManagerAssigner& assigner_;
  VolumeId last_id_ = 0;
  uint32_t burst_creation_count_ = 0;
  TimePoint burst_end_time_;
};

}  // namespace spindown

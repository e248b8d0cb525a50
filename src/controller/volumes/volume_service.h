#pragma once

#include "controller/operations.h"
#include "controller/state/leader_context.h"
#include "controller/volumes/manager_assigner.h"
#include "controller/volumes/volume_creator.h"

namespace spindown {

inline constexpr size_t kMaxAllowedClientCount = 256;

// The operations on volumes; see Leader.
class VolumeService {
 public:
  VolumeService(LeaderContext& context, ManagerAssigner& assigner)
      : context_(context), assigner_(assigner) {}

  Task<Result<>> Load();
  VolumeCreator& creator() { return creator_; }

  Task<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  Task<Result<>> UpdateVolume(VolumeId id, VolumeUpdate update);
  // Fails with kConflict unless `conditions` hold.
  Task<Result<>> DeleteVolume(VolumeId id, std::vector<Transaction::Comparison> conditions);
  Task<Result<>> AcceptLoss(VolumeId id);

 private:
  Task<Result<>> AbandonLostCopies(VolumeId id);
  uint32_t CountCreation();
  Result<VolumeRecord> MakeUpdatedRecord(VolumeId id, const VolumeUpdate& update) const;

  LeaderContext& context_;
  ManagerAssigner& assigner_;
  VolumeCreator creator_{context_};
  DeletedVolumesRecord deleted_volumes_;
  uint32_t burst_creation_count_ = 0;
  TimePoint burst_end_time_;
};

}  // namespace spindown

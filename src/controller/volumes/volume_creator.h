#pragma once

#include <deque>
#include <span>
#include <vector>

#include "controller/operations.h"
#include "controller/state/leader_context.h"

namespace spindown {

inline constexpr uint64_t kMaxVolumeSize = 1024 * kTiB;
inline constexpr size_t kMaxVolumeCount = 16384;

// Fails with kInvalidArgument.
Result<> ValidateVolumeSize(uint64_t size);

// Assigns IDs and homes to new volumes, and stores their records. Concurrent creations share one
// scan of the cluster's free space and one transaction, and are placed in the order of their calls.
class VolumeCreator {
 public:
  explicit VolumeCreator(LeaderContext& context) : context_(context) {}

  Task<Result<>> Load();
  // Returns once the record is committed. A rejected specification does not fail any other.
  Task<Result<VolumeId>> CreateRecord(VolumeSpecification specification);

 private:
  struct PendingCreation {
    VolumeSpecification specification;
    Promise<Result<VolumeId>> result;
  };
  struct Batch {
    std::vector<VolumeRecord> records;
    Transaction transaction;
  };

  Task<> CommitBatch();
  Result<Batch> BuildBatch() const;
  Result<VolumeRecord> BuildRecord(const VolumeSpecification& specification,
                                   std::span<const VolumeRecord> uncommitted_records,
                                   const RunPlacer& place_runs) const;
  void CompleteFirstCreation(Result<VolumeId> result);

  LeaderContext& context_;
  VolumeId last_id_ = 0;
  // One for each suspended caller, so the API's connection limit bounds it.
  std::deque<PendingCreation> pending_creations_;
};

}  // namespace spindown

#pragma once

#include <memory>
#include <set>
#include <span>

#include "extent_store/extent_store.h"
#include "logger/logger.h"
#include "metadata/metadata_store.h"

namespace spindown {

// The referenced objects must outlive the task of GarbageCollector::CollectGarbage.
struct CollectedStorage {
  std::span<const std::unique_ptr<Logger>> loggers;
  ExtentStore& extent_store;
  EpochFence& log_fence;
  EpochFence& home_fence;
};

// Frees the log records and homes of one node that the metadata store no longer lists. It frees
// nothing while the store is unavailable, and wakes no disk.
class GarbageCollector {
 public:
  // `runtime` and `metadata` must outlive the GarbageCollector.
  GarbageCollector(Runtime& runtime, MetadataStore& metadata)
      : runtime_(runtime), metadata_(metadata) {}

  // Serves the requests below, and checks every volume each `interval` of model time on average.
  // Never completes.
  Task<> CollectGarbage(CollectedStorage storage, Duration interval);

  void RequestVolume(VolumeId volume) {
    pending_volumes_.insert(volume);
    requested_.NotifyAll();
  }
  void RequestAllVolumes() {
    should_check_all_ = true;
    requested_.NotifyAll();
  }

 private:
  Task<Result<>> CollectVolume(const CollectedStorage& storage, VolumeId volume);

  Runtime& runtime_;
  MetadataStore& metadata_;
  std::set<VolumeId> pending_volumes_;
  bool should_check_all_ = false;
  WaitQueue requested_;
};

}  // namespace spindown

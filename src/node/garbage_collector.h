#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "extent_store/extent_store.h"
#include "logger/logger.h"
#include "node/retention.h"
#include "node/unlisted_data_table.h"

namespace spindown {

// The referenced objects must outlive the task of GarbageCollector::CollectGarbage.
struct CollectedStorage {
  std::span<const std::unique_ptr<Logger>> loggers;  // One for each disk.
  ExtentStore& extent_store;
  EpochFence& log_fence;
  EpochFence& home_fence;
};

// Returns the mean time between the checks of all `volume_count` volumes of a node. It grows with
// that count, so that the nodes with the logs of thousands of idle volumes read few records.
inline Duration GetCollectionInterval(Duration configured_interval, size_t volume_count) {
  constexpr size_t kVolumeCountPerInterval = 128;
  constexpr int64_t kMaxIntervalCount = 6;
  return configured_interval *
         std::clamp<int64_t>(volume_count / kVolumeCountPerInterval, 1, kMaxIntervalCount);
}

// Frees the log records and homes of one node whose deletion or truncation the metadata store has
// recorded, and publishes those that it does not know. It frees nothing while the store is
// unavailable. It wakes no disk, except once after a restore.
class GarbageCollector {
 public:
  // `runtime` and `metadata` must outlive the GarbageCollector.
  GarbageCollector(Runtime& runtime, MetadataStore& metadata, NodeId node)
      : runtime_(runtime), metadata_(metadata), unlisted_(metadata, node) {}

  // Serves the requests below, and checks every volume each GetCollectionInterval of model time.
  // Never completes. Requires that the leader has confirmed the history of the metadata store.
  Task<> CollectGarbage(CollectedStorage storage, Duration interval);

  void RequestVolume(VolumeId volume) {
    pending_volumes_.insert(volume);
    requested_.NotifyAll();
  }
  void RequestAllVolumes() {
    should_check_all_ = true;
    requested_.NotifyAll();
  }

  // Of the node's UnlistedDataRecord.
  Revision unlisted_revision() const { return unlisted_.revision(); }

 private:
  Task<> ScanDisksAfterRestore(CollectedStorage storage);
  Task<Result<>> RunRound(const CollectedStorage& storage, std::set<VolumeId> volumes);
  Task<> CollectVolume(const CollectedStorage& storage, VolumeId id, Result<>& failure);
  Task<Result<VolumeRetention>> ReadRetention(VolumeId volume);
  void CollectHomes(const CollectedStorage& storage, uint32_t disk_index,
                    const VolumeRetention& volume);
  void CollectStreams(Logger& logger, uint32_t disk_index, const VolumeRetention& volume);
  bool ShouldErase(Retention retention, const UnlistedData& data);

  Runtime& runtime_;
  MetadataStore& metadata_;
  UnlistedDataTable unlisted_;
  IdRanges deleted_volumes_;         // A subset of the DeletedVolumesRecord.
  uint64_t scanned_generation_ = 0;  // 0 until a search in this boot has ended.
  std::set<uint32_t> unsearched_disks_;
  std::set<VolumeId> pending_volumes_;
  bool should_check_all_ = false;
  WaitQueue requested_;
};

}  // namespace spindown

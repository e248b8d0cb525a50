#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/config/config.h"
#include "device/block_device.h"
#include "rpc/epoch_fence.h"
#include "rpc/home_messages.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"

namespace spindown {

// Serves rpc/home_messages.h for all disks of one node; see docs/design/formats/homes.md.
//
// Of the methods below, only MountDisk, VerifyHome and RelabelHome wake a disk.
class ExtentStore {
 public:
  virtual ~ExtentStore() = default;

  // Loads the list of the disk's homes, unless that is done.
  virtual Task<Result<>> MountDisk(uint32_t disk_index) = 0;
  // Returns the homes of the disk in key order, or nothing until it is mounted. Also starts to
  // mount the disks that are spinning, and to free the space of their dropped homes.
  virtual std::optional<std::vector<HomeSummary>> ListHomes(uint32_t disk_index) = 0;
  // The home stops serving at once. Its space is freed when its disk is next used or found
  // spinning; a restart before that lists it again. Ignores an unknown `key`.
  virtual void DropHome(uint32_t disk_index, HomeKey key) = 0;
  // Reads the next written part of the home `key` from the volume offset `offset`, and returns the
  // offset up to which it is intact. Fails with kCorrupt for damage, and with kNotFound.
  virtual Task<Result<uint64_t>> VerifyHome(uint32_t disk_index, HomeKey key, uint64_t offset) = 0;
  // Durably gives the home `key` another key and watermark, and keeps its data. Succeeds if that is
  // already done. Fails with kNotFound if the disk has neither key.
  virtual Task<Result<>> RelabelHome(uint32_t disk_index, HomeKey key, HomeKey new_key,
                                     Version new_watermark) = 0;

  // All data on the disk was verified or written after this time. Unknown until it is mounted.
  virtual std::optional<WallTime> GetOldestVerificationTime(uint32_t disk_index) const = 0;
};

// The referenced objects must outlive the ExtentStore.
struct ExtentStoreOptions {
  Runtime& runtime;
  RpcServer& server;
  EpochFence& fence;
  const Config& config;
  std::vector<VersionedDevice*> devices;  // Disk::GetHomeRegion of each disk.
  // Called when a mount finds homes, and when a disk has no space for a new home: collect the
  // garbage of ListHomes soon. Must not call the ExtentStore inline.
  std::function<void()> request_garbage_collection;
  // Called for damage in a volume range that no request has reported, until it succeeds.
  std::function<Task<Result<>>(HomeKey, ByteRange)> report_damage;
};

// Registers the request handlers. Performs no I/O.
std::unique_ptr<ExtentStore> MakeExtentStore(ExtentStoreOptions options);

// The value of NodeRecord::home_capacity, a multiple of `extent_size`. The sizes are those of the
// VersionedDevice.
uint64_t GetHomeCapacity(uint64_t region_size, std::optional<uint64_t> format2_size,
                         uint64_t extent_size);
// Likewise, for a new disk.
uint64_t GetHomeCapacity(const DiskConfig& config);

}  // namespace spindown

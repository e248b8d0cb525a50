#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/config/config.h"
#include "device/block_device.h"
#include "metadata/schema.h"
#include "rpc/epoch_fence.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"

namespace spindown {

// Serves rpc/home_messages.h for all disks of one node; see docs/formats/homes.md.
//
// The methods below are for garbage collection, and none of them wakes a disk. A dropped home stops
// serving at once. Its space on the host is freed when its disk is next used or found spinning.
class ExtentStore {
 public:
  virtual ~ExtentStore() = default;

  // Returns the sorted IDs of the volumes with a home on a mounted disk. Also starts to mount the
  // disks that are spinning, and to free the space of their dropped homes.
  virtual std::vector<VolumeId> ListVolumes() = 0;
  // Drops the homes of volume `state.id` that `state` marks as garbage. An outdated state is safe.
  virtual void DropUnlistedHomes(const VolumeState& state) = 0;
  // Drops every home of a deleted volume.
  virtual void DropVolume(VolumeId volume) = 0;
};

// The referenced objects must outlive the ExtentStore.
struct ExtentStoreOptions {
  Runtime& runtime;
  RpcServer& server;
  EpochFence& fence;
  const Config& config;
  std::vector<BlockDevice*> devices;  // Disk::GetHomeRegion of each disk.
  // Called when a mount finds homes, and when a disk has no space for a new home: collect the
  // garbage of ListVolumes() soon. Must not call the ExtentStore inline.
  std::function<void()> request_garbage_collection;
};

// Registers the request handlers. Performs no I/O.
std::unique_ptr<ExtentStore> MakeExtentStore(ExtentStoreOptions options);

// The value of NodeRecord::home_capacity: a multiple of config.extent_size.
uint64_t GetHomeCapacity(const DiskConfig& config);

}  // namespace spindown

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "extent_store/checksummed_device.h"
#include "extent_store/home_table.h"
#include "extent_store/space_allocator.h"
#include "rpc/home_messages.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"

namespace spindown {

// A home in memory. Its space is not reused while a reference to it exists.
struct Home : boost::intrusive_ref_counter<Home, boost::thread_unsafe_counter> {
  enum class Stage : uint8_t {
    kReserved,  // In memory only. It reads as zeros, but its fragments may hold old data.
    kZeroed,
    kStored,  // In the stored table.
  };

  // Calls `visit(device_range)` for the consecutive parts of `range`, which is within the run.
  template <typename Visitor>
  void MapRange(ByteRange range, Visitor visit) const {
    uint64_t offset = range.offset - entry.run.offset;
    for (auto fragment = entry.fragments.begin(); range.length > 0; ++fragment) {
      if (offset >= fragment->length) {
        offset -= fragment->length;
        continue;
      }
      const uint64_t length = std::min(range.length, fragment->length - offset);
      visit(ByteRange{fragment->offset + std::exchange(offset, 0), length});
      range.length -= length;
    }
  }

  HomeEntry entry;
  Version durable_watermark;
  Stage stage = Stage::kReserved;
  bool is_dropped = false;

  std::pair<Epoch, uint64_t> last_accepted_write;  // Its epoch and sequence.
  Semaphore write_lock{1};
  // The device write in progress: its epoch, and a volume range that contains it.
  Epoch active_write_epoch = 0;
  ByteRange active_write_range;
  WaitQueue active_write_completed;
};

using HomePtr = boost::intrusive_ptr<Home>;

// The homes of one disk: their space, their checksums and their table.
class HomeDisk {
 public:
  // See ExtentStoreOptions for `request_garbage_collection`.
  HomeDisk(BlockDevice& device, uint64_t extent_size, Runtime& runtime,
           std::function<void()> request_garbage_collection);

  // For the data of homes. It verifies checksums, unless the data is tags.
  BlockDevice& device() { return checksummed_device_ ? *checksummed_device_ : raw_device_; }
  BlockDevice& raw_device() { return raw_device_; }
  bool is_mounted() const { return is_mounted_; }
  // Loads the table, unless that is done. Until then the disk has no homes. A home that has lost a
  // directory of its checksums is omitted, as on an empty disk.
  Task<Result<>> Mount();

  // Requires a mounted disk. Reserves space for a new home, without I/O. Fails with kStaleHome,
  // kNoSpace, kInvalidArgument, or kNotFound for a dropped home.
  Result<HomePtr> OpenHome(const ManagerHeader& header, const HomeReference& reference);
  // Erases the previous contents of a reserved home's fragments.
  Task<Result<>> ZeroHome(Home& home, IoPriority priority);
  // Returns the parts of the volume range `range` that fail their checksum.
  Task<Result<std::vector<ByteRange>>> FindDamage(const Home& home, ByteRange range,
                                                  IoPriority priority);
  // Durably records a zeroed `home`, with at least `watermark`, and the checksums of all completed
  // writes.
  Task<Result<>> StoreHome(Home& home, Version watermark);
  // True if so many checksums are unstored that the caller should call StoreHome.
  bool NeedsChecksumFlush() {
    return checksummed_device_ && checksummed_device_->tree().NeedsFlush();
  }

  // See ExtentStore.
  std::vector<HomeSummary> ListHomes() const;
  void DropHome(HomeKey key);
  Task<Result<>> RelabelHome(HomeKey key, HomeKey new_key, Version new_watermark);

  bool has_dropped_homes() const { return !dropped_homes_.empty(); }
  // Removes the dropped homes from the stored table, and frees those that no request uses.
  Task<Result<>> FreeDroppedHomes();

 private:
  Task<Result<std::vector<HomeEntry>>> LoadEntries();
  Result<HomePtr> ReserveHome(HomeKey key, ByteRange run);
  HomePtr AddHome(HomeEntry entry, Home::Stage stage);
  // Requires `table_lock_`.
  Task<Result<>> StoreTable();

  BlockDevice& raw_device_;
  std::unique_ptr<ChecksummedDevice> checksummed_device_;  // Null for tags.
  Probes& probes_;
  std::function<void()> request_garbage_collection_;
  HomeTable table_;
  SpaceAllocator allocator_;
  bool is_mounted_ = false;
  Semaphore table_lock_{1};
  uint64_t table_size_ = 0;  // The sum of HomeEntry::GetMaxEncodedSize.
  uint64_t change_count_ = 0;
  uint64_t stored_change_count_ = 0;
  absl::btree_map<HomeKey, HomePtr> homes_;
  std::vector<HomePtr> dropped_homes_;  // Their space is still allocated.
  // Since the boot. A delayed request must not create a dropped home again and read zeros.
  absl::btree_set<HomeKey> dropped_keys_;
};

}  // namespace spindown

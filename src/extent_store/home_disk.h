#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <vector>

#include "extent_store/checksummed_device.h"
#include "extent_store/local_home.h"
#include "extent_store/space_allocator.h"
#include "rpc/home_messages.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"

namespace spindown {

// The homes of one disk: their space, their checksums and their table.
class HomeDisk {
 public:
  // See ExtentStoreOptions for `request_garbage_collection`.
  HomeDisk(VersionedDevice& device, uint64_t extent_size, Runtime& runtime,
           std::function<void()> request_garbage_collection);

  VersionedDevice& device() { return device_; }
  // For the data of homes that are not reserved.
  ChecksummedDevice& data() { return data_; }
  HomeTable& table() { return data_.table(); }
  const absl::btree_map<HomeKey, LocalHomePtr>& homes() const { return homes_; }
  // Of the WriteHomeRequests in progress.
  MemoryCharge& write_charge() { return write_charge_; }
  bool is_mounted() const { return is_mounted_; }
  // Loads the table, unless that is done. Until then the disk has no homes. The checksums are
  // loaded in the background, and on demand.
  Task<Result<>> Mount();

  // Requires a mounted disk. Reserves space for a new home, without I/O. Fails with kStaleHome,
  // kNoSpace, kInvalidArgument, or kNotFound for a dropped home.
  Result<LocalHomePtr> OpenHome(const ManagerHeader& header, const HomeReference& reference);
  // Erases the previous contents of a reserved home's fragments.
  Task<Result<>> ZeroHome(LocalHome& home, IoPriority priority);
  // Both require the write lock of a thin home that is not reserved; see thin_home.cc. The first
  // maps each chunk in which `pieces` have a nonzero byte, and fails with kNoSpace. The second
  // frees each chunk that overlaps `zero_ranges` and holds only zeros.
  Task<Result<>> MapChunks(LocalHome& home, std::span<const WritePiece> pieces, IoContext context);
  Task<Result<>> UnmapEmptyChunks(LocalHome& home, std::span<const ByteRange> zero_ranges,
                                  IoContext context);
  // Both take and return volume ranges; see ListHomeDataRequest and FindHomeDamageRequest.
  Task<Result<std::vector<ByteRange>>> FindWrittenRanges(const LocalHome& home, ByteRange range,
                                                         IoContext context);
  Task<Result<std::vector<ByteRange>>> FindDamage(const LocalHome& home, ByteRange range,
                                                  IoContext context);
  // Calls UnitTable::VerifyPages for the volume range `range`.
  Task<Result<>> VerifyPages(const LocalHome& home, ByteRange range, IoContext context);
  // Verifies the superblock, and replaces both checkpoints and the journal from memory. Only a
  // mount reads those otherwise.
  Task<Result<>> RepairMetadata(IoContext context);

  // Durably records a zeroed `home`, with at least `watermark` and `write_stamp`, and the checksums
  // of all completed writes.
  Task<Result<>> StoreHome(LocalHome& home, Version watermark, Version write_stamp = {},
                           bool completes_home = false);
  // The next commit of the table stores the changed entry of `home`, if that is a stored one.
  void UpdateEntry(const LocalHome& home);

  // Adds the volume range `range` to ScrubProgress::damaged_range.
  void RecordDamage(LocalHome& home, ByteRange range);
  WaitQueue& damage_recorded() { return damage_recorded_; }

  // See ExtentStore.
  std::vector<HomeSummary> ListHomes() const;
  void DropHome(HomeKey key);
  Task<Result<>> RelabelHome(HomeKey key, HomeKey new_key, Version new_watermark);

  bool has_dropped_homes() const { return !dropped_homes_.empty(); }
  // Removes the dropped homes from the stored table, and frees those that no request uses.
  Task<Result<>> FreeDroppedHomes();

 private:
  Task<Result<>> MapChunk(LocalHome& home, ByteRange chunk, IoContext context);
  Task<Result<bool>> HasOnlyZeros(const ByteRanges& device_ranges, IoContext context);
  // Returns false, without effect, if the home list would become too large.
  bool ReplaceFragments(LocalHome& home, ByteRange chunk, std::span<const ByteRange> fragments);
  void FreeFragments(std::span<const ByteRange> fragments);
  Task<> LoadChecksums();
  void RecordDeviceDamage(ByteRange device_range);
  Result<LocalHomePtr> ReserveHome(HomeKey key, const HomeReference& reference);
  LocalHomePtr AddHome(HomeEntry entry, LocalHome::Stage stage);

  VersionedDevice& device_;
  Clock& model_clock_;
  Probes& probes_;
  std::function<void()> request_garbage_collection_;
  ChecksummedDevice data_;
  SpaceAllocator allocator_;
  MemoryCharge write_charge_;
  bool is_mounted_ = false;
  Semaphore table_lock_{1};
  uint64_t table_size_ = 0;  // The sum of HomeEntry::GetMaxEncodedSize.
  absl::btree_map<HomeKey, LocalHomePtr> homes_;
  std::vector<LocalHomePtr> dropped_homes_;  // Their space is still allocated.
  // Since the boot. A delayed request must not create a dropped home again and read zeros.
  absl::btree_set<HomeKey> dropped_keys_;
  WaitQueue damage_recorded_;
  TaskScope tasks_;
};

}  // namespace spindown

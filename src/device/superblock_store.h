#pragma once

#include <array>

#include "device/io_scheduler.h"
#include "device/superblock.h"
#include "runtime/semaphore.h"

namespace spindown {

// The two copies of a region's superblock. A write never touches the only newest copy, so a torn
// update leaves the previous generation. Its I/O does not extend the idle timeout.
class SuperblockStore {
 public:
  SuperblockStore(IoScheduler& scheduler, std::array<ByteRange, 2> copy_ranges)
      : scheduler_(scheduler), copy_ranges_(copy_ranges) {}

  // Rewrites each copy that is damaged or has format 2. Without an intact copy it stores `initial`,
  // after `erase_region` unless the copies were blank. A copy with another identity or an unknown
  // version yields kConflict or kUnsupportedVersion, and nothing is modified. The methods below
  // require its success.
  Task<Result<>> Mount(Superblock initial, Task<Result<>> erase_region);

  const Superblock& superblock() const { return superblock_; }
  // Durably sets a generation above the current one and above `lower_bound`, and returns it.
  Task<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound);

  // Reads both copies, and rewrites one that is damaged. Fails, without a write, if both are
  // damaged or if one is outdated or has another identity.
  Task<Result<>> VerifyCopies();

 private:
  Future<Result<>> WriteCopy(size_t copy_index, const Superblock& superblock);

  IoScheduler& scheduler_;
  std::array<ByteRange, 2> copy_ranges_;
  Superblock superblock_;
  size_t newest_copy_index_ = 0;
  Semaphore update_lock_{1};
};

}  // namespace spindown

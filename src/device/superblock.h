#pragma once

#include <string>

#include "base/identifiers.h"
#include "device/envelope.h"
#include "runtime/semaphore.h"
#include "runtime/storage.h"

namespace spindown {

struct RegionIdentity {
  uint64_t cluster_id = 0;
  DiskId disk;
  std::string region_name;
  uint64_t region_size = 0;
  bool operator==(const RegionIdentity&) const = default;
};

// Describes the file of one disk region; see docs/formats/disk.md.
struct Superblock {
  static constexpr EnvelopeFormat kFormat{.magic = "SPINDISK", .version = 2};
  // Bytes that precede the region in its file, with two copies of the superblock. The size keeps
  // extents aligned in the file.
  static constexpr uint64_t kAreaSize = 4 * kMiB;

  RegionIdentity identity;
  uint64_t generation = 0;  // See VersionedDevice.
};

// The two copies of the superblock of `file`. An update overwrites only the older one, so a torn
// update leaves the previous generation.
class SuperblockArea {
 public:
  SuperblockArea(File& file, RegionIdentity identity)
      : file_(file), superblock_{std::move(identity)} {}

  // A file without an intact superblock is formatted as an empty region of generation 0. One with
  // another identity or format version stays unmodified and yields kConflict or
  // kUnsupportedVersion. The methods below require its success.
  Task<Result<>> Mount(uint64_t file_size);

  uint64_t generation() const { return superblock_.generation; }
  // Durably sets a generation above the current one and above `lower_bound`, and returns it.
  Task<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound);

 private:
  File& file_;
  Superblock superblock_;
  size_t newest_copy_index_ = 0;
  Semaphore update_lock_{1};
};

}  // namespace spindown

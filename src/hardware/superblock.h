#pragma once

#include <string>

#include "base/identifiers.h"
#include "hardware/envelope.h"
#include "hardware/sector_format.h"
#include "runtime/task.h"

namespace spindown {

// Identifies the file of one disk region; see docs/formats/disk.md.
struct Superblock {
  static constexpr EnvelopeFormat kFormat{.magic = "SPINDISK", .version = 1};
  // Bytes that precede the region in its file, with two copies of the superblock. The size keeps
  // extents aligned in the file.
  static constexpr uint64_t kAreaSize = 4 * kMiB;

  uint64_t cluster_id = 0;
  DiskId disk;
  std::string region_name;
  uint64_t region_size = 0;
  bool operator==(const Superblock&) const = default;
};

// Verifies that `file` has the superblock `expected`. A file without an intact superblock is
// formatted as an empty region. One with another superblock or format version stays unmodified and
// yields kConflict or kUnsupportedVersion. `end_offset` is the file's size without trailers.
Task<Result<>> MountRegionFile(File& file, uint64_t end_offset, SectorFormat format,
                               Superblock expected);

}  // namespace spindown

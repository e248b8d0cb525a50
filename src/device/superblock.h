#pragma once

#include <string>

#include "base/identifiers.h"
#include "device/envelope.h"

namespace spindown {

struct RegionIdentity {
  uint64_t cluster_id = 0;
  DiskId disk;
  std::string region_name;
  uint64_t region_size = 0;  // See DiskLayout::GetNominalSize.
  bool operator==(const RegionIdentity&) const = default;
};

// Describes one disk region; see docs/design/formats/disk.md.
struct Superblock {
  static constexpr EnvelopeFormat kFormat{.magic = "SPINDISK", .version = 4};
  // Has the same fields. Its release cannot verify the data checksums of format 4.
  static constexpr EnvelopeFormat kFormat3{.magic = kFormat.magic, .version = 3};
  // Bytes that precede a region in the file of a FileDevice, with the two copies of the superblock.
  // The size keeps extents aligned in the file.
  static constexpr uint64_t kAreaSize = 4 * kMiB;

  RegionIdentity identity;
  uint64_t generation = 0;        // See VersionedDevice.
  bool has_format2_size = false;  // See DiskLayout::GetRegion.
};

// The superblock of release 0.1.0, which a mount converts.
struct Format2Superblock {
  static constexpr EnvelopeFormat kFormat{.magic = Superblock::kFormat.magic, .version = 2};

  RegionIdentity identity;
  uint64_t generation = 0;
};

// Accepts formats 2 to 4. Fails like EnvelopeFormat::Unwrap.
Result<Superblock> DecodeSuperblock(const Payload& stored);

// Like DecodeSuperblock, but fails with kConflict unless the identity is `expected`.
Result<Superblock> DecodeOwnSuperblock(const Payload& stored, const RegionIdentity& expected);

// The result is one physical sector.
Payload EncodeSuperblock(const Superblock& superblock);

}  // namespace spindown

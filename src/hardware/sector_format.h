#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "runtime/storage.h"

namespace spindown {

using ByteRanges = absl::InlinedVector<ByteRange, 1>;

// Converts between 512-byte sectors and their stored form, in which an 8-byte trailer with the
// CRC32C and the sector's index follows each sector; see docs/formats/disk.md. Tags have no bytes
// to checksum and are stored unchanged.
class SectorFormat {
 public:
  struct DecodedSectors {
    Payload data;  // With zeros for the damaged sectors.
    uint64_t damaged_sector_count = 0;
    ByteRanges holes;  // The unwritten sectors.
  };

  explicit SectorFormat(bool has_checksums) : has_checksums_(has_checksums) {}

  // All offsets and lengths of the arguments are sector-aligned.
  ByteRange GetStoredRange(ByteRange range) const;
  Future<Result<Payload>> ReadStored(File& file, std::span<const ByteRange> ranges) const;
  // `stored` is the result of ReadStored for `ranges`.
  DecodedSectors Decode(std::span<const ByteRange> ranges, Payload stored) const;
  std::vector<WritePiece> Encode(std::vector<WritePiece> pieces) const;

 private:
  bool has_checksums_;
};

}  // namespace spindown

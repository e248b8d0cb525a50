#pragma once

#include <vector>

#include "device/block_device.h"
#include "device/envelope.h"
#include "extent_store/checksum_tree.h"
#include "runtime/task.h"

namespace spindown {

// Describes one home on a disk. Part of the stored format: append new fields at the end.
struct HomeEntry {
  VolumeId volume = 0;
  HomeId id = 0;
  ByteRange run;
  Version watermark;
  std::vector<ByteRange> fragments;  // Device ranges whose concatenation holds `run`.
  VolumeNonce volume_nonce = 0;

  HomeKey GetKey() const { return {volume, volume_nonce, id}; }
  // An upper bound for any watermark.
  uint64_t GetMaxEncodedSize() const { return 48 + (21 * fragments.size()); }
};

// The stored list of a disk's homes; see docs/formats/homes.md. Updates alternate between two
// copies, so a torn or damaged copy yields the previous list.
class HomeTable {
 public:
  static constexpr EnvelopeFormat kFormat{.magic = "SPINHOME", .version = 2};

  struct Contents {
    std::vector<HomeEntry> entries;
    ChecksumTree::Roots checksum_roots;
  };

  // Returns the part of a home region that follows the table.
  static ByteRange GetDataRange(uint64_t region_size, uint64_t extent_size);

  explicit HomeTable(BlockDevice& device);

  // The bound on the sum of HomeEntry::GetMaxEncodedSize.
  uint64_t GetCapacity() const;
  // Returns the newest intact table, or an empty one.
  Task<Result<Contents>> Load();
  // Requires a successful Load, and no concurrent call.
  Task<Result<>> Store(Contents contents);

 private:
  struct Copy {
    static constexpr EnvelopeFormat kFormat = HomeTable::kFormat;

    uint64_t generation = 0;
    Contents contents;
  };

  // Fails with kCorrupt if the copy is absent or damaged.
  Task<Result<Copy>> LoadCopy(uint64_t offset);

  BlockDevice& device_;
  uint64_t copy_size_;
  uint64_t generation_ = 0;
};

}  // namespace spindown

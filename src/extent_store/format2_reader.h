#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "device/block_device.h"
#include "extent_store/format2_layout.h"
#include "extent_store/unit_state.h"
#include "metadata/home_records.h"
#include "runtime/task.h"

namespace spindown {

// Returns the newest intact home table of format 2, or an empty one.
Task<Result<Format2HomeTable::Contents>> LoadFormat2Table(BlockDevice& device, Format2Layout layout,
                                                          IoContext context);

// Reads the tree of sector checksums that format 2 left on a disk. Nothing modifies that tree, so
// it describes each unit until format 3 writes to the unit. The methods fail only if a read fails.
class Format2Reader {
 public:
  Format2Reader(BlockDevice& device, Format2Layout layout, std::vector<uint32_t> roots)
      : device_(device), layout_(layout), roots_(std::move(roots)) {}

  const std::vector<uint32_t>& roots() const { return roots_; }
  // False if `range` holds only zeros.
  bool MayHaveData(ByteRange range) const;

  // Returns the table value of each unit of `range`. It reads data only where the file has no hole
  // and the tree has no leaf.
  Task<Result<std::vector<uint32_t>>> ComputeTableValues(ByteRange range, uint64_t unit_size,
                                                         IoContext context);
  // The unit at `offset` holds `data`, which does not match `state`. Returns a state that matches,
  // in which the sectors that pass their own checksum are valid. A power cut under format 2 can
  // have torn single sectors, and no log holds the rest of their unit.
  Task<Result<UnitState>> LocateDamage(uint64_t offset, Payload data, UnitState state,
                                       IoContext context);

 private:
  using Entries = std::vector<uint32_t>;

  bool IsAllocated(ByteRange range) const;
  // Format 2 omits a leaf whose checksums are all 0, which other sectors than zeros have too.
  Task<Result<uint32_t>> ComputeValueWithoutLeaf(ByteRange unit, IoContext context);
  // Returns the sector checksums of each leaf that overlaps `range`, or none for a leaf of zeros.
  // `range` is within one directory.
  Task<Result<std::vector<Entries>>> ReadLeaves(ByteRange range, IoContext context);
  // Returns no entries if the directory is damaged.
  Task<Result<Entries>> ReadDirectory(uint64_t index, IoContext context);

  BlockDevice& device_;
  Format2Layout layout_;
  std::vector<uint32_t> roots_;
  absl::flat_hash_map<uint64_t, Entries> cached_directories_;
};

}  // namespace spindown

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/contents/sparse_contents.h"
#include "workload/sector_contents.h"

namespace spindown {

// Checks every read of one client online. It requires volumes that start as zeros, and overlapping
// writes that take effect in the order in which they start.
//
// The values of a volume's writes ascend. For each sector the checker keeps a lower bound: the
// highest value that was acknowledged or read. A read must return at least the bound at its start.
class ReadChecker {
 public:
  explicit ReadChecker(size_t volume_count);

  // Returns the value for a write that starts now.
  WriteValue BeginWrite(uint32_t volume_index, ByteRange range);
  void RecordAcknowledgement(uint32_t volume_index, ByteRange range, WriteValue value);

  // Returns the lower bounds for a read that starts now.
  Payload BeginRead(uint32_t volume_index, ByteRange range) const {
    return lower_bounds_[volume_index].Read(range);
  }
  // Returns false if `actual`, which was read at `offset`, has the wrong length, or has a sector
  // that is stale, corrupt, or from another volume.
  [[nodiscard]] bool CheckRead(uint32_t volume_index, uint64_t offset, const Payload& lower_bounds,
                               const ValueRuns& actual);

  // By volume index. The tags are write values, whose prefix is the volume index.
  std::span<const SparseContents> lower_bounds() const { return lower_bounds_; }

 private:
  struct VolumeWrites {
    WriteValue last_value = 0;
    uint64_t last_end_offset = UINT64_MAX;
    WriteValue highest_bound = 0;
  };

  bool WasWritten(uint32_t volume_index, WriteValue value) const;

  std::vector<VolumeWrites> volumes_;
  std::vector<SparseContents> lower_bounds_;
};

}  // namespace spindown

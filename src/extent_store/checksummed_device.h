#pragma once

#include <boost/intrusive/list.hpp>

#include "extent_store/checksum_tree.h"

namespace spindown {

// Records the checksums of the writes to `device` in a ChecksumTree. A read fails with kCorrupt
// unless each sector holds what was last written to it. After a restart, that refers to the last
// stored roots of the tree, so a sector that was written later can count as damaged.
class ChecksummedDevice final : public BlockDevice {
 public:
  ChecksummedDevice(BlockDevice& device, Probes& probes)
      : device_(device), probes_(probes), tree_(device, probes) {}

  ChecksumTree& tree() { return tree_; }

  const DeviceInfo& GetInfo() const override { return device_.GetInfo(); }
  uint64_t GetSize() const override { return device_.GetSize(); }
  DiskState GetState() const override { return device_.GetState(); }
  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context) override;
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context) override;
  Future<Result<>> Discard(ByteRange range, IoContext context) override;

  // Returns the parts of `range` for which Read fails. They can include those of a concurrent
  // write.
  Task<Result<ByteRanges>> FindDamage(ByteRange range, IoPriority priority);

 private:
  struct CheckedData {
    Payload data;
    SectorChecksums expected;
    SectorChecksums actual;
  };

  // A write or a discard in progress.
  struct Modification : boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::span<const ByteRange> ranges;
  };

  Task<> RunRead(ByteRanges ranges, IoPriority priority, Promise<Result<Payload>> promise);
  Task<> RunWrite(std::vector<WritePiece> pieces, IoPriority priority, Promise<Result<>> promise);
  Task<> RunDiscard(ByteRange range, IoPriority priority, Promise<Result<>> promise);
  Task<Result<CheckedData>> ReadWithChecksums(std::span<const ByteRange> ranges,
                                              IoPriority priority);
  Task<Result<>> AwaitModification(std::span<const ByteRange> ranges,
                                   Future<Result<>> device_operation, Task<Result<>> tree_update);
  bool IsBeingModified(std::span<const ByteRange> ranges) const;

  BlockDevice& device_;
  Probes& probes_;
  ChecksumTree tree_;
  boost::intrusive::list<Modification, boost::intrusive::constant_time_size<false>> modifications_;
  WaitQueue modification_ended_;
  TaskScope tasks_;
};

}  // namespace spindown

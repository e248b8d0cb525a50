#pragma once

#include <span>
#include <vector>

#include "base/identifiers.h"
#include "runtime/storage.h"

namespace spindown {

// A region of a disk, as its log or its extent store uses it. Offsets are relative to the region
// and sector-aligned. Each sector has its own checksum. Unwritten sectors read as zeros
// in a home region, and count as damaged in a log region.
//
// An operation on a disk in standby spins it up and waits. kIoError means that the disk has failed.
// Concurrent operations on overlapping ranges have no defined order, and such a read can fail with
// kCorrupt. The scheduler reorders the pieces of an operation and serves more urgent operations
// between them. An operation continues if its future is destroyed.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  virtual uint64_t GetSize() const = 0;
  virtual DiskState GetState() const = 0;

  // Returns the concatenated contents of `ranges`, or kCorrupt if any sector is damaged.
  virtual Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoPriority priority) = 0;
  // Like Read, except that a damaged sector reads as zeros.
  virtual Future<Result<Payload>> Salvage(std::span<const ByteRange> ranges,
                                          IoPriority priority) = 0;
  // After a power cut before completion, each sector of `pieces` is old, new or damaged. No other
  // sector is affected.
  virtual Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoPriority priority) = 0;
  // Durably zeroes `range` and frees its space on the host. Takes no mechanical time.
  virtual Future<Result<>> Discard(ByteRange range, IoPriority priority) = 0;
};

}  // namespace spindown

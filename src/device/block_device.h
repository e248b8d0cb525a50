#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/identifiers.h"
#include "runtime/storage.h"

namespace spindown {

using ByteRanges = absl::InlinedVector<ByteRange, 1>;

// A region of a disk, as its log or its extent store uses it. Offsets are relative to the region
// and sector-aligned. Unwritten sectors read as zeros. A disk verifies nothing: a checksum that is
// stored with its data cannot expose a lost write, so the caller keeps checksums elsewhere.
//
// An operation on a disk in standby spins it up and waits. kIoError means that the disk has failed.
// Concurrent operations on overlapping ranges have no defined order. The scheduler reorders the
// pieces of an operation and serves more urgent operations between them. An operation continues if
// its future is destroyed.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  virtual uint64_t GetSize() const = 0;
  virtual DiskState GetState() const = 0;

  // Returns the concatenated contents of `ranges`.
  virtual Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoPriority priority) = 0;
  // After a power cut before completion, each sector of `pieces` is old, new or damaged. No other
  // sector is affected.
  virtual Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoPriority priority) = 0;
  // Durably zeroes `range` and frees its space on the host. Takes no mechanical time.
  virtual Future<Result<>> Discard(ByteRange range, IoPriority priority) = 0;
};

// A region with a generation number, which exposes an empty or rolled-back file. These methods do
// not spin the disk up.
class VersionedDevice : public BlockDevice {
 public:
  // A new region has the generation 0.
  virtual Future<Result<uint64_t>> ReadGeneration() = 0;
  // Durably sets a generation above the current one and above `lower_bound`, and returns it.
  virtual Future<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound) = 0;
};

// The offsets after a home region of `region_size` bytes that hold its checksums. An operation on
// them takes no mechanical time, and must not include other offsets.
constexpr ByteRange GetChecksumArea(uint64_t region_size) {
  return {AlignUp(region_size, kMiB), AlignUp(region_size / 60, kMiB) + kMiB};
}

}  // namespace spindown

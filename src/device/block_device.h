#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "base/device_info.h"
#include "base/identifiers.h"
#include "device/io_context.h"
#include "runtime/storage.h"

namespace spindown {

using ByteRanges = absl::InlinedVector<ByteRange, 1>;

// A log region accepts offsets up to this far beyond its size, which is disk.log_capacity.
inline constexpr uint64_t kLogExtensionSize = 2 * kMiB;

// A region of a disk, as its log or its extent store uses it. Offsets are relative to the region,
// which starts at a physical sector, and are multiples of kSectorSize. A disk verifies nothing: a
// checksum that is stored with its data cannot expose a lost write, so the caller keeps checksums
// elsewhere. A sector with a medium error reads as garbage until it is written.
//
// A read or write of a disk in standby spins it up and waits. kIoError means that the disk has
// failed. Concurrent operations on overlapping ranges have no defined order. The IoScheduler
// reorders the pieces of an operation and serves other operations between them. Destroying the
// future of a read drops its queued pieces; other operations continue.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  // Describes the whole disk.
  virtual const DeviceInfo& GetInfo() const = 0;
  virtual uint64_t GetSize() const = 0;
  virtual DiskState GetState() const = 0;

  // Returns the concatenated contents of `ranges`.
  virtual Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context) = 0;
  // A power cut before completion can destroy each physical sector that `pieces` touch, and no
  // other.
  virtual Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context) = 0;
  // A hint that frees space on the host. The contents of `range` are undefined afterwards. It takes
  // no mechanical time and causes no spin-up.
  virtual Future<Result<>> Discard(ByteRange range, IoContext context) = 0;

  // See Device::IsHole.
  virtual bool IsHole(ByteRange range) const = 0;
};

// Work that does not extend the idle timeout calls this before each access, and ends on an error.
inline Result<> CheckNeedsNoSpinUp(const BlockDevice& device, const IoContext& context) {
  if (context.extends_idle_timeout || IsSpinning(device.GetState())) return {};
  return MakeError(ErrorCode::kUnavailable, "{} is not spinning", device.GetInfo().identity);
}

// A region with a generation number, which exposes an empty or rolled-back file. It also advances
// before each spin-down.
class VersionedDevice : public BlockDevice {
 public:
  // True if the disk spins and has served no client read or append for 10 s.
  virtual bool IsIdle() const = 0;
  // True if the log of the disk has taken an append in the last second.
  virtual bool TakesAppends() const = 0;
  // The size of the region in disk format 2, if its node was created in that format.
  virtual std::optional<uint64_t> GetFormat2Size() const = 0;

  // A new region has the generation 0.
  virtual Future<Result<uint64_t>> ReadGeneration() = 0;
  // Durably sets a generation above the current one and above `lower_bound`, and returns it. A
  // stopped disk returns that of its spin-down instead, if that is at least `lower_bound`.
  virtual Future<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound) = 0;

  // Repairs a damaged copy of the superblock. If the region was erased, rolled back or replaced
  // since its mount, the disk fails, and returns only in a new boot. It postpones no spin-down.
  virtual Future<Result<>> VerifySuperblock() = 0;
};

// The offsets in which disk format 2 stored the checksums of a home region of `region_size` bytes.
constexpr ByteRange GetChecksumArea(uint64_t region_size) {
  return {AlignUp(region_size, kMiB), AlignUp(region_size / 60, kMiB) + kMiB};
}

}  // namespace spindown

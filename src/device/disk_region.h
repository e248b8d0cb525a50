#pragma once

#include <optional>

#include "device/block_device.h"
#include "device/disk_layout.h"
#include "device/superblock_store.h"

namespace spindown {

// The referenced objects must outlive the DiskRegion.
struct DiskRegionOptions {
  IoScheduler& scheduler;
  const SpinController& spin;
  DiskHealth& health;
  const Device& device;
  const DiskLayout& layout;
  const DiskOwner& owner;
  uint32_t disk_index = 0;
};

// Maps one region to the offsets of its device. The first operation mounts its superblock, and the
// disk fails if that is not possible.
class DiskRegion final : public VersionedDevice {
 public:
  DiskRegion(const DiskRegionOptions& options, RegionKind kind);

  const DeviceInfo& GetInfo() const override { return options_.device.GetInfo(); }
  uint64_t GetSize() const override;
  std::optional<uint64_t> GetFormat2Size() const override;
  DiskState GetState() const override;
  bool IsIdle() const override { return IsSpinning(GetState()) && options_.scheduler.IsIdle(); }
  bool TakesAppends() const override { return options_.scheduler.TakesAppends(); }

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context) override;
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context) override;
  Future<Result<>> Discard(ByteRange range, IoContext context) override;
  bool IsHole(ByteRange range) const override;
  Future<Result<uint64_t>> ReadGeneration() override;
  Future<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound) override;
  Future<Result<>> VerifySuperblock() override;

  bool is_mounted() const { return is_mounted_; }
  RegionIdentity GetIdentity() const;
  const std::array<ByteRange, 2>& superblock_ranges() const { return layout_.superblocks; }

 private:
  bool HasFormat2Size() const;
  // Returns the device ranges of `range`. Either can be empty.
  std::array<ByteRange, 2> MapRange(ByteRange range) const;
  // Awaits `start()` once the region is mounted.
  template <typename T, typename Start>
  Future<Result<T>> StartAfterMount(Start start);
  template <typename T, typename Start>
  Task<> RunAfterMount(Start start, Promise<Result<T>> promise);
  Task<> Mount();
  Task<Result<>> VerifyMountedSuperblock();
  void FailDisk(const Error& error, std::optional<FailedCommand> command = std::nullopt);
  Task<Result<>> EraseContents();
  Task<Result<>> DiscardParts(ByteRange range, IoContext context);
  Future<Result<>> WriteParts(std::vector<WritePiece> pieces, IoContext context);

  bool is_mounted_ = false;
  RegionKind kind_;
  RegionLayout layout_;
  DiskRegionOptions options_;
  SuperblockStore superblocks_;
  Semaphore mount_lock_{1};
  TaskScope tasks_;
};

}  // namespace spindown

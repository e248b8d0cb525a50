#pragma once

#include <boost/intrusive/list.hpp>

#include <optional>

#include "device/block_device.h"
#include "device/disk_mechanism.h"
#include "device/region_file.h"

namespace spindown {

// One region of a disk, stored in its own file. An operation starts its host I/O once the disk
// spins, and completes when both that I/O and its mechanical time have ended.
class DiskRegion final : public VersionedDevice {
 public:
  // `platter_range` is the region's position on the disk.
  DiskRegion(DiskEnclosure& enclosure, DiskMechanism& mechanism, RegionKind kind,
             ByteRange platter_range);

  const DeviceInfo& GetInfo() const override { return info_; }
  bool IsIdle() const override { return GetState() == DiskState::kIdle && !TakesAppends(); }
  bool TakesAppends() const override { return mechanism_.TakesAppends(); }
  std::optional<uint64_t> GetFormat2Size() const override { return platter_range_.length; }
  uint64_t GetSize() const override { return platter_range_.length; }
  DiskState GetState() const override { return mechanism_.GetState(); }
  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context) override;
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context) override;
  Future<Result<>> Discard(ByteRange range, IoContext context) override;
  Future<Result<uint64_t>> ReadGeneration() override;
  Future<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound) override;

  // See DiskArray::CutPower. The operations are abandoned before the task's first suspension.
  Task<> CutPower();

 private:
  // The state of an operation in progress. It prevents the spin-down of the disk.
  struct Operation : boost::intrusive::list_base_hook<> {
    Operation(DiskRegion& owner, ByteRanges region_ranges);
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    virtual ~Operation();
    virtual void Abort(const Error& error) = 0;

    DiskRegion& region;
    ByteRanges ranges;
    std::optional<Future<Result<>>> host_write;
    std::optional<Duration> host_wait_time;  // Set while only host I/O is outstanding.
  };
  template <typename T>
  struct TypedOperation;

  void CheckRange(ByteRange range) const;
  // Runs `start(promise)`, unless the disk has failed or lost power.
  template <typename T, typename Start>
  Future<Result<T>> StartOperation(Start start);

  Task<> RunRead(Promise<Result<Payload>> promise, ByteRanges ranges, IoPriority priority);
  Task<> RunWrite(Promise<Result<>> promise, std::vector<WritePiece> pieces, IoPriority priority);
  Task<> RunDiscard(Promise<Result<>> promise, ByteRange range, IoPriority priority);
  Task<> RunReadGeneration(Promise<Result<uint64_t>> promise);
  Task<> RunAdvanceGeneration(Promise<Result<uint64_t>> promise, uint64_t lower_bound);

  bool IsInChecksumArea(const Operation& operation) const {
    return !operation.ranges.empty() && operation.ranges.front().offset >= GetSize();
  }
  bool IsReady() const { return is_mounted_ && IsSpinning(GetState()); }
  // Spins the disk up and mounts the file. Never completes if the disk fails.
  Task<> WaitUntilReady(Operation& operation, IoPriority priority);
  Task<> WaitUntilMounted(Operation& operation);
  Task<> Mount();
  void BeginHostWait(Operation& operation);
  Task<> DetectStalledHostIo();
  Task<> AbortOperationsOnFailure();

  DiskEnclosure& enclosure_;
  DiskMechanism& mechanism_;
  ByteRange platter_range_;
  DeviceInfo info_ = enclosure_.profile.DescribeDevice();
  RegionFile file_;
  bool has_started_mount_ = false;
  bool is_mounted_ = false;
  bool has_power_ = true;
  WaitQueue mounted_;
  WaitQueue host_wait_started_;
  boost::intrusive::list<Operation> operations_;
  TaskScope operation_tasks_;
  TaskScope monitor_tasks_;
};

}  // namespace spindown

#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "device/block_device.h"

namespace spindown {

// Forwards to another device, but can hold writes, so that a test decides which of them reach the
// medium and in which order they complete.
class HeldWriteDevice final : public BlockDevice {
 public:
  struct HeldWrite {
    std::vector<WritePiece> pieces;
    Promise<Result<>> outcome;
  };

  explicit HeldWriteDevice(BlockDevice& device) : device_(device) {}

  void HoldWrites() { is_holding_ = true; }
  // In the order of submission.
  std::deque<HeldWrite>& held_writes() { return held_writes_; }

  const DeviceInfo& GetInfo() const override { return device_.GetInfo(); }
  uint64_t GetSize() const override { return device_.GetSize(); }
  DiskState GetState() const override { return device_.GetState(); }
  bool IsHole(ByteRange range) const override { return device_.IsHole(range); }
  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext context) override {
    return device_.Read(ranges, context);
  }
  Future<Result<>> Discard(ByteRange range, IoContext context) override {
    return device_.Discard(range, context);
  }
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext context) override {
    if (!is_holding_) return device_.WriteDurably(std::move(pieces), context);
    return held_writes_.emplace_back(std::move(pieces)).outcome.GetFuture();
  }

 private:
  BlockDevice& device_;
  bool is_holding_ = false;
  std::deque<HeldWrite> held_writes_;
};

}  // namespace spindown

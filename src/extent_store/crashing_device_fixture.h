#pragma once

#include <gtest/gtest.h>

#include <list>

#include "base/byte_ranges.h"
#include "base/contents/sparse_contents.h"
#include "device/block_device.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {

// A region for tests. Operations take a random time. It can lose power at a chosen write, which
// destroys physical sectors of every write in progress. Discarded space reads as garbage.
class CrashingDevice final : public VersionedDevice {
 public:
  CrashingDevice(VirtualWorld& world, uint64_t size) : world_(world), size_(size) {}

  const DeviceInfo& GetInfo() const override { return info; }
  uint64_t GetSize() const override { return is_format2 ? GetChecksumArea(size_).end() : size_; }
  DiskState GetState() const override { return state; }
  bool IsIdle() const override { return IsSpinning(state) && !takes_appends; }
  bool TakesAppends() const override { return takes_appends; }
  std::optional<uint64_t> GetFormat2Size() const override {
    return is_format2 ? std::optional(size_) : std::nullopt;
  }
  Future<Result<uint64_t>> ReadGeneration() override {
    return MakeReadyFuture<Result<uint64_t>>(0);
  }
  Future<Result<uint64_t>> AdvanceGeneration(uint64_t lower_bound) override {
    return MakeReadyFuture<Result<uint64_t>>(lower_bound + 1);
  }
  Future<Result<>> VerifySuperblock() override { return MakeReadyFuture(Result<>()); }
  bool IsHole(ByteRange range) const override { return contents.Read(range).IsAllZeros(); }

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges, IoContext /*context*/) override {
    const Promise<Result<Payload>> promise;
    reads.insert(reads.end(), ranges.begin(), ranges.end());
    tasks_.Spawn(RunRead(ByteRanges(ranges.begin(), ranges.end()), promise));
    return promise.GetFuture();
  }
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces, IoContext /*context*/) override {
    for (const WritePiece& piece : pieces) writes.push_back({piece.offset, piece.data.size()});
    return StartWrite(std::move(pieces));
  }
  Future<Result<>> Discard(ByteRange range, IoContext /*context*/) override {
    return StartWrite({{range.offset, MakeGarbage(std::min(range.length, 256 * kKiB))}});
  }

  static Payload MakeGarbage(uint64_t size) { return Payload::FromBytes(std::string(size, '?')); }

  // Every operation fails until RestorePower.
  void CutPower() {
    if (!std::exchange(has_power_, false)) return;
    for (const std::vector<WritePiece>& pieces : active_writes_) {
      for (const WritePiece& piece : pieces) TearPiece(piece);
    }
  }
  void RestorePower() {
    tasks_.CancelAll();
    active_writes_.clear();
    has_power_ = true;
    remaining_write_count = UINT64_MAX;
  }
  bool has_power() const { return has_power_; }

  DeviceInfo info{.access = {6ms, 500us, 8ms, 160.0 * kMiB}};
  DiskState state = DiskState::kIdle;
  bool takes_appends = false;
  bool is_format2 = false;
  uint64_t remaining_write_count = UINT64_MAX;  // The write after these cuts the power.
  uint64_t remaining_read_count = UINT64_MAX;   // The read after these returns garbage.
  SparseContents contents;
  std::vector<ByteRange> reads;
  std::vector<ByteRange> writes;

 private:
  static std::unexpected<Error> MakePowerError() {
    return MakeError(ErrorCode::kIoError, "no power");
  }

  Clock::Awaiter SleepRandomly() {
    return world_.clock().SleepFor((1 + world_.random().DrawBelow(1000)) * 1us);
  }

  Task<> RunRead(ByteRanges ranges, Promise<Result<Payload>> promise) {
    co_await SleepRandomly();
    Payload data;
    for (const ByteRange range : ranges) {
      EXPECT_LE(range.end(), GetSize());
      contents.Read(range, data);
    }
    if (remaining_read_count-- == 0) data = MakeGarbage(data.size());
    co_await SleepRandomly();
    promise.SetValue(has_power_ ? Result<Payload>(data) : MakePowerError());
  }

  Future<Result<>> StartWrite(std::vector<WritePiece> pieces) {
    if (!has_power_) return MakeReadyFuture<Result<>>(MakePowerError());
    const Promise<Result<>> promise;
    tasks_.Spawn(RunWrite(std::move(pieces), promise));
    return promise.GetFuture();
  }

  Task<> RunWrite(std::vector<WritePiece> pieces, Promise<Result<>> promise) {
    const auto entry = active_writes_.insert(active_writes_.end(), pieces);
    if (remaining_write_count-- == 0) CutPower();
    co_await SleepRandomly();
    for (const auto& [offset, data] : pieces) {
      EXPECT_EQ((offset | data.size()) % kMaxPhysicalSectorSize, 0);
      EXPECT_LE(offset + data.size(), GetSize());
      if (has_power_) contents.Write(offset, data);
    }
    co_await SleepRandomly();
    active_writes_.erase(entry);
    promise.SetValue(has_power_ ? Result<>() : MakePowerError());
  }

  void TearPiece(const WritePiece& piece) {
    VisitAlignedParts({0, piece.data.size()}, kMaxPhysicalSectorSize, [&](ByteRange sector) {
      const uint64_t outcome = world_.random().DrawBelow(4);
      if (outcome == 0) return;
      contents.Write(piece.offset + sector.offset,
                     outcome == 1 ? piece.data.Slice(sector.offset, sector.length)
                                  : MakeGarbage(sector.length));
    });
  }

  VirtualWorld& world_;
  uint64_t size_;
  bool has_power_ = true;
  std::list<std::vector<WritePiece>> active_writes_;
  TaskScope tasks_;
};

}  // namespace spindown

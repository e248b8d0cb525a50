#include "device/file_device.h"

#include <gtest/gtest.h>

#include "device/superblock.h"
#include "runtime/virtual/virtual_world.h"

namespace spindown {
namespace {

// Reads as zeros, unless a read overlaps `unreadable_range`.
class DamagedFile final : public File {
 public:
  explicit DamagedFile(const ByteRange& unreadable_range) : unreadable_range_(unreadable_range) {}

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges) override {
    Result<Payload> data = Payload::FromZeros(ranges.front().length);
    if (ranges.front().Overlaps(unreadable_range_)) data = MakeError(ErrorCode::kIoError, "EIO");
    return MakeReadyFuture(std::move(data));
  }
  Future<Result<>> WriteDurably(std::vector<WritePiece> /*pieces*/) override {
    return MakeReadyFuture(Result<>());
  }
  Future<Result<>> Discard(ByteRange /*range*/) override { return MakeReadyFuture(Result<>()); }

 private:
  const ByteRange& unreadable_range_;
};

class FileDeviceTest : public testing::Test, public Storage, public CommandObserver {
 public:
  Result<std::unique_ptr<File>> OpenFile(const std::string& /*name*/, uint64_t size) override {
    file_size_ = std::max(file_size_, size);
    return std::make_unique<DamagedFile>(unreadable_range_);
  }
  void HandleCompletion(DeviceCommand& /*command*/) override { is_complete_ = true; }

 protected:
  // Reads the first 64 KiB of the home region.
  DeviceCommand ReadUnit() {
    DeviceCommand command{.range = {home_offset_, 64 * kKiB}};
    device_.Read(command, *this);
    EXPECT_TRUE(world_.RunUntil([&] { return is_complete_; }, 1s));
    return command;
  }

  VirtualWorld world_;
  ByteRange unreadable_range_;
  bool is_complete_ = false;
  uint64_t file_size_ = 0;
  uint64_t home_offset_ =
      DiskLayout(kGiB, kMiB).GetRegion(RegionKind::kHomes, false).parts[0].offset;
  FileDevice device_{*this, {.name = "disk00", .capacity = kGiB, .log_size = kMiB}};
};

TEST_F(FileDeviceTest, OneUnreadableSectorIsAMediumError) {
  unreadable_range_ = {Superblock::kAreaSize + (9 * kKiB), kSectorSize};
  const DeviceCommand command = ReadUnit();
  EXPECT_FALSE(command.error);
  EXPECT_EQ(command.unreadable_range, (ByteRange{home_offset_ + (8 * kKiB), 4 * kKiB}));
}

TEST_F(FileDeviceTest, UnreadableFileIsADeviceError) {
  unreadable_range_ = {0, kTiB};
  const DeviceCommand command = ReadUnit();
  EXPECT_TRUE(command.error);
  EXPECT_EQ(command.unreadable_range.length, 0);
}

TEST_F(FileDeviceTest, ReadOfASuperblockDoesNotExtendTheFile) {
  for (const ByteRange range :
       DiskLayout(kGiB, kMiB).GetRegion(RegionKind::kHomes, false).superblocks) {
    DeviceCommand command{.range = range};
    device_.Read(command, *this);
  }
  EXPECT_EQ(file_size_, Superblock::kAreaSize);
  ReadUnit();
  EXPECT_GT(file_size_, kGiB - kMiB);
}

TEST_F(FileDeviceTest, LongUnreadableRangeInAReadableFileIsAMediumError) {
  unreadable_range_ = {Superblock::kAreaSize - kMiB, 4 * kMiB};
  const DeviceCommand command = ReadUnit();
  EXPECT_FALSE(command.error);
  EXPECT_EQ(command.unreadable_range, (ByteRange{home_offset_, 4 * kKiB}));
}

}  // namespace
}  // namespace spindown

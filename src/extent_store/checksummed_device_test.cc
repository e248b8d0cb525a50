#include "extent_store/checksummed_device.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/checksum.h"
#include "device/disk.h"
#include "device/superblock.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

constexpr const char* kFileName = "disk00.homes";
constexpr IoPriority kPriority = IoPriority::kLogAppend;
constexpr uint64_t kLeafSpan = ChecksumTree::kLeafSpan;
constexpr uint64_t kDirectorySpan = ChecksumTree::kDirectorySpan;

std::string MakeSectors(char fill, uint64_t count = 1) {
  return std::string(count * kSectorSize, fill);
}

class ChecksummedDeviceTest : public testing::Test {
 protected:
  struct Server {
    explicit Server(ChecksummedDeviceTest& test)
        : process(test.world_, "n01:1", &test.storage_),
          disks(MakeDiskArray(process.runtime(), test.config_)),
          device(disks->GetDisk(0).GetHomeRegion(), test.world_.probes()) {}

    VirtualProcess process;
    std::unique_ptr<DiskArray> disks;
    ChecksummedDevice device;
    TaskScope tasks;
  };

  ChecksummedDeviceTest() { Restart(); }

  ChecksummedDevice& device() { return server_->device; }
  SparseContents& file() { return storage_.GetContents(kFileName); }

  // Cuts the power. Returns the ranges of the damaged directories.
  std::vector<ByteRange> Restart() {
    storage_.CutPower();
    server_.emplace(*this);
    return world_.RunToCompletion(device().tree().Load(roots_)).value();
  }
  Task<> StoreRoots() { roots_ = (co_await device().tree().Flush()).value(); }
  void Flush() { world_.RunToCompletion(StoreRoots()); }

  Future<Result<>> StartWrite(uint64_t offset, const std::string& data) {
    return device().WriteDurably({{offset, Payload::FromBytes(data)}}, {.priority = kPriority});
  }
  void Write(uint64_t offset, const std::string& data) {
    ASSERT_TRUE(world_.RunToCompletion(StartWrite(offset, data)));
  }
  void Discard(ByteRange range) {
    ASSERT_TRUE(world_.RunToCompletion(device().Discard(range, {.priority = kPriority})));
  }
  Future<Result<Payload>> StartRead(uint64_t offset) {
    return device().Read(std::array{ByteRange{offset, kSectorSize}}, {.priority = kPriority});
  }
  // Returns the first byte of the sector, or '!' for kCorrupt.
  char ReadSector(uint64_t offset) {
    const Result<Payload> data = world_.RunToCompletion(StartRead(offset));
    return HasError(data, ErrorCode::kCorrupt) ? '!' : data.value().ToString().front();
  }

  void OverwriteRegion(uint64_t offset, const std::string& data) {
    file().Write(Superblock::kAreaSize + offset, Payload::FromBytes(data));
  }
  // In the file, of the pages that the first flush writes.
  uint64_t GetFirstLeafOffset() {
    const ByteRange area = GetChecksumArea(device().GetSize());
    return Superblock::kAreaSize + area.offset + (area.length / 2);
  }

  VirtualWorld world_;
  VirtualStorage storage_{world_};
  Config config_{.disk = {.profile = "passthrough"}, .node = {.disk_count = 1}};
  ChecksumTree::Roots roots_;
  std::optional<Server> server_;
};

TEST_F(ChecksummedDeviceTest, BitFlipDamagesOneSectorUntilItIsRewritten) {
  Write(0, MakeSectors('a', 2));
  storage_.FlipBit(kFileName, Superblock::kAreaSize + 100);
  EXPECT_EQ(ReadSector(0), '!');
  EXPECT_EQ(ReadSector(512), 'a');
  Write(0, MakeSectors('a'));
  EXPECT_EQ(ReadSector(0), 'a');
}

TEST_F(ChecksummedDeviceTest, LostZeroedAndMisdirectedWritesAreDetected) {
  Write(0, MakeSectors('a', 4));
  Write(0, MakeSectors('b', 2));
  Discard({1024, 512});
  OverwriteRegion(0, MakeSectors('a') + MakeSectors('\0') + MakeSectors('a') + MakeSectors('b', 2));
  for (uint64_t sector = 0; sector < 5; ++sector) EXPECT_EQ(ReadSector(sector * kSectorSize), '!');
}

TEST_F(ChecksummedDeviceTest, LostWriteOfASectorThatEndsWithItsOwnCrc32cIsDetected) {
  const auto make_sector = [](char fill) {
    std::string sector(kSectorSize - sizeof(uint32_t), fill);
    const auto checksum = std::bit_cast<std::array<char, 4>>(ComputeCrc32c(sector));
    return sector.append(checksum.data(), checksum.size());
  };
  ASSERT_EQ(ComputeCrc32c(make_sector('a')), ComputeCrc32c(make_sector('b')));
  Write(0, make_sector('b'));
  OverwriteRegion(0, make_sector('a'));
  EXPECT_EQ(ReadSector(0), '!');
}

TEST_F(ChecksummedDeviceTest, SectorAndLeafZeroedTogetherDamageOnlyThatLeaf) {
  Write(0, MakeSectors('a'));
  Write(kLeafSpan, MakeSectors('b'));
  Flush();
  OverwriteRegion(0, MakeSectors('\0'));
  file().Write(GetFirstLeafOffset(), Payload::FromZeros(4 * kKiB));
  EXPECT_TRUE(Restart().empty());
  EXPECT_EQ(ReadSector(0), '!');
  EXPECT_EQ(ReadSector(kLeafSpan), 'b');

  Write(512, MakeSectors('c'));
  Flush();
  Restart();
  EXPECT_EQ(ReadSector(0), '!');
  EXPECT_EQ(ReadSector(512), 'c');
}

TEST_F(ChecksummedDeviceTest, RollbackOfDataAndAllPagesIsReportedByLoad) {
  Write(0, MakeSectors('a'));
  Write(kDirectorySpan, MakeSectors('a'));
  Flush();
  const VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
  for (const char fill : {'b', 'c'}) {  // Two flushes return to the slots of the snapshot.
    Write(kDirectorySpan, MakeSectors(fill));
    Flush();
  }
  storage_.RestoreSnapshot(snapshot);
  EXPECT_THAT(Restart(), testing::ElementsAre(ByteRange{kDirectorySpan, kDirectorySpan}));
  EXPECT_EQ(ReadSector(0), 'a');
}

TEST_F(ChecksummedDeviceTest, ReadThatOverlapsAWriteSucceeds) {
  for (int count = 0; count < 50; ++count) {
    const auto write = StartWrite(0, MakeSectors(static_cast<char>('a' + (count % 2))));
    EXPECT_NE(ReadSector(0), '!');
    ASSERT_TRUE(world_.RunToCompletion(write));
  }
}

TEST_F(ChecksummedDeviceTest, DiscardDuringTheReadOfALeafIsNotUndone) {
  Write(0, MakeSectors('a'));
  Flush();
  Restart();
  const auto read = StartRead(512);
  Discard({0, kLeafSpan});
  EXPECT_TRUE(world_.RunToCompletion(read));
  EXPECT_EQ(ReadSector(0), '\0');
}

TEST_F(ChecksummedDeviceTest, EvictionKeepsChangedLeaves) {
  constexpr uint64_t kEndOffset = (ChecksumTree::kMaxCachedLeafCount + 10) * kLeafSpan;
  for (uint64_t offset = 0; offset < kEndOffset; offset += kLeafSpan) {
    Write(offset, MakeSectors('a'));
  }
  EXPECT_TRUE(device().tree().NeedsFlush());
  EXPECT_EQ(ReadSector(0), 'a');
  Flush();
  EXPECT_FALSE(device().tree().NeedsFlush());
  for (uint64_t offset = 0; offset < kEndOffset; offset += kLeafSpan) {
    ASSERT_EQ(ReadSector(offset), 'a');
  }
}

TEST_F(ChecksummedDeviceTest, PowerCutDuringAFlushAffectsOnlyUnflushedSectors) {
  Random random(1);
  const auto draw_offset = [&] {
    return kDirectorySpan - (2 * kLeafSpan) + (random.DrawBelow(16) * kLeafSpan / 4);
  };
  std::map<uint64_t, char> flushed;
  for (int round = 0; round < 300; ++round) {
    std::map<uint64_t, char> changes;
    const ByteRange discarded{draw_offset(), random.DrawBelow(8) * kLeafSpan / 4};
    Discard(discarded);
    for (const auto& [offset, fill] : flushed) {
      if (discarded.Contains({offset, kSectorSize})) changes[offset] = '\0';
    }
    for (int count = 0; count < 3; ++count) {
      const uint64_t offset = draw_offset();
      changes[offset] = static_cast<char>('a' + random.DrawBelow(26));
      Write(offset, MakeSectors(changes[offset]));
    }
    server_->tasks.Spawn(StoreRoots());
    ASSERT_TRUE(Restart().empty());

    // Reclaim writes the same ranges again.
    Discard(discarded);
    for (const auto& [offset, fill] : changes) Write(offset, MakeSectors(flushed[offset] = fill));
    Flush();
    for (const auto& [offset, fill] : flushed) ASSERT_EQ(ReadSector(offset), fill) << round;
    if (random.DrawBernoulli(0.5)) ASSERT_TRUE(Restart().empty());
  }
}

}  // namespace
}  // namespace spindown

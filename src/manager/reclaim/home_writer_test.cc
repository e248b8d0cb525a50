#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class HomeWriterTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kUnitSize = 64 * kKiB;

  void SetUp() override {
    StartCluster();
    Write({0, 4 * kUnitSize}, 'a');
    ReclaimEverything();
  }
};

TEST_F(HomeWriterTest, SectorWrittenToAUnitThatIsDamagedInEveryHomeIsReadable) {
  for (const NodeId node : {1, 2}) CorruptSector(node, 'a', 2);
  Write({1024, 512}, 'b');
  ReclaimEverything();
  world_.RunFor(5min);
  FailOver();
  EXPECT_EQ(Read({1024, 512}) + Read({kUnitSize, 512}), "ba");
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = {0, 512}}), ErrorCode::kIoError));
}

TEST_F(HomeWriterTest, DamageThatAWriteFindsIsRepairedByAScanOfOnlyTheWrittenSpace) {
  CorruptSector(1, 'a', 100);
  Write({1024, 512}, 'b');
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_repaired") == 1; }));
  world_.RunFor(60ms);
  EXPECT_EQ(CountProbeHits("manager.home_scanned"), 1);
  KillNode(2);
  EXPECT_EQ(Read(kBlock), "aabaaaaa");
}

TEST_F(HomeWriterTest, CopyMarksAdjacentDamagedUnitsAsLostAtOnceExceptLoggedSectors) {
  for (const size_t unit_index : {2, 1, 0}) CorruptSector(1, 'a', unit_index * 128);
  Write({2 * kUnitSize, 512}, 'b');
  RemoveNode(2);
  GetView(7).reclaim_mode = ReclaimMode::kLazy;
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copied") == 1; }));
  EXPECT_LE(CountProbeHits("manager.range_lost"), 4);  // The copy and a repair can each mark both.
  EXPECT_EQ(Read({2 * kUnitSize, 512}) + Read({3 * kUnitSize, 512}), "ba");
}

// The disks are so small that they hold fewer partly valid units than the volume has units.
TEST_F(ManagerFixture, ShortWritesToManyLostUnitsAreReclaimed) {
  constexpr uint64_t kUnitSize = 4 * kKiB;
  config_.disk.extent_size = kUnitSize;
  StartCluster();
  for (uint64_t offset = 0; offset < kRunSize; offset += kMiB) {
    Write({offset, kMiB}, 'a');
    ReclaimEverything();
  }
  for (const NodeId node : {1, 2}) {
    SparseContents& contents = GetStorage(node).GetContents("disk00.homes");
    for (const ByteRange range : contents.ListStoredRanges()) {
      if (!contents.Read(range).ToString().starts_with("aaaa")) continue;
      contents.Write(range.offset, Payload::FromZeros(range.length));
    }
  }
  for (uint64_t offset = 0; offset < kRunSize; offset += kUnitSize) Write({offset, 512}, 'b');
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 1h));
  EXPECT_GT(CountProbeHits("manager.lost_range_zeroed"), 0);

  FailOver();
  for (uint64_t offset = 0; offset < kRunSize; offset += 61 * kUnitSize) {
    EXPECT_EQ(Read({offset, 512}), "b");
    EXPECT_TRUE(
        HasError(Call(ReadVolumeRequest{.range = {offset + 512, 512}}), ErrorCode::kIoError));
  }
}

}  // namespace
}  // namespace spindown::manager

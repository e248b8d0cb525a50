#include "base/byte_ranges.h"
#include "manager/state/run_table.h"
#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

// The home on node 1 has damaged sectors.
class DamagedSourceTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kUnitSize = 64 * kKiB;

  void StartWithData(uint64_t run_size, uint64_t data_size) {
    record_.size = run_size;
    record_.runs = {{{0, run_size}, {{1, 0}, {2, 0}}}};
    StartCluster();
    for (uint64_t offset = 0; offset < data_size; offset += kMiB) {
      Write({offset, kMiB}, 'a');
      ReclaimEverything();
    }
  }

  // Zeroes the stored sectors of `node` that are filled with `byte`.
  void CorruptAllSectors(char byte, NodeId node = 1) {
    SparseContents& contents = GetStorage(node).GetContents("disk00.homes");
    const std::string sector(kSectorSize, byte);
    for (const ByteRange range : contents.ListStoredRanges()) {
      if (!contents.Read(range).ToString().starts_with(sector)) continue;
      contents.Write(range.offset, Payload::FromZeros(range.length));
    }
  }

  void ReplaceSecondHome() {
    GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
    record_.runs[0].disks[1] = {7, 0};
    StoreRecord();
  }

  // The only intact copy of the unit at kUnitSize is then on the failed node 2.
  void FailNodeAfterCorruption() {
    StartWithData(kRunSize, 2 * kMiB);
    Write({kUnitSize, kUnitSize}, 'b');
    Write({2 * kUnitSize, kUnitSize}, 'c');
    Write({7 * kMiB, kUnitSize}, 'd');
    ReclaimEverything();
    CorruptSector(1, 'b');
    KillNode(2);
  }
};

TEST_F(DamagedSourceTest, CopySkipsAUnitWhoseIntactCopyIsOnAFailedNode) {
  FailNodeAfterCorruption();
  ReplaceSecondHome();
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copy_failed") >= 3; }));
  EXPECT_TRUE(HasStoredSector(7, 'c') && HasStoredSector(7, 'd'));
  EXPECT_FALSE(GetStoredHome(7).is_readable);
  EXPECT_TRUE(GetStoredState().lost_ranges.empty());

  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
  for (const NodeId node : {1, 2}) KillNode(node);
  EXPECT_EQ(Read({kUnitSize - 512, 1024}) + Read({(2 * kUnitSize) - 512, 1024}), "abbc");
}

TEST_F(DamagedSourceTest, FailedHomeLosesOtherRangesAndSuppliesTheDamagedUnitAfterItsReturn) {
  FailNodeAfterCorruption();
  ReplaceSecondHome();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(1).is_damaged; }));
  for (uint64_t size = 0; size < 4 * config_.disk.log_capacity; size += kMiB) {
    ASSERT_TRUE(Call(MakeWrite({(2 * kMiB) + (size % (5 * kMiB)), kMiB}, 'e')));
  }
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  FailOver();
  const auto read = Send(ReadVolumeRequest{.range = {kUnitSize, 512}});
  world_.RunFor(2min);
  EXPECT_FALSE(read.is_ready());
  EXPECT_TRUE(GetStoredState().lost_ranges.empty());

  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }, 5min));
  for (const NodeId node : {1, 2}) KillNode(node);
  EXPECT_EQ(Read({kUnitSize, 512}) + Read({2 * kMiB, 512}), "be");
}

TEST_F(DamagedSourceTest, BlockedCopyDoesNotStarveTheSecondTarget) {
  FailNodeAfterCorruption();
  record_.runs[0].disks.push_back({6, 0});
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  ReplaceSecondHome();
  world_.RunFor(5min);
  for (const NodeId node : {6, 7}) {
    ASSERT_TRUE(GetStoredHome(node).IsPartial());
    EXPECT_TRUE(HasStoredSector(node, 'd'));
  }
}

TEST_F(DamagedSourceTest, CopyContinuesAfterAPassThatNeedsTheDamagedUnit) {
  constexpr uint64_t kSecondWindowOffset = ListHomeDataRequest::kMaxLength;
  config_.disk.capacity = kGiB;
  StartWithData(kSecondWindowOffset + kRunSize, 2 * kMiB);
  Write({kSecondWindowOffset, kUnitSize}, 'd');
  ReclaimEverything();
  CorruptSector(1, 'a');
  KillNode(2);
  Write({512, 512}, 'e');
  ReplaceSecondHome();
  world_.RunFor(2min);
  EXPECT_TRUE(HasStoredSector(7, 'd'));
  EXPECT_FALSE(GetStoredHome(7).is_readable);

  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
  for (const NodeId node : {1, 2}) KillNode(node);
  EXPECT_EQ(Read(kBlock), "aeaaaaaa");
}

TEST_F(DamagedSourceTest, PartialWriteToTheDamagedUnitIsReclaimedWithADistantWrite) {
  config_.disk.capacity = kGiB;
  StartWithData(ListHomeDataRequest::kMaxLength, 2 * kMiB);
  CorruptSector(1, 'a');
  KillNode(2);
  Write({512, 512}, 'e');
  Write({100 * kMiB, 512}, 'f');
  ReplaceSecondHome();
  ASSERT_TRUE(WaitUntil([&] { return HasStoredSector(7, 'e'); }, 2min));

  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
  for (const NodeId node : {1, 2}) KillNode(node);
  EXPECT_EQ(Read(kBlock) + Read({100 * kMiB, 512}), "aeaaaaaaf");
}

TEST_F(DamagedSourceTest, WritesToDamagedUnitsDoNotDiscardTheLastCopy) {
  constexpr ByteRange kDamagedRange{4 * kMiB, 200 * kMiB};
  config_.disk.capacity = kGiB;
  StartWithData(ListHomeDataRequest::kMaxLength, kMiB);
  KillNode(2);
  GetView(2).may_return = true;
  ReplaceSecondHome();
  Write({2 * kMiB, kUnitSize}, 'b');
  VisitAlignedParts(kDamagedRange, kMiB,
                    [&](ByteRange part) { ASSERT_TRUE(Call(MakeWrite(part, 'c'))); });
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  world_.RunFor(config_.manager.commit_interval + 1s);
  RemoveNode(1);
  CorruptAllSectors('c', 7);
  VisitAlignedParts(kDamagedRange, kUnitSize,
                    [&](ByteRange unit) { Write({unit.offset, kSectorSize}, 'd'); });
  world_.RunFor(2min);
  StartNode(2);
  world_.RunFor(5min);
  EXPECT_EQ(Read({0, kSectorSize}) + Read({2 * kMiB, kSectorSize}) +
                Read({kDamagedRange.offset, kSectorSize}),
            "abd");
}

TEST_F(DamagedSourceTest, TargetWithTruncatedWritesMarksAdjacentSectorsAsLostAtOnce) {
  StartWithData(kRunSize, 2 * kMiB);
  KillNode(2);
  GetView(2).may_return = true;
  ReplaceSecondHome();
  Write({kMiB, kUnitSize}, 'b');
  for (uint64_t offset = 2 * kMiB; offset < kRunSize; offset += kMiB) Write({offset, kMiB}, 'c');
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  for (const char byte : {'a', 'b'}) CorruptAllSectors(byte);
  RemoveNode(2);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }, 1min));
  // Only the new home has the unit between these ranges.
  EXPECT_THAT(GetStoredState().lost_ranges,
              testing::ElementsAre(ByteRange{0, kMiB}, MakeRange(kMiB + kUnitSize, 2 * kMiB)));
  EXPECT_EQ(Read({kMiB, kUnitSize}), std::string(kUnitSize / kSectorSize, 'b'));
}

class DamagedHomeReadTest : public DamagedSourceTest {
 protected:
  static constexpr uint64_t kDataSize = 64 * kMiB;

  void SetUp() override {
    config_.disk.capacity = 900 * kGiB;  // It bounds the damaged units that take partial writes.
    StartWithData(2 * kDataSize, kDataSize);
    CorruptAllSectors('a');
    GetView(1).is_read_preferred = true;
  }
};

TEST_F(DamagedHomeReadTest, ReportedRangesDoNotStarveReclaim) {
  KillNode(2, NodePowerState::kOff);
  world_.RunFor(1s);
  std::vector<decltype(Send(ReadVolumeRequest{}))> reads;
  for (uint64_t offset = 0; offset < kDataSize; offset += kUnitSize) {
    reads.push_back(Send(ReadVolumeRequest{.range = {offset, 512}}));
  }
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.corrupt_home") >= reads.size(); }));
  const Version watermark = GetStoredHome(1).watermark;
  Write({kDataSize, kUnitSize}, 'b');
  StartNode(2);
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(1).watermark > watermark; }, 10min));
  EXPECT_LT(CountProbeHits("manager.home_repaired"), reads.size() / 2);
  EXPECT_TRUE(WaitUntil([&] { return GetReport().intact_home_count == 2; }, 10min));
}

TEST_F(DamagedHomeReadTest, ReadsPreferTheIntactSpinningHome) {
  world_.RunFor(1s);
  EXPECT_EQ(Read({0, 512}), "a");
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(1).is_damaged; }));
  const uint64_t failure_count = CountProbeHits("manager.corrupt_home");
  for (uint64_t offset = kMiB; offset < kDataSize; offset += 4 * kMiB) {
    EXPECT_EQ(Read({offset, 512}), "a");
  }
  EXPECT_EQ(CountProbeHits("manager.corrupt_home"), failure_count);
}

TEST_F(DamagedHomeReadTest, PartialWritesToAThousandDamagedUnitsAreReclaimed) {
  KillNode(2);
  ReplaceSecondHome();
  for (uint64_t offset = 0; offset < kDataSize; offset += kUnitSize) Write({offset, 4 * kKiB}, 'b');
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 10min));
  FailOver();
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }, 20min));
  for (const NodeId node : {1, 2}) KillNode(node);
  EXPECT_EQ(Read({kDataSize - kUnitSize + 3584, 1024}), "ba");
}

class LostRangeLimitTest : public DamagedSourceTest {
 protected:
  static constexpr ByteRange kData{0, kMiB};
  static constexpr uint64_t kWriteStride = 4 * kKiB;

  // Destroys both homes of kData, and leaves scattered writes to it in the logs. Of `range_count`
  // earlier lost ranges, the first is in kData and the others are in the second run.
  void StartRebuild(size_t range_count) {
    record_.runs[1] = {{kRunSize, 64 * kMiB}, {{3, 0}, {4, 0}}};
    record_.size = record_.runs[1].range.end();
    StartCluster();
    Write(kData, 'a');
    ReclaimEverything();
    for (uint64_t offset = kData.offset; offset < kData.end(); offset += kWriteStride) {
      Write({offset, 512}, 'b');
    }
    KillManager();
    VolumeState state = GetStoredState();
    state.lost_ranges = {{kSectorSize, kSectorSize}};
    for (size_t index = 1; index < range_count; ++index) {
      state.lost_ranges.push_back({kRunSize + (2 * index * kSectorSize), kSectorSize});
    }
    ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
    StartManager();
    WaitUntilServing();
    for (const NodeId node : {1, 2}) RemoveNode(node);
    record_.runs[0].disks[0] = {6, 0};
    for (const NodeId node : {3, 4, 6}) GetView(node).reclaim_mode = ReclaimMode::kEager;
    ReplaceSecondHome();
  }

  void ExpectCompleteRebuild() {
    ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copied") == 2; }, 3min));
    EXPECT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
    const uint64_t offset = kData.end() - kWriteStride;
    EXPECT_EQ(Read({offset, 512}), "b");
    EXPECT_TRUE(
        HasError(Call(ReadVolumeRequest{.range = {offset + 512, 512}}), ErrorCode::kIoError));
  }
};

TEST_F(LostRangeLimitTest, RebuildExceedsTheLimitOfClientWrites) {
  ASSERT_NO_FATAL_FAILURE(StartRebuild(kMaxLostRangeCount));
  ExpectCompleteRebuild();
}

TEST_F(LostRangeLimitTest, RebuildAtTheStoredLimitIsReportedAndResumesAfterATrim) {
  ASSERT_NO_FATAL_FAILURE(StartRebuild(kMaxStoredLostRangeCount));
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copy_failed") > 0; }));
  EXPECT_THAT(GetReport().blocked_reason, testing::HasSubstr("trim"));
  EXPECT_THAT(GetReport().blocked_reason, testing::HasSubstr("offset=512 length=3584"));
  Write({kRunSize, kMiB}, 0);
  ExpectCompleteRebuild();
}

}  // namespace
}  // namespace spindown::manager

#include "base/byte_ranges.h"
#include "device/disk_profile.h"
#include "device/superblock.h"
#include "extent_store/home_geometry.h"
#include "manager/state/range_set.h"
#include "manager/testing/manager_fixture.h"
#include "metadata/held_ranges.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kUnitSize = 64 * kKiB;
constexpr ByteRange kDamagedUnit{kUnitSize, kUnitSize};     // Filled with 'b'.
constexpr ByteRange kCopiedUnit{3 * kUnitSize, kUnitSize};  // Filled with 'c'.

// The readable home on node 1 lacks kDamagedUnit, and node 2 has failed. The target on node 7
// has copied all other units.
class PartialHomeTest : public ManagerFixture {
 protected:
  void SetUp() override {
    record_.size = 2 * kRunSize;
    record_.runs = {{{0, record_.size}, {{1, 0}, {2, 0}}}};
    StartCluster();
    for (const uint64_t offset : {uint64_t{0}, kMiB}) Write({offset, kMiB}, 'a');
    Write(kDamagedUnit, 'b');
    Write(kCopiedUnit, 'c');
    ReclaimEverything();
    CorruptSector(1, 'b');
    KillNode(2);
    GetView(1).reclaim_mode = ReclaimMode::kEager;
    SetSecondHome(7);
    ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copy_failed") >= 6; }, 5min));
  }

  void SetSecondHome(NodeId node) {
    GetView(node).reclaim_mode = ReclaimMode::kEager;
    record_.runs[0].disks[1] = {node, 0};
    StoreRecord();
  }

  void WriteMoreThanLogCapacity(char byte) {
    for (uint64_t size = 0; size < 4 * config_.disk.log_capacity; size += kMiB) {
      ASSERT_TRUE(Call(MakeWrite({(2 * kMiB) + (size % (10 * kMiB)), kMiB}, byte)));
    }
    ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
    world_.RunFor(config_.manager.commit_interval + 1s);
  }

  void RestartWithEmptyDisk(NodeId node) {
    KillNode(node);
    GetStorage(node).EraseAllFiles();
    StartNode(node);
  }

  void AcceptLoss(NodeId node) {
    ASSERT_TRUE(WaitUntil([&] { return !GetReport().outdated_homes.empty(); }));
    EXPECT_THAT(GetReport().outdated_homes, ElementsAre(GetStoredHome(node).id));
    EXPECT_THAT(GetReport().blocked_reason, HasSubstr("accept-loss"));
    record_.abandoned_homes = GetReport().outdated_homes;
    StoreRecord();
  }

  // Afterwards only the home on `node` serves reads.
  void WaitForRepair(NodeId node) {
    ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(node).is_readable; }, 10min));
    for (const NodeId other : {1, 2, 7}) {
      if (other != node) KillNode(other);
    }
  }

  std::string ReadSector(uint64_t offset) { return Read({offset, kSectorSize}); }
};

TEST_F(PartialHomeTest, ScanReadsDamagedUnitsFromTheTarget) {
  CorruptSector(1, 'c');
  RemoveNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(kDamagedUnit));
  EXPECT_EQ(ReadSector(kCopiedUnit.offset), "c");
}

TEST_F(PartialHomeTest, LostRangeEndsAtAnAdjacentUnitOfTheTarget) {
  CorruptSector(1, 'a', kUnitSize / kSectorSize);
  RemoveNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(kDamagedUnit));
}

TEST_F(PartialHomeTest, UnreachableTargetPreventsALoss) {
  CorruptSector(1, 'c');
  KillNode(7);
  RemoveNode(2);
  const auto read = Send(ReadVolumeRequest{.range = kCopiedUnit});
  world_.RunFor(2min);
  EXPECT_THAT(GetStoredState().lost_ranges, IsEmpty());
  StartNode(7);
  const auto response = world_.RunToCompletion(read);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->data.ToString(), std::string(kUnitSize, 'c'));
}

TEST_F(PartialHomeTest, SecondTargetReadsDamagedUnitsFromTheFirst) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  CorruptSector(1, 'c');
  SetSecondHome(6);
  RemoveNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(6));
  EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(kDamagedUnit));
  EXPECT_EQ(ReadSector(kCopiedUnit.offset), "c");
}

TEST_F(PartialHomeTest, RebuildWithoutAReadableHomeReadsTheTarget) {
  Write({kMiB, kMiB}, 0);
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  Write({kMiB, kSectorSize}, 'f');
  for (const NodeId node : {1, 2}) RemoveNode(node);
  record_.runs[0].disks[0] = {7, 0};
  SetSecondHome(6);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(6));
  EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(kDamagedUnit));
  EXPECT_EQ(ReadSector(kCopiedUnit.offset) + Read({kMiB, 1024}) + ReadSector(2 * kMiB), "cf0e");
}

TEST_F(PartialHomeTest, FailedHomeSuppliesUnchangedUnitsAfterItsTargetIsErased) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  RestartWithEmptyDisk(7);
  FailOver();
  StartNode(2);
  ASSERT_EQ(ReadSector(kDamagedUnit.offset), "b");
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('f'));
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(GetStoredState().lost_ranges, IsEmpty());
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(2 * kMiB), "bf");
}

TEST_F(PartialHomeTest, AbandonedTargetLosesOnlyTheChangedUnits) {
  Write(kCopiedUnit, 'd');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  CorruptSector(1, 'd');
  RestartWithEmptyDisk(7);
  ASSERT_NO_FATAL_FAILURE(AcceptLoss(7));
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('f'));
  FailOver();
  StartNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(kCopiedUnit));
  EXPECT_EQ(ReadSector(kDamagedUnit.offset), "b");
}

TEST_F(PartialHomeTest, ErasedFailedHomeIsReportedAndCanBeAbandoned) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  RestartWithEmptyDisk(2);
  Write({kDamagedUnit.offset, kSectorSize}, 'f');
  world_.RunFor(5min);
  EXPECT_THAT(GetStoredState().lost_ranges, IsEmpty());
  ASSERT_NO_FATAL_FAILURE(AcceptLoss(2));
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('g'));
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(GetStoredState().lost_ranges,
              ElementsAre(MakeRange(kDamagedUnit.offset + kSectorSize, kDamagedUnit.end())));
  EXPECT_EQ(ReadSector(kDamagedUnit.offset), "f");
}

TEST_F(PartialHomeTest, FailedHomeCatchesUpOnceItsFilesReturn) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  const VirtualStorage::Snapshot snapshot = GetStorage(2).TakeSnapshot();
  RemoveNode(1);
  RestartWithEmptyDisk(2);
  world_.RunFor(5min);
  KillNode(2);
  GetStorage(2).RestoreSnapshot(snapshot);
  StartNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(2 * kMiB), "be");
}

TEST_F(PartialHomeTest, TargetWithADamagedTablePageIsNoVerifiedCopy) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  // The scrub ends with a checkpoint, which writes the page.
  const Duration scrub_period = std::exchange(config_.node.scrub_period, 1min);
  KillNode(7);
  StartNode(7);
  GetDisk(7).Wake();
  world_.RunFor(2min);
  KillNode(7);
  config_.node.scrub_period = scrub_period;
  const HomeGeometry geometry(GetHomeRegionSize(config_.disk), std::nullopt);
  const HomeLayout layout = geometry.PlanLayout(kUnitSize).value();
  for (const uint64_t offset : layout.slot_offsets) {
    GetStorage(7)
        .GetContents("disk00.homes")
        .Write(Superblock::kAreaSize + offset, Payload::FromZeros(16 * kKiB));
  }
  StartNode(7);
  world_.RunFor(5min);
  ASSERT_GT(CountProbeHits("extent_store.damaged_table_page"), 0);
  StartNode(2);
  ASSERT_EQ(ReadSector(kDamagedUnit.offset), "b");
  ASSERT_TRUE(WaitUntil([&] { return GetReport().intact_home_count == 2; }, 10min));
  KillNode(1);
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(2 * kMiB), "be");
}

TEST_F(PartialHomeTest, LostSectorsOfAPartlyWrittenUnitDoNotBecomeZerosInAFailover) {
  Write({kDamagedUnit.offset, kSectorSize}, 'f');
  metadata_.SetFaults({.is_unavailable = true});
  RemoveNode(2);
  world_.RunFor(1min);
  KillManager();
  metadata_.SetFaults({});
  RemoveNode(1);
  StartManager();
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_THAT(ReadSector(kDamagedUnit.offset + kSectorSize), HasSubstr("destroyed"));
  EXPECT_EQ(ReadSector(kDamagedUnit.offset), "f");
}

TEST_F(PartialHomeTest, PartialWritesToTheDamagedUnitDoNotPinTheLogs) {
  for (const uint64_t sector_index : {1, 3}) {
    Write({kDamagedUnit.offset + (sector_index * kSectorSize), kSectorSize}, 'f');
    ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
    FailOver();
  }
  EXPECT_FALSE(GetStoredHome(7).is_readable);
  StartNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(7));
  EXPECT_EQ(Read({kDamagedUnit.offset, 5 * kSectorSize}), "bfbfb");
}

TEST_F(PartialHomeTest, FailedRepairsOfTheDamagedUnitDoNotDelayReclaim) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  const uint64_t failure_count = CountProbeHits("manager.reclaim_failed");
  // A retry delay of 2 s would cover at least one of these writes.
  for (const char byte : {'f', 'g', 'h', 'i', 'j', 'k', 'l', 'm'}) {
    Write({2 * kMiB, kSectorSize}, byte);
    EXPECT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 1500ms)) << byte;
  }
  // The repair is still retried, with its own delay.
  EXPECT_THAT(CountProbeHits("manager.reclaim_failed") - failure_count,
              testing::AllOf(testing::Gt(0), testing::Lt(8)));
}

TEST_F(PartialHomeTest, ReadsAndCatchUpIgnoreTheOmittedSectorsOfATarget) {
  const ByteRange range{kDamagedUnit.offset, 3 * kSectorSize};
  Write({range.offset + kSectorSize, kSectorSize}, 'f');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  RemoveNode(1);
  FailOver();
  const auto read = Send(ReadVolumeRequest{.range = range});
  world_.RunFor(1min);
  EXPECT_FALSE(read.is_ready());
  StartNode(2);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(2));
  EXPECT_EQ(Read(range), "bfb");
}

TEST_F(PartialHomeTest, TwoFailedHomesSurviveTheLossOfTheReadableHome) {
  Write({0, 2 * kSectorSize}, 'f');
  Write({kCopiedUnit.offset, kSectorSize}, 'f');
  Write({kMiB, kMiB}, 0);
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  KillNode(7);
  SetSecondHome(6);
  Write({kSectorSize, kSectorSize}, 'g');
  Write({kMiB, kSectorSize}, 'g');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('h'));
  RemoveNode(1);
  FailOver();
  world_.RunFor(2min);
  for (const NodeId node : {2, 7}) StartNode(node);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(6));
  EXPECT_THAT(GetStoredState().lost_ranges, IsEmpty());
  EXPECT_EQ(Read({0, 3 * kSectorSize}) + ReadSector(kDamagedUnit.offset), "fgab");
  EXPECT_EQ(Read({kCopiedUnit.offset, 1024}) + Read({(2 * kMiB) - 512, 1024}), "fc0h");
}

TEST_F(PartialHomeTest, RollbackOfATargetDoesNotMakeFilledSectorsZeros) {
  // Only node 7 has the second unit, so node 6 stays incomplete until it returns.
  Write(kCopiedUnit, 'd');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  CorruptSector(1, 'd');
  KillNode(7);
  SetSecondHome(6);
  Write({kDamagedUnit.offset, kSectorSize}, 'f');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('g'));
  world_.RunFor(5min);
  const VirtualStorage::Snapshot snapshot = GetStorage(6).TakeSnapshot();
  StartNode(2);
  world_.RunFor(5min);
  ASSERT_FALSE(GetStoredHome(6).is_readable);
  KillNode(6);
  GetStorage(6).RestoreSnapshot(snapshot);
  for (const NodeId node : {6, 7}) StartNode(node);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(6));
  EXPECT_EQ(Read({kDamagedUnit.offset, 2 * kSectorSize}), "fb");
}

TEST_F(PartialHomeTest, RollbackOfAGainWithoutAHigherWatermarkIsDetected) {
  // The target stays partial, and gains kDamagedUnit while the volume is idle.
  Write({kMiB, kUnitSize}, 'd');
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  CorruptSector(1, 'd');
  KillNode(7);
  SetSecondHome(6);
  world_.RunFor(5min);
  const HomeRecord before = GetStoredHome(6);
  const VirtualStorage::Snapshot snapshot = GetStorage(6).TakeSnapshot();
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(6).held_ranges != before.held_ranges; }, 5min));
  ASSERT_EQ(GetStoredHome(6).watermark, before.watermark);
  KillNode(6);
  GetStorage(6).RestoreSnapshot(snapshot);
  StartNode(6);
  EXPECT_TRUE(WaitUntil([&] { return CountProbeHits("extent_store.stale_write_stamp") > 0; }));
}

TEST_F(PartialHomeTest, TwoFailedHomesAreCopiedWhileTheReadableHomeIsDown) {
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
  KillNode(7);
  SetSecondHome(6);
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('h'));
  KillNode(1);
  world_.RunFor(2min);
  for (const NodeId node : {2, 7}) StartNode(node);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(6).is_readable; }, 10min));
  for (const NodeId node : {2, 7}) KillNode(node);
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(2 * kMiB), "bh");
}

// The readable home is down, and its returned partner cannot catch up one unit.
class DamagedTargetTest : public PartialHomeTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(PartialHomeTest::SetUp());
    Write(kCopiedUnit, 'd');
    ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('e'));
    CorruptSector(7, 'd');
    KillNode(1);
    StartNode(2);
    world_.RunFor(1min);
  }
};

TEST_F(DamagedTargetTest, OnlyReadsOfTheDamagedUnitWait) {
  const auto read = Send(ReadVolumeRequest{.range = kCopiedUnit});
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(2 * kMiB), "be");
  world_.RunFor(1min);
  EXPECT_FALSE(read.is_ready());
  StartNode(1);
  EXPECT_EQ(world_.RunToCompletion(read).value().data.ToString(), std::string(kUnitSize, 'd'));
}

TEST_F(DamagedTargetTest, ReturnedHomeRegainsTheOtherUnitsAndPinsNoRecord) {
  const auto list_missing_ranges = [&] {
    return RangeSet({{0, record_.size}})
        .Subtract(RangeSet(UnpackRanges(GetStoredHome(2).held_ranges.value_or(PackedRanges()))))
        .ranges();
  };
  ASSERT_TRUE(WaitUntil([&] { return list_missing_ranges() == std::vector{kCopiedUnit}; }, 10min));
  // The controller replaces the failed home of the placement.
  record_.runs[0].disks[0] = {6, 0};
  GetView(2).reclaim_mode = GetView(6).reclaim_mode = ReclaimMode::kEager;
  StoreRecord();
  ASSERT_NO_FATAL_FAILURE(WriteMoreThanLogCapacity('f'));
  StartNode(1);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(6));
  EXPECT_EQ(ReadSector(kDamagedUnit.offset) + ReadSector(kCopiedUnit.offset) + ReadSector(2 * kMiB),
            "bdf");
}

}  // namespace
}  // namespace spindown::manager

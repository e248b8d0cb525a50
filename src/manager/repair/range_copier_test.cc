#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

// The first run is full of 'a', and its home on node 2 moves to node 7.
class RangeCopierTest : public ManagerFixture {
 protected:
  void StartWithFullRun() {
    StartCluster();
    for (uint64_t offset = 0; offset < kRunSize; offset += kMiB) Write({offset, kMiB}, 'a');
    ReclaimEverything();
    GetView(7).reclaim_mode = ReclaimMode::kLazy;
    GetDisk(7).Wake();
    world_.RunFor(15s);
  }

  void StartCopy() {
    record_.runs[0].disks[1] = {7, 0};
    StoreRecord();
    ASSERT_TRUE(world_.RunUntil([&] { return GetStoredHome(7).id != 0; }));
  }
  Duration MeasureCopy() {
    StartCopy();
    const TimePoint start_time = GetTime();
    EXPECT_TRUE(world_.RunUntil([&] { return CountProbeHits("manager.home_copied") > 0; }, 2min));
    return GetTime() - start_time;
  }
  // Any backlog then makes the target gain the ranges that a failed home pins.
  void LowerReleaseThreshold() { config_.manager.max_map_entry_count = 4; }
  std::string ReadFromTarget(ByteRange range) {
    EXPECT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
    KillNode(1);
    KillNode(2);
    return Read(range);
  }
  void ExpectFullTarget() {
    std::string contents = ReadFromTarget({0, kMiB});
    for (uint64_t offset = kMiB; offset < kRunSize; offset += kMiB) {
      contents += Read({offset, kMiB});
    }
    EXPECT_EQ(std::ranges::count(contents, 'a'), kRunSize / kSectorSize);
  }
};

TEST_F(RangeCopierTest, DataDoesNotPassThroughTheManager) {
  StartWithFullRun();
  // Each of the eight batches of a relayed copy would take this delay twice.
  for (const NodeId node : {1, 2, 7}) {
    world_.fabric().SetLinkDelay(GetNodeAddress(node), GetManagerAddress(directive_.epoch), 400ms);
  }
  EXPECT_LT(MeasureCopy(), 2s);
  EXPECT_EQ(CountProbeHits("manager.direct_copy_failed"), 0);
  ExpectFullTarget();
}

TEST_F(RangeCopierTest, MigrationAddsTheEntriesThatTheSourceLacks) {
  StartWithFullRun();
  Write({512, 512}, 'b');
  Write({1536, 1024}, 0);
  MeasureCopy();
  EXPECT_GT(CountProbeHits("manager.range_copied_directly"), 0);
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  EXPECT_EQ(ReadFromTarget(kBlock), "aba00aaa");
}

TEST_F(RangeCopierTest, CopyKeepsThePinnedRangesThatTheTargetHasGained) {
  StartWithFullRun();
  KillNode(2);
  GetView(2).may_return = true;
  GetView(7).reclaim_mode = ReclaimMode::kEager;
  StartCopy();
  LowerReleaseThreshold();
  Write({512, 512}, 'b');
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.ranges_released") > 0; }));
  world_.RunFor(1s);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
  EXPECT_GT(CountProbeHits("manager.range_copied_directly"), 0);
  for (const NodeId node : {1, 3, 4}) KillNode(node);
  EXPECT_EQ(Read(kBlock) + Read({kRunSize - 512, 512}), "abaaaaaaa");
}

TEST_F(RangeCopierTest, ManagerRelaysTheDataIfTheTargetCannotReachTheSource) {
  StartWithFullRun();
  for (const NodeId node : {1, 2}) {
    world_.fabric().Partition(GetNodeAddress(node), GetNodeAddress(7));
  }
  EXPECT_LT(MeasureCopy(), 15s);
  EXPECT_EQ(CountProbeHits("manager.direct_copy_failed"), 1);
  ExpectFullTarget();
}

TEST_F(RangeCopierTest, RateLimitPacesTheCopy) {
  config_.node.max_copy_mib_per_second = 2;
  StartWithFullRun();
  const Duration duration = MeasureCopy();
  EXPECT_GE(duration, 4s);
  EXPECT_LT(duration, 7s);
}

TEST_F(RangeCopierTest, DelayedCopyOfADeposedManagerOverwritesNothing) {
  StartWithFullRun();
  KillNode(2);
  world_.fabric().SetLinkDelay(GetNodeAddress(1), GetNodeAddress(7), 4s);
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  StartCopy();
  world_.RunFor(500ms);
  world_.fabric().SetLinkDelay(GetNodeAddress(1), GetNodeAddress(7), 0s);
  GetView(2).may_return = true;
  FailOver();
  LowerReleaseThreshold();
  Write({0, 64 * kKiB}, 'b');
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.ranges_released") > 0; }));
  world_.RunFor(10s);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  EXPECT_EQ(ReadFromTarget({63 * kKiB, 2 * kKiB}), "bbaa");
}

TEST_F(RangeCopierTest, MigrationResumesAfterAFailoverAndPinsOnlyItsRanges) {
  config_.node.max_copy_mib_per_second = 1;
  config_.manager.commit_interval = 100ms;
  record_.size = 8 * kRunSize;
  record_.runs = {{{0, record_.size}, {{1, 0}, {2, 0}}}};
  StartWithFullRun();
  for (uint64_t offset = kRunSize; offset < record_.size; offset += kMiB) {
    Write({offset, kMiB}, 'a');
    ReclaimEverything();
  }
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  StartCopy();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).write_stamp > Version{}; }));
  Write({record_.size - 512, 512}, 'b');
  EXPECT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 15s));
  world_.RunFor(25s);
  FailOver();
  ASSERT_FALSE(GetStoredHome(7).is_readable);
  // The whole copy would take 64 s.
  EXPECT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }, 45s));
  EXPECT_EQ(ReadFromTarget({record_.size - 1024, 1024}) + Read({0, 512}), "aba");
}

}  // namespace
}  // namespace spindown::manager

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

// The first run is full of 'a', and its home on node 2 moves to node 7.
class DirectCopyTest : public ManagerFixture {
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

TEST_F(DirectCopyTest, DataDoesNotPassThroughTheManager) {
  StartWithFullRun();
  // Each of the eight batches of a relayed copy would take this delay twice.
  for (const NodeId node : {1, 2, 7}) {
    world_.fabric().SetLinkDelay(GetNodeAddress(node), GetManagerAddress(directive_.epoch), 400ms);
  }
  EXPECT_LT(MeasureCopy(), 2s);
  EXPECT_EQ(CountProbeHits("manager.direct_copy_failed"), 0);
  ExpectFullTarget();
}

TEST_F(DirectCopyTest, MigrationAddsTheEntriesThatTheSourceLacks) {
  StartWithFullRun();
  Write({512, 512}, 'b');
  Write({1536, 1024}, 0);
  MeasureCopy();
  EXPECT_GT(CountProbeHits("manager.range_copied_directly"), 0);
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  EXPECT_EQ(ReadFromTarget(kBlock), "aba00aaa");
}

TEST_F(DirectCopyTest, ReplacementKeepsItsValidUnits) {
  StartWithFullRun();
  KillNode(2);
  GetView(2).may_return = true;
  GetView(7).reclaim_mode = ReclaimMode::kEager;
  StartCopy();
  Write({512, 512}, 'b');
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.replacement_reclaimed") > 0; }));
  world_.RunFor(1s);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).is_readable; }));
  EXPECT_GT(CountProbeHits("manager.range_copied_directly"), 0);
  for (const NodeId node : {1, 3, 4}) KillNode(node);
  EXPECT_EQ(Read(kBlock) + Read({kRunSize - 512, 512}), "abaaaaaaa");
}

TEST_F(DirectCopyTest, ManagerRelaysTheDataIfTheTargetCannotReachTheSource) {
  StartWithFullRun();
  for (const NodeId node : {1, 2}) {
    world_.fabric().Partition(GetNodeAddress(node), GetNodeAddress(7));
  }
  EXPECT_LT(MeasureCopy(), 15s);
  EXPECT_EQ(CountProbeHits("manager.direct_copy_failed"), 1);
  ExpectFullTarget();
}

TEST_F(DirectCopyTest, RateLimitPacesTheCopy) {
  config_.node.max_copy_mib_per_second = 2;
  StartWithFullRun();
  const Duration duration = MeasureCopy();
  EXPECT_GE(duration, 4s);
  EXPECT_LT(duration, 7s);
}

TEST_F(DirectCopyTest, DelayedCopyOfADeposedManagerOverwritesNothing) {
  StartWithFullRun();
  KillNode(2);
  world_.fabric().SetLinkDelay(GetNodeAddress(1), GetNodeAddress(7), 4s);
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  StartCopy();
  world_.RunFor(500ms);
  GetView(2).may_return = true;
  FailOver();
  Write({0, 64 * kKiB}, 'b');
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.replacement_reclaimed") > 0; }, 3s));
  world_.fabric().SetLinkDelay(GetNodeAddress(1), GetNodeAddress(7), 0s);
  world_.RunFor(10s);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  EXPECT_EQ(ReadFromTarget({63 * kKiB, 2 * kKiB}), "bbaa");
}

}  // namespace
}  // namespace spindown::manager

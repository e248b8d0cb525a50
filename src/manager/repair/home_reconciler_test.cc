#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

class HomeReconcilerTest : public ManagerFixture {
 protected:
  void SetUp() override {
    config_.node.scrub_period = 1h;
    StartCluster();
    for (uint64_t offset = 0; offset < kRunSize; offset += 2 * kMiB) Write({offset, 4 * kKiB}, 'a');
    ReclaimEverything();
    GetView(7).reclaim_mode = ReclaimMode::kLazy;
  }

  std::vector<HomeRecord> GetHomes() { return GetStoredState().runs[0].homes; }

  void MarkEvacuating(NodeId id) {
    const std::string key = MakeKey<NodeRecord>(id);
    NodeRecord node = DecodeRecord<NodeRecord>(metadata_.Get(key))->record;
    node.is_evacuating = true;
    ASSERT_TRUE(metadata_.Commit({.puts = {{key, EncodeRecord(node)}}}));
  }

  void StartMigration() {
    record_.runs[0].disks = {{1, 0}, {7, 0}};
    StoreRecord();
    ASSERT_TRUE(WaitUntil([&] { return GetHomes().size() == 3; }));
  }
};

TEST_F(HomeReconcilerTest, WriteDuringAMigrationReachesTheNewHome) {
  StartMigration();
  EXPECT_GT(GetReport().home_disks.back().copy_bytes, 0);
  Write({512, 512}, 'b');
  ASSERT_EQ(GetHomes().size(), 3);
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  EXPECT_EQ(GetHomes().size(), 2);
  KillNode(1);
  EXPECT_EQ(Read(kBlock), "abaaaaaa");
  EXPECT_EQ(Read({6 * kMiB, 512}), "a");
}

TEST_F(HomeReconcilerTest, ReplacedHomeStaysUntilAPoweredOffHomeIsVerified) {
  KillNode(1, NodePowerState::kOff);
  GetStorage(1).EraseAllFiles();
  StartMigration();
  world_.RunFor(2min);
  ASSERT_EQ(GetHomes().size(), 3);
  EXPECT_TRUE(GetHomes()[2].is_leaving);

  StartNode(1);
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.stale_home") > 0; }));
  const auto has_source = [&] { return GetHomes().back().disk.node == 2; };
  EXPECT_FALSE(WaitUntil([&] { return !has_source(); }));
  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  ASSERT_TRUE(WaitUntil([&] { return !has_source(); }));
  KillNode(7);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(HomeReconcilerTest, HomeOnAMarkedNodeDoesNotCountAsACopy) {
  MarkEvacuating(1);
  StartMigration();
  world_.RunFor(2min);
  EXPECT_EQ(CountProbeHits("manager.home_copied"), 1);
  EXPECT_EQ(GetHomes().size(), 3);
}

// The parameter is the time in milliseconds from the new placement to the mark.
class MarkRaceTest : public HomeReconcilerTest, public testing::WithParamInterface<int> {};

TEST_P(MarkRaceTest, NoHomeIsAddedAfterTheMark) {
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetReport().record_revision == directive_.record_revision; }));
  world_.RunFor(GetParam() * 1ms);
  MarkEvacuating(7);
  const size_t home_count = GetHomes().size();
  EXPECT_FALSE(world_.RunUntil([&] { return GetHomes().size() > home_count; }, 10s));
}

INSTANTIATE_TEST_SUITE_P(Delays, MarkRaceTest, testing::Range(0, 8));

TEST_F(HomeReconcilerTest, MigrationCopiesOnlyWrittenUnitsAndLoggedData) {
  Write({kMiB, 512}, 'b');
  const uint64_t initial_count = CountAccesses(7, IoPriority::kBackground);
  StartMigration();
  ASSERT_TRUE(WaitUntil([&] { return GetHomes().size() == 2; }));
  EXPECT_EQ(CountAccesses(7, IoPriority::kBackground) - initial_count, 5);
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  KillNode(1);
  EXPECT_EQ(Read({kMiB, 512}) + Read({6 * kMiB, 512}), "ba");
}

// The first run has readable homes on the nodes 1 and 7 of rack "a", and a lost one on node 2.
class LostHomeInSecondRackTest : public HomeReconcilerTest {
 protected:
  void SetUp() override {
    for (NodeId node = 1; node <= kNodeCount; ++node) racks_[node] = node % 2 == 1 ? "a" : "b";
    HomeReconcilerTest::SetUp();
    RemoveNode(2);
    SetPlacement(7, 2);
    ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copied") == 1; }));
    GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
    Write(kBlock, 'b');
    world_.RunFor(1min);
    ASSERT_THAT(ListHomeNodes(), testing::UnorderedElementsAre(1, 2, 7));
  }

  void SetPlacement(NodeId first_node, NodeId second_node) {
    record_.runs[0].disks = {{first_node, 0}, {second_node, 0}};
    StoreRecord();
    ASSERT_TRUE(
        world_.RunUntil([&] { return GetReport().record_revision == directive_.record_revision; }));
  }

  std::vector<NodeId> ListHomeNodes() {
    std::vector<NodeId> nodes;
    for (const HomeRecord& home : GetHomes()) nodes.push_back(home.disk.node);
    return nodes;
  }
};

TEST_F(LostHomeInSecondRackTest, PlacementWithinTheSecondRackHoldsBackTruncation) {
  SetPlacement(4, 6);
  world_.RunFor(1min);
  EXPECT_THAT(ListHomeNodes(), testing::UnorderedElementsAre(1, 2, 7));
  EXPECT_EQ(GetReport().offloaded_bytes, kBlock.length);

  GetView(4).reclaim_mode = GetView(6).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  for (const NodeId node : {1, 3, 5, 7}) KillNode(node);
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(LostHomeInSecondRackTest, PlacementWithinTheFirstRackPermitsTruncation) {
  SetPlacement(1, 7);
  world_.RunFor(1min);
  EXPECT_THAT(ListHomeNodes(), testing::ElementsAre(1, 7));
  EXPECT_EQ(GetReport().offloaded_bytes, 0);
}

// The parameter is the time in milliseconds from the new placement to the mark of its target.
class ReplacementRaceTest : public LostHomeInSecondRackTest,
                            public testing::WithParamInterface<int> {};

TEST_P(ReplacementRaceTest, LostHomeStaysIfTheCommitOfItsReplacementFails) {
  GetView(4).reclaim_mode = ReclaimMode::kLazy;
  metadata_.SetFaults({.max_extra_latency = 200ms});
  SetPlacement(7, 4);
  // Each change of a view starts a pass of the reconciler, also during the commit.
  for (int elapsed_ms = 0; elapsed_ms < 1000; elapsed_ms += 50) {
    if (elapsed_ms == GetParam()) MarkEvacuating(4);
    GetView(1).reclaim_mode = elapsed_ms % 100 == 0 ? ReclaimMode::kLazy : ReclaimMode::kEager;
    world_.RunFor(50ms);
    ASSERT_THAT(ListHomeNodes(), testing::Contains(testing::AnyOf(2, 4)));
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, ReplacementRaceTest, testing::Range(0, 400, 50));

class UnknownDropOutcomeTest : public HomeReconcilerTest {
 protected:
  void SetUp() override {}  // Each test starts the cluster after it has set `racks_`.

  // Moves the first run to the nodes 7 and `second_node`. Node 7 is then destroyed while the drop
  // of the home on node 1 is stored, but the manager has no response to that commit.
  void DestroyTargetDuringDrop(NodeId second_node) {
    HomeReconcilerTest::SetUp();
    for (const NodeId node : {2, 4}) GetView(node).reclaim_mode = ReclaimMode::kEager;
    record_.runs[0].disks = {{7, 0}, {second_node, 0}};
    StoreRecord();
    const auto has_leaving_home = [&] {
      return std::ranges::any_of(GetHomes(), [](const HomeRecord& home) {
        return home.is_leaving && home.disk.node == 1;
      });
    };
    ASSERT_TRUE(world_.RunUntil(has_leaving_home, 2min));
    metadata_.SetFaults({.unknown_outcome_probability = 1});
    ASSERT_TRUE(world_.RunUntil([&] { return !has_leaving_home(); }, 2min));
    RemoveNode(7);
    world_.RunFor(1s);
    metadata_.SetFaults({});
    world_.RunFor(10s);
  }

  void ExpectWriteToSurviveLossOf(const std::vector<NodeId>& nodes) {
    Write(kBlock, 'b');
    world_.RunFor(2min);
    ASSERT_EQ(GetReport().offloaded_bytes, kBlock.length);
    for (const NodeId node : nodes) RemoveNode(node);
    FailOver();
    EXPECT_EQ(Read(kBlock), "bbbbbbbb");
  }
};

TEST_F(UnknownDropOutcomeTest, LeavingHomeDoesNotCountAsSecondCopy) {
  ASSERT_NO_FATAL_FAILURE(DestroyTargetDuringDrop(2));
  ExpectWriteToSurviveLossOf({2});
}

TEST_F(UnknownDropOutcomeTest, LeavingHomeDoesNotCountAsSecondRack) {
  for (NodeId node = 1; node <= kNodeCount; ++node) racks_[node] = node % 2 == 1 ? "a" : "b";
  ASSERT_NO_FATAL_FAILURE(DestroyTargetDuringDrop(4));
  ExpectWriteToSurviveLossOf({2, 4, 6});
}

using MigrationUnderLoadTest = ManagerFixture;

TEST_F(MigrationUnderLoadTest, ReplacedHomeIsDroppedDuringContinuousReclaim) {
  config_.manager.lazy_reclaim_age = 20ms;  // Another pass is due whenever one ends.
  StartCluster();
  for (const NodeId node : {1, 2, 7}) GetView(node).reclaim_mode = ReclaimMode::kLazy;
  Random random(1);
  const auto write_for = [&](Duration duration) {
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
      std::vector<PendingCall<WriteVolumeResponse>> writes;
      while (writes.size() < 8) {
        const uint64_t offset = AlignDown(random.DrawBelow(kRunSize), kSectorSize);
        writes.push_back(Send(MakeWrite({offset, kSectorSize}, 'a')));
      }
      ASSERT_TRUE(world_.RunToCompletion(std::move(writes.back())));
    }
  };
  write_for(2s);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  const auto has_migrated = [&] {
    return CountProbeHits("manager.home_copied") > 0 && GetStoredState().runs[0].homes.size() == 2;
  };
  for (const TimePoint deadline = GetTime() + 3min; GetTime() < deadline && !has_migrated();) {
    write_for(1ms);
  }
  ASSERT_EQ(CountProbeHits("manager.home_copied"), 1);
  EXPECT_EQ(GetStoredState().runs[0].homes.size(), 2);
}

using MoveWithinANodeTest = ManagerFixture;

TEST_F(MoveWithinANodeTest, TwoHomesOnOneNodeDoNotReplaceALostHome) {
  config_.node.disk_count = 2;
  StartCluster();
  Write(kBlock, 'a');
  ReclaimEverything();
  RemoveNode(2);
  record_.runs[0].disks[0] = {1, 1};
  StoreRecord();
  GetView(1).reclaim_mode = GetView(1, 1).reclaim_mode = ReclaimMode::kEager;
  Write(kBlock, 'b');
  world_.RunFor(5min);
  EXPECT_EQ(std::ranges::count_if(GetStoredState().runs[0].homes, &HomeRecord::is_readable), 2);

  RemoveNode(1);
  FailOver();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

// The parameter is the time in milliseconds from the end of the copy to the drain.
class MigrationDrainRaceTest : public HomeReconcilerTest,
                               public testing::WithParamInterface<int> {};

TEST_P(MigrationDrainRaceTest, HomeThatPermittedThePowerOffOfTheTargetIsKept) {
  KillNode(1, NodePowerState::kOff);
  StartMigration();
  ASSERT_TRUE(world_.RunUntil([&] { return CountProbeHits("manager.home_copied") == 1; }));
  world_.RunFor(GetParam() * 1ms);

  const std::string key = MakeKey<NodeRecord>(7);
  NodeRecord target = DecodeRecord<NodeRecord>(metadata_.Get(key))->record;
  target.power_state = NodePowerState::kDraining;
  ASSERT_TRUE(metadata_.Commit({.puts = {{key, EncodeRecord(target)}}}));
  const auto is_partner = [](const HomeRecord& home) {
    return home.disk.node == 2 && !home.is_leaving;
  };
  const bool is_power_off_permitted = std::ranges::any_of(GetHomes(), is_partner);
  world_.RunFor(10s);
  EXPECT_TRUE(!is_power_off_permitted || std::ranges::any_of(GetHomes(), is_partner));
  EXPECT_TRUE(std::ranges::none_of(GetHomes(), &HomeRecord::is_leaving));
}

INSTANTIATE_TEST_SUITE_P(Delays, MigrationDrainRaceTest, testing::Range(0, 16, 2));

TEST_F(HomeReconcilerTest, InterruptedCopyKeepsItsHome) {
  StartMigration();
  const HomeId next_home_id = GetStoredState().next_home_id;
  FailOver();
  ASSERT_TRUE(WaitUntil([&] { return GetHomes().size() == 2 && GetHomes()[1].disk.node == 7; }));
  EXPECT_EQ(GetStoredState().next_home_id, next_home_id);
  KillNode(1);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(HomeReconcilerTest, RolledBackHomeIsRebuiltWithoutAClientRead) {
  const VirtualStorage::Snapshot snapshot = GetStorage(1).TakeSnapshot();
  Write(kBlock, 'b');
  ReclaimEverything();
  const HomeId old_id = GetHomes()[0].id;
  KillNode(1);
  GetStorage(1).RestoreSnapshot(snapshot);
  StartNode(1);
  GetDisk(1).Wake();
  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  ASSERT_TRUE(WaitUntil([&] {
    return GetHomes()[0].disk.node == 1 && GetHomes()[0].id != old_id && GetHomes()[0].is_readable;
  }));
  KillNode(2);
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(HomeReconcilerTest, OnlyAnUnplannedBootWakesASleepingHomeAndOnlyOnce) {
  for (const NodePowerState state : {NodePowerState::kOff, NodePowerState::kFailed}) {
    KillNode(2, state);
    StartNode(2);
    GetDisk(2).ApplyDirective({5s});
    world_.RunFor(2min);
    FailOver();
    world_.RunFor(2min);
    EXPECT_EQ(GetDisk(2).BuildReport().spin_up_count, state == NodePowerState::kOff ? 0 : 1);
  }
  KillNode(2);
  GetStorage(2).EraseAllFiles();
  StartNode(2);
  EXPECT_TRUE(WaitUntil([&] { return !GetHomes().at(1).is_readable; }));
}

TEST_F(HomeReconcilerTest, LostHomeHoldsBackTruncationUntilItIsReplaced) {
  RemoveNode(2);
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  Write(kBlock, 'b');
  world_.RunFor(2min);
  EXPECT_FALSE(GetHomes().at(1).is_readable);
  EXPECT_EQ(GetReport().offloaded_bytes, kBlock.length);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  EXPECT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
}

TEST_F(HomeReconcilerTest, CorruptSectorOfTheOnlySourceDoesNotPreventTheRepair) {
  RemoveNode(2);
  CorruptSector(1, 'a', 1);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return GetHomes()[1].disk.node == 7 && GetHomes()[1].is_readable; }));
  KillNode(1);
  FailOver();
  ASSERT_EQ(GetStoredState().lost_ranges.size(), 1);
  const ByteRange lost_range = GetStoredState().lost_ranges[0];
  EXPECT_EQ(lost_range, (ByteRange{0, 64 * kKiB}));  // The checksum unit.
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = lost_range}), ErrorCode::kIoError));
  Write(lost_range, 'b');
  FailOver();
  EXPECT_EQ(Read(kBlock) + Read({2 * kMiB, 512}), "bbbbbbbba");
}

TEST_F(HomeReconcilerTest, HomesOfAnAppendedRunAreReadableWithoutACopy) {
  record_.size += kRunSize;
  record_.runs.push_back({{2 * kRunSize, kRunSize}, {{1, 0}, {2, 0}}});
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return GetReport().record_revision == directive_.record_revision; }));
  EXPECT_EQ(Call(OpenVolumeRequest{})->size, record_.size);
  Write({2 * kRunSize, 512}, 'b');
  EXPECT_EQ(Read({2 * kRunSize, 1024}), "b0");
  EXPECT_EQ(CountProbeHits("manager.home_copied"), 0);
}

TEST_F(HomeReconcilerTest, OneDamagedSectorStartsAScanThatSurvivesAFailover) {
  const auto is_damaged = [&] { return GetStoredState().runs[0].homes[0].is_damaged; };
  CorruptSector(1, 'a', 20);
  CorruptSector(1, 'a');
  GetView(1).is_read_preferred = true;
  world_.RunFor(1s);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  ASSERT_TRUE(WaitUntil(is_damaged));

  FailOver();
  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  ASSERT_TRUE(WaitUntil([&] { return !is_damaged(); }));
  KillNode(2);
  for (uint64_t offset = 0; offset < kRunSize; offset += 2 * kMiB) {
    EXPECT_EQ(Read({offset, 4 * kKiB}), "aaaaaaaa");
  }
}

TEST_F(HomeReconcilerTest, ScrubRepairsDamageThatNoClientReads) {
  CorruptSector(2, 'a');
  GetView(2).reclaim_mode = ReclaimMode::kNone;
  world_.RunFor(1h);
  EXPECT_TRUE(GetHomes()[1].is_damaged);
  FailOver();
  GetView(2).reclaim_mode = ReclaimMode::kLazy;
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_repaired") == 1; }));
  KillNode(1);
  for (uint64_t offset = 0; offset < kRunSize; offset += 2 * kMiB) {
    EXPECT_EQ(Read({offset, 4 * kKiB}), "aaaaaaaa");
  }
}

}  // namespace
}  // namespace spindown::manager

#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

// Node 2 has failed but may return, so its replacement on node 7 takes reclaim and gets no copy.
class ReplacementTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kUnitSize = 64 * kKiB;

  void SetUp() override {
    StartCluster();
    for (uint64_t offset = 0; offset < kRunSize; offset += kMiB) {
      Write({offset, 2 * kUnitSize}, 'a');
    }
    ReclaimEverything();
    KillNode(2);
    GetView(2).may_return = true;
    GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  }

  void SetSecondHome(NodeId node) {
    record_.runs[0].disks[1] = {node, 0};
    StoreRecord();
  }

  std::optional<HomeRecord> FindHome(NodeId node) {
    const VolumeState state = GetStoredState();
    for (const HomeRecord& home : state.runs[0].homes) {
      if (home.disk.node == node) return home;
    }
    return std::nullopt;
  }
  bool IsReadable(NodeId node) {
    const std::optional<HomeRecord> home = FindHome(node);
    return home && home->is_readable;
  }

  // Changes part of a unit, zeroes a unit and zeroes an extent.
  void WriteChanges() {
    Write({512, 512}, 'b');
    Write({kMiB, kUnitSize}, 0);
    Write({2 * kMiB, kMiB}, 0);
  }
  void ExpectChanges() {
    Write({(3 * kMiB) - 512, 512}, 'c');  // The extent is then allocated, and read from a home.
    EXPECT_EQ(Read(kBlock), "abaaaaaa");
    EXPECT_EQ(Read({kMiB + kUnitSize - 512, 1024}), "0a");
    EXPECT_EQ(Read({2 * kMiB, 512}) + Read({3 * kMiB, 512}), "0a");
  }

  void BypassLostHome() {
    config_.manager.max_map_entry_count = 8;
    SetSecondHome(7);
    WriteChanges();
    ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
    world_.RunFor(config_.manager.commit_interval + 1s);
    for (const StreamCopies& stream : GetReport().stream_copies) ASSERT_EQ(stream.record_count, 0);
    ASSERT_FALSE(IsReadable(2) || IsReadable(7));
  }
};

TEST_F(ReplacementTest, CopyKeepsTheReclaimedWrites) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  EXPECT_EQ(GetReport().intact_home_count, 1);
  const HomeId next_home_id = GetStoredState().next_home_id;
  FailOver();
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7) && !FindHome(2); }));
  EXPECT_EQ(GetStoredState().next_home_id, next_home_id);
  KillNode(1);
  ExpectChanges();
}

TEST_F(ReplacementTest, ReturningHomeGetsOnlyTheChangedRanges) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  EXPECT_LT(CountAccesses(2, IoPriority::kBackground), 8);
  SetSecondHome(2);
  ASSERT_TRUE(WaitUntil([&] { return !FindHome(7); }));
  KillNode(1);
  ExpectChanges();
}

TEST_F(ReplacementTest, BypassedHomeAndReplacementSurviveTheLossOfTheReadableHome) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  RemoveNode(1);
  FailOver();
  GetView(2).may_return = false;
  EXPECT_EQ(Read(kBlock), "abaaaaaa");  // The replacement has this unit.
  const auto read = Send(ReadVolumeRequest{.range = {3 * kMiB, 512}});
  world_.RunFor(2min);
  EXPECT_FALSE(read.is_ready());
  EXPECT_TRUE(GetStoredState().lost_ranges.empty());
  StartNode(2);
  ExpectChanges();
}

TEST_F(ReplacementTest, EmptiedReplacementDoesNotMakeTheBypassedHomeReadable) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillNode(7);
  GetStorage(7).EraseAllFiles();
  StartNode(7);
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7); }));
  EXPECT_EQ(CountProbeHits("manager.home_caught_up"), 0);
  KillNode(1);
  ExpectChanges();
}

TEST_F(ReplacementTest, RollbackToTheIncompleteStateIsDetected) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  const VirtualStorage::Snapshot snapshot = GetStorage(7).TakeSnapshot();
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7); }));
  KillNode(7);
  GetStorage(7).RestoreSnapshot(snapshot);
  StartNode(7);
  EXPECT_TRUE(WaitUntil([&] { return CountProbeHits("manager.stale_home") > 0; }));
}

TEST_F(ReplacementTest, FailedReplacementStaysUntilItsSuccessorIsComplete) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillNode(7);
  SetSecondHome(6);
  world_.RunFor(1min);
  RemoveNode(1);
  StartNode(2);
  StartNode(7);
  ExpectChanges();
}

TEST_F(ReplacementTest, MigrationOfTheReadableHomeKeepsTheBypassedOne) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillNode(7);
  record_.runs[0].disks[0] = {6, 0};
  StoreRecord();
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(6); }));
  world_.RunFor(10s);
  EXPECT_TRUE(FindHome(2));
}

TEST_F(ReplacementTest, SmallBacklogLeavesTheLostHomeReadable) {
  SetSecondHome(7);
  WriteChanges();
  world_.RunFor(5min);
  EXPECT_TRUE(IsReadable(2));
}

TEST_F(ReplacementTest, CatchUpSkipsAnOutdatedReplacement) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillManager();
  // The first replacement is on the machine of the readable home, which is then erased.
  VolumeState state = GetStoredState();
  HomeRecord replacement = FindHome(7).value_or(HomeRecord());
  replacement.id = state.next_home_id++;
  replacement.disk = {1, 0};
  state.runs[0].homes.insert(state.runs[0].homes.begin(), replacement);
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  KillNode(1);
  GetStorage(1).EraseAllFiles();
  StartNode(1);
  StartNode(2);
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  ExpectChanges();
}

TEST_F(ReplacementTest, CatchUpRepairsAUnitThatACatchUpFromAnotherReplacementHasTorn) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillManager();
  VolumeState state = GetStoredState();
  HomeRecord& replacement = state.runs[0].homes.emplace_back(GetStoredHome(7));
  replacement.id = state.next_home_id++;
  replacement.disk = {6, 0};
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  KillNode(6);
  CorruptSector(2, 'a', kUnitSize / kSectorSize);  // Node 7 lacks this unit.
  GetView(2).reclaim_mode = ReclaimMode::kEager;
  StartNode(2);
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2) && GetReport().intact_home_count >= 2; }));
  for (const NodeId node : {1, 7}) KillNode(node);
  EXPECT_EQ(Read({kUnitSize, 512}), "a");
}

TEST_F(ReplacementTest, ReadsUseEachHomeOfAChainOnlyWhereItIsCurrent) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  Write({4 * kMiB, 1024}, 'd');
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  KillNode(7);
  GetView(7).may_return = true;
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  SetSecondHome(6);
  for (const uint64_t offset : {4 * kMiB, 5 * kMiB, 6 * kMiB}) Write({offset, 512}, 'e');
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  world_.RunFor(config_.manager.commit_interval + 1s);
  ASSERT_FALSE(IsReadable(6));
  KillNode(1);
  FailOver();
  for (const NodeId node : {2, 7}) StartNode(node);
  ExpectChanges();
  EXPECT_EQ(Read({4 * kMiB, 1536}), "eda");
}

TEST_F(ReplacementTest, FailoverAfterTheCommitOfASecondBypassCausesNoStaleRead) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  config_.manager.max_map_entry_count = 1000;
  KillNode(7);
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  SetSecondHome(6);
  for (const uint64_t offset : {4 * kMiB, 5 * kMiB, 6 * kMiB}) Write({offset, 512}, 'e');
  world_.RunFor(5min);
  metadata_.SetFaults({.should_drop_commit_responses = true});
  config_.manager.max_map_entry_count = 8;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).bypassed_watermark.has_value(); }));
  KillManager();
  metadata_.SetFaults({});
  RemoveNode(1);
  KillNode(6);
  StartNode(2);
  StartManager();
  WaitUntilServing();
  const auto read = Send(ReadVolumeRequest{.range = {4 * kMiB, 512}});
  world_.RunFor(1min);
  StartNode(6);
  EXPECT_EQ(world_.RunToCompletion(read).value().data.ToString().front(), 'e');
}

TEST_F(ReplacementTest, AcceptedLogLossKeepsTheBypassedCopyOfAnErasedHome) {
  ASSERT_NO_FATAL_FAILURE(BypassLostHome());
  KillManager();
  for (const NodeId node : {1, 3, 4}) {
    KillNode(node);
    GetStorage(node).EraseAllFiles();
    StartNode(node);
  }
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return !GetReport().lost_streams.empty(); }));
  record_.abandoned_streams = GetReport().lost_streams;
  StoreRecord();
  WaitUntilServing();
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  ExpectChanges();
}

TEST_F(ReplacementTest, UnnoticedCrashOfTheReadableHomePermitsNoBypass) {
  SetSecondHome(7);
  WriteChanges();
  world_.RunFor(5min);
  KillNode(1, NodePowerState::kOn);
  config_.manager.max_map_entry_count = 8;
  world_.RunFor(5min);
  EXPECT_TRUE(IsReadable(2));
}

}  // namespace
}  // namespace spindown::manager

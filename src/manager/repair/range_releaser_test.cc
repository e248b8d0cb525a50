#include "manager/testing/manager_fixture.h"
#include "metadata/held_ranges.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

// Node 2 has failed but may return, so the target on node 7 gains only the pinned ranges.
class RangeReleaserTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kUnitSize = 64 * kKiB;

  void SetUp() override {
    racks_ = {{1, "a"}, {2, "b"}, {3, "a"}, {4, "b"}, {5, "b"}, {6, "a"}, {7, "b"}};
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

  void ReleaseChangedRanges() {
    config_.manager.max_map_entry_count = 8;
    SetSecondHome(7);
    WriteChanges();
    ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
    world_.RunFor(config_.manager.commit_interval + 1s);
    for (const StreamCopies& stream : GetReport().stream_copies) ASSERT_EQ(stream.record_count, 0);
    ASSERT_FALSE(IsReadable(2) || IsReadable(7));
  }
};

TEST_F(RangeReleaserTest, CopyKeepsTheReclaimedWrites) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  EXPECT_EQ(GetReport().intact_home_count, 1);
  const HomeId next_home_id = GetStoredState().next_home_id;
  FailOver();
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7) && !FindHome(2); }));
  EXPECT_EQ(GetStoredState().next_home_id, next_home_id);
  KillNode(1);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, ReturningHomeGetsOnlyTheChangedRanges) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  EXPECT_LT(CountAccesses(2, IoPriority::kBackground), 8);
  SetSecondHome(2);
  ASSERT_TRUE(WaitUntil([&] { return !FindHome(7); }));
  KillNode(1);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, DemotedHomeThatHasReleasedNothingIsCompletedOnItsDisk) {
  WriteChanges();
  KillManager();
  VolumeState state = GetStoredState();
  const ByteRange run = record_.runs[0].range;
  for (HomeRecord& home : state.runs[0].homes) {
    if (home.disk.node != 2) continue;
    home.is_readable = false;
    home.held_ranges = PackRanges(std::array{run}, run, kSectorSize);
  }
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  // The repair waits for its slow target, so a reclaim pass reaches the returning home first.
  SetDiskFault(7, {.access_delay = 2s});
  GetView(2).may_return = false;
  SetSecondHome(7);
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return FindHome(7).has_value(); }));
  StartNode(2);
  GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  KillNode(1);
  FailOver();
  ExpectChanges();
  EXPECT_EQ(CountProbeHits("manager.stale_home"), 0);
}

TEST_F(RangeReleaserTest, FailedHomeAndTargetSurviveTheLossOfTheReadableHome) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  RemoveNode(1);
  FailOver();
  GetView(2).may_return = false;
  EXPECT_EQ(Read(kBlock), "abaaaaaa");  // The target has this unit.
  const auto read = Send(ReadVolumeRequest{.range = {3 * kMiB, 512}});
  world_.RunFor(2min);
  EXPECT_FALSE(read.is_ready());
  EXPECT_TRUE(GetStoredState().lost_ranges.empty());
  StartNode(2);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, EmptiedTargetIsNoSourceOfTheReturningHome) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  KillNode(7);
  GetStorage(7).EraseAllFiles();
  StartNode(7);
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7); }));
  KillNode(1);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, RollbackToTheIncompleteStateIsDetected) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  const VirtualStorage::Snapshot snapshot = GetStorage(7).TakeSnapshot();
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7); }));
  KillNode(7);
  GetStorage(7).RestoreSnapshot(snapshot);
  StartNode(7);
  EXPECT_TRUE(WaitUntil([&] { return CountProbeHits("manager.stale_home") > 0; }));
}

TEST_F(RangeReleaserTest, FailedTargetStaysUntilItsSuccessorIsComplete) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  KillNode(7);
  SetSecondHome(6);
  world_.RunFor(1min);
  RemoveNode(1);
  StartNode(2);
  StartNode(7);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, MigrationOfTheReadableHomeKeepsTheOnlyCopyOfASecondRack) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  KillNode(7);
  record_.runs[0].disks[0] = {6, 0};  // In the rack of node 1.
  StoreRecord();
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(6); }));
  world_.RunFor(10s);
  EXPECT_TRUE(FindHome(2));
}

TEST_F(RangeReleaserTest, SmallBacklogLeavesTheLostHomeReadable) {
  SetSecondHome(7);
  WriteChanges();
  world_.RunFor(5min);
  EXPECT_TRUE(IsReadable(2));
}

TEST_F(RangeReleaserTest, ReturningHomeIsOverwrittenOnlyOnceASecondJournalHasItsReleases) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  bool is_journal_available = false;
  replicate_volume_record_ = [&](VolumeId) -> Task<Result<>> {
    if (is_journal_available) co_return {};
    co_return MakeError(ErrorCode::kUnavailable, "no journal");
  };
  FailOver();
  StartNode(2);
  world_.RunFor(2min);
  EXPECT_FALSE(HasStoredSector(2, 'b'));
  EXPECT_FALSE(IsReadable(2));
  is_journal_available = true;
  EXPECT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  KillManager();
}

TEST_F(RangeReleaserTest, ReturningHomeRepairsATornUnitOfAReleasedRange) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  CorruptSector(2, 'a');
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2) && GetReport().intact_home_count >= 2; }));
  for (const NodeId node : {1, 7}) KillNode(node);
  EXPECT_EQ(Read({0, 1024}), "ab");
}

TEST_F(RangeReleaserTest, StoredReplacementIsFilledInPlace) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  KillManager();
  // The same contents, as feature level 5 has stored them.
  VolumeState state = GetStoredState();
  const HomeRecord failed = GetStoredHome(2);
  const HomeRecord target = GetStoredHome(7);
  state.runs[0].homes = {
      GetStoredHome(1),
      {.id = target.id,
       .disk = target.disk,
       .watermark = target.watermark,
       .is_readable = false,
       .replacement = Replacement{failed.watermark, {{kMiB, kUnitSize}, {2 * kMiB, kMiB}}}},
      {.id = failed.id,
       .disk = failed.disk,
       .watermark = kLatestVersion,
       .is_readable = false,
       .bypassed_watermark = failed.watermark}};
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(7).write_stamp > Version{}; }));
  // The next manager has no listing, and only the bypassed home has the other ranges.
  RemoveNode(1);
  FailOver();
  StartNode(2);
  GetView(2).may_return = false;
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(7); }));
  EXPECT_EQ(GetStoredHome(7).id, target.id);
  EXPECT_THAT(GetStoredState().lost_ranges, testing::IsEmpty());
  KillNode(2);
  ExpectChanges();
}

TEST_F(RangeReleaserTest, ReadsUseEachPartialHomeOnlyWhereItIsCurrent) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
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

TEST_F(RangeReleaserTest, FailoverAfterTheCommitOfASecondReleaseCausesNoStaleRead) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
  config_.manager.max_map_entry_count = 1000;
  KillNode(7);
  GetView(7).may_return = true;
  GetView(6).reclaim_mode = ReclaimMode::kEager;
  SetSecondHome(6);
  world_.RunFor(1min);
  const BoxedOptional<PackedRanges> held_ranges = GetStoredHome(2).held_ranges;
  for (const uint64_t offset : {4 * kMiB, 5 * kMiB, 6 * kMiB}) Write({offset, 512}, 'e');
  metadata_.SetFaults({.should_drop_commit_responses = true});
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(2).held_ranges != held_ranges; }));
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

TEST_F(RangeReleaserTest, AcceptedLogLossKeepsThePartialCopiesOfAnErasedHome) {
  ASSERT_NO_FATAL_FAILURE(ReleaseChangedRanges());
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
  // The erased home may have had the lost records of the ranges that only node 2 holds.
  ASSERT_TRUE(WaitUntil([&] { return !GetReport().outdated_homes.empty(); }));
  world_.RunFor(1min);
  ASSERT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  record_.abandoned_homes = GetReport().outdated_homes;
  StoreRecord();
  WaitUntilServing();
  StartNode(2);
  ASSERT_TRUE(WaitUntil([&] { return IsReadable(2); }));
  ExpectChanges();
}

TEST_F(RangeReleaserTest, UnnoticedCrashOfTheReadableHomePermitsNoRelease) {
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

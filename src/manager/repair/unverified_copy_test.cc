// A home that was erased, rolled back or not yet stored must not count as a copy.

#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

using testing::HasSubstr;

class UnverifiedCopyTest : public ManagerFixture {
 protected:
  void SetUp() override {
    config_.node.cache_size = 0;
    StartCluster();
    Write(kBlock, 'a');
    ReclaimEverything();
    for (const NodeId node : {1, 2, 7}) GetView(node).reclaim_mode = ReclaimMode::kLazy;
  }

  // Returns the erased files.
  VirtualStorage::Snapshot RestartEmpty(NodeId node) {
    KillNode(node);
    VirtualStorage::Snapshot files = GetStorage(node).TakeSnapshot();
    GetStorage(node).EraseAllFiles();
    StartNode(node);
    return files;
  }
  void RestartOnFiles(NodeId node, const VirtualStorage::Snapshot& files) {
    KillNode(node);
    GetStorage(node).RestoreSnapshot(files);
    StartNode(node);
  }
  bool HasStoredHomeOn(NodeId node) {
    return std::ranges::any_of(GetStoredState().runs[0].homes, [&](const HomeRecord& home) {
      return home.disk.node == node && home.is_readable;
    });
  }
  bool DoesReadFail() {
    return HasError(Call(ReadVolumeRequest{.range = kBlock}), ErrorCode::kIoError);
  }
};

TEST_F(UnverifiedCopyTest, RebuiltHomeCountsOnlyOnceItIsStored) {
  RestartEmpty(2);
  const HomeId new_id = GetStoredState().next_home_id;
  ASSERT_TRUE(world_.RunUntil([&] {
    return std::ranges::all_of(GetStoredState().runs[0].homes, [&](const HomeRecord& home) {
      return home.disk.node != 2 || home.id >= new_id;
    });
  }));
  world_.RunFor(10ms);
  metadata_.SetFaults({.is_unavailable = true});
  ASSERT_FALSE(HasStoredHomeOn(2));
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copied") == 1; }));
  EXPECT_EQ(GetReport().intact_home_count, 1);

  metadata_.SetFaults({});
  EXPECT_TRUE(WaitUntil([&] { return GetReport().intact_home_count == 2; }));
}

TEST_F(UnverifiedCopyTest, MovedPlaceholderNamesNoBootOfItsFormerNode) {
  RestartOnFiles(2, GetStorage(2).TakeSnapshot());
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(2).verified_boot_id == 2; }));
  RemoveNode(2);
  GetView(7).reclaim_mode = ReclaimMode::kNone;
  record_.runs[0].disks[1] = {7, 0};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(2).id == 0; }));
  const std::vector<HomeRecord> homes = GetStoredState().runs[0].homes;
  EXPECT_EQ(homes.size(), 3);
  for (const HomeRecord& home : homes) EXPECT_LE(home.verified_boot_id, 1);
}

TEST_F(UnverifiedCopyTest, InvalidatedHomeThatIsStoredAsReadableIsNotVerified) {
  constexpr DiskId kDisk{7, 0};
  record_.runs[1].disks[1] = kDisk;  // The other home of this run keeps watermark 0.
  StoreRecord();
  world_.RunFor(2min);
  world_.fabric().Partition(GetManagerAddress(directive_.epoch), MemoryMetadataServer::kAddress);
  RestartEmpty(kDisk.node);
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.stale_home") > 0; }));
  const VolumeReport report = GetReport();
  const auto disk = std::ranges::find(report.home_disks, kDisk, &HomeDiskReport::disk);
  ASSERT_NE(disk, report.home_disks.end());
  EXPECT_EQ(disk->verified_boot_id, 0);
  const auto home = std::ranges::find(report.homes, kDisk, &HomeReport::disk);
  ASSERT_NE(home, report.homes.end());
  EXPECT_EQ(home->verified_boot_id, 0);
  EXPECT_FALSE(home->is_intact);
}

TEST_F(UnverifiedCopyTest, RestartedLogCountsOnlyOnceTheSealIsStored) {
  Write(kBlock, 'b');
  const StreamCopies stream = GetReport().stream_copies.front();
  const auto is_verified = [&] {
    return std::ranges::any_of(GetReport().stream_copies, [&](const StreamCopies& copies) {
      return copies.disks == stream.disks &&
             copies.verified_boot_ids[0] > stream.verified_boot_ids[0];
    });
  };
  world_.fabric().Partition(GetManagerAddress(directive_.epoch), MemoryMetadataServer::kAddress);
  KillNode(stream.disks[0].node);
  StartNode(stream.disks[0].node);
  EXPECT_FALSE(WaitUntil(is_verified, 30s));
  world_.fabric().HealPartitions();
  EXPECT_TRUE(WaitUntil(is_verified));
}

TEST_F(UnverifiedCopyTest, ErasedHomeDoesNotPermitTheDropOfAnIntactOne) {
  KillNode(1);
  GetStorage(1).EraseAllFiles();
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return HasStoredHomeOn(7); }));
  GetView(1).reclaim_mode = ReclaimMode::kNone;
  StartNode(1);
  world_.RunFor(2min);
  EXPECT_TRUE(HasStoredHomeOn(2));

  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  ASSERT_TRUE(WaitUntil([&] { return !HasStoredHomeOn(2); }));
  KillNode(7);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(UnverifiedCopyTest, LastHomeOnAnEmptyDirectoryServesAgainOnItsOwnFiles) {
  RemoveNode(2);
  const VirtualStorage::Snapshot files = RestartEmpty(1);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  world_.RunFor(30min);
  EXPECT_TRUE(DoesReadFail());

  RestartOnFiles(1, files);
  ASSERT_TRUE(WaitUntil([&] { return HasStoredHomeOn(7); }));
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

// The parameter is the node whose files return.
class BothHomesEmptyTest : public UnverifiedCopyTest, public testing::WithParamInterface<NodeId> {};

TEST_P(BothHomesEmptyTest, FilesOfEitherNodeRestoreBothCopies) {
  KillNode(2);
  const std::array files = {RestartEmpty(1), RestartEmpty(2)};
  world_.RunFor(30min);
  Write({0, kSectorSize}, 'b');
  FailOver();
  EXPECT_EQ(GetReport().intact_home_count, 0);
  EXPECT_TRUE(DoesReadFail());
  EXPECT_THAT(GetReport().blocked_reason, HasSubstr("is empty or outdated"));

  RestartOnFiles(GetParam(), files[GetParam() - 1]);
  EXPECT_TRUE(WaitUntil([&] { return GetReport().intact_home_count == 2; }));
  EXPECT_EQ(Read(kBlock), "baaaaaaa");
}

INSTANTIATE_TEST_SUITE_P(Nodes, BothHomesEmptyTest, testing::Values(1, 2));

TEST_F(UnverifiedCopyTest, AcceptedLossShowsNoCopyUntilItIsOverwritten) {
  KillNode(2);
  RestartEmpty(1);
  RestartEmpty(2);
  ASSERT_TRUE(WaitUntil([&] { return GetReport().outdated_homes.size() == 2; }));
  record_.abandoned_homes = GetReport().outdated_homes;
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.home_copied") == 2; }));
  world_.RunFor(1min);
  EXPECT_TRUE(DoesReadFail());
  EXPECT_EQ(GetReport().intact_home_count, 0);

  Write({0, kRunSize}, 0);
  EXPECT_EQ(GetReport().intact_home_count, 2);
}

TEST_F(UnverifiedCopyTest, EarlierConsentDoesNotGiveUpHomes) {
  record_.abandoned_homes = {1, 2};
  StoreRecord();
  KillNode(2);
  const std::array files = {RestartEmpty(1), RestartEmpty(2)};
  world_.RunFor(5min);
  RestartOnFiles(1, files[0]);
  world_.RunFor(1min);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(UnverifiedCopyTest, WithdrawnConsentDoesNotGiveUpHomes) {
  KillNode(2);
  const std::array files = {RestartEmpty(1), RestartEmpty(2)};
  ASSERT_TRUE(WaitUntil([&] { return GetReport().outdated_homes.size() == 2; }));
  record_.abandoned_homes = GetReport().outdated_homes;
  StoreRecord();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetReport().record_revision == directive_.record_revision; }));
  record_.abandoned_homes.clear();
  StoreRecord();
  world_.RunFor(5min);
  RestartOnFiles(1, files[0]);
  world_.RunFor(1min);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(UnverifiedCopyTest, NoStreamOpensOnAnEndedBoot) {
  KillNode(7, NodePowerState::kOn);
  directive_.log_pairs = {{DiskId{3, 0}, DiskId{7, 0}}, {DiskId{1, 0}, DiskId{4, 0}}};
  ASSERT_TRUE(WaitUntil([&] { return HasStreamOn(1); }, 1s));
  EXPECT_FALSE(WaitUntil([&] { return HasStreamOn(7); }, 20s));
}

TEST_F(UnverifiedCopyTest, FailedChecksumCountsBeforeItsRepairStarts) {
  CorruptSector(1, 'a');
  const auto read = Send(ReadVolumeRequest{.range = kBlock});
  ASSERT_TRUE(world_.RunUntil([&] { return CountProbeHits("manager.corrupt_home") > 0; }));
  EXPECT_EQ(GetReport().intact_home_count, 1);
}

// Each disk has space for one home of the only run.
class FullDiskTest : public ManagerFixture {
 protected:
  void SetUp() override {
    config_.disk.capacity = kGiB;
    record_.size = 640 * kMiB;
    record_.runs = {{{0, record_.size}, {{1, 0}, {2, 0}}}};
    StartCluster();
    Write(kBlock, 'a');
    ReclaimEverything();
  }
};

TEST_F(FullDiskTest, RolledBackHomeIsUnlistedAfterAFailoverThatFollowsTheAdditionOfItsTarget) {
  const HomeId old_id = GetStoredHome(2).id;
  const VirtualStorage::Snapshot files = GetStorage(2).TakeSnapshot();
  Write(kBlock, 'b');
  ReclaimEverything();
  for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kLazy;
  KillNode(2);
  GetStorage(2).RestoreSnapshot(files);
  StartNode(2);
  ASSERT_TRUE(world_.RunUntil([&] { return GetStoredState().runs[0].homes.size() == 3; }));
  FailOver();
  // A node frees the space of a home once it is unlisted. The fixture's nodes collect no garbage.
  EXPECT_TRUE(WaitUntil([&] {
    return std::ranges::count(GetStoredState().runs[0].homes, old_id, &HomeRecord::id) == 0;
  }));
  EXPECT_EQ(GetStoredState().runs[0].homes.size(), 3);
}

TEST_F(FullDiskTest, RepairOfAnEarlierReleaseCompletes) {
  KillNode(2);
  GetView(2).may_return = true;
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  config_.manager.max_map_entry_count = 4;
  record_.runs[0].disks[1] = {7, 0};
  StoreRecord();
  Write(kBlock, 'b');
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(2).IsPartial(); }));
  KillManager();
  VolumeState state = GetStoredState();
  const Version base_watermark = GetStoredHome(2).watermark;
  for (HomeRecord& home : state.runs[0].homes) {
    home.held_ranges.reset();
    if (home.disk.node == 2) home.bypassed_watermark = std::exchange(home.watermark, {UINT64_MAX});
    if (home.disk.node == 7) home.replacement = Replacement{.base_watermark = base_watermark};
  }
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  GetView(2).may_return = false;
  StartManager();
  WaitUntilServing();
  ASSERT_EQ(Read(kBlock), "bbbbbbbb");
  ASSERT_TRUE(WaitUntil([&] { return GetReport().intact_home_count == 2; }, 10min));
  KillNode(1);
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

}  // namespace
}  // namespace spindown::manager

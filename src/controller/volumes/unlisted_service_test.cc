#include "controller/volumes/unlisted_service.h"

#include <gmock/gmock.h>

#include "controller/testing/controller_fixture.h"
#include "metadata/history_records.h"

namespace spindown {
namespace {

using testing::ElementsAre;

class UnlistedServiceTest : public ControllerFixture {
 protected:
  void StoreUnlistedHome(NodeId node, Version watermark, ByteRange run = {0, kGiB}) {
    PutRecord(metadata,
              UnlistedDataRecord{.id = node, .entries = {{0, {7, 5, node}, run, watermark}}});
  }

  // A FakeServer relabels no home, so the volume does not start to serve.
  NodeId AdoptAndGetSelectedNode() {
    ReplaceLeader();
    EXPECT_TRUE(HasError(Await(GetLeader().AdoptUnlistedVolume({"7-00000005", "share"})),
                         ErrorCode::kTimeout));
    const VolumeRecord record = PeekRecord<VolumeRecord>(metadata, 1).record;
    const AdoptedHome home = record.adopted_homes.at(0);
    EXPECT_FALSE(home.is_tentative);
    EXPECT_EQ(home.key.id, home.disk.node);
    EXPECT_EQ(record.runs[0].disks[0], home.disk);
    EXPECT_NE(record.runs[0].disks[1].node, home.disk.node);
    EXPECT_EQ(PeekRecord<VolumeState>(metadata, 1).record.runs[0].homes[0].disk, home.disk);
    return home.disk.node;
  }

  std::string GetDiscardRefusal() {
    const Result<> discarded = Await(GetLeader().DiscardUnlistedVolume("7-00000005"));
    return discarded ? "" : discarded.error().message;
  }

  IdRanges GetDeletedIds() const {
    const KeyValue entry = metadata.Get(MakeKey<DeletedVolumesRecord>(""));
    return DecodeRecord<DeletedVolumesRecord>(entry).value().record.ids;
  }
};

TEST(PlanAdoptionTest, NewestHomeIsTheOnlyReadableOneAndAGapIsLost) {
  const ByteRange run{kGiB, kGiB};
  const UnlistedVolume source{{{1, {0, {7, 5, 1}, run, {10}}}, {2, {3, {7, 5, 2}, run, {11}}}}};
  const RunPlacer place_runs = [](const VolumeRecord& /*record*/) {
    return Result<std::vector<RunPlacement>>({{{0, 4 * kGiB}, {{4, 0}, {2, 0}}}});
  };
  VolumeRecord record{.id = 9};
  const VolumeState state = PlanAdoption(source, place_runs, {}, record).value();
  EXPECT_EQ(record.size, 2 * kGiB);
  EXPECT_THAT(record.runs, ElementsAre(RunPlacement{{0, kGiB}, {{4, 0}, {2, 0}}},
                                       RunPlacement{run, {{2, 3}, {4, 0}}}));
  EXPECT_THAT(state.lost_ranges, ElementsAre(ByteRange{0, kGiB}));
  EXPECT_EQ(record.adopted_homes.at(0).new_id, state.runs[1].homes[0].id);
  EXPECT_FALSE(state.runs[1].homes[1].is_readable);
}

TEST_F(UnlistedServiceTest, HomesUseSpaceUntilTheirDiscardIsRecorded) {
  const UnlistedDataRecord record{.id = 3, .entries = {{0, {7, 5, 1}, {kGiB, 2 * kGiB}}}};
  ASSERT_TRUE(metadata.Commit({.puts = {MakePut(record.id, record)}}));
  ReplaceLeader();
  EXPECT_EQ(GetLeader().observation().nodes.at(3).GetUnlistedBytes(0), 2 * kGiB);
  EXPECT_THAT(Await(GetLeader().AdoptUnlistedVolume({"7-00000005", "share"})).error().message,
              testing::HasSubstr("--accept-gaps"));

  EXPECT_THAT(GetDiscardRefusal(), testing::HasSubstr("no volume has adopted"));
  ASSERT_TRUE(Await(GetLeader().DiscardUnlistedVolume("7-00000005", /*is_forced=*/true)));
  EXPECT_EQ(GetLeader().observation().nodes.at(3).GetUnlistedBytes(0), 0);
  EXPECT_TRUE(PeekRecord<UnlistedDataRecord>(metadata, 3).record.entries.at(0).is_discarded);
}

TEST_F(UnlistedServiceTest, AdoptionTakesTheNewestIntactHome) {
  for (const NodeId node : {1, 2, 3}) StoreUnlistedHome(node, {node});
  GetServer(3).has_damaged_homes = true;
  EXPECT_EQ(AdoptAndGetSelectedNode(), 2);
}

TEST_F(UnlistedServiceTest, PolicyObservesTheEndOfTheRelabellingBeforeItsCommit) {
  StoreUnlistedHome(3, {10});
  ASSERT_EQ(AdoptAndGetSelectedNode(), 3);
  ASSERT_THAT(script.observed_needed_nodes[1], ElementsAre(3));

  GetServer(3).unlisted_revision = PutRecord(metadata, UnlistedDataRecord{.id = 3});
  const VolumeEntry& volume = GetLeader().cluster().volumes().at(1);
  ASSERT_TRUE(
      world.RunUntil([&] { return volume.observation.report->needed_nodes.empty(); }, 2min));
  metadata.SetFaults({.is_unavailable = true});
  GetLeader().SetReclaimAll(true);  // Requests a plan.
  world.RunFor(500ms);
  ASSERT_FALSE(volume.record().adopted_homes.empty());
  EXPECT_TRUE(script.observed_needed_nodes[1].empty());
}

TEST_F(UnlistedServiceTest, AdoptionPrefersADamagedHomeToAnUnfinishedCopy) {
  StoreUnlistedHome(2, {});
  StoreUnlistedHome(3, {10});
  GetServer(3).has_damaged_homes = true;
  EXPECT_EQ(AdoptAndGetSelectedNode(), 3);
}

TEST_F(UnlistedServiceTest, AdoptionWaitsForNodesThatHaveNotSearchedTheirDisks) {
  StoreUnlistedHome(3, {10});
  ASSERT_TRUE(metadata.Commit({.puts = {MakePut("", RestoreRecord{1})}}));
  for (FakeServer& server : servers) server.restore_generation = 1;
  ReplaceLeader();
  EXPECT_THAT(Await(GetLeader().AdoptUnlistedVolume({"7-00000005", "share"})).error().message,
              testing::HasSubstr("n10 must run to search"));
}

TEST_F(UnlistedServiceTest, AdoptionWaitsForTheNewestHomeOnAFailedNode) {
  for (const NodeId node : {2, 3}) StoreUnlistedHome(node, {node});
  GetServer(3).can_start = false;
  GetServer(3).Crash();
  ReplaceLeader();
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kFailed, 1min));
  ASSERT_FALSE(Await(GetLeader().AdoptUnlistedVolume({"7-00000005", "share"})));
  EXPECT_TRUE(HasError(Await(GetLeader().AdoptUnlistedVolume({"7-00000005", "second"})),
                       ErrorCode::kConflict));
  EXPECT_TRUE(HasError(Await(GetLeader().DiscardUnlistedVolume("7-00000005", /*is_forced=*/true)),
                       ErrorCode::kConflict));

  GetServer(3).can_start = true;
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kOn, 1h));
  world.RunFor(1min);
  const AdoptedHome home = PeekRecord<VolumeRecord>(metadata, 1).record.adopted_homes.at(0);
  EXPECT_FALSE(home.is_tentative);
  EXPECT_EQ(home.disk.node, 3);
}

TEST_F(UnlistedServiceTest, DiscardKeepsADamagedHomeThatIsNewer) {
  for (const NodeId node : {2, 3}) StoreUnlistedHome(node, {node});
  GetServer(3).has_damaged_homes = true;
  ASSERT_EQ(AdoptAndGetSelectedNode(), 2);
  PutRecord(metadata, UnlistedDataRecord{.id = 2});  // As after the relabelling.
  ReplaceLeader();
  world.RunFor(5s);
  GetServer(GetEpoch(1).manager).reports.at(1).intact_home_count = 2;
  world.RunFor(1s);
  EXPECT_THAT(GetDiscardRefusal(), testing::HasSubstr("can be newer"));
}

TEST_F(UnlistedServiceTest, DiscardRequiresAllCopiesOfEveryRange) {
  StoreUnlistedHome(2, {10});
  StoreUnlistedHome(3, {11});
  ASSERT_EQ(AdoptAndGetSelectedNode(), 3);
  EXPECT_THAT(GetDiscardRefusal(), testing::HasSubstr("0 of 2 copies"));
  const auto report_copies = [&](uint32_t copy_count) {
    ReplaceLeader();
    world.RunFor(5s);
    GetServer(GetEpoch(1).manager).reports.at(1).intact_home_count = copy_count;
    world.RunFor(1s);
  };
  PutRecord(metadata, UnlistedDataRecord{.id = 3});  // As after the relabelling.
  report_copies(1);
  EXPECT_THAT(GetDiscardRefusal(), testing::HasSubstr("1 of 2 copies"));
  StoreUnlistedHome(4, {10}, {kGiB, kGiB});
  report_copies(2);
  EXPECT_THAT(GetDiscardRefusal(), testing::HasSubstr("lacks their last run"));
  PutRecord(metadata, UnlistedDataRecord{.id = 4});
  report_copies(2);
  EXPECT_EQ(GetDiscardRefusal(), "");
}

TEST_F(UnlistedServiceTest, UpgradeRecordsEarlierDeletionsUnlessThereWasARestore) {
  const VolumeId deleted_id = CreateVolume("deleted");
  CreateVolume("kept");
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(deleted_id)));
  const std::string key = MakeKey<DeletedVolumesRecord>("");
  ASSERT_TRUE(metadata.Commit({.deletes = {key}}));
  ReplaceLeader();
  EXPECT_THAT(GetDeletedIds().ranges, ElementsAre(IdRanges::Range{deleted_id, deleted_id}));

  ASSERT_TRUE(metadata.Commit({.puts = {MakePut("", RestoreRecord{1})}, .deletes = {key}}));
  ReplaceLeader();
  EXPECT_FALSE(GetDeletedIds().Contains(deleted_id));
}

}  // namespace
}  // namespace spindown

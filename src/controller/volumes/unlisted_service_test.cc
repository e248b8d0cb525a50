#include "controller/volumes/unlisted_service.h"

#include <gmock/gmock.h>

#include "controller/testing/controller_fixture.h"
#include "metadata/history_records.h"

namespace spindown {
namespace {

using testing::ElementsAre;

class UnlistedServiceTest : public ControllerFixture {
 protected:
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

  ASSERT_TRUE(Await(GetLeader().DiscardUnlistedVolume("7-00000005")));
  EXPECT_EQ(GetLeader().observation().nodes.at(3).GetUnlistedBytes(0), 0);
  EXPECT_TRUE(PeekRecord<UnlistedDataRecord>(metadata, 3).record.entries.at(0).is_discarded);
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

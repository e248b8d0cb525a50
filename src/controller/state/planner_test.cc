#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using PlannerTest = ControllerFixture;

TEST_F(PlannerTest, FailoverDoesNotWaitForASlowPlan) {
  const VolumeId volume = CreateVolume();
  job_duration = 1min;
  ASSERT_TRUE(world.RunUntil([&] { return GetLeader().planner().is_planning(); }, 10s));
  const uint64_t plan_count = GetLeader().planner().plan_count();
  GetServer(1).Crash();
  ASSERT_TRUE(world.RunUntil(
      [&] {
        return GetLeader().cluster().IsServing(GetLeader().cluster().volumes().at(volume)) &&
               GetEpoch(volume).epoch == 2;
      },
      2s));
  EXPECT_EQ(GetLeader().planner().plan_count(), plan_count);
  EXPECT_EQ(CountEvents("leader_elected"), 1);
}

TEST_F(PlannerTest, VolumesAreCreatedAndDeletedDuringAPlan) {
  const VolumeId deleted = CreateVolume("deleted");
  job_duration = 3s;
  ASSERT_TRUE(world.RunUntil([&] { return GetLeader().planner().is_planning(); }, 10s));
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(deleted)));
  const VolumeId created = CreateVolume("deleted");
  EXPECT_THAT(GetLeader().plan().volumes, testing::ElementsAre(testing::Key(created)));
  EXPECT_THAT(GetServer(1).reports, testing::ElementsAre(testing::Key(created)));
}

TEST_F(PlannerTest, PlanThatPrecedesASleepCommandDoesNotEndIt) {
  const VolumeId volume = CreateVolume();
  job_duration = 3s;
  ASSERT_TRUE(world.RunUntil([&] { return GetLeader().planner().is_planning(); }, 10s));
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, true)));
  EXPECT_EQ(GetLeader().plan().volumes.at(volume).power_state, VolumePowerState::kSleeping);
}

TEST_F(PlannerTest, LeaderIsReplacedDuringAPlan) {
  const VolumeId volume = CreateVolume();
  job_duration = 3s;
  ASSERT_TRUE(world.RunUntil([&] { return GetLeader().planner().is_planning(); }, 10s));
  ReplaceLeader();
  CreateVolume("later");
  EXPECT_EQ(GetEpoch(volume).epoch, 1);
}

TEST_F(PlannerTest, NewLeaderAnswersWhileItsPlacerIsFilledAndPlacesAfterwards) {
  CreateVolume();
  job_duration = 20s;
  ReplaceLeader();
  ASSERT_EQ(GetLeader().planner().plan_count(), 0);
  const auto creation = GetLeader().CreateVolume({.name = "later", .size = kGiB});
  world.RunFor(5s);
  EXPECT_EQ(GetLeader().cluster().volumes().size(), 1);
  EXPECT_TRUE(world.RunUntil([&] { return GetLeader().cluster().volumes().size() == 2; }, 1min));
}

TEST_F(PlannerTest, AllocatedRangesAreExtendedToTheirRuns) {
  const VolumeId volume = CreateVolume();
  const VolumeEntry& entry = GetLeader().cluster().volumes().at(volume);
  const uint64_t size = entry.record().size;
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(volume, {.size = 2 * size})));
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(volume, {.size = 3 * size})));
  ASSERT_EQ(entry.record().runs.size(), 3);
  VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  state.allocated = {{kMiB, kMiB}, {size - kMiB, kMiB}, {(3 * size) - kMiB, 2 * kMiB}};
  GetServer(1).reports.at(volume).layout_revision = PutRecord(metadata, state);
  world.RunFor(10s);
  EXPECT_THAT(entry.observation.state.allocated,
              testing::ElementsAre(ByteRange{0, size}, ByteRange{2 * size, size},
                                   ByteRange{3 * size, kMiB}));
}

TEST_F(PlannerTest, PolicySeesTheHomesOfAVolumeThatReportsAnUnverifiedDisk) {
  const VolumeId volume = CreateVolume();
  GetServer(2).power().Reset(ResetType::kForceOff);
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 2).record;
  record.unplanned_boot_id = record.boot_id + 1;
  PutRecord(metadata, record);
  GetServer(2).power().PowerOnImmediately();
  const auto count_observed_runs = [&] {
    world.RunFor(10s);
    return script.observed_run_counts.at(volume);
  };
  // No stored home has a watermark.
  ASSERT_EQ(count_observed_runs(), 0);
  GetServer(1).reports.at(volume).home_disks = {
      {.disk = {2, 0}, .verified_boot_id = record.boot_id}};
  EXPECT_EQ(count_observed_runs(), 1);
}

}  // namespace
}  // namespace spindown

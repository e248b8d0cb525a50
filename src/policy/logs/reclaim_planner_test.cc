#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

// A volume without reads, whose homes lack a few records.
class ReclaimPlannerTest : public PolicyFixture {
 protected:
  ReclaimPlannerTest() {
    config_.policy.shed_reserve_percent = 0;
    StartCluster(8, 4);
    volume_ = CreateVolume(700 * kGiB);
    RunFor(1h);
  }

  void SetBacklog(DiskId disk, Duration age) {
    cluster_.volumes.at(volume_).report.GetMutable().home_disks = {
        {.disk = disk, .pending_bytes = kMiB, .pending_age = age}};
  }
  void WriteOtherVolume() {
    VolumeCounters& counters =
        cluster_.volumes.at(CreateVolume(700 * kGiB)).report.GetMutable().counters;
    for (Duration elapsed{}; elapsed < 10min; elapsed += kStep) {
      counters.written_bytes += 50 * kMiB;
      RunFor(kStep);
    }
  }
  ReclaimMode GetReclaimMode(DiskId disk) const {
    return plan_.nodes.at(disk.node).disks[disk.index].reclaim_mode;
  }

  VolumeId volume_ = 0;
};

TEST_F(ReclaimPlannerTest, SmallBacklogWaitsOnlyWhileItPinsLittleOfTheLogs) {
  const DiskId disk = GetHome(volume_, 0);
  SetBacklog(disk, 3h);
  RunFor(1min);
  ASSERT_EQ(GetReclaimMode(disk), ReclaimMode::kNone);
  WriteOtherVolume();
  EXPECT_EQ(GetReclaimMode(disk), ReclaimMode::kEager);
}

TEST_F(ReclaimPlannerTest, SmallBacklogThatPinsTheLogsBootsItsServer) {
  const DiskId disk = GetHome(volume_, 1);
  SetBacklog(disk, 3h);
  WriteOtherVolume();
  EXPECT_TRUE(IsPowered(disk.node));
}

TEST_F(ReclaimPlannerTest, CatchUpOnAServerThatIsPoweredForAMoveDoesNotOverdrawTheBudget) {
  const DiskId disk = GetHome(volume_, 1);
  VolumeObservation& volume = cluster_.volumes.at(volume_);
  volume.state.runs = std::vector{RunState{.homes = {{.disk = GetHome(volume_, 0)},
                                                     {.disk = disk},
                                                     {.disk = {7, 0}, .is_leaving = true}}}};
  ++volume.change_count;
  RunFor(1min);
  ASSERT_TRUE(IsPowered(disk.node));
  // Leaves less than one of the initial 4.8 cycles.
  GetDisk(disk).spin_up_count = 5;
  SetBacklog(disk, 13h);
  RunFor(1min);
  EXPECT_EQ(GetReclaimMode(disk), ReclaimMode::kNone);
}

TEST_F(ReclaimPlannerTest, CatchUpSharesABootThatHasAnotherCause) {
  const DiskId disk = GetHome(volume_, 1);
  SetBacklog(disk, 4h);
  RunFor(1min);
  ASSERT_FALSE(IsPowered(disk.node));

  cluster_.nodes.at(disk.node).power_state = NodePowerState::kBooting;
  RunFor(kStep);
  EXPECT_EQ(GetReclaimMode(disk), ReclaimMode::kEager);
}

}  // namespace
}  // namespace spindown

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
    cluster_.volumes.at(volume_).report.home_disks = {
        {.disk = disk, .pending_bytes = kMiB, .pending_age = age}};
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

  VolumeCounters& counters = cluster_.volumes.at(CreateVolume(700 * kGiB)).report.counters;
  for (Duration elapsed{}; elapsed < 10min; elapsed += kStep) {
    counters.written_bytes += 50 * kMiB;
    RunFor(kStep);
  }
  EXPECT_EQ(GetReclaimMode(disk), ReclaimMode::kEager);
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

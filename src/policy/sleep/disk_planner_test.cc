#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using DiskPlannerTest = PolicyFixture;

TEST_F(DiskPlannerTest, LogThatATurnHasWokenSpinsUntilTheTurnEnds) {
  config_.policy.name = "offload";
  StartCluster(6, 12);
  const VolumeId id = CreateVolume(kGiB);
  RunFor(1h);
  const DiskId woken_log{1, 5};
  const DiskId standby_log{2, 5};
  VolumeObservation& volume = cluster_.volumes.at(id);
  volume.state.streams = {{.members = {{{woken_log}, {standby_log}}}, .end_index = 1}};
  volume.report.home_disks = {{.disk = GetHome(id, 0), .pending_bytes = kGiB, .pending_age = 24h}};
  GetDisk(woken_log).state = DiskState::kSpinningUp;
  RunFor(1min);
  EXPECT_EQ(GetDisk(woken_log).state, DiskState::kIdle);
  EXPECT_EQ(GetDisk(standby_log).state, DiskState::kStandby);

  volume.report.home_disks.clear();
  RunFor(1min);
  EXPECT_EQ(GetDisk(woken_log).state, DiskState::kStandby);
}

}  // namespace
}  // namespace spindown

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using DiskPlannerTest = PolicyFixture;

TEST_F(DiskPlannerTest, LogThatACatchUpHasWokenSpinsUntilTheCatchUpEnds) {
  config_.policy.name = "offload";
  StartCluster(6, 12);
  const VolumeId id = CreateVolume(kGiB);
  RunFor(1h);
  const DiskId woken_log{1, 5};
  const DiskId standby_log{2, 5};
  VolumeObservation& volume = cluster_.volumes.at(id);
  volume.state.streams = {{.members = {{{woken_log}, {standby_log}}}, .end_index = 1}};
  ++volume.change_count;
  volume.report.GetMutable().home_disks = {
      {.disk = GetHome(id, 0), .pending_bytes = kGiB, .pending_age = 24h}};
  GetDisk(woken_log).state = DiskState::kSpinningUp;
  RunFor(1min);
  EXPECT_EQ(GetDisk(woken_log).state, DiskState::kIdle);
  EXPECT_EQ(GetDisk(standby_log).state, DiskState::kStandby);

  volume.report.GetMutable().home_disks.clear();
  RunFor(1min);
  EXPECT_EQ(GetDisk(woken_log).state, DiskState::kStandby);
}

TEST_F(DiskPlannerTest, SpinningSecondHomeOfASleepingVolumeIsNotPreferredForReads) {
  config_.policy.can_power_off_servers = false;
  StartCluster(10, 4);
  const DiskId second_home = GetHome(CreateVolume(kGiB), 1);
  RunFor(1h);
  GetDisk(second_home).state = DiskState::kIdle;
  RunFor(kStep);
  EXPECT_FALSE(plan_.nodes.at(second_home.node).disks.at(second_home.index).is_read_preferred);
}

TEST_F(DiskPlannerTest, CauseFollowsTheUseOfAVolume) {
  using enum EnergyCause;
  StartCluster(10, 4);
  const VolumeId id = CreateVolume(kGiB);
  const auto get_cause = [&](size_t gear) {
    const DiskId disk = GetHome(id, gear);
    return plan_.nodes.at(disk.node).disks.at(disk.index).cause;
  };
  RunFor(kStep);
  EXPECT_EQ(get_cause(0), kNewVolumes);
  read_rates_[id] = 200;
  RunFor(20min);
  EXPECT_EQ(get_cause(0), kReads);
  EXPECT_EQ(get_cause(1), kReadLoad);
  cluster_.volumes.at(id).command = {.should_sleep = false, .time = cluster_.time};
  RunFor(kStep);
  EXPECT_EQ(get_cause(1), kSettings);
  for (const auto& [node_id, node] : plan_.nodes) {
    for (const DiskPlan& disk : node.disks) {
      EXPECT_NE(disk.cause.has_value(), disk.directive.idle_timeout.has_value());
    }
  }
}

TEST_F(DiskPlannerTest, OnlyServersThatTheReserveAddsHaveItsCause) {
  for (const int percent : {30, 0}) {
    config_.policy.shed_reserve_percent = percent;
    cluster_ = {};
    StartCluster(10, 4);
    CreateVolume(kGiB, VolumeClass::kLatency);
    RunFor(1h);
    const auto reserve_count = std::ranges::count_if(
        plan_.nodes, [](const auto& entry) { return entry.second.cause == EnergyCause::kReserve; });
    EXPECT_EQ(reserve_count > 0, percent > 0);
  }
}

}  // namespace
}  // namespace spindown

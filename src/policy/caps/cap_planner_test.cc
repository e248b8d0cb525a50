#include "device/disk_profile.h"
#include "policy/caps/peak_power.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

// Node 6 is off, and its standby power decides whether four servers fit under the cap.
class WattCapTest : public PolicyFixture {
 protected:
  void SetUp() override {
    config_.policy.name = "always-on";
    StartCluster(6, 1);
    RunFor(1min);
    cluster_.nodes.at(6).power_state = NodePowerState::kOff;
  }

  NodeRecord& GetOffRecord() { return cluster_.nodes.at(6).record; }

  size_t CountPoweredNodesUnderCap() {
    const double peak_watts =
        GetPeakWatts(config_.node, ResolveDiskProfile(config_.disk).DescribeDevice().power, 1);
    plan_ = policy_->PreviewCap(cluster_,
                                {.max_watts = (4 * peak_watts) + (1.5 * config_.node.off_watts)});
    return CountPoweredNodes();
  }
};

TEST_F(WattCapTest, MemberThatCannotBootCountsWithItsStandbyPower) {
  GetOffRecord().bmc_url.clear();
  cluster_.nodes.at(5).power_state = NodePowerState::kOff;
  cluster_.nodes.at(5).record.off_state.is_lost = true;
  EXPECT_EQ(CountPoweredNodesUnderCap(), 3);
}

TEST_F(WattCapTest, RemovedServerCountsOnlyUntilItHasShutDown) {
  GetOffRecord().is_removed = GetOffRecord().is_removal_pending = true;
  EXPECT_EQ(CountPoweredNodesUnderCap(), 3);
  GetOffRecord().is_removal_pending = false;
  EXPECT_EQ(CountPoweredNodesUnderCap(), 4);
}

using PeakPowerTest = PolicyFixture;

TEST_F(PeakPowerTest, WattCapReservesUnusedDisksAndPendingRestarts) {
  constexpr uint32_t kDiskCount = 4;
  config_.policy.name = "always-on";
  StartCluster(4, kDiskCount);
  RunFor(1min);
  for (auto& [id, node] : cluster_.nodes) {
    for (DiskReport& disk : node.disks) disk.state = DiskState::kStandby;
  }
  const auto count_powered_nodes = [&](double max_watts) {
    plan_ = policy_->PreviewCap(cluster_, {.max_watts = max_watts});
    return CountPoweredNodes();
  };
  const double watts =
      4 * GetPeakWatts(config_.node, ResolveDiskProfile(config_.disk).DescribeDevice().power,
                       kDiskCount);
  EXPECT_EQ(count_powered_nodes(watts - 1), 3);
  EXPECT_EQ(count_powered_nodes(watts + 1), 4);
  NodeRecord& record = cluster_.nodes.at(1).record;
  record.restart_boot_id = record.boot_id = 1;
  EXPECT_EQ(count_powered_nodes(watts + 1), 3);
}

}  // namespace
}  // namespace spindown

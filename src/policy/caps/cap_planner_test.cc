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
        GetPeakWatts(config_.node, ResolveDiskProfile(config_.disk).DescribeDevice().power, 1, 1);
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

}  // namespace
}  // namespace spindown

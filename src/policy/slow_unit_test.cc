// The plan's response to the outliers that the leader has found.

#include "metadata/copy_rule.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class SlowUnitTest : public PolicyFixture {
 protected:
  SlowUnitTest() {
    config_.policy.shed_reserve_percent = 0;
    StartCluster(8, 4);
    volume_ = CreateVolume(10 * kGiB);
    read_rates_[volume_] = 5;
    RunFor(30min);
  }

  const DiskPlan& GetDiskPlan(DiskId id) const { return plan_.nodes.at(id.node).disks[id.index]; }
  bool LogsOn(StorageUnit unit) const {
    return std::ranges::any_of(plan_.volumes.at(volume_).log_pairs, [&](const LogPair& pair) {
      return unit.Contains(pair[0]) || unit.Contains(pair[1]);
    });
  }
  void MarkDiskSlow(DiskId id) { cluster_.nodes.at(id.node).slow_disk_indexes = {id.index}; }

  VolumeId volume_ = 0;
};

TEST_F(SlowUnitTest, PartnerOfASlowDiskServesUntilItRecovers) {
  const DiskId first = GetHome(volume_, 0);
  const DiskId second = GetHome(volume_, 1);
  ASSERT_FALSE(GetDiskPlan(second).is_read_preferred);
  MarkDiskSlow(first);
  RunFor(2 * kStep);
  EXPECT_TRUE(IsSpinning(GetDisk(second).state));
  EXPECT_TRUE(GetDiskPlan(second).is_read_preferred);
  cluster_.nodes.at(first.node).slow_disk_indexes.clear();
  RunFor(2 * kStep);
  EXPECT_FALSE(GetDiskPlan(second).is_read_preferred);
}

TEST_F(SlowUnitTest, HardCapStartsNoPartner) {
  cluster_.cap = PowerCap{.max_machine_count = static_cast<uint32_t>(CountPoweredNodes())};
  MarkDiskSlow(GetHome(volume_, 0));
  RunFor(1min);
  EXPECT_FALSE(GetDiskPlan(GetHome(volume_, 1)).is_read_preferred);
}

TEST_F(SlowUnitTest, SlowDiskLeavesItsLogGroup) {
  const DiskId disk = plan_.volumes.at(volume_).log_pairs.front()[0];
  MarkDiskSlow(disk);
  RunFor(2 * kStep);
  EXPECT_FALSE(LogsOn({disk.node, disk.index}));
  EXPECT_TRUE(GetDiskPlan(disk).should_drain_log);
}

TEST_F(SlowUnitTest, SlowNodeLosesItsManagerAtOnceAndThenItsLogs) {
  const NodeId node = plan_.volumes.at(volume_).manager;
  cluster_.nodes.at(node).is_slow = true;
  RunFor(kStep);
  EXPECT_NE(plan_.volumes.at(volume_).manager, node);
  RunFor(2 * kStep);
  EXPECT_FALSE(LogsOn({node}));
  EXPECT_TRUE(IsPowered(node));
}

}  // namespace
}  // namespace spindown

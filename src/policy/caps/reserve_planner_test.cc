#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

// Ten volumes of about one server each, of which nine sleep. Twelve servers are powered, and the
// reserve needs seven: it has spares for one volume's burst, but not for its lasting reads.
class BootBudgetTest : public PolicyFixture {
 protected:
  BootBudgetTest() {
    config_.policy.shed_reserve_percent = 55;
    StartCluster(20, 1);
    for (int count = 0; count < 10; ++count) CreateVolume(kHomeCapacity / 16 * 15);
    read_rates_[1] = 1000;  // Funds the stall budget.
    RunFor(1h);
  }

  VolumeId FindReserveVolume() const {
    for (const auto& [id, volume] : cluster_.volumes) {
      if (IsInReserve(GetHome(id, 0).node)) return id;
    }
    return 0;
  }
  bool IsInReserve(NodeId node) const { return std::ranges::count(plan_.shed_reserve, node) > 0; }

  NodeId FindNode(std::string_view reason) const {
    for (const auto& [id, node] : plan_.nodes) {
      if (node.reason == reason) return id;
    }
    return 0;
  }

  void ReplaceLeader() {
    const std::unique_ptr<PowerPolicy> previous = std::exchange(policy_, MakePowerPolicy(config_));
    for (const auto& budget : previous->TakeChangedCycleBudgets()) {
      policy_->RestoreCycleBudget(budget);
    }
    for (const auto& [id, volume] : cluster_.volumes) {
      policy_->RestoreHistory(id, previous->SaveHistory(id));
    }
  }
};

TEST_F(BootBudgetTest, StrayBurstBootsNoServer) {
  const size_t powered_count = CountPoweredNodes();
  const VolumeId volume = FindReserveVolume();
  RecordReads(volume, 5);
  RunFor(kStep);
  ASSERT_FALSE(IsInReserve(GetHome(volume, 0).node));
  for (Duration elapsed{}; elapsed < 2min; elapsed += kStep) {
    ASSERT_EQ(CountPoweredNodes(), powered_count);
    RunFor(kStep);
  }
}

TEST_F(BootBudgetTest, LastingReadsBootAReplacement) {
  const size_t powered_count = CountPoweredNodes();
  read_rates_[FindReserveVolume()] = 1;
  RunFor(55s);
  ASSERT_GT(CountPoweredNodes(), powered_count);
  read_rates_ = {{1, 1000}};
  RunFor(30min);
  EXPECT_EQ(CountPoweredNodes(), powered_count);
}

TEST_F(BootBudgetTest, ReplacementStaysPoweredBetweenRepeatedReads) {
  const VolumeId volume = FindReserveVolume();
  read_rates_[volume] = 1;
  RunFor(55s);
  const size_t powered_count = CountPoweredNodes();
  read_rates_.erase(volume);
  RunFor(3min);
  ASSERT_TRUE(IsInReserve(GetHome(volume, 0).node));
  EXPECT_EQ(CountPoweredNodes(), powered_count);
}

TEST_F(BootBudgetTest, BootsSpendABudgetThatSurvivesAChangeOfLeader) {
  const DiskId disk = GetHome(FindReserveVolume(), 0);
  cluster_.nodes.at(disk.node).record.boot_id += 2;
  RunFor(kStep);
  ASSERT_EQ(GetDisk(disk).state, DiskState::kStandby);
  ReplaceLeader();
  cluster_.nodes.at(disk.node).record.boot_id += 2;
  RunFor(kStep);
  GetDisk(disk).state = DiskState::kIdle;
  RunFor(1h);
  EXPECT_EQ(GetDisk(disk).state, DiskState::kIdle);
  RunFor(12h);
  EXPECT_EQ(GetDisk(disk).state, DiskState::kStandby);
}

TEST_F(BootBudgetTest, OverdrawnReserveServerStaysPoweredInStandbyOffPeak) {
  read_rates_[FindReserveVolume()] = 1;
  RunFor(2min);
  const DiskId disk{FindNode("shed reserve"), 0};
  cluster_.nodes.at(disk.node).record.boot_id += 6;
  GetDisk(disk).state = DiskState::kIdle;
  read_rates_ = {{1, 1000}};
  RunFor(30min);
  EXPECT_TRUE(IsPowered(disk.node));
  EXPECT_EQ(GetDisk(disk).state, DiskState::kStandby);
}

TEST_F(BootBudgetTest, DiskOfAReserveServerSpinsAtThePeakOnlyWhileItsBudgetIsOverdrawn) {
  for (int count = 0; count < 2; ++count) {
    read_rates_[FindReserveVolume()] = 1;
    RunFor(5min);
  }
  const DiskId disk{FindNode("shed reserve"), 0};
  const auto get_state_after_boots = [&](BootId boot_count) {
    cluster_.nodes.at(disk.node).record.boot_id += boot_count;
    GetDisk(disk).state = DiskState::kIdle;
    RunFor(kStep);
    return GetDisk(disk).state;
  };
  // It has accrued 5.1 cycles.
  EXPECT_EQ(get_state_after_boots(5 - GetDisk(disk).spin_up_count), DiskState::kStandby);
  EXPECT_EQ(get_state_after_boots(1), DiskState::kIdle);
}

TEST_F(BootBudgetTest, ReserveSkipsAServerWithoutBudget) {
  const size_t powered_count = CountPoweredNodes();
  const NodeId first_choice = FindNode("no volume needs it");
  cluster_.nodes.at(first_choice).record.boot_id += 10;
  read_rates_[FindReserveVolume()] = 1;
  RunFor(2min);
  EXPECT_GT(CountPoweredNodes(), powered_count);
  EXPECT_FALSE(IsPowered(first_choice));
}

}  // namespace
}  // namespace spindown

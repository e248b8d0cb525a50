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

using CapSelectionTest = PolicyFixture;

TEST_F(CapSelectionTest, CapKeepsThePartnerOfADamagedHome) {
  config_.policy.name = "always-on";
  StartCluster(6, 1);
  CreateVolume(kGiB);
  RunFor(1min);
  VolumeObservation& volume = cluster_.volumes.begin()->second;
  std::vector<HomeRecord> homes;
  for (const DiskId disk : volume.record->runs.at(0).disks) homes.push_back({.disk = disk});
  for (const size_t damaged_index : {0, 1}) {
    homes[damaged_index].is_damaged = true;
    homes[1 - damaged_index].is_damaged = false;
    volume.state.runs = std::vector{RunState{homes}};
    ++volume.change_count;
    // Only the servers of the homes can be powered off.
    for (auto& [id, node] : cluster_.nodes) {
      if (id != homes[0].disk.node && id != homes[1].disk.node) node.record.bmc_url.clear();
    }
    plan_ = policy_->PreviewCap(cluster_, {.max_machine_count = 5});
    EXPECT_TRUE(plan_.nodes.at(homes[1 - damaged_index].disk.node).should_be_powered);
    EXPECT_EQ(CountPoweredNodes(), 5);
  }
}

TEST_F(CapSelectionTest, DrainOfANewNodeInACatchUpIsNotCancelled) {
  StartCluster(8, 1);
  for (int index = 0; index < 4; ++index) CreateVolume(700 * kGiB);
  RunFor(kStep);
  for (auto& [id, volume] : cluster_.volumes) {
    for (const DiskId disk : ListDisks(id, 1)) {
      volume.report.GetMutable().home_disks.push_back(
          {.disk = disk, .pending_bytes = kGiB, .pending_age = 24h});
    }
  }
  RunFor(kStep);
  for (auto& [id, volume] : cluster_.volumes) volume.command = {true, cluster_.time};
  RunFor(kStep);
  cluster_.cap = {.max_machine_count = 6};
  std::set<NodeId> drained_nodes;
  for (int plan_index = 0; plan_index < 10; ++plan_index) {
    cluster_.time += 50ms;
    plan_ = policy_->UpdatePlan(cluster_);
    for (auto& [id, node] : cluster_.nodes) {
      node.power_state = IsPowered(id) ? NodePowerState::kOn : NodePowerState::kDraining;
      if (!IsPowered(id)) drained_nodes.insert(id);
    }
  }
  EXPECT_THAT(drained_nodes, testing::SizeIs(2));
}

TEST_F(CapSelectionTest, NewNodeInACatchUpIsNotExchangedRepeatedly) {
  StartCluster(12, 1);
  const VolumeId id = CreateVolume(kGiB);
  RunFor(kStep);
  VolumeObservation& volume = cluster_.volumes.at(id);
  volume.report.GetMutable().home_disks = {
      {.disk = GetHome(id, 1), .pending_bytes = kGiB, .pending_age = 24h}};
  RunFor(kStep);
  volume.command = {true, cluster_.time};
  RunFor(kStep);
  cluster_.cap = {.max_machine_count = 8};
  for (Duration elapsed{}; elapsed < 2min; elapsed += kStep) {
    RunFor(kStep);
    ASSERT_TRUE(IsPowered(GetHome(id, 1).node)) << ToSeconds(elapsed);
  }
}

TEST_F(CapSelectionTest, ServerWhoseShutdownIsBlockedStaysPowered) {
  StartCluster(6, 1);
  RunFor(kStep);
  plan_ = policy_->PreviewCap(cluster_, {.max_machine_count = 5});
  NodeId blocked_node = 1;
  while (IsPowered(blocked_node)) ++blocked_node;
  cluster_.nodes.at(blocked_node).is_shutdown_blocked = true;
  plan_ = policy_->PreviewCap(cluster_, {.max_machine_count = 4});
  EXPECT_TRUE(IsPowered(blocked_node));
  EXPECT_EQ(CountPoweredNodes(), 4);
  RunFor(2h);
  EXPECT_TRUE(IsPowered(blocked_node));
}

TEST_F(CapSelectionTest, WattCapForTwoServersKeepsAHomeOfASleepingVolume) {
  StartCluster(6, 1);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(kStep);
  cluster_.volumes.at(volume).command = {true, cluster_.time};
  RunFor(kStep);
  std::vector<DiskId> log_disks;
  for (const auto& [id, node] : cluster_.nodes) {
    if (id != GetHome(volume, 0).node && id != GetHome(volume, 1).node) {
      log_disks.push_back({id, 0});
    }
  }
  VolumeObservation& observation = cluster_.volumes.at(volume);
  observation.state.streams = {{.members = {{{.disk = log_disks[0]}, {.disk = log_disks[1]}}}}};
  ++observation.change_count;
  plan_ = policy_->PreviewCap(cluster_, {.max_watts = 300});
  EXPECT_EQ(CountPoweredNodes(), 2);
  EXPECT_TRUE(IsPowered(GetHome(volume, 0).node) || IsPowered(GetHome(volume, 1).node));
}

TEST_F(CapSelectionTest, ExchangeForReadsLastsWhileTheySaturateADisk) {
  StartCluster(10, 1);
  for (int index = 0; index < 5; ++index) read_rates_[CreateVolume(770 * kGiB)] = 1;
  RunFor(1h);
  cluster_.cap = {.max_machine_count = 4};
  RunFor(1min);
  VolumeId volume = 1;
  while (IsPowered(GetHome(volume, 0).node)) ++volume;
  cluster_.volumes.at(volume).report.GetMutable().home_disks = {
      {.disk = GetHome(volume, 0), .waiting_request_count = 1000}};
  const DiskId disk = GetHome(volume, 0);
  for (int step = 0; step < 200 && !IsPowered(disk.node); ++step) RunFor(kStep);
  cluster_.volumes.at(volume).report.GetMutable().home_disks.clear();

  // Delayed writes need the slot for the catch-up of a second home.
  const VolumeId delayed_volume = volume == 5 ? 4 : 5;
  VolumeReport& report = cluster_.volumes.at(delayed_volume).report.GetMutable();
  report.are_writes_delayed = true;
  report.needed_nodes = {GetHome(delayed_volume, 1).node};
  for (auto& [id, rate] : read_rates_) rate = id == volume ? 1 : 5;
  for (Duration elapsed{}; elapsed < 2min; elapsed += kStep) {
    ASSERT_TRUE(IsPowered(disk.node)) << ToSeconds(elapsed);
    GetDisk(disk).client_read_busy_time += kStep;
    RunFor(kStep);
  }
  RunFor(30s);
  EXPECT_TRUE(IsPowered(report.needed_nodes.front()));
}

TEST_F(CapSelectionTest, LastUsableHomeInMaintenanceStaysPowered) {
  StartCluster(6, 1);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(kStep);
  const std::array homes = {GetHome(volume, 0).node, GetHome(volume, 1).node};
  for (const NodeId id : homes) cluster_.nodes.at(id).record.is_in_maintenance = true;
  cluster_.volumes.at(volume).command = {true, cluster_.time};
  RunFor(1min);
  for (const uint32_t machine_count : {3, 2}) {
    cluster_.cap = {.max_machine_count = machine_count};
    RunFor(5min);
    EXPECT_NE(IsPowered(homes[0]), IsPowered(homes[1]));
    EXPECT_EQ(CountPoweredNodes(), 3);
  }
  EXPECT_THAT(plan_.cap_obstacle, testing::HasSubstr("node end-maintenance"));
}

}  // namespace
}  // namespace spindown

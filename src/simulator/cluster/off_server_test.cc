// Servers that die while they are off: the real policy, controller and nodes on virtual time.

#include <gtest/gtest.h>

#include "controller/membership/node_status.h"
#include "controller/volumes/volume_status.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

// An archive whose home servers are off.
class OffServerTest : public testing::Test {
 protected:
  static constexpr Duration kCheckInterval = 3h;

  void SetUp() override {
    SimulatedGateway gateway(cluster_, "gateway:1");
    ASSERT_TRUE(world_.RunToCompletion(cluster_.CreateVolumes(
        {{.name = "share", .size = 16 * kMiB},
         {.name = "archive", .size = 16 * kMiB, .volume_class = VolumeClass::kArchive}})));
    const auto volume = world_.RunToCompletion(gateway.client->Open("archive")).value();
    ASSERT_TRUE(
        world_.RunToCompletion(volume->Write(0, Payload::FromBytes(std::string(kKiB, 'a')))));
    node_ = GetStatus().home_disks.rbegin()->node;
    ASSERT_TRUE(WaitUntil([&] { return !GetServer().IsPowered(); }, 1h));
    world_.RunFor(1min);
  }

  static SimulatedClusterOptions BuildOptions() {
    SimulatedClusterOptions options{.node_count = 10};
    options.config.node.disk_count = 1;
    options.config.policy.shed_reserve_percent = 0;
    options.config.policy.reclaim_interval = 24h;
    options.config.controller.off_check_interval = kCheckInterval;
    return options;
  }

  SimulatedServer& GetServer() { return cluster_.GetServer(node_); }
  const LeaderView& GetView() { return cluster_.FindLeader()->view(); }
  const NodeEntry& GetNode() { return GetView().cluster.nodes().at(node_); }
  VolumeStatus GetStatus() {
    return GetVolumeStatus(GetView(), GetView().cluster.volumes().rbegin()->second);
  }
  bool WaitUntil(const std::function<bool()>& condition, Duration timeout) {
    for (; timeout > 0s && !condition(); timeout -= 1s) world_.RunFor(1s);
    return condition();
  }
  bool WaitForRepair(Duration timeout) {
    return WaitUntil(
        [&] { return !GetStatus().home_disks.contains({node_, 0}) && GetStatus().redundancy == 2; },
        timeout);
  }
  void RestartController() {
    cluster_.KillController(0);
    cluster_.StartController(0);
    world_.RunToCompletion(cluster_.WaitForLeader());
  }

  VirtualWorld world_;
  SimulatedCluster cluster_{world_, BuildOptions()};
  NodeId node_ = 0;
};

TEST_F(OffServerTest, ServerWithASilentBmcIsRepairedAndRejoinsOnceThatAnswers) {
  GetServer().SetBmcResponsive(false);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus().redundancy == 1; }, 16min));
  RestartController();
  EXPECT_EQ(GetStatus().redundancy, 1);
  EXPECT_EQ(GetNodeStatus(GetView(), GetNode()).power_state, NodePowerState::kFailed);
  EXPECT_TRUE(WaitForRepair(10min));
  EXPECT_FALSE(GetView().cluster.IsPowered(GetNode()));

  GetServer().SetBmcResponsive(true);
  EXPECT_TRUE(WaitUntil([&] { return !GetNode().record().off_state.is_lost; }, 3min));
}

TEST_F(OffServerTest, OutageOfAllBmcsStartsNoRepair) {
  for (SimulatedServer& server : cluster_.servers()) server.SetBmcResponsive(false);
  EXPECT_FALSE(WaitUntil([&] { return GetStatus().redundancy < 2; }, 1h));
}

TEST_F(OffServerTest, DeadServerWithAWorkingBmcIsRepairedDespiteLeaderChanges) {
  GetServer().power().SetMainsPower(false);
  for (int count = 0; count < 3; ++count) {
    world_.RunFor(kCheckInterval / 3);
    RestartController();
  }
  EXPECT_TRUE(WaitForRepair(40min));
}

TEST_F(OffServerTest, DiskThatFailsWhileItsServerIsOffIsRepaired) {
  GetServer().SetDiskFault(0, {.is_failed = true});
  EXPECT_TRUE(WaitForRepair(kCheckInterval + 30min));
}

TEST_F(OffServerTest, DefaultIntervalFindsAFailedDiskWithin12Hours) {
  const std::string seconds = std::to_string(ControllerConfig().off_check_interval / 1s);
  ASSERT_TRUE(world_.RunToCompletion(
      cluster_.FindLeader()->ChangeSettings({{"controller.off_check_interval_seconds", seconds}})));
  GetServer().SetDiskFault(0, {.is_failed = true});
  EXPECT_TRUE(WaitUntil([&] { return GetStatus().redundancy == 1; }, 12h));
}

TEST_F(OffServerTest, CheckOfAWorkingServerTakesOneShortBoot) {
  const BootId boot_id = GetNode().record().boot_id;
  EXPECT_FALSE(WaitUntil([&] { return GetServer().IsPowered(); }, kCheckInterval - 5min));
  ASSERT_TRUE(WaitUntil([&] { return GetServer().IsPowered(); }, 20min));
  EXPECT_TRUE(WaitUntil([&] { return !GetServer().IsPowered(); }, 90s));
  world_.RunFor(1h);
  EXPECT_EQ(GetNode().record().boot_id, boot_id + 1);
}

TEST_F(OffServerTest, CheckWaitsForRoomInACap) {
  const auto count_boots = [&] {
    uint32_t boot_count = 0;
    for (const SimulatedServer& server : cluster_.servers()) boot_count += server.start_count();
    return boot_count;
  };
  ASSERT_TRUE(
      world_.RunToCompletion(cluster_.FindLeader()->SetCap({.cap = {.max_machine_count = 2}})));
  world_.RunFor(30min);
  const uint32_t boot_count = count_boots();
  world_.RunFor(2 * kCheckInterval);
  EXPECT_EQ(count_boots(), boot_count);

  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->RestorePower()));
  EXPECT_TRUE(WaitUntil([&] { return GetServer().IsPowered(); }, 20min));
}

}  // namespace
}  // namespace spindown

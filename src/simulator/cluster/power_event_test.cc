// Caps and power cuts of a whole site on virtual time; see docs/evaluation/availability.md.

#include "controller/membership/node_status.h"
#include "controller/volumes/volume_status.h"
#include "simulator/cluster/site_fixture.h"

namespace spindown {
namespace {

using enum VolumeClass;

class PowerEventTest : public SiteTest {
 protected:
  uint32_t CountPoweredServers() {
    return std::ranges::count_if(cluster_->servers(), &SimulatedServer::IsPowered);
  }
  uint64_t CountCommandedBoots() {
    uint64_t count = 0;
    for (SimulatedServer& server : cluster_->servers()) {
      count += server.power().power_on_count() - server.external_boot_count();
    }
    return count;
  }
  uint32_t ShedPower() {
    const CapOutcome outcome = Await(GetLeader().SetCap({.shed_percent = 30})).value();
    EXPECT_EQ(outcome.obstacle, "");
    return *outcome.cap.max_machine_count;
  }
  Task<> DelayBoot(SimulatedServer& server, Duration min_delay) {
    server.power().SetMainsPower(false);
    co_await world_.clock().SleepFor(min_delay + (1ms * random_.DrawBelow(10000)));
    server.power().SetMainsPower(true);
  }
  void SetMaintenance(const std::string& rack, NodeAction action) {
    for (const SimulatedServer& server : cluster_->servers()) {
      if (server.rack() == rack) {
        ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(server.id(), action)));
      }
    }
  }
  void SetRackPower(const std::string& rack, bool has_power) {
    for (SimulatedServer& server : cluster_->servers()) {
      if (server.rack() != rack) continue;
      server.power().SetMainsPower(has_power);
      server.SetBmcResponsive(has_power);
    }
  }
  std::string GetReason(NodeId id) {
    return GetNodeStatus(GetLeader().view(), GetLeader().cluster().nodes().at(id)).reason;
  }
  bool AreVolumesRedundant() {
    return std::ranges::all_of(GetLeader().cluster().volumes(), [&](const auto& entry) {
      return GetVolumeStatus(GetLeader().view(), entry.second).redundancy == 2;
    });
  }
  NodeId FindUnpoweredHome() {
    for (const auto& [id, node] : GetLeader().cluster().nodes()) {
      if (!node.home_volumes.empty() && !cluster_->GetServer(id).IsPowered()) return id;
    }
    return 0;
  }
  // Returns false if `condition` does not hold within `timeout`, or the cap is exceeded before.
  bool RunWithinCap(uint32_t machine_count, const std::function<bool()>& condition,
                    Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout && CountPoweredServers() <= machine_count;
         elapsed += 1s) {
      RecordProperty("seconds", static_cast<int>(elapsed / 1s));
      if (condition()) return true;
      world_.RunFor(1s);
    }
    return false;
  }
};

TEST_P(PowerEventTest, CapIsMetOnceAfterPowerReturns) {
  StartSite(GetParam());
  const uint32_t machine_count = ShedPower();
  // The servers start in random order within 10 s, together with the control hosts or after them.
  for (const Duration min_delay : {30s, 0s}) {
    world_.RunFor(30s);
    ResetMeasurements();
    cluster_->SetMainsPower(false);
    world_.RunFor(20s);
    cluster_->SetMainsPower(true);
    TaskScope starts;
    for (SimulatedServer& server : cluster_->servers()) starts.Spawn(DelayBoot(server, min_delay));
    world_.RunFor(min_delay + config_.node.boot_time);
    int seconds = 0;
    for (; CountPoweredServers() > machine_count && seconds < 120; ++seconds) world_.RunFor(1s);
    EXPECT_LE(RecordValue("cap_seconds", seconds), 30);
    world_.RunFor(2min);
    EXPECT_EQ(
        std::ranges::count(GetLeader().events(), "the power-off was cancelled", &Event::reason), 0);
    EXPECT_EQ(RecordValue("commanded_boot_count", CountCommandedBoots()), 0);
    EXPECT_LE(CountPoweredServers(), machine_count);
    EXPECT_LT(GetMaxReadSeconds(), ToSeconds(20s + min_delay + config_.node.boot_time + 30s));
  }
}

using LargeSitePowerTest = PowerEventTest;

// It takes 40 s.
TEST_F(LargeSitePowerTest, DISABLED_ShedLeavesASlotForAReadOfAnArchive) {
  StartSite({100, 4, 360}, {kArchive, kStandard, kStandard, kStandard, kStandard}, 25min);
  const uint32_t machine_count = ShedPower();
  ResetMeasurements();
  load_.Spawn(SendRequests(clients_.front(), /*is_write=*/false));
  world_.RunFor(2min);
  EXPECT_LT(GetMaxReadSeconds(), 90);
  EXPECT_LE(GetStalledVolumeShare() * clients_.size(), 1);
  EXPECT_LE(CountPoweredServers(), machine_count);
}

using SmallSitePowerTest = PowerEventTest;

TEST_F(SmallSitePowerTest, ShedAndRestoreOfANearlyEmptySiteDelayNoWrite) {
  config_.node.boot_time = 10s;
  StartSite({12, 3, 2}, {kLatency, kArchive}, 30s);
  for (int round = 0; round < 6; ++round) {
    ShedPower();
    world_.RunFor(30s);
    ASSERT_TRUE(Await(GetLeader().RestorePower()));
    world_.RunFor(30s + (round * 2min));
    EXPECT_LT(GetMaxWriteSeconds(), 0.2) << round;
    ResetMeasurements();
  }
}

TEST_F(SmallSitePowerTest, RepairCompletesUnderAFullCap) {
  StartSite({8, 0, 24});
  ASSERT_EQ(Await(GetLeader().SetCap({.cap = {.max_machine_count = 3}}))->obstacle, "");
  ASSERT_TRUE(Await(GetLeader().DeclareDestroyed({FindUnpoweredHome()})));
  ASSERT_FALSE(AreVolumesRedundant());
  EXPECT_TRUE(RunWithinCap(3, [&] { return AreVolumesRedundant(); }, 30min));
  EXPECT_LT(GetMaxReadSeconds(), 600);
}

TEST_F(SmallSitePowerTest, RemovalCompletesUnderAFullCap) {
  StartSite({8, 0, 24});
  ASSERT_EQ(Await(GetLeader().SetCap({.cap = {.max_machine_count = 3}}))->obstacle, "");
  const NodeEntry& node = GetLeader().cluster().nodes().at(FindUnpoweredHome());
  ASSERT_TRUE(Await(GetLeader().StartEvacuation({{node.id()}, /*should_remove=*/true})));
  EXPECT_TRUE(RunWithinCap(3, [&] { return node.record().is_removed; }, 30min));
  EXPECT_LT(GetMaxReadSeconds(), 600);
}

TEST_F(SmallSitePowerTest, RackThatIsDeclaredUnpoweredReleasesItsSlots) {
  StartSite({12, 3, 48});
  SetRackPower("r2", false);
  world_.RunFor(2min);
  SetMaintenance("r2", NodeAction::kStartMaintenance);
  EXPECT_EQ(Await(GetLeader().SetCap({.cap = {.max_machine_count = 7}}))->obstacle, "");
  ResetMeasurements();
  world_.RunFor(3min);
  EXPECT_EQ(GetStalledVolumeShare(), 0);
  EXPECT_LE(CountPoweredServers(), 7);
}

TEST_F(SmallSitePowerTest, MaintenanceOfARackStallsNoVolumeAndCopiesNothing) {
  config_.controller.repair_delay = config_.controller.rack_repair_delay = 2min;
  StartSite({12, 3, 24});
  SetMaintenance("r1", NodeAction::kStartMaintenance);
  world_.RunFor(2min);
  EXPECT_EQ(GetReason(1), "maintenance; it can be stopped");
  SetRackPower("r1", false);
  world_.RunFor(5min);
  SetMaintenance("r1", NodeAction::kEndMaintenance);
  SetRackPower("r1", true);
  world_.RunFor(2min);
  EXPECT_TRUE(AreVolumesRedundant());
  EXPECT_EQ(GetStalledVolumeShare(), 0);
  EXPECT_EQ(CountEvents("homes_moving"), 0);
}

TEST_F(SmallSitePowerTest, ServerThatStaysOffAfterARestoreDoesNotNameTheCap) {
  config_.policy.shed_reserve_percent = 0;
  StartSite({12, 3, 2}, {kStandard}, 10s);
  const NodeId node = Await(GetLeader().SetCap({.shed_percent = 30}))->powered_off_nodes.at(0);
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world_.RunFor(1s);
  EXPECT_EQ(GetReason(node), "no volume needs it");
}

INSTANTIATE_TEST_SUITE_P(Small, PowerEventTest, testing::Values(SiteSize{24, 3, 96}));
// Each takes minutes. docs/evaluation/availability.md has the command and the results.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, PowerEventTest, testing::Values(SiteSize{600, 20, 2400}));

}  // namespace
}  // namespace spindown

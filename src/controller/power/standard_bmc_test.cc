// The controller with BMCs that lack the extensions of the BMC simulator.

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using enum NodePowerState;

struct BmcDelays {
  Duration reply{};
  Duration state_change{};
};

// Each BMC reports only On and Off, and refuses a command while the previous one is pending.
class StandardBmcTest : public ControllerFixture, public testing::WithParamInterface<BmcDelays> {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    Result<BmcReading> reading = co_await ControllerFixture::GetReading(bmc_url);
    if (reading->power_state != BmcPowerState::kOff) reading->power_state = BmcPowerState::kOn;
    co_await world.clock().SleepFor(GetParam().reply);
    co_return reading;
  }
  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override {
    const NodeId id = std::stoi(bmc_url);
    const bool is_busy = !pending_resets_[id].empty();
    if (!is_busy) pending_resets_[id].Spawn(ApplyReset(id, type));
    co_await world.clock().SleepFor(GetParam().reply);
    if (is_busy) co_return MakeError(ErrorCode::kConflict, "HTTP status 409");
    co_return {};
  }

 protected:
  static constexpr Duration kSettleTime = 15min;

  StandardBmcTest() {
    for (FakeServer& server : servers) {
      server.has_standard_bmc = true;
      server.power().SetSensors(BmcSensors::kWattsOnly);
    }
    world.RunFor(2min);
  }

  Task<> ApplyReset(NodeId id, ResetType type) {
    resets_.push_back(type);
    co_await world.clock().SleepFor(GetParam().state_change);
    if (type != ignored_type_) GetServer(id).power().Reset(type);
  }

  std::vector<ResetType> resets_;
  std::optional<ResetType> ignored_type_;
  std::map<NodeId, TaskScope> pending_resets_;
};

TEST_P(StandardBmcTest, PowerOffAndBootTakeOneCommandEach) {
  script.off_nodes = {5};
  world.RunFor(kSettleTime);
  EXPECT_FALSE(GetServer(5).is_powered());
  script.off_nodes.clear();
  EXPECT_TRUE(WaitForNodeState(5, kOn, kSettleTime));
  EXPECT_EQ(resets_, (std::vector{ResetType::kGracefulShutdown, ResetType::kOn}));
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_P(StandardBmcTest, HostThatIgnoresTheShutdownIsForcedOff) {
  ignored_type_ = ResetType::kGracefulShutdown;
  script.off_nodes = {5};
  world.RunFor(kSettleTime);
  EXPECT_EQ(resets_, (std::vector{ResetType::kGracefulShutdown, ResetType::kForceOff}));
  EXPECT_EQ(GetNodeState(5), kOff);
}

TEST_P(StandardBmcTest, ShedIsMetAndRestored) {
  script.off_nodes_under_cap = {8, 9, 10};
  EXPECT_EQ(Await(GetLeader().SetCap({.shed_percent = 30})).value().obstacle, "");
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() != 7; }, 5min));
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world.RunFor(kSettleTime);
  EXPECT_EQ(CountPoweredServers(), kNodeCount);
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_P(StandardBmcTest, EmergencyPowersEveryServerOffAndLasts) {
  config.controller.emergency_hold_time = 1h;
  EXPECT_EQ(Await(GetLeader().StartEmergency(10min)).value().obstacle, "");
  world.RunFor(5min);
  EXPECT_EQ(CountPoweredServers(), 0);
  EXPECT_TRUE(GetLeader().is_emergency());
}

TEST_P(StandardBmcTest, CrashedNodeIsResetOnceAndAnUnreachableOneNever) {
  GetServer(5).Crash();
  world.fabric().Isolate(GetServer(6).address());
  world.RunFor(kSettleTime);
  EXPECT_EQ(resets_, std::vector{ResetType::kForceRestart});
  EXPECT_EQ(GetNodeState(5), kOn);
}

TEST_P(StandardBmcTest, RestartWaitsForABusyBmc) {
  pending_resets_[5].Spawn(ApplyReset(5, ResetType::kOn));
  EXPECT_TRUE(Await(GetLeader().ApplyNodeAction(5, NodeAction::kRestart)));
  EXPECT_EQ(GetServer(5).start_count, 2);
}

TEST_P(StandardBmcTest, NextLeaderPowersOffAHostWhoseNodeHasExited) {
  script.off_nodes = {5};
  ASSERT_TRUE(WaitForNodeState(5, kOff, 1min));
  ReplaceLeader();
  world.RunFor(2 * kSettleTime);
  EXPECT_FALSE(GetServer(5).is_powered());
}

INSTANTIATE_TEST_SUITE_P(Delays, StandardBmcTest,
                         testing::Values(BmcDelays{100ms, 5s}, BmcDelays{60s, 2min}));

}  // namespace
}  // namespace spindown

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

PowerOrigin MakeOrigin(std::string source, uint64_t time_ns = 1, std::string boot_id = "first") {
  return {std::move(source), "host", std::move(boot_id), time_ns};
}

class PowerSourceTest : public ControllerFixture {
 protected:
  PowerSourceTest() { script.off_nodes_under_cap = {7, 8, 9, 10}; }

  bool SetCap(PowerOrigin origin, CapRequest request) {
    request.origin = std::move(origin);
    return Await(GetLeader().SetCap(request)).has_value();
  }
  bool RestorePower(PowerOrigin origin) {
    const RestoreRequest request{.origin = std::move(origin), .is_for_all_sources = false};
    return Await(GetLeader().RestorePower(request)).has_value();
  }
  std::optional<PowerCap> GetCap() { return GetLeader().limits().cap(); }
};

TEST_F(PowerSourceTest, RestoreThatEndsNothingSupersedesEarlierRequestsAfterAFailover) {
  ASSERT_TRUE(RestorePower(MakeOrigin("ups", 2)));
  ReplaceLeader();
  EXPECT_FALSE(Await(GetLeader().StartEmergency(2min, MakeOrigin("ups", 1))));
  EXPECT_FALSE(SetCap(MakeOrigin("ups", 1), {.shed_percent = 30}));
  world.RunFor(3min);
  EXPECT_EQ(CountPoweredServers(), kNodeCount);
}

// The leader admits an emergency that the store never receives. The parameter selects whether its
// successor is the standby or its own restarted process.
class UnsavedOrderTest : public PowerSourceTest, public testing::WithParamInterface<bool> {
 protected:
  UnsavedOrderTest() { host_boot_time = kVirtualCalendarOrigin; }

  void StartUnsavedEmergency(PowerOrigin origin) {
    metadata.SetFaults({.is_unavailable = true});
    world.RunFor(5s);
    ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, std::move(origin))));
    world.RunFor(1s);
  }
  void ElectSuccessor() {
    VirtualProcess& standby = controllers.front()->controller.leader() == nullptr
                                  ? controllers.front()->process
                                  : controllers.back()->process;
    RestartLeaderProcess();
    world.RunFor(5s);
    VirtualProcess& loser = GetParam() ? standby : controllers.back()->process;
    loser.Pause();
    metadata.SetFaults({});
    EXPECT_TRUE(GetLeader().is_emergency());
    loser.Resume();
  }
  void ExpectRestoreOrder(PowerOrigin earlier, PowerOrigin later) {
    EXPECT_FALSE(RestorePower(earlier));
    ReplaceLeader();
    EXPECT_FALSE(RestorePower(std::move(earlier)));
    EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 1min));
    EXPECT_TRUE(RestorePower(std::move(later)));
    EXPECT_FALSE(GetLeader().is_emergency());
  }
};

TEST_P(UnsavedOrderTest, SuccessorIgnoresAnEarlierRestore) {
  StartUnsavedEmergency(MakeOrigin("ups", 2));
  ElectSuccessor();
  ExpectRestoreOrder(MakeOrigin("ups", 1), MakeOrigin("ups", 3));
}

TEST_P(UnsavedOrderTest, SuccessorIgnoresARestoreOfAnEarlierBoot) {
  ASSERT_TRUE(RestorePower(MakeOrigin("ups", 100)));
  StartUnsavedEmergency(MakeOrigin("ups", 1, "second"));
  ElectSuccessor();
  ExpectRestoreOrder(MakeOrigin("ups", 200), MakeOrigin("ups", 2, "second"));
}

TEST_P(UnsavedOrderTest, SuccessorKnowsARequestThatLeftTheStoredEmergencyUnchanged) {
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, MakeOrigin("ups", 1))));
  ASSERT_TRUE(Await(GetLeader().StartEmergency(10min, MakeOrigin("ups", 2))));
  StartUnsavedEmergency(MakeOrigin("ups", 4));
  ElectSuccessor();
  ExpectRestoreOrder(MakeOrigin("ups", 3), MakeOrigin("ups", 5));
}

INSTANTIATE_TEST_SUITE_P(LeaderRestarts, UnsavedOrderTest, testing::Bool());

TEST_F(PowerSourceTest, UnseenBootIdSupersedesTheEarlierOnes) {
  ASSERT_TRUE(RestorePower(MakeOrigin("solar", 100)));
  EXPECT_TRUE(SetCap(MakeOrigin("solar", 1, "second"), {.shed_percent = 30}));
  EXPECT_FALSE(RestorePower(MakeOrigin("solar", 200)));
  EXPECT_TRUE(GetCap());
}

TEST_F(PowerSourceTest, EmergencyHoldsUntilEverySourceHasRestored) {
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, MakeOrigin("a"))));
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, MakeOrigin("b"))));
  ASSERT_TRUE(RestorePower(MakeOrigin("a", 2)));
  EXPECT_THAT(GetLeader().shutdown().GetEmergencySources(), testing::ElementsAre("b"));
  ASSERT_TRUE(RestorePower(MakeOrigin("b", 2)));
  EXPECT_FALSE(GetLeader().is_emergency());
}

TEST_F(PowerSourceTest, LowestCapHoldsAndEachEndsByItself) {
  const PowerCap administrator_cap{.max_machine_count = 9, .max_watts = 5000};
  ASSERT_TRUE(SetCap(MakeOrigin("solar"), {.shed_percent = 30, .expires_after = 5min}));
  ASSERT_TRUE(SetCap(MakeOrigin("grid"), {.shed_percent = 40}));
  ASSERT_TRUE(SetCap(MakeOrigin("administrator"), {.cap = administrator_cap}));
  EXPECT_EQ(GetCap(), (PowerCap{6, 5000}));
  ReplaceLeader();
  ASSERT_TRUE(RestorePower(MakeOrigin("grid", 2)));
  EXPECT_EQ(GetCap(), (PowerCap{7, 5000}));
  world.RunFor(5min);
  EXPECT_EQ(GetCap(), administrator_cap);
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  EXPECT_FALSE(GetCap());
}

TEST_F(PowerSourceTest, SoftCapDoesNotSoftenAHardOne) {
  ASSERT_TRUE(SetCap(MakeOrigin("a"), {.cap = {.max_machine_count = 8}}));
  ASSERT_TRUE(SetCap(MakeOrigin("b"), {.cap = {.max_machine_count = 7, .is_soft = true}}));
  EXPECT_EQ(GetCap(), PowerCap{7});
}

}  // namespace
}  // namespace spindown

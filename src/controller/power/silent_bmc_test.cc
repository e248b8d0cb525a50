#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

// Each request to the BMC of kNode times out while `is_silent_`.
class SilentBmcTimeoutTest : public ControllerFixture {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    if (!is_silent_ || bmc_url != GetServer(kNode).bmc_url) {
      co_return co_await ControllerFixture::GetReading(bmc_url);
    }
    co_await world.clock().SleepFor(request_timeout_);
    co_return MakeError(ErrorCode::kTimeout, "the BMC does not answer");
  }

 protected:
  static constexpr NodeId kNode = 7;

  bool is_silent_ = false;
  Duration request_timeout_ = 10s;
};

TEST_F(SilentBmcTimeoutTest, ReadingThatARestoreCancelsBlocksNoDestruction) {
  world.RunFor(2s);
  is_silent_ = true;
  GetServer(kNode).power().SetMainsPower(false);
  ReplaceLeader();
  world.RunFor(1min);
  // One of these delays ends while the shutdown reads the BMC.
  for (const Duration delay : {5s, 15s, 25s}) {
    GetLeader().StartEmergency(2min);
    world.RunFor(delay);
    ASSERT_TRUE(Await(GetLeader().RestorePower()));
    world.RunFor(3min);
  }
  GetLeader().DeclareDestroyed({kNode});
  world.RunFor(1min);
  EXPECT_EQ(CountEvents("declared_destroyed"), 1);
}

TEST_F(SilentBmcTimeoutTest, RefreshDoesNotWaitForAPendingRequestToASilentBmc) {
  world.RunFor(2s);
  is_silent_ = true;
  request_timeout_ = 70s;
  world.RunFor(2min);
  const TimePoint start_time = world.clock().GetTime();
  ASSERT_TRUE(Await(GetLeader().RefreshReports()));
  EXPECT_LT(world.clock().GetTime() - start_time, 100ms);
}

TEST_F(SilentBmcTimeoutTest, ShedDoesNotWaitForTheResetAttemptOfAnUnreachableServer) {
  world.RunFor(2s);
  is_silent_ = true;
  GetServer(kNode).power().SetMainsPower(false);
  ReplaceLeader();
  world.RunFor(1s);
  request_timeout_ = 70s;
  world.RunFor(1min);
  script.off_nodes_under_cap = {9, 10};
  script.off_nodes_by_machine_cap = {{8, 6}};
  const CapOutcome outcome = Await(GetLeader().SetCap({.shed_percent = 30})).value();
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_THAT(outcome.powered_off_nodes, testing::ElementsAre(8, 9, 10));
  EXPECT_LT(outcome.elapsed, 20s);
}

}  // namespace
}  // namespace spindown

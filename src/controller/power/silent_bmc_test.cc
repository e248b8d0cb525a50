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
    co_await world.clock().SleepFor(10s);
    co_return MakeError(ErrorCode::kTimeout, "the BMC does not answer");
  }

 protected:
  static constexpr NodeId kNode = 7;

  bool is_silent_ = false;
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

}  // namespace
}  // namespace spindown

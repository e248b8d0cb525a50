#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using SettingsServiceTest = ControllerFixture;

TEST_F(SettingsServiceTest, OneInvalidChangeAppliesNone) {
  const Duration expected = GetLeader().environment().config().controller.repair_delay;
  for (SettingChanges changes :
       std::vector<SettingChanges>{{{"policy.target_percentile", "101"}},
                                   {{"policy.misspelled", std::nullopt}},
                                   {{"disk.extent_size", "8M"}},
                                   {{"controller.failure_timeout_ms", "100"}}}) {
    changes["controller.repair_delay_seconds"] = "7";
    EXPECT_TRUE(HasError(Await(GetLeader().ChangeSettings(changes)), ErrorCode::kInvalidArgument));
    EXPECT_EQ(GetLeader().environment().config().controller.repair_delay, expected);
  }
}

}  // namespace
}  // namespace spindown

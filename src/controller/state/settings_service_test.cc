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

TEST_F(SettingsServiceTest, ConflictWithTheNextLeadersSettingsRemovesOnlyThatOverride) {
  ASSERT_TRUE(Await(GetLeader().ChangeSettings(
      {{"controller.failure_timeout_ms", "1400"}, {"controller.repair_delay_seconds", "7"}})));
  config.node.heartbeat_interval = 800ms;
  ReplaceLeader();
  world.RunFor(1s);

  EXPECT_EQ(GetLeader().environment().config().controller.repair_delay, 7s);
  const std::string timeout_ms = std::to_string(config.controller.failure_timeout / 1ms);
  EXPECT_THAT(GetLeader().settings().settings(),
              testing::IsSupersetOf<ClusterSetting>({{"controller.failure_timeout_ms", timeout_ms},
                                                     {"controller.repair_delay_seconds", "7", true},
                                                     {"node.heartbeat_interval_ms", "800"}}));
}

}  // namespace
}  // namespace spindown

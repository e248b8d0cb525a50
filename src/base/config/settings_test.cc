#include "base/config/settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace spindown {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string GetTomlError(std::string_view document) {
  Config config;
  const Result<> applied = ApplyToml(config, document, "site.toml");
  return applied ? "" : applied.error().message;
}

TEST(SettingsTest, LastAssignmentWins) {
  Config config;
  const std::vector<std::string> assignments = {"disk.capacity=1G", "node.boot_seconds=2.5",
                                                "disk.capacity=64G"};
  ASSERT_TRUE(ApplyAssignments(config, assignments));
  EXPECT_EQ(config.disk.capacity, 64 * kGiB);
  EXPECT_EQ(config.node.boot_time, 2500ms);
}

TEST(SettingsTest, AssignmentWithoutSeparatorIsRejected) {
  Config config;
  const std::vector<std::string> assignments = {"disk.capacity"};
  EXPECT_THAT(ApplyAssignments(config, assignments).error().message, HasSubstr("KEY=VALUE"));
}

TEST(SettingsTest, TomlErrorsNameFileLineKeyAndCause) {
  EXPECT_EQ(GetTomlError("[node]\n\ndisk_count = 0\n"),
            "site.toml:3: node.disk_count: 0 is outside the range 1 to 64");
  EXPECT_THAT(GetTomlError("[disk]\ncolor = 1"),
              StartsWith("site.toml:2: disk.color: unknown setting"));
  EXPECT_THAT(GetTomlError("disk.profile = 'ssd'"),
              StartsWith("site.toml:1: disk.profile: 'ssd' is not one of sas-10k"));
  EXPECT_THAT(GetTomlError("disk.capacity = [1]"), StartsWith("site.toml:1: disk.capacity: "));
  EXPECT_THAT(GetTomlError("\n[disk\n"), StartsWith("site.toml:2: "));
}

TEST(SettingsTest, ValuesThatOverflowTheirTypeAreOutOfRange) {
  EXPECT_THAT(GetTomlError("node.disk_count = 4294967297"), HasSubstr("outside the range"));
  EXPECT_THAT(GetTomlError("node.boot_seconds = 1e300"), HasSubstr("outside the range"));
}

TEST(SettingsTest, FormattedTomlRestoresEverySetting) {
  Config original;
  original.time_scale = 0.1;
  original.disk.capacity = 900'000'000'000;
  original.node.boot_time = 1100ms;
  original.policy.name = "offload";
  Config restored;
  const Result<> applied = ApplyToml(restored, FormatToml(original), "formatted");
  ASSERT_TRUE(applied) << applied.error().message;
  EXPECT_EQ(FormatToml(restored), FormatToml(original));
  EXPECT_EQ(restored.node.boot_time, 1100ms);
}

TEST(SettingsTest, FormattedTomlOmitsDefaultsExceptForTheDiskLayout) {
  Config config;
  config.policy.name = "offload";
  EXPECT_THAT(FormatToml(config), HasSubstr("policy.name = \"offload\"\n"));
  EXPECT_THAT(FormatToml(config), HasSubstr("disk.extent_size"));
  EXPECT_THAT(FormatToml(config), testing::Not(HasSubstr("manager.")));
}

TEST(SettingsTest, DeletedSettingIsAccepted) {
  Config config;
  EXPECT_TRUE(ApplySetting(config, "gateway.multi_conn", "true"));
  EXPECT_EQ(FormatToml(config), FormatToml({}));
}

TEST(SettingsTest, SavedDefaultsOfTheFirstReleaseDoNotOverrideNewerOnes) {
  Config config;
  config.logger.release_fill_fraction = 0.5;
  config.manager.cache_block_size = 4 * kKiB;
  ASSERT_TRUE(ApplyToml(config,
                        "logger.release_fill_fraction = 0.7\n"
                        "manager.cache_block_size = '64K'\n"
                        "node.boot_seconds = 5\n",
                        "saved", ReleasedDefaults::kSkip));
  EXPECT_EQ(config.logger.release_fill_fraction, 0.5);
  EXPECT_EQ(config.manager.cache_block_size, 4 * kKiB);
  EXPECT_EQ(config.node.boot_time, 5s);
}

TEST(SettingsTest, KeysAreUniqueAndDefaultsAreValid) {
  std::set<std::string> keys;
  for (const SettingDescription& setting : DescribeSettings({})) {
    EXPECT_TRUE(keys.insert(setting.key).second) << setting.key;
  }
  EXPECT_TRUE(ValidateConfig({}));
}

TEST(SettingsTest, FailureTimeoutMustOutlastOneLostHeartbeat) {
  Config config;
  config.controller.failure_timeout = config.node.heartbeat_interval;
  EXPECT_THAT(ValidateConfig(config).error().message, HasSubstr("at least twice"));
}

}  // namespace
}  // namespace spindown

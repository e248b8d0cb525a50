#include "device/disk_profile.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(DiskProfileTest, OverridesReplaceOnlyTheirValues) {
  const DiskProfile profile = ResolveDiskProfile(
      {.profile = "sas-15k", .capacity = 80 * kMiB, .standby_watts = 0, .spin_up_seconds = 2});
  EXPECT_EQ(profile.log_capacity, 4 * kMiB);
  EXPECT_EQ(profile.rotation_time, 4ms);
  EXPECT_EQ(profile.standby_watts, 0);
  EXPECT_EQ(profile.idle_watts, 12);
  EXPECT_EQ(profile.spin_up_time, 2s);
}

TEST(DiskProfileTest, ContradictorySettingsAreRejected) {
  EXPECT_TRUE(ValidateDiskConfig({}));
  EXPECT_TRUE(ValidateDiskConfig({.profile = "passthrough"}));
  EXPECT_FALSE(ValidateDiskConfig({.capacity = kGiB, .log_capacity = kGiB}));
  EXPECT_FALSE(ValidateDiskConfig({.log_capacity = kKiB}));
  EXPECT_FALSE(ValidateDiskConfig({.extent_size = 5000}));
  EXPECT_FALSE(ValidateDiskConfig({.rotation_rpm = 0}));
  EXPECT_FALSE(ValidateDiskConfig({.track_seek_ms = 9}));
  EXPECT_FALSE(ValidateDiskConfig({.transfer_mib_per_second = 0}));
}

}  // namespace
}  // namespace spindown

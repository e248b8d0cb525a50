#include "device/disk_profile.h"

#include <gtest/gtest.h>

#include "device/disk_geometry.h"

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

TEST(DiskProfileTest, SeekTimeGrowsWithTheSquareRootOfTheDistance) {
  const DiskProfile profile = ResolveDiskProfile({});
  const DiskGeometry geometry(profile);
  const int64_t last_track = geometry.LocateSector((profile.capacity / kSectorSize) - 1).track;
  EXPECT_EQ(geometry.GetSeekTime(7, 7), 0ms);
  EXPECT_EQ(geometry.GetSeekTime(7, 6), 500us);
  EXPECT_NEAR(geometry.GetSeekTime(0, last_track / 4) / 1.0ms, 4.25, 0.001);
  EXPECT_NEAR(geometry.GetSeekTime(0, last_track) / 1.0ms, 8, 0.001);
}

}  // namespace
}  // namespace spindown

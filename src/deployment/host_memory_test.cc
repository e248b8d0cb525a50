#include "deployment/host_memory.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace spindown {
namespace {

TEST(HostMemoryTest, CachesShareAQuarterOfTheMemoryWithinTheirBounds) {
  EXPECT_EQ(SelectSharedCacheSize(41 * kGiB, 10), kGiB);
  EXPECT_EQ(SelectSharedCacheSize(128 * kGiB, 600), 256 * kMiB);
  EXPECT_EQ(SelectSharedCacheSize(kTiB, 4), 4 * kGiB);
}

}  // namespace
}  // namespace spindown

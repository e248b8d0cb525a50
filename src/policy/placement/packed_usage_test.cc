#include "policy/placement/packed_usage.h"

#include <gmock/gmock.h>
#include <boost/pfr/ops_fields.hpp>

namespace spindown {
namespace {

TEST(PackedUsageTest, UnalignedAndHugeSizesAreRestored) {
  SpaceMap::VolumeUsage usage;
  usage.disks[{1, 0}] = {1, 2 * kMiB, 3 * kGiB, UINT64_MAX, 5, 6, 7, 8};
  usage.disks[{600, 11}] = {.size = kGiB};
  usage.mirrored_sizes = {{{1, 600}, kGiB + 1}, {{600, 1}, kGiB}};
  usage.disk_mirrored_sizes[{{1, 0}, 600}] = 4 * kKiB;
  const SpaceMap::VolumeUsage restored = UnpackUsage(PackUsage(usage));
  EXPECT_TRUE(
      std::ranges::equal(restored.disks, usage.disks, [](const auto& left, const auto& right) {
        return left.first == right.first && boost::pfr::eq_fields(left.second, right.second);
      }));
  EXPECT_EQ(restored.mirrored_sizes, usage.mirrored_sizes);
  EXPECT_EQ(restored.disk_mirrored_sizes, usage.disk_mirrored_sizes);
}

}  // namespace
}  // namespace spindown

#include "workload/volume_setup.h"

#include <gmock/gmock.h>

#include <map>

namespace spindown {
namespace {

using enum SetupOperation;
using testing::ElementsAre;

TEST(VolumeSetupTest, NewClusterCreatesWholeVolumesInOrder) {
  const std::vector<WorkloadVolume> volumes = {{.size = 3 * kMiB}, {.size = kTiB}};
  EXPECT_THAT(PlanVolumeSetup(volumes, std::nullopt),
              ElementsAre(SetupStep{kCreate, {{0, 3 * kMiB}, {1, kTiB}}}));
}

TEST(VolumeSetupTest, AgingGrowsEachVolumeFourTimesAndRecreatesATenthTenTimes) {
  const std::vector<WorkloadVolume> volumes(50, {.size = 8 * kGiB});
  const std::vector<SetupStep> steps = PlanVolumeSetup(volumes, 1);
  ASSERT_EQ(steps.size(), 25);
  std::map<uint32_t, std::vector<uint64_t>> sizes;
  for (size_t index = 0; index < 5; ++index) {
    EXPECT_EQ(steps[index].operation, index == 0 ? kCreate : kResize);
    for (const auto [volume, size] : steps[index].targets) sizes[volume].push_back(size);
  }
  ASSERT_EQ(sizes.size(), 50);
  for (const auto& [volume, history] : sizes) {
    EXPECT_THAT(history, ElementsAre(4 * kGiB, 5 * kGiB, 6 * kGiB, 7 * kGiB, 8 * kGiB));
  }
  EXPECT_FALSE(std::ranges::is_sorted(steps[1].targets, {}, &SetupTarget::volume_index));
  for (size_t index = 5; index < steps.size(); index += 2) {
    EXPECT_EQ(steps[index].operation, kDelete);
    ASSERT_EQ(steps[index].targets.size(), 5);
    EXPECT_EQ(steps[index + 1], (SetupStep{kCreate, steps[index].targets}));
    EXPECT_EQ(steps[index + 1].targets.front().size, 8 * kGiB);
  }
  EXPECT_NE(steps[5], steps[7]);
  EXPECT_EQ(steps, PlanVolumeSetup(volumes, 1));
  EXPECT_NE(steps, PlanVolumeSetup(volumes, 2));
}

TEST(VolumeSetupTest, AgingKeepsTheSmallestVolumeAtOneMebibyte) {
  const std::vector<WorkloadVolume> volumes = {{.size = kMiB}};
  for (const SetupStep& step : PlanVolumeSetup(volumes, 1)) {
    EXPECT_THAT(step.targets, ElementsAre(SetupTarget{0, kMiB}));
  }
}

}  // namespace
}  // namespace spindown

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using StallRiskTest = PolicyFixture;

TEST_F(StallRiskTest, LoneVolumeSpinsDownAfterOnePeriodOfUse) {
  StartCluster(6, 2);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(1h);
  read_rates_[volume] = 20;
  RunFor(5min);
  read_rates_.clear();
  RunFor(15min);
  EXPECT_EQ(GetDisk(GetHome(volume, 0)).state, DiskState::kStandby);
}

TEST_F(StallRiskTest, SimultaneousStartsKeepMoreDisksSpinningThanIndependentOnes) {
  constexpr VolumeId kCount = 20;
  config_.policy.targets_each_volume = false;
  std::vector<size_t> spinning_counts;
  for (const Duration offset : {0min, 6min}) {
    config_.policy.max_disk_cycles_per_day = 1000;
    cluster_ = {};
    read_rates_.clear();
    StartCluster(6, 12);
    for (VolumeId id = 1; id <= kCount; ++id) CreateVolume(kHomeCapacity / 16 * 15);
    read_rates_[CreateVolume(kGiB)] = 60;
    for (Duration elapsed{}; elapsed < 12h; elapsed += 1min) {
      for (VolumeId id = 1; id <= kCount; ++id) {
        const Duration time = (elapsed % 4h) - 1h - (id * offset);
        read_rates_[id] = time >= 0s && time < 2min ? 5 : 0;
      }
      RunFor(1min);
    }
    size_t& count = spinning_counts.emplace_back();
    for (const auto& [id, node] : plan_.nodes) {
      count += std::ranges::count(node.disks, EnergyCause::kStallBudget, &DiskPlan::cause);
    }
  }
  EXPECT_GT(spinning_counts[0], spinning_counts[1] + 5);
}

TEST_F(StallRiskTest, HeavyWriterSpinsUntilADayWithoutReadsHasBeenObserved) {
  StartCluster(6, 12);
  read_rates_[CreateVolume(2 * kHomeCapacity)] = 20;
  const VolumeId writer = CreateVolume(3 * kHomeCapacity);
  const auto count_held_disks_after = [&](Duration duration) {
    for (; duration > 0s; duration -= 1min) {
      cluster_.volumes.at(writer).report.GetMutable().counters.write_count += 6000;
      RunFor(1min);
    }
    return std::ranges::count_if(ListDisks(writer, 0), [&](DiskId disk) {
      return plan_.nodes.at(disk.node).disks.at(disk.index).cause == EnergyCause::kStallBudget;
    });
  };
  EXPECT_GT(count_held_disks_after(2h), 0);
  EXPECT_EQ(count_held_disks_after(23h), 0);
}

}  // namespace
}  // namespace spindown

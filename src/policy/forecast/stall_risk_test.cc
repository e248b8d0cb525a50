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

TEST_F(StallRiskTest, HeavyWriterSpinsUntilADayWithoutReadsHasBeenObserved) {
  StartCluster(6, 12);
  read_rates_[CreateVolume(2 * kHomeCapacity)] = 20;
  const VolumeId writer = CreateVolume(3 * kHomeCapacity);
  const auto count_held_disks_after = [&](Duration duration) {
    for (; duration > 0s; duration -= 1min) {
      cluster_.volumes.at(writer).report.counters.write_count += 6000;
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

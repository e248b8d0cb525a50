#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class GrowthPlannerTest : public PolicyFixture {
 protected:
  GrowthPlannerTest() {
    config_.policy.overcommit_ratio = 2;
    config_.policy.consolidates_volumes = false;
    StartCluster(6, 1);
  }

  Result<VolumeId> CreateThinVolume(uint64_t size) {
    VolumeRecord record{.id = static_cast<VolumeId>(cluster_.volumes.size() + 1),
                        .size = size,
                        .chunk_size = 64 * kMiB};
    const auto runs = MakeRunPlacer(config_, cluster_, plan_)(record);
    if (!runs) return ForwardError(runs);
    record.runs = *runs;
    cluster_.volumes[record.id].record = record;
    return record.id;
  }
  // Sets the reservation of each run on `disk` to that share of its length.
  void FillRuns(DiskId disk, double share) {
    for (auto& [id, volume] : cluster_.volumes) {
      for (RunPlacement& run : volume.record.GetMutable().runs) {
        if (std::ranges::count(run.disks, disk) == 0) continue;
        run.unreserved_size =
            static_cast<uint64_t>((1 - share) * static_cast<double>(run.range.length));
      }
      ++volume.change_count;
    }
  }
  uint64_t SumReservedSizes(DiskId disk) const {
    uint64_t size = 0;
    for (const auto& [id, volume] : cluster_.volumes) {
      for (const RunPlacement& run : volume.record->runs) {
        size += std::ranges::count(run.disks, disk) * run.GetReservedSize();
      }
    }
    return size;
  }
};

TEST_F(GrowthPlannerTest, SoldOutClusterRelievesAFillingDiskAndRepairsALostOne) {
  while (CreateThinVolume(100 * kGiB)) {
  }
  // Without the ratio, 23 would fit.
  EXPECT_EQ(cluster_.volumes.size(), 47);
  RunFor(kStep);
  const DiskId disk = GetHome(1, 0);
  FillRuns(disk, 0.4);
  EXPECT_EQ(ApplyMoves(), 0);

  FillRuns(disk, 0.49);
  ASSERT_GT(SumReservedSizes(disk), kHomeCapacity / 8 * 7);
  for (int count = 0; ApplyMoves() > 0; ++count) ASSERT_LT(count, 20);
  EXPECT_LE(SumReservedSizes(disk), kHomeCapacity / 8 * 7);

  while (ApplyMoves({disk}) > 0) {
  }
  EXPECT_EQ(SumReservedSizes(disk), 0);
}

}  // namespace
}  // namespace spindown

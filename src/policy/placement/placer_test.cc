#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class PlacerTest : public PolicyFixture {
 protected:
  static std::vector<DiskId> ListDisks(const std::vector<RunPlacement>& runs) {
    std::vector<DiskId> disks;
    for (const RunPlacement& run : runs) {
      disks.insert(disks.end(), run.disks.begin(), run.disks.end());
    }
    return disks;
  }
};

TEST_F(PlacerTest, UpdatedPlacerEqualsARebuiltOne) {
  StartCluster(9, 4);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = std::to_string(id % 3);
  const std::unique_ptr<Placer> placer = MakePlacer(config_);
  for (VolumeId id = 1; id <= 300; ++id) {
    cluster_.nodes[1 + (id % 9)].record.is_evacuating = id % 20 < 3;
    placer->UpdateNodes(cluster_, plan_);
    VolumeRecord record{
        .id = id,
        .size = (1 + (id * 37 % 90)) * kGiB,
        .volume_class = id % 5 == 0 ? VolumeClass::kArchive : VolumeClass::kStandard};
    const auto expected = MakeRunPlacer(config_, cluster_)(record).value();
    record.runs = placer->PlaceRuns(record).value();
    ASSERT_EQ(ListDisks(record.runs), ListDisks(expected)) << "id=" << id;
    placer->SetVolume(record, {});
    cluster_.volumes[id].record = record;
    if (id % 2 == 0) {
      placer->EraseVolume(id / 2);
      cluster_.volumes.erase(id / 2);
    }
  }
}

TEST_F(PlacerTest, FailedPlacementOccupiesNoSpace) {
  StartCluster(2, 1);
  const RunPlacer place_runs = MakeRunPlacer(config_, cluster_);
  EXPECT_TRUE(HasError(place_runs({.id = 1, .size = 2 * kHomeCapacity}), ErrorCode::kNoSpace));
  EXPECT_TRUE(place_runs({.id = 2, .size = kHomeCapacity}));
  EXPECT_TRUE(HasError(place_runs({.id = 3, .size = kGiB}), ErrorCode::kNoSpace));
}

}  // namespace
}  // namespace spindown

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

constexpr DiskId kTarget{3, 0};  // Of every move of the ScriptedPolicy.

// A placement fills kTarget until its volume is erased.
class FillingPlacer final : public Placer {
 public:
  void UpdateNodes(const ClusterObservation& /*cluster*/, const PowerPlan& /*plan*/) override {}
  void SetVolume(const VolumeRecord& /*record*/, const ObservedState& /*state*/) override {}
  void EraseVolume(VolumeId id) override { placed_ids_.erase(id); }
  Result<std::vector<RunPlacement>> PlaceRuns(const VolumeRecord& volume) override {
    placed_ids_.insert(volume.id);
    return std::vector<RunPlacement>{{{0, volume.size}, {{1, 0}, kTarget}}};
  }
  uint64_t GetUsedSize(DiskId disk) const override {
    return disk == kTarget && !placed_ids_.empty() ? 1024 * kTiB : 0;
  }

 private:
  std::set<VolumeId> placed_ids_;
};

using RepairSchedulerTest = ControllerFixture;

TEST_F(RepairSchedulerTest, MoveDoesNotTakeTheSpaceOfAnEarlierUncommittedPlacement) {
  const VolumeId volume = CreateVolume();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  SpaceAllocator& space = const_cast<Planner&>(GetLeader().planner()).space();
  space.SetPlacer(std::make_unique<FillingPlacer>());
  const auto has_moved = [&] {
    const VolumeRecord& record = GetLeader().cluster().volumes().at(volume).record();
    return std::ranges::count(record.runs[0].disks, kTarget) > 0;
  };
  {
    SpaceAllocator::Reservation reservation(space);
    ASSERT_TRUE(reservation.GetRunPlacer()({.id = volume + 1, .size = kGiB}));
    ASSERT_TRUE(Await(GetLeader().StartEvacuation({.unit = {2}})));
    EXPECT_FALSE(world.RunUntil(has_moved, 10s));
  }
  EXPECT_TRUE(world.RunUntil(has_moved, 10s));
}

}  // namespace
}  // namespace spindown

#include "policy/sleep/slot_planner.h"

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;

// Returns whether one spinning disk may enter standby, and whether its slot may then power off.
std::vector<bool> SelectSteps(const StallRisk& risk, uint64_t reads_per_second) {
  StallBudget budget(99, 15min);
  for (int step = 0; step < 1000; ++step) {
    budget.Observe({.elapsed = 5s, .read_count = 5 * reads_per_second});
  }
  DiskModel disk;
  disk.power = {.standby_watts = 2, .spin_up_time = 10s, .slot = SlotCosts{0.1, 20s}};
  std::vector<SleepCandidate> candidates = {{.saved_watts = 2.6, .exposures = {{0, 1}}}};
  AddSlotCandidate(disk, 0, {&risk, 1}, candidates);
  return budget.SelectSleepers({&risk, 1}, candidates);
}

// Returns the distinct numbers of selected steps, as the allowance of stalls grows.
std::set<int> ListSleepDepths(const StallRisk& risk) {
  std::set<int> depths;
  for (uint64_t rate = 4; rate < 10'000; rate += rate / 4) {
    const std::vector<bool> steps = SelectSteps(risk, rate);
    EXPECT_GE(steps[0], steps[1]);
    depths.insert(std::ranges::count(steps, true));
  }
  return depths;
}

TEST(SlotCandidateTest, SteadyReadsCanAffordStandbyButNoPowerOff) {
  EXPECT_THAT(ListSleepDepths({.unscheduled_starts = {1e-3, 200}}), ElementsAre(0, 1, 2));
}

TEST(SlotCandidateTest, BurstsNeverPreferStandby) {
  EXPECT_THAT(ListSleepDepths({.bursts = {1e-3, 200}}), ElementsAre(0, 2));
}

class SlotPlannerTest : public PolicyFixture {
 protected:
  bool ShouldPowerOff(DiskId disk) const {
    return plan_.nodes.at(disk.node).disks.at(disk.index).directive.should_power_off_slot;
  }
};

TEST_F(SlotPlannerTest, OnlyHomesOfLatencyVolumesKeepTheirSlotsOn) {
  config_.disk.has_slot_power_control = true;
  StartCluster(10, 4);
  const VolumeId id = CreateVolume(kGiB);
  RunFor(1h);
  EXPECT_TRUE(ShouldPowerOff(GetHome(id, 0)));
  EXPECT_TRUE(ShouldPowerOff(GetHome(id, 1)));
  cluster_.volumes.at(id).record.GetMutable().volume_class = VolumeClass::kLatency;
  ++cluster_.volumes.at(id).change_count;
  RunFor(kStep);
  EXPECT_FALSE(ShouldPowerOff(GetHome(id, 1)));
}

TEST_F(SlotPlannerTest, SlotsStayOnByDefault) {
  StartCluster(10, 4);
  const VolumeId id = CreateVolume(kGiB);
  RunFor(1h);
  EXPECT_FALSE(ShouldPowerOff(GetHome(id, 1)));
}

}  // namespace
}  // namespace spindown

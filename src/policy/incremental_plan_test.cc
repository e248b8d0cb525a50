#include <random>

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

class IncrementalPlanTest : public PolicyFixture {
 protected:
  static constexpr VolumeId kVolumeCount = 60;

  void SetUp() override {
    StartCluster(12, 4);
    policy_ = MakePolicyWithOptions(config_, {.max_full_plan_volume_count = 0});
    for (VolumeId id = 1; id <= kVolumeCount; ++id) {
      AddVolume(id % 10 == 0 ? VolumeClass::kArchive : VolumeClass::kStandard);
    }
  }

  VolumeId AddVolume(VolumeClass volume_class = VolumeClass::kStandard) {
    const VolumeId id = CreateVolume(150 * kGiB, volume_class);
    VolumeReport& report = ChangeVolume(id).report.GetMutable();
    report.phase = ManagerPhase::kServing;
    for (const size_t gear : {0, 1}) {
      for (const DiskId disk : ListDisks(id, gear)) report.home_disks.push_back({.disk = disk});
    }
    return id;
  }

  VolumeObservation& ChangeVolume(VolumeId id) {
    changed_ids_.push_back(id);
    return cluster_.volumes.at(id);
  }

  // Plans after `elapsed`, compares the plan with that of `reference_`, and follows it.
  void RunPlan(Duration elapsed = 1s) {
    cluster_.time += elapsed;
    cluster_.wall_time += elapsed;
    const std::vector<VolumeId> ids = std::exchange(changed_ids_, {});
    const PowerPlan previous =
        std::exchange(plan_, policy_->UpdatePlanIncrementally(cluster_, ids));
    const PowerPlan& expected = reference_->UpdatePlanIncrementally(cluster_, ids);
    ASSERT_TRUE(std::ranges::equal(plan_.volumes, expected.volumes));
    ASSERT_EQ(plan_.nodes, expected.nodes);
    ASSERT_EQ(plan_.shed_reserve, expected.shed_reserve);
    for (const auto& [id, volume] : plan_.volumes) {
      if (plan_.updated_volumes && !std::ranges::binary_search(*plan_.updated_volumes, id)) {
        ASSERT_EQ(volume, previous.volumes.at(id));
      }
      if (cluster_.volumes.at(id).manager != volume.manager) {
        ChangeVolume(id).manager = volume.manager;
      }
    }
    FollowNodePlans();
  }

  // Ends with a full plan.
  void RunUntilAllVolumesSleep() {
    for (Duration elapsed{}; elapsed < 1h || plan_.updated_volumes; elapsed += 10s) RunPlan(10s);
    for (const auto& [id, volume] : plan_.volumes) {
      ASSERT_EQ(volume.power_state, VolumePowerState::kSleeping);
    }
  }

  std::unique_ptr<PowerPolicy> reference_ =
      MakePolicyWithOptions(config_, {.max_full_plan_volume_count = 0, .uses_summaries = false});
  std::vector<VolumeId> changed_ids_;
};

TEST_F(IncrementalPlanTest, PlanWithoutAChangeUpdatesNoVolume) {
  RunUntilAllVolumesSleep();
  RunPlan();
  EXPECT_THAT(plan_.updated_volumes, Optional(IsEmpty()));
}

TEST_F(IncrementalPlanTest, StalledReadWakesOnlyItsVolumeUntilTheBurstEnds) {
  RunUntilAllVolumesSleep();
  VolumeCounters& counters = ChangeVolume(10).report.GetMutable().counters;
  counters.read_count = counters.home_read_count = counters.stalled_read_count = 1;
  RunPlan();
  EXPECT_THAT(plan_.updated_volumes, Optional(ElementsAre(10)));
  EXPECT_EQ(GetState(10), VolumePowerState::kReduced);
  EXPECT_TRUE(IsSpinning(GetDisk(GetHome(10, 0)).state));
  for (int count = 0; count < 61; ++count) RunPlan();
  EXPECT_EQ(GetState(10), VolumePowerState::kSleeping);
}

TEST_F(IncrementalPlanTest, NewVolumeGetsAManagerAndLogPairsWithoutAFullPlan) {
  RunUntilAllVolumesSleep();
  const VolumeId id = AddVolume();
  RunPlan();
  EXPECT_THAT(plan_.updated_volumes, Optional(testing::Contains(id)));
  EXPECT_NE(plan_.volumes.at(id).manager, 0);
  EXPECT_THAT(plan_.volumes.at(id).log_pairs, testing::Not(IsEmpty()));
}

TEST_F(IncrementalPlanTest, UnchangedVolumesLeaveAFailedNodeInTheNextPlan) {
  RunUntilAllVolumesSleep();
  const NodeId failed_node = plan_.volumes.at(1).manager;
  cluster_.nodes.at(failed_node).power_state = NodePowerState::kFailed;
  RunPlan();
  for (const auto& [id, volume] : plan_.volumes) EXPECT_NE(volume.manager, failed_node);
}

TEST_F(IncrementalPlanTest, TotalsEqualRebuiltOnesUnderRandomReports) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed,cert-msc51-cpp)
  size_t incremental_count = 0;
  for (int step = 0; step < 3000 && !HasFatalFailure(); ++step) {
    // The low IDs are read steadily, and the high ones rarely.
    const VolumeId id = 1 + (random() % (1 + (random() % kVolumeCount)));
    VolumeObservation& volume = ChangeVolume(id);
    if (step / 500 % 2 == 0) RecordReads(id, random() % 50);
    volume.report.GetMutable().counters.write_count += random() % 20000;
    for (HomeDiskReport& disk : volume.report.GetMutable().home_disks) {
      disk.pending_bytes = random() % 3 * kGiB;
      disk.pending_age = std::chrono::minutes(random() % 300);
    }
    if (step > 0) {
      const LogPair pair = plan_.volumes.at(id).log_pairs.front();
      std::vector<StreamRecord>& streams = volume.state.streams;
      if (streams.size() == 2) streams.erase(streams.begin());
      if (!streams.empty()) streams.back().end_index = 1;
      streams.push_back({.members = {StreamMember{pair[0]}, StreamMember{pair[1]}}});
      ++volume.change_count;
    }
    RunPlan(4s);
    if (plan_.updated_volumes) ++incremental_count;
  }
  EXPECT_GT(incremental_count, 2000);
}

}  // namespace
}  // namespace spindown

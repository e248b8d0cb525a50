#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

// Another volume is read so often that the stall budget of the cluster is no limit.
class SleepPlannerTest : public PolicyFixture {
 protected:
  SleepPlannerTest() {
    StartCluster(6, 4);
    read_rates_[CreateVolume(kHomeCapacity)] = 1000;
    CreateVolume(kHomeCapacity);
    volume_ = CreateVolume(100 * kGiB);
    RunFor(1min);
  }

  void RunBursts(uint64_t size, Duration interval, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      RecordReads(volume_, size);
      RunFor(interval);
    }
  }

  void RunSteadyReads(Duration duration) {
    read_rates_[volume_] = 10;
    RunFor(duration);
    read_rates_.erase(volume_);
  }

  bool IsHomeSpinning() { return IsSpinning(GetDisk(GetHome(volume_, 0)).state); }
  uint64_t GetStallCount() const {
    return cluster_.volumes.at(volume_).report->counters.stalled_read_count;
  }

  VolumeId volume_ = 0;
};

TEST_F(SleepPlannerTest, HourlyReaderNoLongerStallsOnceItsReadsRecur) {
  RunBursts(8, 1h, 3h);
  const uint64_t stall_count = GetStallCount();
  RunBursts(8, 1h, 12h);
  EXPECT_EQ(GetStallCount(), stall_count);
  EXPECT_THAT(plan_.volumes.at(volume_).reason, testing::HasSubstr("its own allowance"));
}

TEST_F(SleepPlannerTest, RarelyReadVolumeSleeps) {
  RunBursts(8, 12h, 48h);
  EXPECT_FALSE(IsHomeSpinning());
}

TEST_F(SleepPlannerTest, OftenReadVolumeSleepsUntilItHasSpentItsAllowance) {
  RunSteadyReads(2h);
  RunFor(1h);
  EXPECT_FALSE(IsHomeSpinning());
  RunBursts(100, 2h, 18h);
  EXPECT_TRUE(IsHomeSpinning());
  EXPECT_THAT(GetStallCount(), testing::AllOf(testing::Gt(100), testing::Le(720)));
}

TEST_F(SleepPlannerTest, VolumeThatQueueingMakesMissItsTargetSleeps) {
  RunBursts(8, 1h, 4h);
  ASSERT_TRUE(IsHomeSpinning());
  cluster_.volumes.at(volume_).report.GetMutable().counters.slow_read_count += 50;
  RunBursts(100, 1h, 1h);
  EXPECT_FALSE(IsHomeSpinning());
}

TEST_F(SleepPlannerTest, AllowanceSurvivesAChangeOfLeader) {
  RunBursts(8, 1h, 6h);
  const std::string history = policy_->SaveHistory(volume_);
  policy_ = MakePowerPolicy(config_);
  policy_->RestoreHistory(volume_, history);
  RunFor(50min);
  EXPECT_TRUE(IsHomeSpinning());
}

}  // namespace
}  // namespace spindown

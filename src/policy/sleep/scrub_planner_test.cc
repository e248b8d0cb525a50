#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class ScrubPlannerTest : public PolicyFixture {
 protected:
  void SetUp() override {
    should_scrub_ = false;
    config_.policy.shed_reserve_percent = 0;
    StartCluster(6, 1);
    for (int count = 0; count < 3; ++count) CreateVolume(700 * kGiB, VolumeClass::kArchive);
    RunFor(2h);
    for (const auto& [id, node] : cluster_.nodes) {
      if (!IsPowered(id)) off_disks_.push_back({id, 0});
    }
    ASSERT_GE(off_disks_.size(), 2);
  }

  size_t CountWokenDisks() {
    return std::ranges::count_if(off_disks_,
                                 [&](DiskId id) { return IsSpinning(GetDisk(id).state); });
  }
  void SetAge(DiskId id, Duration age) { GetDisk(id).verified_time = cluster_.wall_time - age; }

  std::vector<DiskId> off_disks_;
};

TEST_F(ScrubPlannerTest, ServersThatAreOffBootInCatchUpUntilTheyAreVerified) {
  for (const DiskId id : off_disks_) SetAge(id, 25 * 24h);
  RunFor(11h);
  EXPECT_EQ(CountWokenDisks(), 0);
  for (const DiskId id : off_disks_) {
    RunFor(2h);
    EXPECT_EQ(CountWokenDisks(), 1);
    EXPECT_EQ(plan_.nodes.at(id.node).reason, "scrub");
    SetAge(id, 0s);
  }
  RunFor(2h);
  EXPECT_EQ(CountWokenDisks(), 0);
}

TEST_F(ScrubPlannerTest, ServerWithAnUnknownAgeBootsAfterADay) {
  RunFor(21h);
  EXPECT_EQ(CountWokenDisks(), 0);
  RunFor(2h);
  EXPECT_EQ(CountWokenDisks(), 1);
}

TEST_F(ScrubPlannerTest, ServerWithAVerificationInTheFutureBootsAndBlocksNoOther) {
  for (const DiskId id : off_disks_) SetAge(id, 0s);
  SetAge(off_disks_[0], -365 * 24h);
  RunFor(1h);
  EXPECT_EQ(CountWokenDisks(), 1);
  SetAge(off_disks_[1], 29 * 24h);
  RunFor(1h);
  EXPECT_EQ(CountWokenDisks(), 2);
}

}  // namespace
}  // namespace spindown

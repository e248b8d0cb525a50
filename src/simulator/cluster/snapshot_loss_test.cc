// `volume accept-loss` keeps the snapshots that are exact, and gives up others only on request.

#include <gmock/gmock.h>

#include "controller/volumes/snapshot_checks.h"
#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The snapshot "old" has 'a' in two units, and is in the homes together with one preserved unit.
class SnapshotLossTest : public SnapshotTest {
 protected:
  static constexpr ByteRange kFirstUnit{0, kUnitSize};
  static constexpr ByteRange kSecondUnit{kUnitSize, kUnitSize};
  static constexpr ByteRange kBothUnits{0, 2 * kUnitSize};

  void SetUp() override {
    Config config = MakeSmallConfig(kGiB);
    config.policy.name = "always-on";
    StartCluster(config, {{.name = "share", .size = kMiB}});
    ASSERT_TRUE(Fill("share", kBothUnits, 'a'));
    ASSERT_TRUE(CreateSnapshot("share@old"));
    ASSERT_TRUE(Fill("share", kFirstUnit, 'b'));
    GetLeader().SetReclaimAll(true);
    Await(Sleep(2min));
  }

  void EraseLogs() {
    cluster_->SetMainsPower(false);
    for (SimulatedServer& server : cluster_->servers()) {
      for (const std::string& name : server.storage().ListFiles()) {
        if (name.ends_with(".log")) server.storage().EraseFile(name);
      }
    }
    cluster_->metadata().SetFaults({});
    cluster_->SetMainsPower(true);
    Await(Sleep(3min));
  }
  Result<> AcceptLoss(bool discards_snapshots) {
    return Await(GetLeader().AcceptVolumeLoss(kVolume, IsNeverCancelled, discards_snapshots));
  }
  std::string GetRefusal() {
    const Result<> accepted = AcceptLoss(/*discards_snapshots=*/false);
    EXPECT_TRUE(HasError(accepted, ErrorCode::kConflict));
    return accepted ? "" : accepted.error().message;
  }
};

TEST_F(SnapshotLossTest, SnapshotInTheHomesSurvivesTheLossOfLaterWrites) {
  ASSERT_TRUE(Fill("share", kSecondUnit, 'c'));
  EraseLogs();
  ASSERT_TRUE(AcceptLoss(/*discards_snapshots=*/false));
  EXPECT_TRUE(IsFilled("share@old", kBothUnits, 'a'));
  ASSERT_TRUE(Fill("share", kBothUnits, 'd'));
  Await(Sleep(2min));
  CutPower();
  EXPECT_TRUE(IsFilled("share@old", kBothUnits, 'a'));
}

TEST_F(SnapshotLossTest, SnapshotOfLostWritesIsNamedAndDiscardedOnlyOnRequest) {
  ASSERT_TRUE(Fill("share", kSecondUnit, 'c'));
  ASSERT_TRUE(CreateSnapshot("share@new"));
  EraseLogs();
  EXPECT_THAT(GetRefusal(), AllOf(HasSubstr("share@new"), Not(HasSubstr("share@old"))));
  Await(Sleep(10s));
  EXPECT_FALSE(GetVolume().report->lost_streams.empty());
  EXPECT_TRUE(FindIntactSnapshot(GetLeader().cluster(), {"share", "new"}));

  ASSERT_TRUE(AcceptLoss(/*discards_snapshots=*/true));
  for (int count = 0; count < 2; ++count, CutPower()) {
    EXPECT_FALSE(FindIntactSnapshot(GetLeader().cluster(), {"share", "new"}));
    EXPECT_TRUE(HasError(Await(Open("share@new")->Read(kFirstUnit)), ErrorCode::kIoError));
    EXPECT_TRUE(IsFilled("share@old", kBothUnits, 'a'));
  }
}

TEST_F(SnapshotLossTest, HomeThatWasOverwrittenAfterTheLastCommitProvesNothing) {
  ASSERT_TRUE(Fill("share", kSecondUnit, 'c'));
  cluster_->metadata().SetFaults({.is_unavailable = true});
  Await(Sleep(30s));
  EraseLogs();
  EXPECT_THAT(GetRefusal(), HasSubstr("share@old"));
}

}  // namespace
}  // namespace spindown

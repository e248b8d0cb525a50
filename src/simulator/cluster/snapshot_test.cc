// Snapshots, with the real controller, nodes and gateway on virtual time.

#include <gtest/gtest.h>

#include "controller/volumes/snapshot_checks.h"
#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

TEST_F(SnapshotTest, SnapshotAndLaterWritesWakeNoHome) {
  StartCluster({}, {{.name = "share", .size = kTiB}});
  ASSERT_TRUE(Fill("share", {0, kUnitSize}, 'a'));
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(kVolume, true)));
  Await(Sleep(10min));
  const std::vector<DiskId> homes = GetVolume().record->runs.front().disks;
  const auto is_any_home_spinning = [&] {
    return std::ranges::any_of(
        homes, [&](DiskId disk) { return IsSpinning(GetLeader().cluster().GetDiskState(disk)); });
  };
  ASSERT_FALSE(is_any_home_spinning());

  ASSERT_TRUE(CreateSnapshot("share@monday"));
  ASSERT_TRUE(Fill("share", {0, kSectorSize}, 'b'));
  Await(Sleep(20s));
  EXPECT_FALSE(is_any_home_spinning());
  EXPECT_EQ(GetVolume().report->snapshots.used_size, kUnitSize);
  CutPower();
  EXPECT_TRUE(IsFilled("share@monday", {0, kUnitSize}, 'a'));
}

TEST_F(SnapshotTest, FullClusterRefusesWritesUntilASnapshotIsDeleted) {
  constexpr ByteRange kAll{0, 4 * kMiB};
  StartCluster(MakeSmallConfig(16 * kMiB), {{.name = "share", .size = kAll.length}});
  char value = 'a';
  Result<> written;
  for (; (written = Fill("share", kAll, value)); ++value) {
    ASSERT_TRUE(CreateSnapshot(fmt::format("share@{}", value)));
  }
  EXPECT_EQ(written.error().code, ErrorCode::kNoSpace);
  ASSERT_GT(value, 'c');
  for (char old_value = 'a'; old_value < value; ++old_value) {
    EXPECT_TRUE(IsFilled(fmt::format("share@{}", old_value), kAll, old_value));
  }
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "b"})));
  EXPECT_TRUE(Fill("share", kAll, value));
  CutPower();
  EXPECT_TRUE(IsFilled("share@a", kAll, 'a'));
  EXPECT_TRUE(IsFilled("share@c", kAll, 'c'));
}

TEST_F(SnapshotTest, PendingUnitsDoNotPinLogsThatAnotherVolumeFills) {
  StartCluster(MakeSmallConfig(kGiB),
               {{.name = "share", .size = kMiB}, {.name = "busy", .size = 128 * kMiB}});
  ASSERT_TRUE(Fill("share", {0, kMiB}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@monday"));
  ASSERT_TRUE(Fill("share", {0, 2 * kUnitSize}, 'b'));
  EXPECT_TRUE(Fill("busy", {0, 128 * kMiB}, 'c'));
  EXPECT_TRUE(IsFilled("share@monday", {0, kMiB}, 'a'));
}

TEST_F(SnapshotTest, ClonePinsItsSnapshotAndKeepsItsWritesDuringTheCopy) {
  constexpr ByteRange kLastUnit{(64 * kMiB) - kUnitSize, kUnitSize};
  StartCluster(MakeSmallConfig(kGiB), {{.name = "share", .size = kLastUnit.end()}});
  ASSERT_TRUE(Fill("share", {0, kLastUnit.end()}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@base"));
  const VolumeId clone = Await(GetLeader().CloneSnapshot({"share", "base"}, "clone")).value();
  ASSERT_TRUE(Fill("clone", {kLastUnit.offset, kSectorSize}, 'b'));
  EXPECT_TRUE(HasError(Await(GetLeader().DeleteSnapshot({"share", "base"})), ErrorCode::kConflict));
  EXPECT_TRUE(HasError(Await(GetLeader().DeleteVolume(kVolume, true)), ErrorCode::kConflict));
  CutPower();
  while (GetLeader().observation().volumes.at(clone).record->clone_origin) Await(Sleep(10s));
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(kVolume, true)));
  EXPECT_TRUE(IsFilled("clone", {0, kLastUnit.offset}, 'a'));
  EXPECT_TRUE(IsFilled("clone", {kLastUnit.offset, kSectorSize}, 'b'));
  EXPECT_TRUE(IsFilled("clone", {kLastUnit.offset + kSectorSize, kSectorSize}, 'a'));
}

TEST_F(SnapshotTest, AcceptedLossOfLogRecordsFailsOnlyEarlierSnapshots) {
  Config config = MakeSmallConfig(kGiB);
  config.policy.name = "always-on";
  StartCluster(config, {{.name = "share", .size = kMiB}});
  ASSERT_TRUE(Fill("share", {0, kUnitSize}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@lost"));
  cluster_->SetMainsPower(false);
  for (SimulatedServer& server : cluster_->servers()) {
    for (const std::string& name : server.storage().ListFiles()) {
      if (name.ends_with(".log")) server.storage().EraseFile(name);
    }
  }
  cluster_->SetMainsPower(true);
  Await(Sleep(3min));
  ASSERT_TRUE(
      Await(GetLeader().AcceptVolumeLoss(kVolume, IsNeverCancelled, /*discards_snapshots=*/true)));
  EXPECT_TRUE(HasError(Await(Open("share@lost")->Read({0, kUnitSize})), ErrorCode::kIoError));
  EXPECT_TRUE(
      HasError(FindIntactSnapshot(GetLeader().cluster(), {"share", "lost"}), ErrorCode::kConflict));

  ASSERT_TRUE(Fill("share", {0, kUnitSize}, 'b'));
  ASSERT_TRUE(CreateSnapshot("share@intact"));
  ASSERT_TRUE(Fill("share", {0, kUnitSize}, 'c'));
  EXPECT_TRUE(IsFilled("share@intact", {0, kUnitSize}, 'b'));
}

TEST_F(SnapshotTest, SnapshotCountIsLimited) {
  StartCluster(MakeSmallConfig(kGiB), {{.name = "share", .size = kMiB}});
  for (size_t count = 0; count < kMaxSnapshotCount; ++count) {
    ASSERT_TRUE(CreateSnapshot(fmt::format("share@{}", count)));
  }
  EXPECT_TRUE(HasError(CreateSnapshot("share@0"), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(HasError(CreateSnapshot("share@more"), ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace spindown

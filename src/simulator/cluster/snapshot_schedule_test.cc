#include "controller/volumes/snapshot_schedule.h"

#include <gmock/gmock.h>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ScheduledSnapshotTest : public SnapshotTest {
 protected:
  static constexpr Duration kInterval = 10min;
  static constexpr ByteRange kUnit{0, kUnitSize};

  void StartWithVolumes(int volume_count) {
    std::vector<VolumeSpecification> volumes;
    for (int index = 1; index <= volume_count; ++index) {
      volumes.push_back({.name = fmt::format("v{}", index), .size = kMiB});
    }
    StartCluster(MakeSmallConfig(kGiB), volumes);
  }
  void SetSchedule(uint32_t keep_count) {
    schedule_.keep_count = keep_count;
    ASSERT_TRUE(Await(GetLeader().SetSnapshotSchedule(schedule_)));
  }
  std::vector<std::string> ListNames(VolumeId volume = kVolume) {
    std::vector<std::string> names;
    for (const Snapshot& snapshot : GetLeader().cluster().volumes().at(volume).record().snapshots) {
      names.push_back(snapshot.name);
    }
    return names;
  }
  WallTime GetSlot(VolumeId volume = kVolume) {
    return GetLastSlot(schedule_, volume, world_.clock().GetWallTime());
  }
  // Returns the name of that slot.
  std::string SleepPastNextSlot(Duration delay = 30s) {
    Await(Sleep(GetSlot() + kInterval + delay - world_.clock().GetWallTime()));
    return MakeScheduledName(schedule_, GetSlot());
  }
  void ReplaceLeader() {
    GetLeader();
    const uint32_t index =
        cluster_->FindLeaderProcess() == cluster_->FindControllerProcess(0) ? 0 : 1;
    cluster_->KillController(index);
    cluster_->StartController(index);
  }

  SnapshotSchedule schedule_{
      .name = "often", .interval = kInterval, .spread = kInterval, .volume_patterns = {"v*"}};
};

TEST_F(ScheduledSnapshotTest, KeepsTheNewestSnapshotsAndThoseOfTheUser) {
  StartWithVolumes(1);
  ASSERT_TRUE(CreateSnapshot("v1@often-20200101T000000Z"));
  SetSchedule(2);
  std::vector<std::string> names;
  for (const char value : {'a', 'b', 'c', 'd'}) {
    ASSERT_TRUE(Fill("v1", kUnit, value));
    names.push_back(SleepPastNextSlot());
  }
  EXPECT_THAT(ListNames(), ElementsAre("often-20200101T000000Z", names[2], names[3]));
  EXPECT_TRUE(IsFilled("v1@" + names[2], kUnit, 'c'));

  SetSchedule(0);
  SleepPastNextSlot();
  EXPECT_THAT(ListNames(), ElementsAre("often-20200101T000000Z"));
}

TEST_F(ScheduledSnapshotTest, LeaderChangesDuringTheCutsCauseNoDuplicateAndNoGap) {
  constexpr VolumeId kVolumeCount = 12;
  StartWithVolumes(kVolumeCount);
  schedule_.spread = 0s;
  SetSchedule(30);
  std::vector<std::string> expected_names;
  for (int round = 0; round < 12; ++round) {
    expected_names.push_back(SleepPastNextSlot(0s));
    while (round > 0 && ListNames().size() < expected_names.size()) Await(Sleep(1ms));
    Await(Sleep(round * 3ms));
    ReplaceLeader();
  }
  Await(Sleep(1min));
  for (VolumeId id = 1; id <= kVolumeCount; ++id) EXPECT_EQ(ListNames(id), expected_names);
}

TEST_F(ScheduledSnapshotTest, DeletedSnapshotIsNotTakenAgain) {
  StartWithVolumes(1);
  SetSchedule(2);
  const std::string name = SleepPastNextSlot();
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"v1", name})));
  ReplaceLeader();
  Await(Sleep(kInterval / 2));
  EXPECT_THAT(ListNames(), ElementsAre());
}

TEST_F(ScheduledSnapshotTest, OutageOfSeveralSlotsYieldsOneSnapshot) {
  StartWithVolumes(1);
  SetSchedule(5);
  const std::string first_name = SleepPastNextSlot();
  cluster_->SetMainsPower(false);
  SleepPastNextSlot();
  const std::string last_name = SleepPastNextSlot();
  cluster_->SetMainsPower(true);
  Await(Sleep(kInterval - 1min));
  EXPECT_THAT(ListNames(), ElementsAre(first_name, last_name));
}

TEST_F(ScheduledSnapshotTest, OpenSnapshotOutlastsItsRetentionAndAFailover) {
  StartWithVolumes(1);
  SetSchedule(1);
  const std::string open_name = SleepPastNextSlot();
  auto connection = Open("v1@" + open_name);
  SleepPastNextSlot();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(GetVolume().manager, NodeAction::kRestart)));
  const std::string last_name = SleepPastNextSlot(4min);
  EXPECT_THAT(ListNames(), ElementsAre(open_name, last_name));
  EXPECT_TRUE(Await(connection->Read(kUnit)));

  connection.reset();
  Await(Sleep(4min));
  EXPECT_THAT(ListNames(), ElementsAre(last_name));
}

TEST_F(ScheduledSnapshotTest, FailureIsReportedUntilItsCauseEnds) {
  StartWithVolumes(2);
  for (size_t index = 0; index < kMaxSnapshotCount; ++index) {
    ASSERT_TRUE(CreateSnapshot(fmt::format("v1@{}", index)));
  }
  schedule_.spread = 0s;
  SetSchedule(1);
  const std::string name = SleepPastNextSlot();
  const auto& failures = GetLeader().snapshot_scheduler().failures();
  ASSERT_EQ(failures.size(), 1);
  EXPECT_THAT(failures.at(kVolume).message, HasSubstr("maximum of 64 snapshots"));
  EXPECT_EQ(std::ranges::count(GetLeader().events(), "scheduled_snapshot_failed", &Event::type), 1);
  EXPECT_THAT(ListNames(2), ElementsAre(name));

  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"v1", "0"})));
  Await(Sleep(2min));
  EXPECT_TRUE(failures.empty());
  EXPECT_EQ(ListNames().back(), name);
}

}  // namespace
}  // namespace spindown

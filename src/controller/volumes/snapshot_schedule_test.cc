#include "controller/volumes/snapshot_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace spindown {
namespace {

using std::chrono::days;

constexpr WallTime kMonday{std::chrono::sys_days(std::chrono::year(2027) / 1 / 11)};

SnapshotSchedule MakeDailySchedule() {
  return {.name = "daily",
          .interval = days(1),
          .offset = 2h,
          .keep_count = 2,
          .volume_patterns = {"*"},
          .change_time = kMonday};
}

TEST(SnapshotScheduleTest, VolumesAreDistributedEvenlyOverTheSpread) {
  SnapshotSchedule schedule = MakeDailySchedule();
  schedule.spread = 100min;
  std::array<int, 100> counts_by_minute{};
  for (VolumeId id = 1; id <= 30000; ++id) {
    ++counts_by_minute.at((GetLastSlot(schedule, id, kMonday + 12h) - kMonday - 2h) / 1min);
  }
  EXPECT_GE(std::ranges::min(counts_by_minute), 290);
  EXPECT_LE(std::ranges::max(counts_by_minute), 310);
}

TEST(SnapshotScheduleTest, WeeksStartOnMonday) {
  const SnapshotSchedule schedule{.name = "weekly", .interval = days(7), .offset = days(5)};
  EXPECT_EQ(MakeScheduledName(schedule, GetLastSlot(schedule, 1, kMonday)),
            "weekly-20270109T000000Z");
}

TEST(SnapshotScheduleTest, FirstSlotFollowsTheScheduleAndTheVolume) {
  const SnapshotSchedule schedule = MakeDailySchedule();
  EXPECT_EQ(GetDueTime(schedule, {.id = 1}, kMonday), kMonday + 2h);
  EXPECT_EQ(GetDueTime(schedule, {.id = 1, .creation_time = kMonday + 3h}, kMonday + 3h),
            kMonday + 26h);
}

TEST(SnapshotScheduleTest, OnlyAClockErrorAboveTheIntervalMakesASnapshotDue) {
  const VolumeRecord volume{.id = 1, .schedule_positions = {{"daily", kMonday + 2h}}};
  EXPECT_EQ(GetDueTime(MakeDailySchedule(), volume, kMonday + 1h), kMonday + 26h);
  EXPECT_EQ(GetDueTime(MakeDailySchedule(), volume, kMonday - days(9)), kMonday - days(9));
}

TEST(SnapshotScheduleTest, LostAndForeignSnapshotsDoNotCountTowardsTheRetention) {
  VolumeObservation observation;
  observation.record.GetMutable().snapshots = {
      {.name = "daily-manual", .version = {1}},
      {.name = "a", .version = {2}, .schedule_name = "daily"},
      {.name = "b", .version = {3}, .schedule_name = "daily"},
      {.name = "c", .version = {4}, .schedule_name = "hourly"},
      {.name = "d", .version = {5}, .schedule_name = "daily"},
      {.name = "e", .version = {6}, .schedule_name = "daily"}};
  observation.state.lost_snapshots = {{5}};
  EXPECT_EQ(ListExpiredSnapshots(MakeDailySchedule(), {.observation = observation}),
            std::vector{observation.record->snapshots[1]});
}

TEST(SnapshotScheduleTest, ExclusionOverridesSelection) {
  const SnapshotSchedule schedule{.volume_patterns = {"db-*", "web?"},
                                  .excluded_patterns = {"*-test"}};
  EXPECT_TRUE(IsVolumeSelected(schedule, {.name = "db-1"}));
  EXPECT_TRUE(IsVolumeSelected(schedule, {.name = "web1"}));
  EXPECT_FALSE(IsVolumeSelected(schedule, {.name = "web12"}));
  EXPECT_FALSE(IsVolumeSelected(schedule, {.name = "db-test"}));
}

}  // namespace
}  // namespace spindown

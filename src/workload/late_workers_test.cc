#include "workload/late_workers.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "workload/office_week.h"

namespace spindown {
namespace {

TEST(LateWorkersTest, UnlabelledVolumesKeepTheirOfficeHoursJobsAndBursts) {
  const SyntheticModel office = MakeOfficeWeekModel({.node_count = 24});
  const SyntheticModel model = MakeLateWorkersModel({.node_count = 24});
  ASSERT_EQ(model.volumes.size(), office.volumes.size());
  for (uint32_t index = 0; index < model.volumes.size(); ++index) {
    EXPECT_EQ(model.volumes[index].volume_class, VolumeClass::kStandard);
    for (Duration time = 30s; time < 24h; time += 5min) {
      const VolumeActivity expected = office.get_activity(index, time);
      const VolumeActivity activity = model.get_activity(index, time);
      ASSERT_EQ(activity.sequential_read_rate, expected.sequential_read_rate);
      ASSERT_EQ(activity.sequential_write_rate, expected.sequential_write_rate);
      ASSERT_EQ(activity.burst_rate, expected.burst_rate);
      if (time < 9h || time > 17h) continue;
      ASSERT_EQ(activity.read_rate, expected.read_rate);
      ASSERT_EQ(activity.write_rate, expected.write_rate);
    }
  }
}

TEST(LateWorkersTest, WeekendPeriodsHaveTheReferenceFrequencyLengthAndRate) {
  const SyntheticOptions options{.node_count = 300};
  const std::vector<OfficeVolume> volumes = DrawOfficeVolumes(options);
  const SyntheticModel model = MakeLateWorkersModel(options);
  std::vector<int> period_counts;
  std::vector<int> period_minutes;
  for (uint32_t index = 0; index < volumes.size(); ++index) {
    if (volumes[index].is_archive()) continue;
    int& period_count = period_counts.emplace_back();
    std::optional<int> minute_count;  // Unset until the first idle minute.
    for (Duration time = 122h + 30s; time < 162h; time += 1min) {
      const VolumeActivity activity = model.get_activity(index, time);
      if (activity.read_rate > 0) {
        ASSERT_NEAR((activity.read_rate + activity.write_rate) / volumes[index].daytime_rate, 0.3,
                    1e-9);
        if (minute_count) ++*minute_count;
      } else if (const int length = std::exchange(minute_count, 0).value_or(0); length > 0) {
        period_minutes.push_back(length);
        ++period_count;
      }
    }
  }
  // Of the 5 periods in 40 hours, about 0.7 overlap an earlier one and merge with it.
  EXPECT_NEAR(static_cast<double>(period_minutes.size()) / period_counts.size(), 4.3, 0.4);
  std::ranges::sort(period_minutes);
  EXPECT_EQ(period_minutes.front(), 5);
  EXPECT_NEAR(period_minutes[period_minutes.size() / 2], 29, 2);
  // With one rate for all volumes, this percentile would be 9.
  std::ranges::sort(period_counts);
  EXPECT_NEAR(period_counts[period_counts.size() * 95 / 100], 14, 2);
}

}  // namespace
}  // namespace spindown

#include "policy/forecast/weekly_schedule.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

class WeeklyScheduleTest : public testing::Test {
 protected:
  // The volume has 10 reads a second from 08:00 to 18:00 on the first five days of each week.
  void RunUntil(int day, Duration time_of_day) {
    for (; time_ < day * 24h + time_of_day; time_ += 1min) {
      const bool is_busy = (time_ / 24h) % 7 < 5 && time_ % 24h >= 8h &&
                           time_ % 24h < (time_ / 24h == late_day_ ? 22h : 18h);
      schedule_.Observe(WallTime(time_), is_busy, is_busy ? 600 : 0);
    }
  }

  WeeklySchedule schedule_;
  Duration time_{};
  int late_day_ = -1;  // On this day the reads continue until 22:00.
};

TEST_F(WeeklyScheduleTest, ForecastStartsBeforeTheBusyPeriod) {
  RunUntil(0, 20h);
  EXPECT_FALSE(schedule_.is_time_known());
  RunUntil(1, 7h);
  EXPECT_TRUE(schedule_.is_time_known());
  EXPECT_FALSE(schedule_.GetForecast());
  RunUntil(1, 7h + 59min + 30s);
  EXPECT_NEAR(schedule_.GetForecast().value(), 10, 0.5);
}

TEST_F(WeeklyScheduleTest, OneLateEveningIsNotForecastOnTheNextDay) {
  late_day_ = 1;
  RunUntil(2, 18h + 20min);
  EXPECT_FALSE(schedule_.GetForecast());
}

TEST_F(WeeklyScheduleTest, DayOffSuspendsForecastAndIsRememberedNextWeek) {
  RunUntil(5, 8h);
  EXPECT_TRUE(schedule_.GetForecast());
  RunUntil(5, 9h);
  EXPECT_FALSE(schedule_.GetForecast());
  RunUntil(7, 7h + 59min + 30s);
  EXPECT_TRUE(schedule_.GetForecast());
  RunUntil(12, 8h);
  EXPECT_FALSE(schedule_.GetForecast());
}

}  // namespace
}  // namespace spindown

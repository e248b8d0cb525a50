#include "manager/state/reclaim_meter.h"

#include <gtest/gtest.h>

namespace spindown::manager {
namespace {

TEST(ReclaimMeterTest, SpinUpAndIdleTimeDoNotLowerTheRate) {
  ReclaimMeter meter;
  TimePoint now;
  meter.SetActive(true, now);
  meter.AddCost(1, now += 10s);
  EXPECT_FALSE(meter.GetRate());
  for (int count = 0; count < 100; ++count) meter.AddCost(1, now += 100ms);
  meter.SetActive(false, now);
  meter.SetActive(true, now += 1h);
  EXPECT_NEAR(meter.GetRate().value_or(0), 10, 0.2);
}

TEST(ReclaimMeterTest, RateFallsWhileReclaimIsBlocked) {
  ReclaimMeter meter;
  TimePoint now;
  meter.SetActive(true, now);
  for (int count = 0; count < 100; ++count) meter.AddCost(1, now += 100ms);
  meter.SetActive(true, now += 2min);
  EXPECT_LT(meter.GetRate().value_or(10), 0.1);
}

}  // namespace
}  // namespace spindown::manager

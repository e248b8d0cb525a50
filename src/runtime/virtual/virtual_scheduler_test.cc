#include "runtime/virtual/virtual_scheduler.h"

#include <gmock/gmock.h>

#include <vector>

#include "runtime/scaled_clock.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

using testing::ElementsAre;

class VirtualSchedulerTest : public testing::Test {
 protected:
  Task<> RecordAt(Clock& clock, Duration time, int value) {
    co_await clock.SleepUntil(TimePoint(time));
    values_.push_back(value);
  }
  static Task<> Sleep(Clock& clock, Duration duration) { co_await clock.SleepFor(duration); }

  VirtualWorld world_;
  VirtualProcess process_{world_, "process:1"};
  std::vector<int> values_;
  TaskScope scope_;
};

TEST_F(VirtualSchedulerTest, EqualDeadlinesFireInArmingOrderAcrossTiers) {
  for (int value = 0; const Duration delay : {1000ms, 10ms, 0ms}) {
    world_.RunFor(TimePoint(2s - delay - 1us) - world_.clock().GetTime());
    scope_.Spawn(RecordAt(world_.clock(), 2s, value++));
  }
  world_.RunFor(1s);
  EXPECT_THAT(values_, ElementsAre(0, 1, 2));
}

TEST_F(VirtualSchedulerTest, PauseDelaysOnlyTheTimersOfItsProcess) {
  TaskScope cancelled_scope;
  scope_.Spawn(RecordAt(process_.clock(), 2s, 2));
  scope_.Spawn(RecordAt(process_.clock(), 1s, 1));
  cancelled_scope.Spawn(RecordAt(process_.clock(), 1s, -1));
  scope_.Spawn(RecordAt(world_.clock(), 3s, 3));
  process_.Pause();
  world_.RunFor(5s);
  cancelled_scope.CancelAll();
  process_.Resume();
  world_.RunFor(0s);
  EXPECT_THAT(values_, ElementsAre(3, 1, 2));
}

TEST_F(VirtualSchedulerTest, WallTimeJumpAffectsNeitherMonotonicTimeNorOtherClocks) {
  process_.clock().JumpWallTime(-1h);
  EXPECT_EQ(process_.clock().GetWallTime(), kVirtualCalendarOrigin - 1h);
  EXPECT_EQ(world_.clock().GetWallTime(), kVirtualCalendarOrigin);
  EXPECT_EQ(process_.clock().GetTime(), TimePoint());
}

TEST_F(VirtualSchedulerTest, ScaledClockNeverWakesBeforeItsDeadline) {
  ScaledClock clock(world_.clock(), 3);
  world_.RunToCompletion(Sleep(clock, 1s));
  EXPECT_GE(clock.GetTime(), TimePoint(1s));
  EXPECT_EQ(world_.clock().GetTime(), TimePoint(333'333'334ns));
}

}  // namespace
}  // namespace spindown

#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <map>

#include "base/random.h"

namespace spindown {
namespace {

class InertTimer final : public Timer {
  void Fire() override {}
};

TEST(TimerQueueTest, RandomOperationsKeepDeadlineOrderAndInsertionOrder) {
  Random random(1);
  std::array<InertTimer, 100> timers;
  TimerQueue queue;
  std::multimap<TimePoint, Timer*> expected;
  for (int step = 0; step < 20'000; ++step) {
    Timer& timer = timers[random.DrawBelow(timers.size())];
    if (!timer.is_armed()) {
      const TimePoint deadline(Duration(random.DrawBelow(10)));
      queue.Push(timer, deadline);
      expected.emplace(deadline, &timer);
    } else if (random.DrawBernoulli(0.5)) {
      queue.Remove(timer);
      std::erase_if(expected, [&](const auto& entry) { return entry.second == &timer; });
    } else {
      ASSERT_EQ(queue.GetNextDeadline(), expected.begin()->first);
      ASSERT_EQ(&queue.Pop(), expected.begin()->second);
      expected.erase(expected.begin());
    }
  }
}

}  // namespace
}  // namespace spindown

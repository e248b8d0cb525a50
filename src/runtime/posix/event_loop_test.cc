#include "runtime/posix/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>

#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/signal_set.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

Task<> RecordDelay(Clock& clock, TimePoint start, Duration delay, std::vector<Duration>& delays) {
  co_await clock.SleepUntil(start + delay);
  EXPECT_GE(clock.GetTime(), start + delay);
  delays.push_back(delay);
}

Task<> DiscardSignal(SignalSet& signals) { co_await signals.WaitForSignal(); }

TEST(EventLoopTest, EarlierTimerPreemptsScheduledWakeup) {
  EventLoop loop;
  std::vector<Duration> delays;
  TaskScope scope;
  scope.Spawn(RecordDelay(loop.clock(), loop.clock().GetTime(), 1h, delays));
  RunLoopFor(loop, 1ms);
  const TimePoint start = loop.clock().GetTime();
  for (const Duration delay : {3ms, 1ms, 2ms}) {
    scope.Spawn(RecordDelay(loop.clock(), start, delay, delays));
  }
  RunLoopFor(loop, 4ms);
  EXPECT_THAT(delays, testing::ElementsAre(1ms, 2ms, 3ms));
}

TEST(EventLoopTest, CancelledWaitLeavesDescriptorOpen) {
  EventLoop loop;
  const FileDescriptor event(eventfd(0, 0));
  TaskScope scope;
  scope.Spawn(loop.WaitUntilReadable(event.value()));
  RunLoopFor(loop, 1ms);
  EXPECT_FALSE(scope.empty());
  scope.CancelAll();
  ASSERT_EQ(eventfd_write(event.value(), 1), 0);
  loop.Run(loop.WaitUntilReadable(event.value()));
}

TEST(EventLoopTest, CancelledWaitLosesNoSignal) {
  EventLoop loop;
  SignalSet signals(loop, {SIGUSR1, SIGUSR2});
  TaskScope().Spawn(DiscardSignal(signals));
  ASSERT_EQ(raise(SIGUSR2), 0);
  RunLoopFor(loop, 1ms);
  EXPECT_EQ(loop.Run(signals.WaitForSignal()), SIGUSR2);
}

TEST(EventLoopTest, EverySetReceivesASignalAndOutlivesTheOthers) {
  EventLoop loop;
  SignalSet first_signals(loop, {SIGUSR1});
  {
    SignalSet second_signals(loop, {SIGUSR1, SIGUSR2});
    ASSERT_EQ(raise(SIGUSR1), 0);
    EXPECT_EQ(loop.Run(first_signals.WaitForSignal()), SIGUSR1);
    EXPECT_EQ(loop.Run(second_signals.WaitForSignal()), SIGUSR1);
  }
  ASSERT_EQ(raise(SIGUSR1), 0);
  EXPECT_EQ(loop.Run(first_signals.WaitForSignal()), SIGUSR1);
}

}  // namespace
}  // namespace spindown

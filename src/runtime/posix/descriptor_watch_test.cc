#include "runtime/posix/descriptor_watch.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <list>

#include "runtime/task.h"

namespace spindown {
namespace {

struct WatchedEvent {
  explicit WatchedEvent(Poller& poller) : watch(poller, event.value()) {}

  Task<> WaitUntilReadable() { co_await watch.WaitUntilReadable(); }
  void StartWait() { waits.Spawn(WaitUntilReadable()); }
  void MakeReadable() const { ASSERT_EQ(eventfd_write(event.value(), 1), 0); }

  FileDescriptor event{eventfd(0, 0)};
  DescriptorWatch watch;
  TaskScope waits;
};

bool RunIteration(Poller& poller) {
  const bool has_event = poller.PollEvents();
  RunReadyCoroutines();
  return has_event;
}

TEST(DescriptorWatchTest, UnreadInputCompletesTheNextWaitButDoesNotSpinTheLoop) {
  Poller poller;
  WatchedEvent watched(poller);
  watched.StartWait();
  EXPECT_FALSE(RunIteration(poller));
  watched.MakeReadable();
  RunIteration(poller);
  EXPECT_TRUE(watched.waits.empty());
  RunIteration(poller);
  EXPECT_FALSE(RunIteration(poller));

  watched.StartWait();
  RunIteration(poller);
  EXPECT_TRUE(watched.waits.empty());
}

TEST(DescriptorWatchTest, OnePollReportsEveryReadyDescriptor) {
  Poller poller;
  std::list<WatchedEvent> events;
  for (int count = 0; count < 500; ++count) {
    events.emplace_back(poller).StartWait();
    events.back().MakeReadable();
  }
  RunIteration(poller);
  for (const WatchedEvent& watched : events) EXPECT_TRUE(watched.waits.empty());
}

TEST(DescriptorWatchTest, StopCompletesTheWaitAndEndsTheEvents) {
  Poller poller;
  WatchedEvent watched(poller);
  watched.StartWait();
  watched.watch.Stop();
  watched.MakeReadable();
  EXPECT_FALSE(RunIteration(poller));
  EXPECT_TRUE(watched.waits.empty());
}

}  // namespace
}  // namespace spindown

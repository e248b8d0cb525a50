#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using EventLogTest = ControllerFixture;

TEST_F(EventLogTest, WrappedRingIsRestoredInOrder) {
  const VolumeId volume = CreateVolume();
  for (uint64_t index = 0; index < EventLog::kMaxEventCount + 200; ++index) {
    ASSERT_TRUE(Await(GetLeader().UpdateVolume(volume, {})));
  }
  EXPECT_EQ(GetLeader().events().size(), EventLog::kMaxEventCount);
  const uint64_t last_sequence = GetLeader().events().back().sequence;
  world.RunFor(5s);
  ReplaceLeader();

  const std::deque<Event>& events = GetLeader().events();
  EXPECT_EQ(metadata.List("events/").size(), EventLog::kPageCount);
  EXPECT_GT(events.size(), EventLog::kMaxEventCount - EventLog::kPageEventCount);
  EXPECT_EQ(events.back().sequence, last_sequence + 1);
  EXPECT_EQ(events.back().sequence - events.front().sequence + 1, events.size());
}

}  // namespace
}  // namespace spindown

#include "logger/group_pacer.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

// 1,000 bytes take 1 ms, and the margin is 1 ms.
constexpr AccessCosts kAccess{.rotation_time = 8ms, .transfer_bytes_per_second = 1e6};

class GroupPacerTest : public testing::Test {
 protected:
  // The head passes the end of the log at `start_time_`, and a group follows 2 ms later.
  GroupPacerTest() {
    pacer_.RecordSubmission(0, start_time_ - 5ms);
    pacer_.RecordCompletion(start_time_);
    pacer_.RecordSubmission(0, start_time_ + 2ms);
  }
  Duration GetSealDelay(Duration queue_delay) const {
    return pacer_.GetSealTime(start_time_ + queue_delay) - start_time_;
  }

  GroupPacer pacer_{kAccess};
  TimePoint start_time_ = TimePoint() + 1h + 5ms;
};

TEST_F(GroupPacerTest, IdleLogNeverWaits) {
  pacer_.RecordCompletion(start_time_ + 8ms);
  EXPECT_EQ(GetSealDelay(9ms), 9ms);
}

TEST_F(GroupPacerTest, SecondGroupIsSealedJustBeforeTheHeadArrives) {
  EXPECT_EQ(GetSealDelay(3ms), 7ms);
  EXPECT_EQ(GetSealDelay(7200us), 7ms);
  EXPECT_EQ(GetSealDelay(7800us), 15ms);
}

TEST_F(GroupPacerTest, LastSlotIsKeptForTheNextPass) {
  pacer_.RecordSubmission(100, start_time_ + 7ms);
  EXPECT_EQ(GetSealDelay(7100us), 15050us);
  pacer_.RecordSubmission(100, start_time_ + 15050us);
  EXPECT_EQ(pacer_.GetSealTime(start_time_ + 16ms), TimePoint::max());
}

TEST_F(GroupPacerTest, SuccessorOfALargeGroupIsInTimeForADiskOfTwiceTheConfiguredRate) {
  pacer_.RecordSubmission(20'000, start_time_ + 7ms);
  EXPECT_EQ(GetSealDelay(7100us), 8ms + 10ms - 1ms);
}

TEST_F(GroupPacerTest, CompletionThatIsObservedLateBarelyMovesThePrediction) {
  pacer_.RecordCompletion(start_time_ + 8ms + 1600us);
  pacer_.RecordSubmission(0, start_time_ + 10ms);
  EXPECT_EQ(GetSealDelay(11ms), 15200us);
}

TEST_F(GroupPacerTest, EarlyCompletionReplacesThePrediction) {
  pacer_.RecordCompletion(start_time_ + 6ms);
  pacer_.RecordSubmission(0, start_time_ + 7ms);
  EXPECT_EQ(GetSealDelay(8ms), 13ms);
}

}  // namespace
}  // namespace spindown

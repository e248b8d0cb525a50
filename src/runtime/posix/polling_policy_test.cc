#include "runtime/posix/polling_policy.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

namespace spindown {
namespace {

class PollingPolicyTest : public testing::Test {
 protected:
  // Repeats `waits` for a minute, and returns the share of that time that is spent polling.
  double MeasurePollingShare(const std::vector<Duration>& waits) {
    Duration polling_time{};
    for (const TimePoint end_time = now + 1min; now < end_time;) {
      for (const Duration wait : waits) {
        if (caller_advice) policy.RecordIncomingCall(*caller_advice);
        policy.BeginOutgoingCall();
        if (policy.BeginWait(now)) {
          polling_time += std::min(wait, PollingPolicy::kPollTimeout);
          if (wait > PollingPolicy::kPollTimeout) policy.RecordPollTimeout(now);
        }
        policy.EndOutgoingCall(call_duration.value_or(wait));
        now += wait;
      }
    }
    return polling_time / 1.0min;
  }

  PollingPolicy policy;
  TimePoint now;
  std::optional<PollingAdvice> caller_advice;
  std::optional<Duration> call_duration;  // By default, that of its wait.
};

TEST_F(PollingPolicyTest, LowEventRateNeverPolls) {
  EXPECT_EQ(MeasurePollingShare({10us, 10us, 10us, 5ms}), 0);
}

TEST_F(PollingPolicyTest, TimeoutsSuspendPollingUntilWaitsAreShort) {
  EXPECT_LT(MeasurePollingShare({50us, 50us, 50us, 1200us}), 0.03);
  EXPECT_GT(MeasurePollingShare({50us, 200us}), 0.95);
}

TEST_F(PollingPolicyTest, CallsThatWaitForRotatingDisksNeverPoll) {
  call_duration = 4ms;
  EXPECT_EQ(MeasurePollingShare({100us, 700us}), 0);
  EXPECT_EQ(policy.advice(), PollingAdvice::kNone);
}

TEST_F(PollingPolicyTest, ShortCallsPollOnlyIfTheyLimitTheRate) {
  call_duration = 50us;
  EXPECT_EQ(MeasurePollingShare({500us}), 0);
  EXPECT_GT(MeasurePollingShare({120us}), 0.95);
}

TEST_F(PollingPolicyTest, OneLongCallDoesNotEndPolling) {
  ASSERT_GT(MeasurePollingShare({100us}), 0.95);
  policy.BeginOutgoingCall();
  policy.EndOutgoingCall(10s);
  policy.BeginWait(now + 20ms);
  EXPECT_EQ(policy.advice(), PollingAdvice::kWholePath);
}

TEST_F(PollingPolicyTest, ServerFollowsTheAdviceOfItsCallers) {
  caller_advice = PollingAdvice::kNone;
  EXPECT_EQ(MeasurePollingShare({20us}), 0);
  caller_advice = PollingAdvice::kWholePath;
  EXPECT_GT(MeasurePollingShare({100us}), 0.95);
  EXPECT_EQ(policy.advice(), PollingAdvice::kWholePath);
}

TEST_F(PollingPolicyTest, ReceiverAdvisesOthersOnlyIfItHasManyConcurrentCalls) {
  caller_advice = PollingAdvice::kReceiver;
  EXPECT_GT(MeasurePollingShare({20us}), 0.95);
  EXPECT_EQ(policy.advice(), PollingAdvice::kNone);
  for (int index = 0; index < 32; ++index) policy.BeginOutgoingCall();
  EXPECT_GT(MeasurePollingShare({20us}), 0.95);
  EXPECT_EQ(policy.advice(), PollingAdvice::kReceiver);
}

TEST_F(PollingPolicyTest, ConcurrentCallsPollOnlyAtAHighRate) {
  for (int index = 0; index < 32; ++index) policy.BeginOutgoingCall();
  EXPECT_EQ(MeasurePollingShare({100us}), 0);
  EXPECT_GT(MeasurePollingShare({20us}), 0.95);
  EXPECT_EQ(policy.advice(), PollingAdvice::kReceiver);
  EXPECT_GT(MeasurePollingShare({9us}), 0.95);
  EXPECT_EQ(policy.advice(), PollingAdvice::kWholePath);
}

}  // namespace
}  // namespace spindown

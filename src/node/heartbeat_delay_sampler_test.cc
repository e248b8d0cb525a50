#include "node/heartbeat_delay_sampler.h"

#include <gtest/gtest.h>

#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

class HeartbeatDelaySamplerTest : public testing::Test {
 protected:
  HeartbeatDelaySamplerTest() { tasks_.Spawn(sampler_.RunLoop(1s)); }

  VirtualWorld world_;
  VirtualProcess process_{world_, "n01:1"};
  Duration cpu_time_{};
  HeartbeatDelaySampler sampler_{process_.clock(), [this] { return cpu_time_; }};
  TaskScope tasks_;
};

TEST_F(HeartbeatDelaySamplerTest, SampleIncludesTheLatenessOfTheTimer) {
  sampler_.RecordRoundTrip(1ms);
  process_.Pause();
  world_.RunFor(1030ms);
  process_.Resume();
  world_.RunFor(1ms);
  EXPECT_EQ(sampler_.TakeSample(), 31ms);
  world_.RunFor(1s);
  EXPECT_EQ(sampler_.TakeSample(), std::nullopt);
}

TEST_F(HeartbeatDelaySamplerTest, OnlyAPersistentRoundTripDelayCounts) {
  world_.RunFor(1ms);
  const auto take_sample = [&](Duration round_trip_time) {
    sampler_.RecordRoundTrip(round_trip_time);
    world_.RunFor(1s);
    return sampler_.TakeSample();
  };
  EXPECT_EQ(take_sample(1ms), 1ms);
  for (int count = 0; count < 7; ++count) EXPECT_EQ(take_sample(20ms), 1ms);
  EXPECT_EQ(take_sample(20ms), 20ms);
}

TEST_F(HeartbeatDelaySamplerTest, BusyEventLoopGivesNoSample) {
  sampler_.RecordRoundTrip(40ms);
  cpu_time_ += 600ms;
  world_.RunFor(1001ms);
  EXPECT_EQ(sampler_.TakeSample(), std::nullopt);
  sampler_.RecordRoundTrip(40ms);
  cpu_time_ += 400ms;
  world_.RunFor(1s);
  EXPECT_EQ(sampler_.TakeSample(), 40ms);
}

}  // namespace
}  // namespace spindown

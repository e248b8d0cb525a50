#include "manager/testing/manager_fixture.h"
#include "manager/write/write_throttle.h"

namespace spindown::manager {
namespace {

TEST(WriteThrottleTest, DelayRisesWithTheFillAboveTheThreshold) {
  EXPECT_EQ(ComputeThrottleDelay(0.89, kMiB), 0s);
  Duration previous{};
  for (int percent = 91; percent <= 98; ++percent) {
    const Duration delay = ComputeThrottleDelay(percent / 100.0, 0);
    EXPECT_GT(delay, std::exchange(previous, delay));
  }
}

TEST(WriteThrottleTest, VolumeWithALargeBacklogStopsFirst) {
  EXPECT_LT(GetFullLogThreshold(1, false), GetFullLogThreshold(1, true));
  EXPECT_LT(GetFullLogThreshold(1, true), GetFullLogThreshold(0.01, false));
}

class FairShareTest : public ManagerFixture {
 protected:
  // Sends `count` reads and as many writes at once, and returns the seconds until all succeed.
  double MeasureRequests(int count, uint64_t size) {
    const TimePoint start_time = GetTime();
    std::vector<PendingCall<ReadVolumeResponse>> reads;
    std::vector<PendingCall<WriteVolumeResponse>> writes;
    for (int index = 0; index < count; ++index) {
      reads.push_back(Send(ReadVolumeRequest{.range = {kRunSize, size}}));
      writes.push_back(Send(MakeWrite({0, size}, 'a')));
    }
    for (auto& read : reads) EXPECT_TRUE(world_.RunToCompletion(std::move(read)));
    for (auto& write : writes) EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
    return ToSeconds(GetTime() - start_time);
  }

  void SetLimits(VolumeLimits limits) {
    record_.limits = limits;
    StoreRecord();
    world_.RunFor(1s);
  }
};

TEST_F(FairShareTest, LimitsBoundTheSumOfReadsAndWritesUntilTheyAreRemoved) {
  StartCluster();
  SetLimits({.requests_per_second = 20});
  EXPECT_NEAR(MeasureRequests(50, 4 * kKiB), 5, 0.2);
  SetLimits({.bytes_per_second = kMiB});
  FailOver();
  EXPECT_NEAR(MeasureRequests(32, 64 * kKiB), 4, 0.2);
  SetLimits({});
  EXPECT_LT(MeasureRequests(32, 64 * kKiB), 0.2);
}

TEST_F(FairShareTest, OnlyASustainedQueueOfReadsCountsAsSelfInflicted) {
  record_.is_preallocated = true;
  StartCluster();
  Random random(1);
  const auto read_at_depth = [&](size_t depth, Duration duration) {
    std::deque<PendingCall<ReadVolumeResponse>> reads;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time || !reads.empty();
         reads.pop_front()) {
      while (GetTime() < end_time && reads.size() < depth) {
        reads.push_back(
            Send(ReadVolumeRequest{.range = {random.DrawBelow(2048) * 4 * kKiB, 4 * kKiB}}));
      }
      ASSERT_TRUE(world_.RunToCompletion(std::move(reads.front())));
    }
  };
  read_at_depth(1, 1s);
  read_at_depth(64, 2s);
  EXPECT_GT(GetReport().counters.slow_read_count, 100);
  EXPECT_EQ(GetReport().counters.self_queued_read_count, 0);
  read_at_depth(64, 30s);
  EXPECT_GT(GetReport().counters.self_queued_read_count,
            GetReport().counters.slow_read_count * 2 / 3);
}

}  // namespace
}  // namespace spindown::manager

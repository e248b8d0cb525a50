#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class PacingTest : public ManagerFixture {
 protected:
  void StartWithOneRun(uint64_t size) {
    config_.disk.log_capacity = 4 * kGiB;
    config_.disk.capacity = (2 * size) + config_.disk.log_capacity;
    record_.size = size;
    record_.runs = {{{0, size}, {{1, 0}, {2, 0}}}};
    StartCluster();
    GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kLazy;
  }

  // Returns the number of scattered writes that a client with 16 in flight completes in `duration`.
  int CountWrites(Duration duration) {
    int count = 0;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; ++count) {
      while (writes_.size() < 16) {
        const uint64_t offset = random_.DrawBelow(record_.size / kBlock.length) * kBlock.length;
        writes_.push_back(Send(MakeWrite({offset, kBlock.length}, 'a')));
      }
      EXPECT_TRUE(world_.RunToCompletion(std::move(writes_.front())));
      writes_.pop_front();
    }
    return count;
  }

  Random random_{1};
  std::deque<PendingCall<WriteVolumeResponse>> writes_;
};

TEST_F(PacingTest, WriterOfASlowHomeKeepsASteadyRateBelowTheBound) {
  config_.manager.max_map_entry_count = 8000;
  StartWithOneRun(16 * kGiB);
  SetDiskFault(1, {.access_delay = 100ms});
  CountWrites(10min);
  std::vector<int> counts;
  while (counts.size() < 30) {
    counts.push_back(CountWrites(1min));
    EXPECT_FALSE(GetReport().are_writes_delayed);
  }
  EXPECT_GT(std::ranges::min(counts), std::ranges::max(counts) / 4)
      << testing::PrintToString(counts);
}

TEST_F(PacingTest, BurstBelowThePacingThresholdIsNotSlowedByASlowHome) {
  config_.manager.max_map_entry_count = 20000;
  StartWithOneRun(16 * kGiB);
  SetDiskFault(1, {.access_delay = 100ms});
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  while (GetReport().backlog_fraction < 0.6) CountWrites(100ms);
  EXPECT_EQ(CountProbeHits("manager.write_paced"), 0);
}

}  // namespace
}  // namespace spindown::manager

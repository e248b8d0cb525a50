#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

using ReclaimerTest = ManagerFixture;

TEST_F(ReclaimerTest, LogsAreTruncatedOnlyWhenEveryHomeHasTheData) {
  StartCluster();
  Write(kBlock, 'a');
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  world_.RunFor(2min);
  EXPECT_GT(GetStoredState().runs[0].homes[0].watermark, Version{});
  EXPECT_EQ(GetStoredState().streams[0].start_index, 0);
  EXPECT_EQ(GetReport().home_disks.at(0).pending_bytes, 0);
  EXPECT_EQ(GetReport().offloaded_bytes, kBlock.length);
  ReclaimEverything();
  EXPECT_EQ(GetStoredState().streams[0].start_index, 1);
}

TEST_F(ReclaimerTest, OnlyTheFirstReclaimAfterAWakeUpIsTruncatedAtOnce) {
  StartCluster();
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  for (int count = 0; count < 3; ++count) {
    Write(kBlock, 'a');
    ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
    world_.RunFor(100ms);
    EXPECT_EQ(GetStoredState().streams[0].start_index, 1);
  }
}

TEST_F(ReclaimerTest, RateLimitIsSharedByAllHomes) {
  config_.manager.max_reclaim_mib_per_second = 0.125;
  StartCluster();
  Write({0, kMiB}, 'a');
  Write({kRunSize, kMiB}, 'b');
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  world_.RunFor(30s);
  EXPECT_GT(GetReport().offloaded_bytes, 0);
  world_.RunFor(20s);
  EXPECT_EQ(GetReport().offloaded_bytes, 0);
}

TEST_F(ReclaimerTest, LazyHomeWaitsForTheAgeLimit) {
  StartCluster();
  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  Write(kBlock, 'a');
  world_.RunFor(config_.manager.lazy_reclaim_age - 1min);
  EXPECT_EQ(GetReport().home_disks.at(0).pending_bytes, kBlock.length);
  world_.RunFor(2min);
  EXPECT_EQ(GetReport().home_disks.at(0).pending_bytes, 0);
}

TEST_F(ReclaimerTest, VolumeIdAdvancesOnlyTheFirstLazyPass) {
  config_.manager.lazy_reclaim_age = 1000s;
  record_.id = directive_.volume = 2;
  StartCluster();
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kLazy;
  const TimePoint start_time = GetTime();
  for (const TimePoint pass_time : {start_time + 382s, start_time + 1382s}) {
    Write(kBlock, 'a');
    world_.RunFor(pass_time - 5s - GetTime());
    EXPECT_EQ(GetReport().offloaded_bytes, kBlock.length);
    world_.RunFor(30s);  // Includes a spin-up.
    EXPECT_EQ(GetReport().offloaded_bytes, 0);
  }
}

TEST_F(ReclaimerTest, NeitherHomeIsReclaimedFromALogWhileTheFirstOneSpins) {
  config_.node.cache_size = 8 * kMiB;
  StartCluster();
  GetDisk(1).Wake();
  GetView(1).reclaim_mode = ReclaimMode::kLazy;
  world_.RunFor(11s);
  Write(kBlock, 'a');
  const auto count_log_reads = [&] {
    return CountAccesses(3, IoPriority::kBackground) + CountAccesses(4, IoPriority::kBackground);
  };
  const uint64_t initial_count = count_log_reads();
  const Revision initial_revision = metadata_.revision();
  for (uint64_t index = 0; index < 1500; ++index) Write({index * 5 * kKiB, 4 * kKiB}, 'a');
  EXPECT_LT(GetReport().home_disks.at(0).pending_bytes, 2 * kMiB);
  ReclaimEverything();
  EXPECT_EQ(count_log_reads(), initial_count);
  EXPECT_LE(metadata_.revision() - initial_revision, 3);
  KillNode(1);
  EXPECT_EQ(Read({1499 * 5 * kKiB, 5 * kKiB}), "aaaaaaaa00");
}

TEST_F(ReclaimerTest, WriteDuringAPassStaysPending) {
  StartCluster();
  Write(kBlock, 'a');
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  world_.RunFor(5s);
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kNone;
  Write({512, 1024}, 'b');
  world_.RunFor(1min);
  EXPECT_EQ(GetReport().offloaded_bytes, 1024);
  EXPECT_EQ(GetReport().home_disks.at(0).pending_bytes, 1024);
  FailOver();
  EXPECT_EQ(Read(kBlock), "abbaaaaa");
}

}  // namespace
}  // namespace spindown::manager

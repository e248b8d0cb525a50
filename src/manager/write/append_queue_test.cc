#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class AppendQueueTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kWriteSize = 64 * kKiB;

  // Queues 16 MiB of writes at once, and returns the time until the last is acknowledged.
  Duration SaturateLogs() {
    const TimePoint start_time = GetTime();
    std::vector<PendingCall<WriteVolumeResponse>> writes;
    for (uint64_t offset = 0; offset < record_.size; offset += kWriteSize) {
      writes.push_back(Send(MakeWrite({offset, kWriteSize}, 'a')));
    }
    EXPECT_TRUE(world_.RunToCompletion(std::move(writes.back())));
    return GetTime() - start_time;
  }

  void StartWithLargeLogs() {
    config_.disk.log_capacity = 128 * kMiB;
    config_.manager.hedge_delay = 1s;
    StartCluster();
  }

  // Leaves sector 0 in flight to the paused node 3, and sector 1 durable on the second pair.
  std::array<PendingCall<WriteVolumeResponse>, 2> StripeOverPausedPair() {
    SaturateLogs();
    ReclaimEverything();
    GetProcess(3).Pause();
    auto first_write = Send(MakeWrite({0, kSectorSize}, 'b'));
    world_.RunFor(1ms);
    auto second_write = Send(MakeWrite({kSectorSize, kSectorSize}, 'c'));
    const uint64_t early_count = CountProbeHits("manager.record_durable_early");
    world_.RunFor(100ms);
    EXPECT_EQ(CountProbeHits("manager.record_durable_early"), early_count + 1);
    EXPECT_FALSE(second_write.is_ready());
    return {std::move(first_write), std::move(second_write)};
  }
};

TEST_F(AppendQueueTest, SecondPairRaisesTheThroughputOfASaturatedVolume) {
  StartWithLargeLogs();
  SaturateLogs();
  const Duration two_pair_duration = SaturateLogs();
  directive_.log_pairs.pop_back();
  ReclaimEverything();
  EXPECT_GT(ToSeconds(SaturateLogs()), 1.5 * ToSeconds(two_pair_duration));
}

TEST_F(AppendQueueTest, StripingEndsWithTheSaturation) {
  StartWithLargeLogs();
  const auto write_two_at_a_time = [&] {
    for (int count = 0; count < 512; ++count) {
      const auto first_write = Send(MakeWrite({kWriteSize, kWriteSize}, 'b'));
      Write({0, kWriteSize}, 'b');
    }
    ReclaimEverything();
  };
  SaturateLogs();
  write_two_at_a_time();
  const uint64_t striped_count = CountProbeHits("manager.append_striped");
  write_two_at_a_time();
  EXPECT_EQ(CountProbeHits("manager.append_striped"), striped_count);
}

TEST_F(AppendQueueTest, PacedBulkWriterAlternatesBetweenItsPairs) {
  directive_.is_bulk_writer = true;
  StartWithLargeLogs();
  SaturateLogs();
  const auto count_appends = [&](NodeId node) {
    return CountAccesses(node, IoPriority::kLogAppend);
  };
  for (int round = 0; round < 8; ++round) {
    const std::array previous_counts = {count_appends(3), count_appends(5)};
    Write({0, kWriteSize}, 'b');
    Write({kWriteSize, kWriteSize}, 'b');
    EXPECT_GT(count_appends(3), previous_counts[0]);
    EXPECT_GT(count_appends(5), previous_counts[1]);
  }
}

TEST_F(AppendQueueTest, FewLargeWritesAreHedgedWhileEveryPairIsSlow) {
  constexpr uint64_t kWriteCount = 32;
  config_.disk.log_capacity = 128 * kMiB;
  StartCluster();
  for (const NodeId node : {3, 5}) world_.fabric().SetSendDelay(GetNodeAddress(node), 100ms);
  for (uint64_t index = 0; index < kWriteCount; ++index) Write({0, kMiB}, 'a');
  EXPECT_GT(CountProbeHits("manager.append_hedged"), 0);
  EXPECT_LT(CountProbeHits("manager.append_hedged"), kWriteCount / 3);
}

TEST_F(AppendQueueTest, PassthroughPairIsHedgedOnlyIfItStopsCommitting) {
  config_.disk.profile = "passthrough";
  config_.disk.log_capacity = 128 * kMiB;
  StartCluster();
  // The latency rises to three times the hedge delay, as in a growing queue.
  std::vector<PendingCall<WriteVolumeResponse>> writes;
  for (Duration delay = 0ms; delay < 3 * config_.manager.hedge_delay; delay += 10ms) {
    world_.fabric().SetSendDelay(GetNodeAddress(3), delay);
    writes.push_back(Send(MakeWrite(kBlock, 'a')));
    world_.RunFor(10ms);
  }
  EXPECT_TRUE(world_.RunToCompletion(std::move(writes.back())));
  EXPECT_EQ(CountProbeHits("manager.append_hedged"), 0);

  // New writes avoid the slow pair.
  TimePoint start_time = GetTime();
  Write(kBlock, 'b');
  EXPECT_LT(GetTime() - start_time, 10ms);

  world_.fabric().SetSendDelay(GetNodeAddress(3), 0ms);
  GetProcess(5).Pause();
  start_time = GetTime();
  Write(kBlock, 'c');
  EXPECT_LT(GetTime() - start_time, 2 * config_.manager.hedge_delay);
  EXPECT_EQ(CountProbeHits("manager.append_hedged"), 1);
}

TEST_F(AppendQueueTest, LocalPairIsPreferredOnlyIfNeitherDiskSeeks) {
  manager_node_ = 5;
  StartCluster();
  const auto is_logged_locally = [&](uint8_t partner_bit_width) {
    GetView(5).break_even_bit_width = 0;
    GetView(6).break_even_bit_width = partner_bit_width;
    world_.RunFor(1s);
    const uint64_t access_count = CountAccesses(5, IoPriority::kLogAppend);
    Write(kBlock, 'a');
    return CountAccesses(5, IoPriority::kLogAppend) > access_count;
  };
  EXPECT_FALSE(is_logged_locally(/*partner_bit_width=*/21));
  EXPECT_TRUE(is_logged_locally(/*partner_bit_width=*/0));
}

TEST_F(AppendQueueTest, RecordThatWaitsForItsPredecessorIsNotTruncated) {
  StartWithLargeLogs();
  auto writes = StripeOverPausedPair();
  EXPECT_TRUE(
      Call(AttachVolumeRequest{.connection_number = 7}));  // Stores the start indexes at once.
  EXPECT_TRUE(world_.RunToCompletion(std::move(writes[1])));
  FailOver();
  EXPECT_EQ(Read({0, 3 * kSectorSize}), "bca");
}

TEST_F(AppendQueueTest, WaitingRecordIsLoggedAgainIfItsPairIsDestroyed) {
  StartWithLargeLogs();
  auto writes = StripeOverPausedPair();
  RemoveNode(5);
  RemoveNode(6);
  world_.RunFor(200ms);
  GetProcess(3).Resume();
  EXPECT_TRUE(world_.RunToCompletion(std::move(writes[1])));
  EXPECT_EQ(Read({0, 3 * kSectorSize}), "bca");
}

TEST_F(AppendQueueTest, RecoveryAcceptsAGapBelowAnUnacknowledgedRecord) {
  StartWithLargeLogs();
  const auto writes = StripeOverPausedPair();
  KillManager();
  KillNode(3);
  RemoveNode(4);
  StartNode(3);
  StartManager();
  WaitUntilServing();
  ReclaimEverything();
  EXPECT_EQ(Read({0, 3 * kSectorSize}), "aca");
}

}  // namespace
}  // namespace spindown::manager

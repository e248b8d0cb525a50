#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

// The node's share of the commit rate is so low that a commit can wait for 10 minutes.
class CommitPostponementTest : public ManagerFixture {
 protected:
  explicit CommitPostponementTest(uint64_t log_capacity = 32 * kMiB) {
    config_.disk.capacity = 8 * log_capacity;
    config_.disk.log_capacity = log_capacity;
    config_.manager.commit_spacing = 1min;
    StartCluster();
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kEager;
    Write(kBlock, 'a');
    world_.RunFor(15min);
  }

  // Returns the number of commits during `write_count` writes every 10 s.
  int CountCommits(Duration duration, ByteRange range, int write_count = 1) {
    const std::string key = MakeKey<VolumeState>(kVolume);
    int commit_count = 0;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) {
      const Revision revision = metadata_.Get(key).revision;
      for (int count = 0; count < write_count; ++count) Write(range, 'b');
      world_.RunFor(10s);
      commit_count += metadata_.Get(key).revision != revision ? 1 : 0;
    }
    return commit_count;
  }
};

TEST_F(CommitPostponementTest, SmallWritesCommitOncePerPostponement) {
  EXPECT_THAT(CountCommits(21min, kBlock), testing::AllOf(testing::Ge(2), testing::Le(4)));
  FailOver();
  EXPECT_EQ(Read({0, kSectorSize}), "b");
}

TEST_F(CommitPostponementTest, RecoveryFindsTheRecordsOfAPostponedCommit) {
  EXPECT_EQ(CountCommits(2min, kBlock), 0);
  FailOver();
  EXPECT_EQ(Read({0, kSectorSize}), "b");
}

TEST_F(CommitPostponementTest, CommitRateFollowsTheWrittenBytes) {
  EXPECT_GE(CountCommits(10min, {0, kMiB}), 3);
}

class CommitPostponementWithLargeLogsTest : public CommitPostponementTest {
 protected:
  CommitPostponementWithLargeLogsTest() : CommitPostponementTest(512 * kMiB) {}
};

TEST_F(CommitPostponementWithLargeLogsTest, BusyVolumeCommitsOnlyAtTheSharedTimeOfEachMinute) {
  EXPECT_THAT(CountCommits(5min, {0, kMiB}, 7), testing::AllOf(testing::Ge(4), testing::Le(6)));
}

TEST_F(CommitPostponementTest, CommitAfterAWakeUpWaitsForTheSharedTimeOfEachMinute) {
  std::set<Duration> phases;
  for (int count = 0; count < 3; ++count) {
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kNone;
    world_.RunFor(7s);
    Write(kBlock, 'c');
    const Revision revision = metadata_.revision();
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kEager;
    ASSERT_TRUE(WaitUntil([&] { return metadata_.revision() > revision; }, 90s));
    phases.insert(GetTime().time_since_epoch() % 1min);
  }
  EXPECT_LT(*phases.rbegin() - *phases.begin(), 1s);
}

TEST_F(CommitPostponementTest, DrainOfALogEndsThePostponement) {
  EXPECT_EQ(CountCommits(1min, kBlock), 0);
  for (const NodeId node : {3, 5}) GetView(node).should_drain_log = true;
  EXPECT_TRUE(WaitUntil([&] { return !HasStreamOn(3) && !HasStreamOn(5); }, 30s));
}

TEST_F(CommitPostponementTest, SealOfALostSpareStreamIsStoredAfterTheFailovers) {
  KillNode(5);
  world_.RunFor(2s);
  Write(kBlock, 'c');
  EXPECT_TRUE(HasStreamOn(5));
  EXPECT_TRUE(WaitUntil([&] { return !HasStreamOn(5); }, 8s));
}

TEST_F(CommitPostponementTest, WriteOnALostStreamDoesNotWaitForItsReplacement) {
  KillNode(3);
  const TimePoint start_time = GetTime();
  for (const char value : {'c', 'd', 'e'}) Write(kBlock, value);
  EXPECT_LT(GetTime() - start_time, 500ms);
}

TEST_F(CommitPostponementTest, LostStreamWithRecordsIsRemovedAfterTheFailovers) {
  for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kNone;
  world_.RunFor(1s);
  Write(kBlock, 'c');
  KillNode(3);
  world_.RunFor(2s);
  EXPECT_TRUE(HasStreamOn(3));
  world_.RunFor(6s);
  KillNode(4);
  FailOver();
  EXPECT_EQ(Read({0, kSectorSize}), "c");
}

TEST_F(CommitPostponementTest, ReplacementOfOnePairTakesOneCommit) {
  Write(kBlock, 'b');
  const Revision revision = metadata_.revision();
  GetView(6).should_drain_log = true;
  directive_.log_pairs.back() = {DiskId{5, 0}, DiskId{7, 0}};
  world_.RunFor(8s);
  EXPECT_TRUE(HasStreamOn(7));
  EXPECT_FALSE(HasStreamOn(6));
  EXPECT_EQ(metadata_.revision(), revision + 1);
}

TEST_F(CommitPostponementTest, MoveToOtherPairsWaitsForAPossibleHandover) {
  Write(kBlock, 'b');
  const Revision revision = metadata_.revision();
  directive_.log_pairs = {{DiskId{1, 0}, DiskId{7, 0}}};
  world_.RunFor(1s);
  Write(kBlock, 'c');
  EXPECT_EQ(metadata_.revision(), revision);
  EXPECT_TRUE(WaitUntil([&] { return HasStreamOn(7) && !HasStreamOn(6); }, 7s));
}

TEST_F(CommitPostponementTest, MoveFromASlowDiskDoesNotWait) {
  Write(kBlock, 'b');
  GetView(3).is_slow = true;
  directive_.log_pairs = {{DiskId{1, 0}, DiskId{7, 0}}};
  EXPECT_TRUE(WaitUntil([&] { return HasStreamOn(7); }, 1s));
}

TEST_F(CommitPostponementTest, LossOfTheLastStreamEndsTheDelay) {
  KillNode(5);
  world_.RunFor(1s);
  KillNode(3);
  EXPECT_TRUE(WaitUntil([&] { return !HasStreamOn(3) && !HasStreamOn(5); }, 1s));
}

}  // namespace
}  // namespace spindown::manager

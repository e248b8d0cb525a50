#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class ReloggerTest : public ManagerFixture {
 protected:
  void StartWithLoggedRecords() {
    StartCluster();
    Write(kBlock, 'a');
    Write({512, 512}, 'b');
    Write({1536, 512}, 0);
  }

  // Expects that the first stream is removed, and that its records no longer depend on node 4.
  void ExpectRelogged() {
    ASSERT_TRUE(WaitUntil([&] { return GetStoredState().streams.at(0).id > 1; }));
    KillNode(4);
    FailOver();
    EXPECT_EQ(Read(kBlock), "aba0aaaa");
    EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
  }
};

TEST_F(ReloggerTest, RecordsOfAFailedMemberGetASecondCopy) {
  StartWithLoggedRecords();
  KillNode(3);
  ExpectRelogged();
}

TEST_F(ReloggerTest, DrainedLogKeepsNoStream) {
  StartWithLoggedRecords();
  GetView(3).should_drain_log = true;
  ExpectRelogged();
  EXPECT_FALSE(HasStreamOn(3));
}

TEST_F(ReloggerTest, PlannedDrainLeavesLogSpaceForWrites) {
  config_.disk.log_capacity = 8 * kMiB;
  StartCluster();
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += 64 * kKiB) Write({offset, 64 * kKiB}, 'a');
  GetView(3).should_drain_log = true;
  world_.RunFor(1min);
  EXPECT_GT(CountProbeHits("manager.relogged"), 0);
  EXPECT_TRUE(HasStreamOn(3));
  Write(kBlock, 'b');
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
}

TEST_F(ReloggerTest, ScatteredWritesAreReloggedInOneSweepOfTheLog) {
  constexpr uint64_t kRecordCount = 4096;
  config_.manager.write_buffer_fraction = 0;
  StartCluster();
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    Write({index * 769 % kRecordCount * kBlock.length, kBlock.length}, 'a');
  }
  KillNode(3);
  const TimePoint start_time = GetTime();
  ASSERT_TRUE(WaitUntil([&] { return !HasStreamOn(3); }));
  EXPECT_LT(ToSeconds(GetTime() - start_time), 1);
}

TEST_F(ReloggerTest, CopiesAfterTheLossOfAMemberPauseOnASlowPair) {
  constexpr Duration kAccessDelay = 100ms;
  constexpr int kMaxAccessCount = 20;
  StartCluster();
  for (uint64_t offset = 0; offset < kRunSize; offset += 64 * kKiB) Write({offset, 64 * kKiB}, 'a');
  for (const NodeId node : {5, 6}) SetDiskFault(node, {.access_delay = kAccessDelay});
  KillNode(3);
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.relogged") > 0; }));
  const uint64_t initial_count = CountAccesses(5, IoPriority::kLogAppend);
  world_.RunFor(kMaxAccessCount * kAccessDelay);
  EXPECT_LT(CountAccesses(5, IoPriority::kLogAppend) - initial_count, kMaxAccessCount / 2);
  EXPECT_TRUE(WaitUntil([&] { return !HasStreamOn(3); }));
}

TEST_F(ReloggerTest, UrgentDrainIsNotPaced) {
  StartCluster();
  for (uint64_t offset = 0; offset < 2 * kRunSize; offset += kMiB) Write({offset, kMiB}, 'a');
  GetView(3).should_drain_log = true;
  GetView(3).is_drain_urgent = true;
  EXPECT_TRUE(WaitUntil([&] { return !HasStreamOn(3); }, 2s));
}

TEST_F(ReloggerTest, MemberThatRestartsEmptyIsDetectedWithoutARead) {
  StartWithLoggedRecords();
  KillNode(3, NodePowerState::kOn);
  GetStorage(3).EraseAllFiles();
  StartNode(3);
  ExpectRelogged();
}

TEST_F(ReloggerTest, MemberThatRestartsIntactIsOnlySealed) {
  StartWithLoggedRecords();
  KillNode(3, NodePowerState::kOn);
  StartNode(3);
  world_.RunFor(1min);
  EXPECT_EQ(GetStoredState().streams.at(0).end_index, 3);
  EXPECT_EQ(CountProbeHits("manager.stream_member_verified"), 1);
  EXPECT_EQ(CountProbeHits("manager.relogged"), 0);
}

TEST_F(ReloggerTest, CorruptRecordIsCopiedFromThePartner) {
  StartWithLoggedRecords();
  CorruptSector(3, 'b');
  EXPECT_EQ(Read(kBlock), "aba0aaaa");
  ExpectRelogged();
}

TEST_F(ReloggerTest, RecordCorruptOnBothMembersFailsInsteadOfExposingAnOlderVersion) {
  StartWithLoggedRecords();
  CorruptSector(3, 'b');
  CorruptSector(4, 'b');
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kBlock}), ErrorCode::kIoError));
  ASSERT_TRUE(WaitUntil([&] { return GetStoredState().streams.at(0).id > 1; }));
  FailOver();
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = {512, 512}}), ErrorCode::kIoError));
  EXPECT_EQ(Read({1024, 1536}), "a0a");
}

TEST_F(ReloggerTest, CompactionLetsLogsWrapWhileTheHomesSleep) {
  config_.disk.log_capacity = 2 * kMiB;
  directive_.log_pairs.pop_back();
  StartWithLoggedRecords();
  for (int count = 0; count < 400; ++count) {
    Write({kMiB, 16 * kKiB}, 'c');
    world_.RunFor(100ms);
  }
  FailOver();
  EXPECT_EQ(Read(kBlock), "aba0aaaa");
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
}

}  // namespace
}  // namespace spindown::manager

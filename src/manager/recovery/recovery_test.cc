#include <ctime>

#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"
#include "rpc/log_messages.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecoveryTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kRecordCount = 64;
  static constexpr uint64_t kRecordSize = 2 * kKiB;
  static constexpr ByteRange kDamagedRecord{31 * kRecordSize, kRecordSize};

  // The write reaches only the log of node 3, and so does not commit.
  void SendWriteToOneMember(char value) {
    for (const NodeId node : {4, 5, 6}) {
      world_.fabric().Partition(GetManagerAddress(1), GetNodeAddress(node));
    }
    Send(MakeWrite(kBlock, value));
    world_.RunFor(50ms);
  }
  // Leaves the volume without a manager.
  void StoreTailInFullLogs() {
    StartClusterWithSmallLogs();
    KillManager();
    for (const NodeId node : {4, 5, 6, 7}) KillNode(node);
    AppendTailAndFillLogs(/*first_index=*/0);
  }
  void StartClusterWithSmallLogs() {
    config_.disk.log_capacity = 256 * kKiB;
    directive_.log_pairs.pop_back();
    StartCluster();
  }
  void AppendTailAndFillLogs(uint64_t first_index) {
    constexpr VolumeId kOtherVolume = kVolume + 1;
    VirtualProcess client(world_, "client:1");
    const auto append = [&](NodeId node, VolumeId volume, uint64_t index) {
      const LogRecord record{Version::Make(1, index + 1),
                             {(index - first_index) * kRecordSize, kRecordSize},
                             Payload::FromBytes(std::string(kRecordSize, 'a'))};
      const AppendLogRequest request{
          .header = {.volume = volume, .epoch = 1, .boot_id = 1, .node = node},
          .stream = 1,
          .first_index = index,
          .append_class = AppendClass::kRelocation,
          .records = {record}};
      Network& network = client.network();
      return world_
          .RunToCompletion(
              CallPeer(network, network.ResolvePeer(GetNodeAddress(node)), request, 1min))
          .has_value();
    };
    for (uint64_t index = first_index; index < kRecordCount; ++index) {
      ASSERT_TRUE(append(3, kVolume, index));
    }
    ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<EpochRecord>(kOtherVolume),
                                            EncodeRecord(EpochRecord{kOtherVolume, 1})}}}));
    for (const NodeId node : {1, 2, 3}) {
      for (uint64_t index = 0; append(node, kOtherVolume, index);) ++index;
    }
  }
  // Starts a recovery whose reclaim to a replacement needs the whole first checksum unit. The only
  // home has a damaged sector in kDamagedRecord, which a late record of the tail overwrites.
  void StartRecoveryWithDamagedSource() {
    StartClusterWithSmallLogs();
    Write(kDamagedRecord, 'x');
    ReclaimEverything();
    KillManager();
    for (const NodeId node : {4, 5, 6, 7}) KillNode(node);
    ASSERT_NO_FATAL_FAILURE(AppendTailAndFillLogs(/*first_index=*/1));
    CorruptSector(1, 'x');
    RemoveNode(2);
    record_.runs[0].disks[1] = {3, 0};
    StoreRecord();
    StartManager();
    ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("manager.read_without_copy") > 0; }));
    world_.RunFor(10s);
  }
  void StoreLostRange(ByteRange range, bool is_provisional) {
    VolumeState state = GetStoredState();
    state.lost_ranges = {range};
    state.is_loss_provisional = is_provisional;
    ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  }
};

TEST_F(RecoveryTest, RecoveredWritesSurviveReclaimAndWakeNoHomeBefore) {
  StartCluster();
  Write(kBlock, 'a');
  Write({512, 512}, 'b');
  FailOver();
  Write({1024, 512}, 'c');
  Write({kRunSize, 512}, 'd');
  FailOver();
  EXPECT_EQ(Read(kBlock), "abcaaaaa");
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
  EXPECT_EQ(CountProbeHits("manager.recovery_relogged"), 0);
  ReclaimEverything();
  EXPECT_EQ(GetStoredState().streams.size(), directive_.log_pairs.size());
  EXPECT_EQ(Read({kRunSize, 1024}), "d0");
}

TEST_F(RecoveryTest, MemberThatHasNotRestartedSufficesAndItsTailIsRelogged) {
  StartCluster();
  Write(kBlock, 'a');
  KillNode(3);
  FailOver();
  EXPECT_EQ(CountProbeHits("manager.recovery_relogged"), 1);
  KillNode(4);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, RolledBackMemberIsNotTrustedAlone) {
  StartCluster();
  Write(kBlock, 'a');
  const VirtualStorage::Snapshot snapshot = GetStorage(3).TakeSnapshot();
  Write(kBlock, 'b');
  KillManager();
  KillNode(3);
  KillNode(4);
  GetStorage(3).RestoreSnapshot(snapshot);
  StartNode(3);
  StartManager();
  world_.RunFor(1h);
  EXPECT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  EXPECT_THAT(GetReport().needed_nodes, ElementsAre(4));
  EXPECT_THAT(GetReport().blocked_reason, HasSubstr("node remove n04"));
  StartNode(4);
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(RecoveryTest, RemovingTheMissingMemberUnblocksTheRecovery) {
  StartCluster();
  Write(kBlock, 'a');
  KillManager();
  KillNode(3);
  RemoveNode(4);
  StartNode(3);
  StartManager();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, LossOfBothMembersFailsReads) {
  StartCluster();
  Write(kBlock, 'a');
  KillManager();
  RemoveNode(3);
  RemoveNode(4);
  StartManager();
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kBlock}), ErrorCode::kIoError));
}

TEST_F(RecoveryTest, TwoErasedMembersAreNotMistakenForAnUnusedStream) {
  StartCluster();
  Write(kBlock, 'a');
  KillManager();
  for (const NodeId node : {3, 4}) {
    KillNode(node);
    GetStorage(node).EraseAllFiles();
    StartNode(node);
  }
  StartManager();
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kBlock}), ErrorCode::kIoError));
}

TEST_F(RecoveryTest, UncommittedRecordOfALateMemberStaysInvisible) {
  StartCluster();
  Write(kBlock, 'a');
  SendWriteToOneMember('b');
  GetProcess(3).Pause();
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  GetProcess(3).Resume();
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, UncommittedRecordOfAMemberThatIsRemovedAfterItsFetchIsDropped) {
  StartCluster();
  Write(kBlock, 'a');
  SendWriteToOneMember('b');
  KillManager();
  GetDisk(3).ApplyDirective({1s});
  GetProcess(4).Pause();
  world_.RunFor(10s);
  StartManager();
  world_.RunFor(1s);
  ASSERT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  RemoveNode(3);
  KillNode(4);
  StartNode(4);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, InterruptedRecoveriesDoNotAccumulateStreams) {
  StartCluster();
  Write(kBlock, 'a');
  KillNode(3);
  GetProcess(4).Pause();
  for (int count = 0; count < 5; ++count) {
    KillManager();
    StartManager();
    world_.RunFor(1s);
  }
  EXPECT_EQ(GetStoredState().streams.size(), 3);
  GetProcess(4).Resume();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, TailLargerThanAllFreeLogSpaceIsRecovered) {
  ASSERT_NO_FATAL_FAILURE(StoreTailInFullLogs());
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredState().runs[0].homes[0].watermark > Version(); }));
  ASSERT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  KillManager();
  StartManager();
  EXPECT_EQ(Read({0, kRecordCount * kRecordSize}),
            std::string(kRecordCount * kRecordSize / kSectorSize, 'a'));
}

TEST_F(RecoveryTest, ReclaimedRecordDoesNotHideItsTruncatedSuccessor) {
  record_.runs[1].disks = {{1, 0}, {7, 0}};
  StartCluster();
  Write({kRunSize, 512}, 'p');  // Pins the first stream, because node 7 does not reclaim.
  Write(kBlock, 'a');
  std::swap(directive_.log_pairs[0], directive_.log_pairs[1]);
  world_.RunFor(1s);
  Write(kBlock, 'b');
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetStoredState().streams.at(1).start_index == 1; }));
  EXPECT_EQ(GetStoredState().streams[0].start_index, 0);
  FailOver();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(RecoveryTest, CommitsWithUnknownOutcomesLoseNothing) {
  StartCluster();
  metadata_.SetFaults({.unknown_outcome_probability = 0.6});
  for (uint64_t sector = 0; sector < 8; ++sector) {
    Write({sector * kSectorSize, kSectorSize}, static_cast<char>('a' + sector));
    if (sector % 3 == 0) ReclaimEverything();
    FailOver();
  }
  EXPECT_EQ(Read(kBlock), "abcdefgh");
  EXPECT_GT(CountProbeHits("manager.unknown_commit_landed"), 0);
}

TEST_F(RecoveryTest, EpochIsNotStartedTwice) {
  StartCluster();
  directive_.volume = kVolume + 1;
  world_.RunFor(1s);
  directive_.volume = kVolume;
  world_.RunFor(1s);
  EXPECT_EQ(GetReport().phase, ManagerPhase::kStopped);
  EXPECT_TRUE(HasError(Call(MakeWrite(kBlock, 'a')), ErrorCode::kNotManager));
}

TEST_F(RecoveryTest, LongTailIsReadFromASlowDisk) {
  StartCluster();
  std::vector<PendingCall<WriteVolumeResponse>> writes;
  while (writes.size() < 64) {
    writes.push_back(Send(MakeWrite({writes.size() * kBlock.length, kBlock.length}, 'a')));
  }
  ASSERT_TRUE(world_.RunToCompletion(std::move(writes.back())));
  KillNode(3);
  SetDiskFault(4, {.access_delay = 300ms});
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, CostOfATrimIsIndependentOfTheWritesThatSupersedeIt) {
  config_.disk.capacity = kGiB;
  config_.disk.log_capacity = 512 * kMiB;
  StartCluster();
  const auto measure_recovery_cpu_time = [&](ByteRange trimmed_range) {
    for (int count = 0; count < 30000; ++count) Write(trimmed_range, 0);
    for (uint64_t offset = 0; offset < kRunSize; offset += kKiB) Write({offset, kSectorSize}, 'a');
    const std::clock_t start_time = std::clock();
    FailOver();
    return std::clock() - start_time;
  };
  const std::clock_t disjoint_time = measure_recovery_cpu_time({kRunSize, kRunSize});
  // The second recovery has twice as many records.
  EXPECT_LT(measure_recovery_cpu_time({0, kRunSize}), 12 * disjoint_time);
  EXPECT_EQ(Read(kBlock), "a0a0a0a0");
}

TEST_F(RecoveryTest, RecordBeyondTheRestoredSizeIsIgnored) {
  StartCluster();
  Write(kBlock, 'a');
  Write({kRunSize, 512}, 'b');
  KillManager();
  world_.RunFor(1s);
  VolumeState state = GetStoredState();
  state.runs.pop_back();
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  record_.runs.pop_back();
  record_.size = kRunSize;
  StoreRecord();
  StartManager();
  WaitUntilServing();
  ReclaimEverything();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(RecoveryTest, RangeOfAnUnappliedRecordIsNotMarkedAsLost) {
  ASSERT_NO_FATAL_FAILURE(StartRecoveryWithDamagedSource());
  for (const NodeId node : {5, 6}) StartNode(node);
  directive_.log_pairs = {{DiskId{5, 0}, DiskId{6, 0}}};
  EXPECT_EQ(Read(kDamagedRecord), "aaaa");
  EXPECT_EQ(CountProbeHits("manager.range_lost"), 0);
}

TEST_F(RecoveryTest, DamagedRangeOfAnUnappliedRecordDoesNotDeadlockFullLogs) {
  ASSERT_NO_FATAL_FAILURE(StartRecoveryWithDamagedSource());
  ASSERT_TRUE(WaitUntil([&] { return GetReport().phase == ManagerPhase::kServing; }, 10min));
  EXPECT_EQ(Read(kDamagedRecord), "aaaa");
  EXPECT_GT(CountProbeHits("manager.range_lost"), 0);
  EXPECT_TRUE(GetStoredState().lost_ranges.empty());
}

TEST_F(RecoveryTest, RangeOfAnUnappliedRecordIsNotReportedAsLost) {
  ASSERT_NO_FATAL_FAILURE(StoreTailInFullLogs());
  const ByteRange last_record{(kRecordCount - 1) * kRecordSize, kRecordSize};
  StoreLostRange(last_record, /*is_provisional=*/false);
  StartManager();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredState().runs[0].homes[0].watermark > Version(); }));
  ASSERT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  EXPECT_THAT(GetReport().blocked_reason, testing::Not(HasSubstr("lost ranges")));
  KillManager();
  StartManager();
  EXPECT_FALSE(WaitUntil([&] { return GetReport().intact_home_count == 0; }));
  EXPECT_EQ(Read(last_record), "aaaa");
  EXPECT_FALSE(GetStoredState().is_loss_provisional);
}

TEST_F(RecoveryTest, ProvisionalLossBecomesFinalWithoutItsRecord) {
  StartCluster();
  KillManager();
  StoreLostRange(kBlock, /*is_provisional=*/true);
  FailOver();
  EXPECT_EQ(GetReport().intact_home_count, 0);
  EXPECT_FALSE(GetStoredState().is_loss_provisional);
}

TEST_F(RecoveryTest, ErasedMemberIsNoCopyOfTheTail) {
  StartCluster();
  Write(kBlock, 'a');
  KillManager();
  KillNode(3);
  GetStorage(3).EraseAllFiles();
  StartNode(3);
  GetDisk(3).Wake();
  world_.RunFor(20s);
  StartManager();
  ASSERT_TRUE(world_.RunUntil([&] { return CountProbeHits("manager.recovery_relogged") > 0; }));
  const StreamCopies stream = GetReport().stream_copies.at(0);
  ASSERT_EQ(stream.disks[0].node, 3);
  EXPECT_EQ(stream.verified_boot_ids[0], 1);
}

}  // namespace
}  // namespace spindown::manager

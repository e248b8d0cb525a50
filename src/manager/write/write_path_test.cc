#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

using testing::HasSubstr;
using WritePathTest = ManagerFixture;

TEST_F(WritePathTest, WriteToASleepingVolumeWakesNoHome) {
  StartCluster();
  Write(kBlock, 'a');
  Write({1024, 1024}, 'b');
  Write({1536, 1024}, 0);
  EXPECT_EQ(Read(kBlock), "aab00aaa");
  EXPECT_EQ(Read({4 * kMiB, 1024}), "00");
  world_.RunFor(1h);
  EXPECT_EQ(GetDisk(1).BuildReport().spin_up_count + GetDisk(2).BuildReport().spin_up_count, 0);
  EXPECT_EQ(GetReport().offloaded_bytes, 6 * kSectorSize);
  EXPECT_EQ(GetReport().home_disks.at(1).pending_bytes, 6 * kSectorSize);
  EXPECT_GE(GetReport().home_disks.at(1).pending_age, 1h);
}

TEST_F(WritePathTest, LargestWriteIsSplitAtTheRunBoundaryAndTheAppendLimit) {
  config_.disk.log_capacity = 4 * kMiB;
  StartCluster();
  const ByteRange range{kRunSize - (100 * kKiB), kMaxVolumeRequestSize};
  Write(range, 'a');
  ReclaimEverything();
  EXPECT_EQ(Read(range), std::string(range.length / kSectorSize, 'a'));
}

TEST_F(WritePathTest, InvalidRangesAreRejected) {
  StartCluster();
  for (const ByteRange range : {ByteRange{1, 512}, ByteRange{0, 0}, ByteRange{record_.size, 512},
                                ByteRange{UINT64_MAX - 511, 1024}, ByteRange{0, 2 * kMiB}}) {
    EXPECT_TRUE(HasError(Call(MakeWrite(range, 'a')), ErrorCode::kInvalidArgument));
    EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = range}), ErrorCode::kInvalidArgument));
  }
}

TEST_F(WritePathTest, LateDuplicateDoesNotOverwriteItsSuccessor) {
  StartCluster();
  const WriteVolumeRequest first = MakeWrite(kBlock, 'a');
  auto original = Send(first);
  EXPECT_TRUE(Call(first));
  EXPECT_TRUE(world_.RunToCompletion(std::move(original)));
  Write(kBlock, 'b');
  EXPECT_TRUE(Call(first));

  WriteVolumeRequest third = MakeWrite({0, 512}, 'c');
  third.resolved_below = third.write_id;
  EXPECT_TRUE(Call(third));
  EXPECT_TRUE(HasError(Call(first), ErrorCode::kOutOfOrder));
  EXPECT_EQ(Read(kBlock), "cbbbbbbb");
  EXPECT_EQ(GetReport().counters.write_count, 3);
}

TEST_F(WritePathTest, OverlappingWriteIsRefusedUntilEveryLowerIdHasArrived) {
  StartCluster();
  const WriteVolumeRequest first = MakeWrite(kBlock, 'a');
  WriteVolumeRequest second = MakeWrite({0, 1024}, 'b');
  second.resolved_below = first.write_id;
  second.follows_lower_ids = true;
  EXPECT_TRUE(HasError(Call(second), ErrorCode::kOutOfOrder));
  EXPECT_EQ(Read(kBlock), "00000000");

  auto first_call = Send(first);
  EXPECT_TRUE(Call(second));
  EXPECT_TRUE(world_.RunToCompletion(std::move(first_call)));
  EXPECT_EQ(Read(kBlock), "bbaaaaaa");
}

TEST_F(WritePathTest, AttachmentFencesLowerConnectionNumbersAcrossAFailover) {
  StartCluster();
  const AttachVolumeRequest idle{.connection_number = Call(OpenVolumeRequest{})->connection_number};
  const AttachVolumeRequest writer{.connection_number =
                                       Call(OpenVolumeRequest{})->connection_number};
  const AttachVolumeRequest standby{.connection_number =
                                        Call(OpenVolumeRequest{})->connection_number};
  const auto accepted_write = Send(MakeWrite(kBlock, 'a'));
  EXPECT_TRUE(Call(writer));
  EXPECT_TRUE(accepted_write.is_ready());
  FailOver();
  EXPECT_TRUE(HasError(Call(idle), ErrorCode::kDetached));
  EXPECT_TRUE(HasError(Call(MakeWrite(kBlock, 'b')), ErrorCode::kDetached));
  EXPECT_TRUE(Call(writer));
  EXPECT_GT(Call(OpenVolumeRequest{})->connection_number, standby.connection_number);
  EXPECT_TRUE(Call(standby));
}

TEST_F(WritePathTest, AttachmentOfAnUnissuedConnectionNumberIsRefused) {
  StartCluster();
  const uint64_t issued_number = Call(OpenVolumeRequest{})->connection_number;
  for (const uint64_t number : {issued_number + 1, UINT64_MAX}) {
    EXPECT_TRUE(HasError(Call(AttachVolumeRequest{.connection_number = number}),
                         ErrorCode::kInvalidArgument));
  }
  FailOver();
  EXPECT_TRUE(
      Call(AttachVolumeRequest{.connection_number = Call(OpenVolumeRequest{})->connection_number}));
}

TEST_F(WritePathTest, OldConnectionWritesUntilTheAttachmentIsStored) {
  StartCluster();
  metadata_.SetFaults({.is_unavailable = true});
  auto attachment = Send(AttachVolumeRequest{.connection_number = 7});
  Write(kBlock, 'a');
  metadata_.SetFaults({});
  EXPECT_TRUE(world_.RunToCompletion(std::move(attachment)));
  EXPECT_TRUE(HasError(Call(MakeWrite(kBlock, 'b')), ErrorCode::kDetached));
}

TEST_F(WritePathTest, PausedLoggerIsHedgedWithoutTheMetadataStore) {
  StartCluster();
  metadata_.SetFaults({.is_unavailable = true});
  GetProcess(3).Pause();
  Write(kBlock, 'a');
  Write({0, 512}, 'b');
  EXPECT_EQ(CountProbeHits("manager.append_hedged"), 1);
  EXPECT_EQ(Read(kBlock), "baaaaaaa");

  GetProcess(3).Resume();
  metadata_.SetFaults({});
  world_.RunFor(1s);
  FailOver();
  EXPECT_EQ(Read(kBlock), "baaaaaaa");
}

TEST_F(WritePathTest, PairThatIsSpinningUpIsNotHedgedToASleepingPair) {
  StartCluster();
  for (NodeId node = 3; node <= kNodeCount; ++node) GetDisk(node).ApplyDirective({60s});
  world_.RunFor(2min);
  Write(kBlock, 'a');
  for (const NodeId node : {1, 2, 5, 6, 7}) {
    EXPECT_EQ(GetDisk(node).GetState(), DiskState::kStandby);
  }
}

TEST_F(WritePathTest, ManagerChoosesAPairIfEveryDirectedPairHasFailed) {
  StartCluster();
  KillNode(3, NodePowerState::kOn);
  GetProcess(5).Pause();
  Write(kBlock, 'a');
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
}

TEST_F(WritePathTest, ManagerChoosesAnotherPairIfItsOwnChoiceIsFull) {
  config_.disk.log_capacity = kMiB;
  config_.manager.request_timeout = 30s;
  directive_.log_pairs.pop_back();
  StartCluster();
  KillNode(2, NodePowerState::kOff);
  KillNode(3);
  // The data exceeds one pair of logs, and the two pairs of the nodes 4 to 7 hold it.
  for (uint64_t offset = 0; offset < kMiB; offset += 16 * kKiB) {
    ASSERT_TRUE(Call(MakeWrite({offset, 16 * kKiB}, 'a'))) << "offset=" << offset;
  }
  FailOver();
  EXPECT_EQ(Read({0, kMiB}), std::string(kMiB / kSectorSize, 'a'));
}

TEST_F(WritePathTest, FullLogsRefuseWritesAndAcceptThemAgainAfterReclaim) {
  config_.disk.log_capacity = kMiB;
  config_.manager.request_timeout = 30s;
  StartCluster();
  KillNode(2, NodePowerState::kOff);
  ByteRange range{0, 16 * kKiB};
  Result<WriteVolumeResponse> written;
  while ((written = Call(MakeWrite(range, 'a')))) range.offset += range.length;
  EXPECT_TRUE(HasError(written, ErrorCode::kNoSpace));
  EXPECT_GT(range.offset, kMiB);
  EXPECT_THAT(GetReport().needed_nodes, testing::ElementsAre(2));
  EXPECT_EQ(Read({range.offset - 512, 1024}), "a0");

  StartNode(2);
  for (; range.offset < kRunSize; range.offset += range.length) Write(range, 'b');
  EXPECT_EQ(Read({0, kMiB}), std::string(kMiB / kSectorSize, 'a'));
}

TEST_F(WritePathTest, RequestTimeoutIncludesTheAgeOfTheWrite) {
  config_.manager.max_offloaded_size = kMiB;
  StartCluster();
  KillNode(2, NodePowerState::kOff);
  Write({kMiB, kMiB}, 'a');
  const auto new_write = Send(MakeWrite({0, 512}, 'a'));
  WriteVolumeRequest old_write = MakeWrite({512, 512}, 'b');
  old_write.age = config_.manager.request_timeout - 1min;
  const TimePoint start_time = GetTime();
  world_.RunFor(1s);
  EXPECT_TRUE(HasError(Call(old_write), ErrorCode::kNoSpace));
  EXPECT_NEAR(ToSeconds(GetTime() - start_time), 62, 2);
  EXPECT_FALSE(new_write.is_ready());
}

TEST_F(WritePathTest, ExpiredWriteOutlastsABriefLackOfSpace) {
  config_.manager.max_offloaded_size = kMiB;
  StartCluster();
  Write({kMiB, kMiB}, 'a');
  WriteVolumeRequest request = MakeWrite(kBlock, 'b');
  request.age = 2 * config_.manager.request_timeout;
  EXPECT_TRUE(Call(request));
}

TEST_F(WritePathTest, ExpiredWritesOfAnOutageSucceedIfTheLogsHaveSpace) {
  config_.disk.log_capacity = 64 * kMiB;
  StartCluster();
  std::vector<PendingCall<WriteVolumeResponse>> calls;
  for (int index = 0; index < 24; ++index) {
    WriteVolumeRequest request = MakeWrite({0, kMiB}, 'a');
    request.age = 2 * config_.manager.request_timeout;
    calls.push_back(Send(request));
  }
  for (auto& call : calls) EXPECT_TRUE(world_.RunToCompletion(std::move(call)));
}

TEST_F(WritePathTest, OutageOfAllLoggersRefusesNoWrite) {
  config_.manager.request_timeout = 30s;
  StartCluster();
  Write(kBlock, 'a');
  for (NodeId node = 2; node <= kNodeCount; ++node) KillNode(node);
  world_.RunFor(5s);
  auto write = Send(MakeWrite(kBlock, 'b'));
  world_.RunFor(3min);
  EXPECT_FALSE(write.is_ready());
  for (NodeId node = 2; node <= kNodeCount; ++node) StartNode(node);
  EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
}

TEST_F(WritePathTest, OutageOfAllLoggersRefusesNoWriteOfAThrottledVolume) {
  config_.manager.request_timeout = 30s;
  config_.manager.max_offloaded_size = kMiB;
  StartCluster();
  KillNode(2, NodePowerState::kOff);
  Write({kMiB, 960 * kKiB}, 'a');
  for (NodeId node = 3; node <= kNodeCount; ++node) KillNode(node);
  world_.RunFor(5s);
  auto write = Send(MakeWrite(kBlock, 'b'));
  world_.RunFor(3min);
  EXPECT_FALSE(write.is_ready());
  for (NodeId node = 3; node <= kNodeCount; ++node) StartNode(node);
  EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
}

TEST_F(WritePathTest, LongQuiescenceRefusesNoWrite) {
  config_.manager.request_timeout = 30s;
  StartCluster();
  directive_.should_quiesce = true;
  world_.RunFor(1s);
  auto write = Send(MakeWrite(kBlock, 'a'));
  world_.RunFor(3min);
  directive_.should_quiesce = false;
  EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
}

TEST_F(WritePathTest, BacklogBoundForcesReclaimToSleepingHomes) {
  config_.manager.max_map_entry_count = 20;
  StartCluster();
  for (uint64_t index = 0; index < 100; ++index) {
    Write({index * kKiB, 512}, 'a');
    ASSERT_LE(GetReport().backlog_fraction, 1);
  }
  EXPECT_EQ(Read(kBlock), "a0a0a0a0");
}

TEST_F(WritePathTest, PreviousLogPairTakesWritesUntilTheDirectedOneSpins) {
  StartCluster();
  GetView(1).is_kept_spinning = GetView(2).is_kept_spinning = true;
  directive_.log_pairs = {{DiskId{1, 0}, DiskId{2, 0}}};
  world_.RunFor(1s);
  const TimePoint start_time = GetTime();
  Write(kBlock, 'a');
  EXPECT_LT(GetTime() - start_time, 1s);

  for (const NodeId node : {1, 2}) GetDisk(node).Wake();
  world_.RunFor(12s);
  const uint64_t initial_count = CountAccesses(3, IoPriority::kLogAppend);
  Write(kBlock, 'b');
  EXPECT_EQ(CountAccesses(3, IoPriority::kLogAppend), initial_count);
}

TEST_F(WritePathTest, QuiescedVolumeSealsItsStreamsAndDelaysWrites) {
  StartCluster();
  Write(kBlock, 'a');
  directive_.should_quiesce = true;
  world_.RunFor(1s);
  auto delayed_write = Send(MakeWrite(kBlock, 'b'));
  world_.RunFor(1s);
  ASSERT_EQ(GetStoredState().streams.size(), 1);
  EXPECT_EQ(GetStoredState().streams[0].end_index, 1);
  EXPECT_THAT(GetReport().blocked_reason, HasSubstr("shutdown"));
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  directive_.should_quiesce = false;
  EXPECT_TRUE(world_.RunToCompletion(std::move(delayed_write)));
}

TEST_F(WritePathTest, TrimOfUnallocatedExtentsNeedsNoRecord) {
  const ByteRange second_run{kRunSize, kRunSize};
  StartCluster();
  Write(kBlock, 'a');
  const uint64_t append_count = CountAccesses(3, IoPriority::kLogAppend);
  const WriteVolumeRequest trim = MakeWrite(second_run, 0);
  EXPECT_TRUE(Call(trim));
  EXPECT_EQ(CountAccesses(3, IoPriority::kLogAppend), append_count);

  Write({kRunSize, 512}, 'b');
  EXPECT_TRUE(Call(trim));
  EXPECT_EQ(Read({kRunSize, 1024}), "b0") << "a late duplicate took effect";
  Write(second_run, 0);
  FailOver();
  EXPECT_EQ(Read({kRunSize, 1024}), "00");
}

TEST_F(WritePathTest, TrimOfUnallocatedExtentsFollowsAnUncommittedWrite) {
  StartCluster();
  Write(kBlock, 'a');
  auto write = Send(MakeWrite({kRunSize, 512}, 'b'));
  Write({kRunSize, kRunSize}, 0);
  EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
  EXPECT_EQ(Read({kRunSize, 512}), "0");
}

TEST_F(WritePathTest, DeposedManagerDoesNotAcknowledgeATrimOfUnallocatedExtents) {
  StartCluster();
  Write(kBlock, 'a');
  StartManager();
  Write({kRunSize, 512}, 'b');
  WriteVolumeRequest trim = MakeWrite({kRunSize, kRunSize}, 0);
  trim.epoch = 1;
  EXPECT_FALSE(Call(trim));
}

TEST_F(WritePathTest, OldWritePassesYoungerWaitingWritesOfOtherRanges) {
  record_.limits.requests_per_second = 10;
  StartCluster();
  std::vector<PendingCall<WriteVolumeResponse>> writes;
  writes.reserve(100);
  for (uint64_t index = 0; index < 100; ++index) {
    writes.push_back(Send(MakeWrite({index * 512, 512}, 'a')));
  }
  const auto write_with_age = [&](uint64_t offset) {
    WriteVolumeRequest request = MakeWrite({offset, 512}, 'b');
    request.age = 1min;
    EXPECT_TRUE(Call(request));
  };
  write_with_age(kMiB);
  EXPECT_FALSE(writes[10].is_ready());
  write_with_age(50 * 512);
  EXPECT_TRUE(writes[50].is_ready());
  EXPECT_FALSE(writes[60].is_ready());
}

}  // namespace
}  // namespace spindown::manager

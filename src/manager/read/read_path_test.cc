#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReadPathTest : public ManagerFixture {
 protected:
  static constexpr ByteRange kTwoUnits{0, 128 * kKiB};

  void StartWithReclaimedBlock(ByteRange block = kBlock) {
    StartCluster();
    Write(block, 'a');
    ReclaimEverything();
  }
};

TEST_F(ReadPathTest, DeposedManagerDoesNotAnswerFromMemory) {
  config_.node.cache_size = kMiB;
  StartCluster();
  Write(kBlock, 'a');
  StartManager();
  Write(kBlock, 'b');
  EXPECT_FALSE(Call(ReadVolumeRequest{.epoch = 1, .range = kBlock}));
  EXPECT_TRUE(HasError(Call(OpenVolumeRequest{.epoch = 1}), ErrorCode::kNotManager));
}

TEST_F(ReadPathTest, WriteAboveTheCachedSizeInvalidatesItsBlocks) {
  config_.disk.profile = "passthrough";
  config_.node.cache_size = kMiB;
  StartWithReclaimedBlock();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  const uint64_t home_read_count = GetReport().counters.home_read_count;
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(GetReport().counters.home_read_count, home_read_count);
  Write({0, 256 * kKiB}, 'b');
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(ReadPathTest, OnlyReadsOfAHomeCountForTheirRun) {
  config_.node.cache_size = kGiB;
  record_.is_preallocated = true;
  StartCluster();
  const ByteRange sector = {record_.runs.at(1).range.offset, kSectorSize};
  EXPECT_EQ(Read(sector), "0");
  EXPECT_EQ(Read(sector), "0");
  EXPECT_THAT(GetReport().run_read_counts, ElementsAre(0, 1));
}

TEST_F(ReadPathTest, ReadAheadFollowsTheDiskOfTheHome) {
  config_.node.cache_size = kGiB;
  record_.is_preallocated = true;
  StartCluster();
  const auto count_misses = [&](uint64_t offset) {
    world_.RunFor(1s);
    const uint64_t initial_count = GetReport().counters.home_read_count;
    EXPECT_EQ(Read({offset, kSectorSize}), "0");
    EXPECT_EQ(Read({offset + (64 * kKiB), kSectorSize}), "0");
    return GetReport().counters.home_read_count - initial_count;
  };
  EXPECT_EQ(count_misses(0), 1);
  GetView(1).break_even_bit_width = 0;
  EXPECT_EQ(count_misses(kMiB), 2);
}

TEST_F(ReadPathTest, RecordsAreReadFromALogOnceAfterAFailover) {
  config_.node.cache_size = 64 * kMiB;
  StartWithReclaimedBlock();
  Write({512, 512}, 'b');
  Write({2048, 1024}, 'c');
  FailOver();
  const auto count_log_reads = [&] {
    return CountAccesses(3, IoPriority::kClientRead) + CountAccesses(4, IoPriority::kClientRead);
  };
  EXPECT_EQ(Read(kBlock), "abaaccaa");
  const uint64_t first_count = count_log_reads();
  ASSERT_GT(first_count, 0);
  Write({2560, 1024}, 'd');
  EXPECT_EQ(Read(kBlock), "abaacdda");
  EXPECT_EQ(count_log_reads(), first_count);
}

TEST_F(ReadPathTest, LogReadIsCachedWithoutReadAheadAndReflectsWrites) {
  config_.manager.read_ahead_size = 0;
  config_.manager.cache_block_size = kBlock.length;
  config_.node.cache_size = kMiB;
  StartCluster();
  Write(kBlock, 'a');
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  const auto count_disk_reads = [&] {
    uint64_t count = 0;
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      count += CountAccesses(node, IoPriority::kClientRead);
    }
    return count;
  };
  EXPECT_EQ(count_disk_reads(), 1);
  Write({0, kSectorSize}, 'b');
  EXPECT_EQ(Read(kBlock), "baaaaaaa");
  EXPECT_EQ(count_disk_reads(), 1);
  EXPECT_EQ(GetReport().counters.home_read_count, 0);
}

class PrefetchTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kReadSize = 64 * kKiB;

  void SetUp() override {
    record_.is_preallocated = true;
    config_.node.cache_size = kGiB;
    StartCluster();
  }
  void ReadSequence(ByteRange range) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kReadSize) {
      ASSERT_TRUE(Call(ReadVolumeRequest{.range = {offset, kReadSize}}));
    }
  }
};

TEST_F(PrefetchTest, ContinuationOfASequenceHitsTheCacheAndReflectsWrites) {
  ReadSequence({0, 6 * kMiB});
  const ByteRange prefetched_block{(6 * kMiB) + (768 * kKiB), kBlock.length};
  Write(prefetched_block, 'a');
  world_.RunFor(1s);
  const uint64_t home_read_count = GetReport().counters.home_read_count;
  ASSERT_TRUE(Call(ReadVolumeRequest{.range = {(6 * kMiB) + kReadSize, 256 * kKiB}}));
  EXPECT_EQ(Read(prefetched_block), "aaaaaaaa");
  EXPECT_EQ(GetReport().counters.home_read_count, home_read_count);
  EXPECT_GT(CountProbeHits("manager.range_prefetched"), 0);
}

TEST_F(PrefetchTest, ReorderedScanIsPrefetched) {
  for (uint64_t index = 0; index < 96; ++index) ReadSequence({(index ^ 3) * kReadSize, kReadSize});
  world_.RunFor(1s);
  EXPECT_GT(CountProbeHits("manager.range_prefetched"), 0);
  const uint64_t home_read_count = GetReport().counters.home_read_count;
  Read({(6 * kMiB) + (768 * kKiB), kBlock.length});
  EXPECT_EQ(GetReport().counters.home_read_count, home_read_count);
}

TEST_F(PrefetchTest, ConcurrentUnalignedReadsTransferEachBlockOnce) {
  const ByteRange written_block = {2 * kMiB, kBlock.length};
  Write(written_block, 'a');
  ReclaimEverything();
  ReadSequence({kRunSize, kReadSize});
  std::vector<decltype(Send(ReadVolumeRequest{}))> reads;
  for (const uint64_t index : {1, 0, 2, 4, 3, 5}) {
    reads.push_back(Send(ReadVolumeRequest{.range = {(index * kMiB) + kSectorSize, kMiB}}));
  }
  // 6.5 MiB take 41 ms to transfer.
  world_.RunFor(60ms);
  for (const auto& read : reads) EXPECT_TRUE(read.is_ready());
  EXPECT_EQ(Read(written_block), "aaaaaaaa");
}

class SeeklessPrefetchTest : public PrefetchTest {
 protected:
  static constexpr uint64_t kLongReadSize = 512 * kKiB;

  void SetUp() override {
    config_.disk.profile = "passthrough";
    PrefetchTest::SetUp();
    Read({kRunSize, kBlock.length});  // Spins up a home.
    world_.RunFor(1s);
  }
  void ReadLongSequence(uint64_t end_offset) {
    for (uint64_t offset = 0; offset < end_offset; offset += kLongReadSize) {
      ASSERT_TRUE(Call(ReadVolumeRequest{.range = {offset, kLongReadSize}}));
    }
  }
};

TEST_F(SeeklessPrefetchTest, SerialLongReadsHitTheCacheAndReflectWrites) {
  ReadLongSequence(6 * kMiB);
  world_.RunFor(1s);
  Write({6 * kMiB, kBlock.length}, 'a');
  for (const NodeId node : {1, 2}) GetProcess(node).Pause();
  const TimePoint start_time = GetTime();
  EXPECT_EQ(Read({6 * kMiB, kLongReadSize}),
            "aaaaaaaa" + std::string((kLongReadSize - kBlock.length) / kSectorSize, '0'));
  EXPECT_LT(GetTime() - start_time, 10ms);
}

TEST_F(SeeklessPrefetchTest, ShortOrConcurrentReadsAreNotPrefetched) {
  std::vector<decltype(Send(ReadVolumeRequest{}))> reads;
  for (const NodeId node : {1, 2}) world_.fabric().SetSendDelay(GetNodeAddress(node), 5ms);
  for (uint64_t offset = 0; offset < 6 * kMiB; offset += kLongReadSize) {
    reads.push_back(Send(ReadVolumeRequest{.range = {offset, kLongReadSize}}));
  }
  world_.RunFor(1s);
  ReadSequence({kRunSize + kMiB, 6 * kMiB});
  EXPECT_EQ(CountProbeHits("manager.range_prefetched"), 0);
}

TEST_F(PrefetchTest, StridedAndRepeatedReadsAreNotPrefetched) {
  for (uint64_t index = 0; index < 7; ++index) ReadSequence({index * kMiB, kReadSize});
  for (int count = 0; count < 100; ++count) ReadSequence({0, kReadSize});
  EXPECT_EQ(CountProbeHits("manager.range_prefetched"), 0);
}

TEST_F(PrefetchTest, CachedSequenceWakesNoDisk) {
  for (const uint64_t offset : {2 * kMiB, kMiB, uint64_t{0}}) ReadSequence({offset, kMiB});
  for (const NodeId node : {1, 2}) GetDisk(node).ApplyDirective({1s});
  world_.RunFor(10s);
  ReadSequence({0, 3 * kMiB});
  world_.RunFor(1s);
  for (const NodeId node : {1, 2}) {
    EXPECT_EQ(GetDisk(node).BuildReport().state, DiskState::kStandby);
  }
}

TEST_F(ReadPathTest, OnlyLongPassthroughReadsAreSpreadAtLowConcurrency) {
  config_.disk.profile = "passthrough";
  StartWithReclaimedBlock();
  GetProcess(2).Pause();
  const auto is_second_read_delayed = [&](uint64_t length) {
    Send(ReadVolumeRequest{.range = {0, length}});
    const auto second_read = Send(ReadVolumeRequest{.range = {length, length}});
    world_.RunFor(100ms);
    return !second_read.is_ready();
  };
  EXPECT_FALSE(is_second_read_delayed(4 * kKiB));
  EXPECT_TRUE(is_second_read_delayed(256 * kKiB));
}

TEST_F(ReadPathTest, ShortPassthroughReadsOfALogAreSpread) {
  config_.disk.profile = "passthrough";
  StartCluster();
  Write(kBlock, 'a');
  GetProcess(3).Pause();
  Send(ReadVolumeRequest{.range = kBlock});
  const auto second_read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(100ms);
  EXPECT_TRUE(second_read.is_ready());
}

TEST_F(ReadPathTest, PausedLoggerDoesNotMakeACachedReadMissTheTarget) {
  config_.node.cache_size = kMiB;
  StartCluster();
  Write(kBlock, 'a');
  GetProcess(3).Pause();
  const uint64_t fallback_count = CountProbeHits("manager.barrier_in_metadata_store");
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(GetReport().counters.slow_read_count, 0);
  EXPECT_EQ(CountProbeHits("manager.barrier_in_metadata_store"), fallback_count);
}

TEST_F(ReadPathTest, ReadDoesNotWaitForTheEndOfASlowBarrierRound) {
  config_.node.cache_size = kMiB;
  StartCluster();
  Write(kBlock, 'a');
  GetProcess(4).Pause();
  const auto first_read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(3ms);
  KillNode(3, NodePowerState::kOn);
  const auto second_read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(3ms);
  EXPECT_TRUE(first_read.is_ready());
  EXPECT_TRUE(second_read.is_ready());
}

TEST_F(ReadPathTest, BarrierIsDelegatedOnlyToAnOpenStream) {
  config_.node.cache_size = kMiB;
  StartCluster();
  Write(kBlock, 'a');
  const BarrierStream stream = Call(ReadVolumeRequest{.range = kBlock})->proposed_stream.value();
  EXPECT_EQ(stream.members[0].address, GetNodeAddress(3));
  EXPECT_EQ(stream.members[1].node, 4);
  const ReadVolumeRequest request{
      .range = kBlock, .barrier_stream = stream.id, .is_barrier_started = true};
  EXPECT_EQ(Call(request)->open_stream, stream.id);

  directive_.log_pairs.erase(directive_.log_pairs.begin());
  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::count(GetReport().open_streams, stream.id, &StreamProgress::stream) == 0;
  }));
  const Result<ReadVolumeResponse> response = Call(request);
  EXPECT_EQ(response->open_stream, 0);
  EXPECT_EQ(response->proposed_stream.value().members[0].node, 5);
}

TEST_F(ReadPathTest, ManagerWithALocalMemberAndNoSeeksKeepsTheBarrier) {
  config_.disk.profile = "passthrough";
  manager_node_ = 3;
  StartCluster();
  Write(kBlock, 'a');
  EXPECT_FALSE(Call(ReadVolumeRequest{.range = kBlock})->proposed_stream);
  manager_node_ = 1;
  FailOver();
  Write(kBlock, 'b');
  EXPECT_TRUE(Call(ReadVolumeRequest{.range = kBlock})->proposed_stream);
}

TEST_F(ReadPathTest, FailedReadDoesNotDelegateItsBarrier) {
  StartWithReclaimedBlock();
  const StreamId stream =
      Call(ReadVolumeRequest{.range = {kRunSize, 512}})->proposed_stream.value().id;
  for (const NodeId node : {1, 2}) CorruptSector(node, 'a');
  for (const NodeId node : {3, 5}) GetProcess(node).Pause();
  metadata_.SetFaults({.is_unavailable = true});
  const auto read = Send(
      ReadVolumeRequest{.range = kBlock, .barrier_stream = stream, .is_barrier_started = true});
  world_.RunFor(1min);
  ASSERT_FALSE(read.is_ready());
  GetProcess(3).Resume();
  EXPECT_TRUE(HasError(world_.RunToCompletion(read), ErrorCode::kIoError));
}

TEST_F(ReadPathTest, BarrierUsesTheMetadataStoreIfNoPairAnswers) {
  StartWithReclaimedBlock();
  GetProcess(3).Pause();
  GetProcess(5).Pause();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  metadata_.SetFaults({.is_unavailable = true});
  const auto read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(1min);
  EXPECT_FALSE(read.is_ready());
}

TEST_F(ReadPathTest, ReadAcrossRunsWakesOneHomeOfEachInParallel) {
  record_.is_preallocated = true;
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  record_.runs[1].disks = {{2, 0}, {7, 0}};
  StartCluster();
  GetDisk(7).ApplyDirective({1s});
  world_.RunFor(10s);
  const TimePoint start_time = GetTime();
  auto read = Send(ReadVolumeRequest{.range = {kRunSize - 512, 1024}});
  world_.RunFor(5s);
  EXPECT_EQ(GetReport().home_disks.at(1).waiting_request_count, 1);
  EXPECT_TRUE(world_.RunToCompletion(std::move(read)));
  EXPECT_LT(GetTime() - start_time, 20s);
  EXPECT_EQ(GetDisk(7).BuildReport().spin_up_count, 1);
  EXPECT_EQ(GetReport().counters.stalled_read_count, 1);
}

TEST_F(ReadPathTest, EachLargeReadOfSleepingHomesWakesTheFirstHome) {
  record_.is_preallocated = true;
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StartCluster();
  for (const NodeId node : {1, 7}) GetDisk(node).ApplyDirective({1s});
  for (uint64_t index = 0; index < 2; ++index) {
    world_.RunFor(1min);
    ASSERT_EQ(GetDisk(1).BuildReport().state, DiskState::kStandby);
    auto read = Send(ReadVolumeRequest{.range = {index * kRunSize / 2, 256 * kKiB}});
    world_.RunFor(5s);
    EXPECT_EQ(GetDisk(1).BuildReport().state, DiskState::kSpinningUp);
    EXPECT_EQ(GetDisk(7).BuildReport().state, DiskState::kStandby);
    EXPECT_TRUE(world_.RunToCompletion(std::move(read)));
  }
}

TEST_F(ReadPathTest, ReadRequestsABootOnlyIfNoPoweredNodeHasACopy) {
  StartWithReclaimedBlock();
  GetDisk(2).ApplyDirective({1s});
  KillNode(1, NodePowerState::kOff);
  world_.RunFor(10s);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");

  KillNode(2);
  auto read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(1min);
  EXPECT_THAT(GetReport().needed_nodes, ElementsAre(1));
  StartNode(1);
  EXPECT_TRUE(world_.RunToCompletion(std::move(read)));
  EXPECT_THAT(GetReport().needed_nodes, ElementsAre());

  KillNode(1, NodePowerState::kOff);
  EXPECT_THAT(Read(kBlock), HasSubstr("request_timeout_seconds"));
}

TEST_F(ReadPathTest, PausedPreferredHomeIsAbandonedOnce) {
  StartWithReclaimedBlock();
  GetView(1).is_read_preferred = true;
  world_.RunFor(1s);
  GetProcess(1).Pause();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(CountProbeHits("manager.slow_read_abandoned"), 1);
}

TEST_F(ReadPathTest, ConcurrentReadsAreBalancedOverPreferredHomes) {
  StartWithReclaimedBlock();
  GetView(1).is_read_preferred = GetView(2).is_read_preferred = true;
  world_.RunFor(1s);
  const uint64_t initial_count = CountAccesses(2, IoPriority::kClientRead);
  for (int count = 0; count < 10; ++count) Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(1s);
  EXPECT_EQ(CountAccesses(2, IoPriority::kClientRead) - initial_count, 5);
}

TEST_F(ReadPathTest, HomeThatIsKeptSpinningTakesOnlyReadsThatWouldQueue) {
  StartWithReclaimedBlock();
  GetView(1).is_read_preferred = GetView(2).is_kept_spinning = true;
  world_.RunFor(1s);
  const uint64_t initial_count = CountAccesses(2, IoPriority::kClientRead);
  for (int count = 0; count < 3; ++count) Read(kBlock);
  EXPECT_EQ(CountAccesses(2, IoPriority::kClientRead), initial_count);
  for (int count = 0; count < 10; ++count) Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(1s);
  EXPECT_EQ(CountAccesses(2, IoPriority::kClientRead) - initial_count, 5);
}

TEST_F(ReadPathTest, MissesThatTheGatewayWouldResendAreRefused) {
  StartWithReclaimedBlock();
  KillNode(2);
  world_.RunFor(1s);
  for (int count = 0; count < 10'000; ++count) Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(kFirstReadTimeout);
  EXPECT_EQ(GetReport().counters.read_count, 10'000);
  EXPECT_GT(CountProbeHits("manager.queued_read_refused"), 0);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(ReadPathTest, LongBacklogOfMissesReadsEachRangeOnce) {
  StartWithReclaimedBlock();
  KillNode(2);
  world_.RunFor(1s);
  const uint64_t initial_count = CountAccesses(1, IoPriority::kClientRead);
  for (int count = 0; count < 3000; ++count) Send(ReadVolumeRequest{.range = kBlock});
  ASSERT_TRUE(WaitUntil([&] { return GetReport().counters.read_count == 3000; }));
  EXPECT_EQ(CountAccesses(1, IoPriority::kClientRead) - initial_count, 3000);
}

TEST_F(ReadPathTest, DifferentCorruptUnitsOfBothHomesAreRepaired) {
  StartWithReclaimedBlock(kTwoUnits);
  CorruptSector(1, 'a', 127);
  CorruptSector(2, 'a', 128);
  EXPECT_EQ(Read(kTwoUnits), std::string(256, 'a'));
  world_.RunFor(10s);
  KillNode(1);
  EXPECT_EQ(Read(kTwoUnits), std::string(256, 'a'));
}

TEST_F(ReadPathTest, UnitCorruptInEveryHomeFailsWithoutAffectingItsCacheBlock) {
  config_.node.cache_size = 4 * kMiB;
  config_.manager.cache_block_size = kTwoUnits.length;
  StartWithReclaimedBlock(kTwoUnits);
  CorruptSector(1, 'a', 130);
  CorruptSector(2, 'a', 130);
  EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kTwoUnits}), ErrorCode::kIoError));
  EXPECT_EQ(Read({0, 1024}), "aa");
  world_.RunFor(1min);
  const uint64_t failure_count = CountProbeHits("manager.corrupt_home");
  world_.RunFor(1min);
  EXPECT_EQ(CountProbeHits("manager.corrupt_home"), failure_count);
  Write({64 * kKiB, 64 * kKiB}, 'b');
  EXPECT_EQ(Read(kTwoUnits), std::string(128, 'a') + std::string(128, 'b'));
}

TEST_F(ReadPathTest, ReadDoesNotWaitForTheCopyOfADamagedUnitInItsReadAhead) {
  config_.node.cache_size = 4 * kMiB;
  StartWithReclaimedBlock(kTwoUnits);
  FailOver();
  CorruptSector(1, 'a', 130);
  KillNode(2);
  world_.RunFor(1s);
  const TimePoint start_time = GetTime();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_LT(ToSeconds(GetTime() - start_time), 20);
}

// The parameter delays the removal, in milliseconds. It decides whether a read or the
// HomeReconciler, which both poll, resumes first.
class RemovalDelayTest : public ReadPathTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Delays, RemovalDelayTest, testing::Range(0, 2000, 400));

TEST_P(RemovalDelayTest, ReadThatWaitsForAPartialHomeFailsOnceItsNodeIsRemoved) {
  record_.size = kRunSize;
  record_.runs.resize(1);
  StartWithReclaimedBlock();
  CorruptSector(1, 'a');
  KillNode(2);
  for (const NodeId node : {1, 7}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  record_.runs[0].disks[1] = {7, 0};
  StoreRecord();
  for (uint64_t size = 0; size < 4 * config_.disk.log_capacity; size += kMiB) {
    Write({kMiB + (size % (5 * kMiB)), kMiB}, 'b');
  }
  ASSERT_TRUE(GetStoredHome(2).IsPartial());
  std::vector<PendingCall<ReadVolumeResponse>> reads;
  for (int count = 0; count < 100; ++count) {
    reads.push_back(Send(ReadVolumeRequest{.range = kBlock}));
    world_.RunFor(330ms);
  }
  world_.RunFor(GetParam() * 1ms);
  ASSERT_FALSE(reads.front().is_ready());
  RemoveNode(2);
  for (const auto& read : reads) {
    EXPECT_TRUE(HasError(world_.RunToCompletion(read), ErrorCode::kIoError));
  }
}

TEST_F(ReadPathTest, TwoEmptyHomesGiveAnErrorInsteadOfZeros) {
  StartWithReclaimedBlock();
  for (const NodeId node : {1, 2}) {
    KillNode(node);
    GetStorage(node).EraseAllFiles();
    StartNode(node);
    GetView(node).reclaim_mode = ReclaimMode::kEager;
  }
  EXPECT_THAT(Read(kBlock), HasSubstr("destroyed"));
  world_.RunFor(1min);
  FailOver();
  EXPECT_THAT(Read(kBlock), HasSubstr("destroyed"));
  Write(kBlock, 'b');
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
  record_.abandoned_homes = GetReport().outdated_homes;
  StoreRecord();
  ReclaimEverything();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(ReadPathTest, SequentialReadsMostlyHitTheReadAhead) {
  config_.node.cache_size = 16 * kMiB;
  record_.is_preallocated = true;
  StartCluster();
  for (uint64_t index = 0; index < 100; ++index) Read({index * 32 * kKiB, 32 * kKiB});
  EXPECT_LE(GetReport().counters.home_read_count, 10);
}

TEST_F(ReadPathTest, WriteDuringACacheFillIsNotHiddenByIt) {
  config_.node.cache_size = 16 * kMiB;
  record_.is_preallocated = true;
  StartCluster();
  auto stalled_read = Send(ReadVolumeRequest{.range = kBlock});
  world_.RunFor(1s);
  Write({512, 512}, 'a');
  EXPECT_TRUE(world_.RunToCompletion(std::move(stalled_read)));
  EXPECT_EQ(Read(kBlock), "0a000000");
  const uint64_t home_read_count = GetReport().counters.home_read_count;
  Write({1024, 1024}, 'b');
  Write({1024, 512}, 0);
  EXPECT_EQ(Read(kBlock), "0a0b0000");
  EXPECT_EQ(GetReport().counters.home_read_count, home_read_count);
}

TEST_F(ReadPathTest, TrimmedExtentIsUnallocatedAndStaysZeroWhenWrittenAgain) {
  StartWithReclaimedBlock();
  const GetAllocationRequest request{.range = {0, record_.size}};
  EXPECT_THAT(Call(request)->allocated, ElementsAre(ByteRange{0, kMiB}));
  Write({0, record_.size}, 0);
  EXPECT_THAT(Call(request)->allocated, ElementsAre());
  Write({512, 512}, 'b');
  FailOver();
  EXPECT_THAT(Call(request)->allocated, ElementsAre(ByteRange{0, kMiB}));
  ReclaimEverything();
  EXPECT_EQ(Read(kBlock), "0b000000");
}

}  // namespace
}  // namespace spindown::manager

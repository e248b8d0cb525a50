#include "manager/state/run_table.h"
#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

class OverloadTest : public ManagerFixture {
 protected:
  static constexpr DiskFault kSlowDisk{.access_delay = 400ms};

  void UseOneRun(uint64_t size) {
    config_.disk.capacity = 2 * size + (256 * kMiB);
    record_.size = size;
    record_.runs = {{{0, size}, {{1, 0}, {2, 0}}}};
  }

  void UseOneRunPerDisk(uint32_t run_count) {
    config_.node.disk_count = run_count;
    config_.disk.log_capacity = 256 * kMiB;
    config_.disk.capacity = 512 * kMiB;
    record_.size = run_count * kRunSize;
    record_.runs.clear();
    for (uint32_t index = 0; index < run_count; ++index) {
      record_.runs.push_back({{index * kRunSize, kRunSize}, {{1, index}, {2, index}}});
    }
  }

  // Requires UseOneRunPerDisk.
  bool IsRunReclaimed(uint32_t run_index) {
    return std::ranges::none_of(GetReport().home_disks, [&](const HomeDiskReport& disk) {
      return disk.disk.index == run_index && disk.pending_bytes > 0;
    });
  }

  void WriteBacklogToSlowLogs(uint32_t run_count, uint64_t write_count) {
    for (uint64_t index = 0; index < write_count; ++index) {
      Write({(index % run_count * kRunSize) + (index / run_count * 32 * kKiB), 16 * kKiB}, 'a');
    }
    FailOver();  // The passes must then read the logs.
    for (const NodeId node : {3, 4, 5, 6}) SetDiskFault(node, kSlowDisk);
  }

  void FillHomes(uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      Write({offset, kMiB}, 'a');
      if ((offset + kMiB) % kRunSize == 0) ReclaimEverything();
    }
    ReclaimEverything();
  }

  bool HasReadableHomeOn(NodeId node) {
    return std::ranges::any_of(GetStoredState().runs[0].homes, [&](const HomeRecord& home) {
      return home.disk.node == node && home.is_readable;
    });
  }
};

TEST_F(OverloadTest, SlowBatchOfSmallTrimsIsSentOnce) {
  StartCluster();
  FillHomes(kRunSize);
  for (uint64_t offset = 0; offset < kRunSize; offset += 8 * kKiB) Write({offset, 4 * kKiB}, 0);
  Write({kRunSize - 512, 512}, 'b');
  SetDiskFault(1, kSlowDisk);
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 1h));
  EXPECT_EQ(CountProbeHits("manager.home_write_retried"), 0);
  KillNode(2);
  EXPECT_EQ(Read({3 * kKiB, 2 * kKiB}), "00aa");
}

TEST_F(OverloadTest, PassesOfASlowHomeShrinkToFreeSpaceBeforeWritesTimeOut) {
  UseOneRun(256 * kMiB);
  config_.manager.max_map_entry_count = 500;
  config_.manager.request_timeout = 2min;
  StartCluster();
  SetDiskFault(1, kSlowDisk);
  // Only the first pass, which measures the disk, takes longer than the request timeout.
  int refused_count = 0;
  for (uint64_t index = 0; index < 1500; ++index) {
    if (!Call(MakeWrite({index * 128 * kKiB, 4 * kKiB}, 'a')) && index > 600) ++refused_count;
  }
  EXPECT_EQ(refused_count, 0);
}

TEST_F(OverloadTest, LongPassIsInterruptedForWaitingWritesAndKeepsItsProgress) {
  constexpr uint64_t kWriteCount = 4000;
  UseOneRun(kGiB);
  config_.disk.log_capacity = 256 * kMiB;
  config_.manager.max_map_entry_count = 3400;
  config_.manager.request_timeout = 2min;
  StartCluster();
  SetDiskFault(1, {.access_delay = 100ms});
  const auto get_range = [](uint64_t index) {
    return ByteRange{index * 1237 % 4096 * 256 * kKiB, 16 * kKiB};
  };
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    if (index == 3000) {  // Starts a pass of five minutes.
      GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kEager;
      world_.RunFor(1min);
    }
    ASSERT_TRUE(Call(MakeWrite(get_range(index), 'a'))) << index;
  }
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }, 1h));
  EXPECT_LT(
      CountAccesses(1, IoPriority::kBackground) + CountAccesses(1, IoPriority::kUrgentReclaim),
      kWriteCount + 400);
  KillNode(2);
  FailOver();
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_EQ(Read(get_range(index)), std::string(32, 'a')) << index;
  }
}

TEST_F(OverloadTest, UrgentPassDoesNotWaitForTheSlotsOfSlowBackgroundPasses) {
  constexpr uint32_t kSlowRunCount = 24;  // Their homes take all HostContext::reclaim_slots.
  constexpr uint64_t kBacklogCount = 4480;
  UseOneRunPerDisk(kSlowRunCount + 1);
  StartCluster();
  WriteBacklogToSlowLogs(kSlowRunCount, kBacklogCount);
  for (uint32_t index = 0; index <= kSlowRunCount; ++index) {
    GetView(1, index).reclaim_mode = GetView(2, index).reclaim_mode = ReclaimMode::kEager;
  }
  world_.RunFor(5s);
  Write({kSlowRunCount * kRunSize, 512}, 'b');
  const auto is_last_run_reclaimed = [&] { return IsRunReclaimed(kSlowRunCount); };
  ASSERT_FALSE(WaitUntil(is_last_run_reclaimed, 20s));
  config_.manager.max_map_entry_count = kBacklogCount;  // Delays writes.
  EXPECT_TRUE(WaitUntil(is_last_run_reclaimed, 30s));
}

TEST_F(OverloadTest, PassWithTheOldestDataPrecedesTheOtherUrgentPasses) {
  constexpr uint32_t kSlowRunCount = 60;  // Their homes outnumber the slots for urgent passes.
  constexpr uint64_t kBacklogCount = 600;
  UseOneRunPerDisk(kSlowRunCount + 1);
  StartCluster();
  Write({kSlowRunCount * kRunSize, 512}, 0);
  WriteBacklogToSlowLogs(kSlowRunCount, kBacklogCount);
  config_.manager.max_map_entry_count = kBacklogCount;  // Delays writes.
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  ASSERT_FALSE(IsRunReclaimed(kSlowRunCount));
  ASSERT_TRUE(WaitUntil([&] { return IsRunReclaimed(kSlowRunCount); }, 1h));
  const auto has_pending_data = [](const HomeDiskReport& disk) { return disk.pending_bytes > 0; };
  EXPECT_GT(std::ranges::count_if(GetReport().home_disks, has_pending_data), kSlowRunCount);
}

TEST_F(OverloadTest, SmallTrimsShareTheirReadsAndJournalRecords) {
  constexpr uint64_t kTrimCount = kRunSize / (16 * kKiB);
  StartCluster();
  FillHomes(kRunSize);
  const auto count_accesses = [&] {
    return CountAccesses(1, IoPriority::kBackground) + CountAccesses(1, IoPriority::kUrgentReclaim);
  };
  const uint64_t start_count = count_accesses();
  for (uint64_t index = 0; index < kTrimCount; ++index) Write({index * 16 * kKiB, 4 * kKiB}, 0);
  Write({kRunSize - 512, 512}, 'b');
  ReclaimEverything();
  EXPECT_LT(count_accesses() - start_count, kTrimCount * 3 / 2);
  EXPECT_EQ(Read({19 * kKiB, 2 * kKiB}), "00aa");
}

TEST_F(OverloadTest, ReadsOfScatteredRecordsStayWithinTheMemoryOfTheirLoggers) {
  constexpr uint64_t kSectorCount = 256;
  config_.node.memory_size = 256 * kMiB;
  StartCluster();
  std::string expected(kSectorCount, '0');
  for (uint64_t index = 0; index < kSectorCount; ++index) {
    const uint64_t sector_index = index * 37 % kSectorCount;
    expected[sector_index] = static_cast<char>('a' + (index % 26));
    Write({sector_index * 512, 512}, expected[sector_index]);
    Write({kMiB + (index * 48 * kKiB), 48 * kKiB}, 'b');
  }
  std::vector<PendingCall<ReadVolumeResponse>> reads;
  while (reads.size() < 32) {
    reads.push_back(Send(ReadVolumeRequest{.range = {0, kSectorCount * 512}}));
  }
  for (const auto& read : reads) {
    const std::string data = world_.RunToCompletion(read, 1h).value().data.ToString();
    for (uint64_t index = 0; index < kSectorCount; ++index) {
      ASSERT_EQ(data[index * 512], expected[index]);
    }
  }
  uint64_t peak_size = 0;
  for (const NodeId node : {3, 4, 5, 6}) {
    const MemoryBudget& memory = GetProcess(node).runtime().memory;
    peak_size = std::max(peak_size, memory.peak_sizes()[std::to_underlying(MemoryUse::kDiskReads)]);
    EXPECT_EQ(memory.GetSize(MemoryUse::kDiskReads), 0);
  }
  EXPECT_GT(peak_size, 4 * kMiB);
  EXPECT_LT(peak_size, GetProcess(3).runtime().memory.GetLimit(MemoryUse::kDiskReads) + (5 * kMiB));
}

TEST_F(OverloadTest, ReadsOfManyRecordsOnSlowLogsComplete) {
  StartCluster();
  // Neighbouring sectors are far apart in the log, so each needs an access.
  constexpr uint64_t kSectorCount = 32;
  for (uint64_t index = 0; index < kSectorCount; ++index) {
    Write({index * 512, 512}, 'a');
    Write({kMiB + (index * 128 * kKiB), 128 * kKiB}, 'b');
  }
  for (const NodeId node : {3, 4, 5, 6}) SetDiskFault(node, kSlowDisk);
  std::vector<PendingCall<ReadVolumeResponse>> reads;
  reads.reserve(64);
  for (int count = 0; count < 64; ++count) {
    reads.push_back(Send(ReadVolumeRequest{.range = {0, kSectorCount * 512}}));
  }
  for (const auto& read : reads) {
    const Result<ReadVolumeResponse> response = world_.RunToCompletion(read, 1h);
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_EQ(response->data.ToString(), std::string(kSectorCount * 512, 'a'));
  }
  EXPECT_EQ(CountProbeHits("manager.read_failed_over"), 0);
}

TEST_F(OverloadTest, MissesWaitForTheirMemory) {
  config_.node.memory_size = 64 * kMiB;
  StartCluster();
  FillHomes(kRunSize);
  std::vector<PendingCall<ReadVolumeResponse>> reads;
  reads.reserve(64);
  for (uint64_t index = 0; index < 64; ++index) {
    reads.push_back(Send(ReadVolumeRequest{.range = {index * kMiB % kRunSize, kMiB}}));
  }
  for (const auto& read : reads) EXPECT_TRUE(world_.RunToCompletion(read));
  const MemoryBudget& memory = GetManagerMemory();
  const uint64_t peak_size = memory.peak_sizes()[std::to_underlying(MemoryUse::kClientReads)];
  EXPECT_GT(peak_size, kMiB);
  EXPECT_LE(peak_size, memory.GetLimit(MemoryUse::kClientReads));
  EXPECT_EQ(memory.GetSize(MemoryUse::kClientReads), 0);
}

TEST_F(OverloadTest, ReadsThatWaitForABootDelayNoReadOfLoggedData) {
  config_.node.memory_size = 64 * kMiB;
  StartCluster();
  FillHomes(kMiB);
  Write({kMiB, kMiB}, 'b');
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  world_.RunFor(1s);
  for (int count = 0; count < 500; ++count) Send(ReadVolumeRequest{.range = {0, kMiB}});
  const TimePoint start_time = GetTime();
  EXPECT_EQ(Read({kMiB, kMiB}), std::string(2048, 'b'));
  EXPECT_LT(GetTime() - start_time, 1s);
}

TEST_F(OverloadTest, ReadOfLoggedDataDoesNotWaitForTheFillOfItsCacheBlock) {
  config_.node.cache_size = 16 * kMiB;
  StartCluster();
  FillHomes(kMiB);
  FailOver();
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  world_.RunFor(1s);
  Send(ReadVolumeRequest{.range = kBlock});
  Write({4 * kKiB, 512}, 'b');
  const TimePoint start_time = GetTime();
  EXPECT_EQ(Read({4 * kKiB, 512}), "b");
  EXPECT_LT(GetTime() - start_time, 1s);
}

TEST_F(OverloadTest, WriteThatWouldSplitTooManyLostRangesIsRefusedFinally) {
  UseOneRun(64 * kMiB);
  StartCluster();
  KillManager();
  VolumeState state = GetStoredState();
  for (uint64_t index = 0; index < kMaxLostRangeCount; ++index) {
    state.lost_ranges.push_back({index * 2 * kKiB, 1536});
  }
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  StartManager();
  WaitUntilServing();
  const WriteVolumeRequest request = MakeWrite({512, 512}, 'a');
  EXPECT_TRUE(HasError(Call(request), ErrorCode::kNoSpace));
  Write({0, 1536}, 'b');
  EXPECT_TRUE(HasError(Call(request), ErrorCode::kNoSpace)) << "a late duplicate took effect";
  EXPECT_EQ(Read({0, 1536}), "bbb");
}

TEST_F(OverloadTest, ReplacementGetsNoZerosForTrimsOfUnwrittenSpace) {
  UseOneRun(kGiB);
  StartCluster();
  constexpr uint64_t kStride = 64 * kMiB;
  for (uint64_t offset = 0; offset < kGiB; offset += kStride) Write({offset, 1024}, 'a');
  ReclaimEverything();
  KillNode(2);
  // No trim covers an extent.
  for (uint64_t offset = 0; offset < kGiB; offset += kMiB) {
    Write({offset + (64 * kKiB), 960 * kKiB}, 0);
  }
  for (uint64_t offset = 0; offset < kGiB; offset += kStride) Write({offset + 512, 512}, 0);
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return HasReadableHomeOn(7); }, 1h));
  EXPECT_LT(
      CountAccesses(7, IoPriority::kBackground) + CountAccesses(7, IoPriority::kUrgentReclaim),
      500);
  KillNode(1);
  for (uint64_t offset = 0; offset < kGiB; offset += kStride) {
    EXPECT_EQ(Read({offset, 1536}), "a00");
  }
}

TEST_F(OverloadTest, SlowCopyToAReplacementDoesNotDelayItsPasses) {
  constexpr uint64_t kDataSize = 192 * kMiB;
  UseOneRun(256 * kMiB);
  config_.manager.max_map_entry_count = 100;
  config_.manager.request_timeout = 1min;
  StartCluster();
  FillHomes(kDataSize);
  KillNode(2);
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  SetDiskFault(7, kSlowDisk);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  world_.RunFor(20s);
  for (uint64_t index = 0; index < 150; ++index) Write({(100 * kMiB) + (index * 512), 512}, 'b');
  EXPECT_FALSE(HasReadableHomeOn(7)) << "the writes have waited for the end of the copy";

  ASSERT_TRUE(
      WaitUntil([&] { return HasReadableHomeOn(7) && GetReport().offloaded_bytes == 0; }, 1h));
  KillNode(1);
  for (uint64_t offset = 0; offset < kDataSize; offset += kMiB) {
    std::string expected(offset == 100 * kMiB ? 150 : 0, 'b');
    expected.resize(2048, 'a');
    ASSERT_EQ(Read({offset, kMiB}), expected) << offset;
  }
}

TEST_F(OverloadTest, LargeBacklogOfAReplacementIsFreedBeforeWritesTimeOut) {
  constexpr uint64_t kBacklogCount = 12000;
  constexpr uint64_t kWriteCount = 15000;
  constexpr uint64_t kStride = 256 * kKiB;
  UseOneRun(4 * kGiB);
  config_.disk.log_capacity = 256 * kMiB;
  config_.manager.max_map_entry_count = 14000;
  config_.manager.request_timeout = 5min;
  StartCluster();
  KillNode(2);
  GetView(2).may_return = true;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    if (index == kBacklogCount) {  // The first pass starts before writes are delayed.
      GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
      SetDiskFault(7, {.access_delay = 50ms});
      record_.runs[0].disks = {{1, 0}, {7, 0}};
      StoreRecord();
      world_.RunFor(1min);
    }
    ASSERT_TRUE(Call(MakeWrite({index * kStride, 512}, 'a'))) << index;
  }
  SetDiskFault(7, {});
  GetView(2).may_return = false;
  ASSERT_TRUE(
      WaitUntil([&] { return HasReadableHomeOn(7) && GetReport().offloaded_bytes == 0; }, 1h));
  KillNode(1);
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_EQ(Read({index * kStride, 1024}), "a0") << index;
  }
}

TEST_F(OverloadTest, SuccessorOfAFailedReplacementIsFilledOnceWritesWait) {
  UseOneRun(kRunSize);
  config_.manager.max_map_entry_count = 100;
  StartCluster();
  FillHomes(kRunSize);
  for (const NodeId node : {1, 6, 7}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  for (const auto& [failed_node, new_node] : {std::pair<NodeId, NodeId>(2, 7), {7, 6}}) {
    KillNode(failed_node);
    GetView(failed_node).may_return = true;
    record_.runs[0].disks[1] = {new_node, 0};
    StoreRecord();
    for (uint64_t index = 0; index < 200; ++index) {
      ASSERT_TRUE(Call(MakeWrite({index * kKiB, 512}, 'b'))) << new_node << " " << index;
    }
  }
}

TEST_F(OverloadTest, SlowMigrationReleasesTheRecordsThatWritesWaitFor) {
  constexpr uint64_t kDataSize = 192 * kMiB;
  constexpr uint64_t kWriteCount = 300;
  UseOneRun(256 * kMiB);
  config_.manager.max_map_entry_count = 100;
  StartCluster();
  FillHomes(kDataSize);
  for (const NodeId node : {1, 2, 7}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  SetDiskFault(7, kSlowDisk);
  record_.runs[0].disks = {{1, 0}, {7, 0}};
  StoreRecord();
  world_.RunFor(20s);
  // These are in copied space, in uncopied space, and in space that the copy skips.
  const auto get_range = [&](uint64_t index) {
    return ByteRange{(index % 3 * 100 * kMiB) + (index / 3 * 512), 512};
  };
  for (uint64_t index = 0; index < kWriteCount; ++index) Write(get_range(index), 'b');
  EXPECT_FALSE(HasReadableHomeOn(7)) << "the writes have waited for the end of the copy";

  SetDiskFault(7, {});
  ASSERT_TRUE(
      WaitUntil([&] { return HasReadableHomeOn(7) && GetReport().offloaded_bytes == 0; }, 1h));
  for (const NodeId node : {1, 2}) KillNode(node);
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_EQ(Read(get_range(index)), "b") << index;
  }
  EXPECT_EQ(Read({kDataSize - 512, 1024}), "a0");
}

}  // namespace
}  // namespace spindown::manager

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

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class MemoryLimitTest : public ManagerFixture {
 protected:
  void SetUp() override {
    config_.node.memory_size = config_.node.cache_size = 256 * kKiB;
    StartCluster();
  }

  void WriteScatteredSectors(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) Write({index * kKiB, 512}, 'a');
  }
};

TEST_F(MemoryLimitTest, FullMapsForceReclaimToSleepingHomes) {
  WriteScatteredSectors(10000);
  const MemoryBudget& memory = GetManagerMemory();
  const uint64_t peak_size = memory.peak_sizes()[std::to_underlying(MemoryUse::kRedirectMaps)];
  EXPECT_GT(peak_size, memory.GetLimit(MemoryUse::kRedirectMaps) / 2);
  EXPECT_LE(memory.peak_size(), config_.node.memory_size);
  EXPECT_EQ(Read(kBlock), "a0a0a0a0");

  ReclaimEverything();
  for (const MemoryUse use : {MemoryUse::kRedirectMaps, MemoryUse::kRecoveries,
                              MemoryUse::kClientRequests, MemoryUse::kBackgroundReads}) {
    EXPECT_EQ(memory.GetSize(use), 0) << GetEnumNames(use)[std::to_underlying(use)];
  }
}

TEST_F(MemoryLimitTest, WritesBeyondTheLimitOfTheQueueAreRefusedAndCanBeRetried) {
  directive_.should_quiesce = true;
  world_.RunFor(1s);
  for (int count = 0; count < 100; ++count) Send(MakeWrite(kBlock, 'a'));
  const WriteVolumeRequest request = MakeWrite(kBlock, 'b');
  EXPECT_TRUE(HasError(Call(request), ErrorCode::kUnavailable));
  EXPECT_LE(GetManagerMemory().peak_size(), config_.node.memory_size);

  directive_.should_quiesce = false;
  world_.RunFor(5s);
  EXPECT_TRUE(Call(request));
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(MemoryLimitTest, WaitingRequestsOfAnotherVolumeDoNotBlockALongRead) {
  Write(kBlock, 'a');
  MemoryBudget& memory = GetManagerMemory();
  const MemoryCharge other_requests(memory, MemoryUse::kClientRequests,
                                    memory.GetLimit(MemoryUse::kClientRequests));
  EXPECT_THAT(Read({0, 512 * kKiB}), testing::StartsWith("aaaaaaaa0"));
}

TEST_F(MemoryLimitTest, RecoveryWaitsUntilAnotherOneHasFreedItsMemory) {
  WriteScatteredSectors(500);
  const std::vector<StreamProgress> open_streams = GetReport().open_streams;
  KillManager();
  StartManager(open_streams);
  {
    const MemoryCharge other_recovery(GetManagerMemory(), MemoryUse::kRecoveries, 200 * kKiB);
    world_.RunFor(10s);
    EXPECT_THAT(GetReport().blocked_reason, testing::HasSubstr("node.memory_size"));
  }
  WaitUntilServing();
  EXPECT_EQ(Read(kBlock), "a0a0a0a0");
  EXPECT_LE(GetManagerMemory().peak_size(), config_.node.memory_size);
}

}  // namespace
}  // namespace spindown::manager

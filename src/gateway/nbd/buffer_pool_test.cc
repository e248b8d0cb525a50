#include "gateway/nbd/buffer_pool.h"

#include <gtest/gtest.h>

#include "gateway/nbd/evictable_read.h"
#include "gateway/testing/fake_cluster.h"

namespace spindown::nbd {
namespace {

constexpr uint64_t kCapacity = 32 * kMiB;
constexpr VolumeId kOtherVolumeId = FakeCluster::kVolumeId + 1;

class BufferPoolTest : public testing::Test, public FakeCluster {
 protected:
  Task<> ReadWithWholePool(VolumeConnection& connection, Promise<Result<Payload>> data) {
    BufferPool::Lease lease = co_await pool.Acquire(kVolumeId, kCapacity);
    data.SetValue(co_await ReadEvictably(world.clock(), connection, {0, kCapacity}, pool, lease));
  }

  Task<> StoreLease(VolumeId volume, uint64_t size, Promise<BufferPool::Lease> lease) {
    lease.SetValue(co_await pool.Acquire(volume, size));
  }

  Task<> HoldLeasesRepeatedly(VolumeId volume, uint64_t size, Duration hold_duration) {
    while (true) {
      const BufferPool::Lease lease = co_await pool.Acquire(volume, size);
      co_await world.clock().SleepFor(hold_duration);
    }
  }

  BufferPool pool{world.clock(), kCapacity};
};

TEST_F(BufferPoolTest, OneVolumeLeavesAQuarterForTheOthers) {
  std::vector<BufferPool::Lease> leases;
  while (auto lease = pool.TryAcquire(kVolumeId, kMiB)) leases.push_back(std::move(lease));
  EXPECT_EQ(leases.size(), 24);
  EXPECT_TRUE(pool.TryAcquire(kOtherVolumeId, 8 * kMiB));
  leases.pop_back();
  EXPECT_TRUE(pool.TryAcquire(kVolumeId, kMiB));
}

TEST_F(BufferPoolTest, SmallRequestsOfManyVolumesDoNotStarveALargeOne) {
  TaskScope scope;
  for (uint32_t index = 0; index < 320 * 4; ++index) {
    scope.Spawn(HoldLeasesRepeatedly(kOtherVolumeId + (index % 320), 32 * kKiB, 1s + index * 1ms));
  }
  world.RunFor(1s);
  const Promise<BufferPool::Lease> lease;
  scope.Spawn(StoreLease(kVolumeId, 2 * kMiB, lease));
  world.RunFor(2s);
  EXPECT_TRUE(lease.is_set());
}

TEST_F(BufferPoolTest, LargeRequestsWithoutMemoryDoNotBlockOtherVolumes) {
  const BufferPool::Lease held = pool.TryAcquire(kVolumeId, kMiB);
  const Promise<BufferPool::Lease> lease;
  TaskScope scope;
  for (uint32_t index = 1; index <= 10; ++index) {
    scope.Spawn(StoreLease(kOtherVolumeId + index, kCapacity, {}));
    world.RunFor(1s);
  }
  scope.Spawn(StoreLease(kOtherVolumeId, kMiB, lease));
  world.RunFor(6s);
  EXPECT_TRUE(lease.is_set());
}

TEST_F(BufferPoolTest, CancelledRequestUnblocksLaterOnes) {
  const BufferPool::Lease held = pool.TryAcquire(kVolumeId, kMiB);
  const Promise<BufferPool::Lease> lease;
  TaskScope large;
  TaskScope small;
  large.Spawn(StoreLease(kOtherVolumeId, kCapacity, {}));
  small.Spawn(StoreLease(kOtherVolumeId + 1, kMiB, lease));
  EXPECT_FALSE(lease.is_set());
  large.CancelAll();
  world.RunFor(1ms);
  EXPECT_TRUE(lease.is_set());
}

TEST_F(BufferPoolTest, WaitingReadReleasesItsMemoryAndCompletesOnlyWithANewLease) {
  VirtualProcess process(world, "gateway:1");
  MemoryMetadataStore store(metadata, process);
  const auto client = MakeVolumeClient(process.runtime(), store);
  const auto connection = world.RunToCompletion(client->Open(kVolumeName)).value();
  ASSERT_TRUE(world.RunToCompletion(
      connection->Write(0, Payload::FromBytes(std::string(kSectorSize, 'a')))));
  KillManager();
  const Promise<Result<Payload>> data;
  TaskScope scope;
  scope.Spawn(ReadWithWholePool(*connection, data));
  world.RunFor(2s);

  BufferPool::Lease lease = world.RunToCompletion(pool.Acquire(kOtherVolumeId, kMiB), 1ms);
  StartManager();
  world.RunFor(1min);
  EXPECT_FALSE(data.is_set());
  lease.reset();
  EXPECT_EQ(world.RunToCompletion(data.GetFuture()).value().Slice(0, 1).ToString(), "a");
}

}  // namespace
}  // namespace spindown::nbd

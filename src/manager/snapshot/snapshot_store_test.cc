#include <gtest/gtest-spi.h>

#include <algorithm>

#include "manager/testing/manager_fixture.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

// A volume that was trimmed completely after a snapshot, so its table has 32 full groups.
class SnapshotStoreTest : public ManagerFixture {
 protected:
  static constexpr Version kSnapshotVersion{1};

  SnapshotStoreTest() {
    config_.disk.capacity = 64 * kGiB;
    config_.disk.log_capacity = kGiB;
    record_.size = 8 * kGiB;
    record_.runs[0].range = {0, record_.size};
    record_.runs[1].range = {kSnapshotStoreOffset, 2 * record_.size};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.snapshots = {{.name = "old", .version = kSnapshotVersion, .size = record_.size}};
    StartCluster();
    Write({0, record_.size}, 0);
    ReclaimEverything();
  }

  uint64_t GetTableMemorySize() { return GetManagerMemory().GetSize(MemoryUse::kSnapshots); }
};

TEST_F(SnapshotStoreTest, TableIsIndexedInTimeSlices) {
  const uint64_t table_size = GetTableMemorySize();
  FailOver();
  const auto read = Send(ReadSnapshotRequest{.version = kSnapshotVersion, .range = kBlock});
  uint64_t max_growth_size = 0;
  while (!read.is_ready()) {
    const uint64_t size = GetTableMemorySize();
    world_.RunFor(50us);
    max_growth_size = std::max(max_growth_size, std::max(size, GetTableMemorySize()) - size);
  }
  EXPECT_TRUE(world_.RunToCompletion(read));
  EXPECT_EQ(GetTableMemorySize(), table_size);
  EXPECT_LT(max_growth_size, table_size / 16);
}

// Expected to fail; see journal/bugs/open/snapshot-tables-exceed-memory.md.
TEST_F(SnapshotStoreTest, LoadStaysWithinTheMemorySize) {
  const uint64_t table_size = GetTableMemorySize();
  FailOver();
  MemoryBudget& memory = GetManagerMemory();
  const MemoryCharge other_tables(memory, MemoryUse::kSnapshots,
                                  memory.cache_capacity() - (table_size / 4));
  ASSERT_LE(memory.peak_size(), memory.total_size());
  const auto read = Send(ReadSnapshotRequest{.version = kSnapshotVersion, .range = kBlock});
  world_.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(memory.peak_size(), memory.total_size()), "peak_size");
}

}  // namespace
}  // namespace spindown::manager

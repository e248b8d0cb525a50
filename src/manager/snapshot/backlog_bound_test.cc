// The units that a write preserves must not use up the backlog bounds before that write.

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class SnapshotBacklogTest : public ManagerFixture {
 protected:
  void ExpectWriteWithoutSecondHome() {
    record_.size = kRunSize;
    record_.is_preallocated = true;
    record_.runs[1].range = {kSnapshotStoreOffset, 2 * kRunSize};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.snapshots = {{.name = "old", .version = {1}, .size = record_.size}};
    StartCluster();
    KillNode(2);
    const ByteRange range{kMaxSnapshotUnitSize - kSectorSize, 2 * kSectorSize};
    ASSERT_TRUE(Call(MakeWrite(range, 'a')));
    EXPECT_EQ(Read(range), "aa");
    EXPECT_GE(GetReport().backlog_fraction, 1);
  }
};

TEST_F(SnapshotBacklogTest, PreservedUnitsDoNotBlockTheirWrite) {
  config_.disk.log_capacity = 512 * kKiB;
  config_.manager.max_offloaded_size = 64 * kKiB;
  ASSERT_NO_FATAL_FAILURE(ExpectWriteWithoutSecondHome());
  Write({0, config_.manager.max_offloaded_size}, 'b');
  EXPECT_TRUE(HasError(Call(MakeWrite(kBlock, 'c')), ErrorCode::kNoSpace));
}

TEST_F(SnapshotBacklogTest, RecordsOfPreservedUnitsDoNotBlockTheirWrite) {
  config_.disk.log_capacity = 512 * kKiB;
  config_.manager.max_map_entry_count = 16;
  ExpectWriteWithoutSecondHome();
}

}  // namespace
}  // namespace spindown::manager

#include "extent_store/extent_store.h"
#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

// The volume has one thin run of twice the capacity of a disk. Its second half fills the disks.
class ThinHomeReturnTest : public ManagerFixture {
 protected:
  void SetUp() override {
    racks_ = {{1, "a"}, {2, "b"}, {3, "a"}, {4, "b"}, {5, "b"}, {6, "a"}, {7, "b"}};
    config_.disk.capacity = 64 * kMiB;
    capacity_ = GetHomeCapacity(config_.disk);
    record_.size = 2 * capacity_;
    record_.chunk_size = kMiB;
    record_.runs = {{{0, record_.size}, {{1, 0}, {2, 0}}, /*unreserved_size=*/capacity_}};
    StartCluster();
    WriteChunks(capacity_, 'a');
    ReclaimEverything();
  }

  void WriteChunks(uint64_t offset, char byte) {
    for (uint64_t size = 0; size < capacity_; size += kMiB) {
      // A new revision of the record ends the manager's offer of a lower reservation.
      StoreRecord();
      ASSERT_TRUE(WaitUntil(
          [&] { return Call(MakeWrite({offset + size, kBlock.length}, byte)).has_value(); }));
    }
  }
  void SetSecondHome(NodeId node) {
    record_.runs[0].disks[1] = {node, 0};
    StoreRecord();
  }

  uint64_t capacity_ = 0;
};

TEST_F(ThinHomeReturnTest, ChunksThatWereTrimmedInItsAbsenceDoNotTakeItsSpace) {
  KillNode(2);
  GetView(2).may_return = true;
  GetView(1).reclaim_mode = GetView(7).reclaim_mode = ReclaimMode::kEager;
  config_.manager.max_map_entry_count = 8;
  SetSecondHome(7);
  for (uint64_t size = 0; size < capacity_; size += kMiB) Write({capacity_ + size, kMiB}, 0);
  WriteChunks(0, 'b');
  ASSERT_TRUE(WaitUntil([&] { return GetReport().offloaded_bytes == 0; }));
  world_.RunFor(config_.manager.commit_interval + 1s);
  ASSERT_FALSE(GetStoredHome(2).is_readable);

  StartNode(2);
  GetView(2).reclaim_mode = ReclaimMode::kEager;
  SetSecondHome(2);
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(2).is_readable; }, 10min));
  for (const NodeId node : {1, 7}) KillNode(node);
  for (uint64_t offset = 0; offset < record_.size; offset += kMiB) {
    ASSERT_EQ(Read({offset, kSectorSize}), offset < capacity_ ? "b" : "0") << offset;
  }
}

}  // namespace
}  // namespace spindown::manager

#include "manager/testing/manager_fixture.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

class PreserverTest : public ManagerFixture {
 protected:
  PreserverTest() {
    record_.size = kRunSize;
    record_.is_preallocated = true;
    record_.runs[1].range = {kSnapshotStoreOffset, 2 * kRunSize};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.snapshots = {{.name = "old", .version = {1}, .size = record_.size}};
    directive_.log_pairs.pop_back();
    StartCluster();
  }
};

TEST_F(PreserverTest, RefusedTrimTakesNoSnapshotSpace) {
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  ASSERT_TRUE(HasError(Call(MakeWrite({0, kRunSize}, 0)), ErrorCode::kNoSpace));
  world_.RunFor(1ms);
  EXPECT_EQ(GetReport().snapshots.used_size, 0);
}

TEST_F(PreserverTest, RefusedTrimKeepsTheUnitsOfOtherWrites) {
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  Write(kBlock, 'a');
  for (const NodeId node : {4, 5, 6, 7}) GetProcess(node).Pause();
  const auto sent_write = Send(MakeWrite({kMaxSnapshotUnitSize, kSectorSize}, 'b'));
  ASSERT_TRUE(HasError(Call(MakeWrite({0, kRunSize}, 0)), ErrorCode::kNoSpace));
  world_.RunFor(1s);
  ASSERT_FALSE(sent_write.is_ready());
  for (const NodeId node : {4, 5, 6, 7}) GetProcess(node).Resume();
  ASSERT_TRUE(world_.RunToCompletion(sent_write));
  for (const NodeId node : {1, 2}) StartNode(node);
  ReclaimEverything();
  EXPECT_EQ(GetReport().snapshots.used_size, 2 * kMaxSnapshotUnitSize);
  const auto read =
      Call(ReadSnapshotRequest{.version = {1}, .range = {0, 2 * kMaxSnapshotUnitSize}});
  EXPECT_TRUE(read.value().data.IsAllZeros());
}

}  // namespace
}  // namespace spindown::manager

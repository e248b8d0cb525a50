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

class SmallLogPreserverTest : public ManagerFixture {};

TEST_F(SmallLogPreserverTest, UnitThatFillsTheLogsIsPreservedDirectly) {
  constexpr ByteRange kUnit{0, kMaxSnapshotUnitSize};
  config_.disk.log_capacity = kUnit.length;
  record_.size = kRunSize;
  record_.runs[1].range = {kSnapshotStoreOffset, 2 * kRunSize};
  record_.snapshot_unit_size = kUnit.length;
  directive_.log_pairs = {{DiskId{1, 0}, DiskId{2, 0}}};
  StartCluster();
  for (NodeId node = 3; node <= kNodeCount; ++node) KillNode(node);
  Write(kUnit, 'a');
  ReclaimEverything();
  const Version version = GetStoredHome(1).watermark;
  record_.snapshots = {{.name = "old", .version = version, .size = record_.size}};
  StoreRecord();
  world_.RunFor(1s);
  for (const NodeId node : {1, 2}) SetDiskFault(node, {.access_delay = 400ms});
  ASSERT_TRUE(Call(MakeWrite(kBlock, 'b')));
  EXPECT_GT(CountProbeHits("snapshot.logging_cancelled"), 0);
  ReclaimEverything();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
  const auto read = Call(ReadSnapshotRequest{.version = version, .range = kUnit});
  EXPECT_EQ(read.value().data.ToString(), std::string(kUnit.length, 'a'));
}

}  // namespace
}  // namespace spindown::manager

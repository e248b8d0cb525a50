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
  EXPECT_EQ(GetReport().snapshots.used_size, 0);
}

TEST_F(PreserverTest, RefusedTrimKeepsTheUnitsOfOtherWrites) {
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  Write(kBlock, 'a');
  for (const NodeId node : {4, 5, 6, 7}) GetProcess(node).Pause();
  const auto sent_write = Send(MakeWrite({kMaxSnapshotUnitSize, kSectorSize}, 'b'));
  const WriteVolumeRequest request = MakeWrite({0, kRunSize}, 0);
  const auto trim = Send(request);
  world_.RunFor(config_.manager.request_timeout);
  ASSERT_EQ(GetReport().snapshots.used_size, kRunSize);
  const auto attachment =
      Send(AttachVolumeRequest{.connection_number = request.connection_number + 1});
  ASSERT_TRUE(HasError(world_.RunToCompletion(trim), ErrorCode::kDetached));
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

TEST_F(PreserverTest, OutageOfAllLoggersRefusesNoWriteThatAwaitedAPreservation) {
  Write(kBlock, 'a');
  const auto trim = Send(MakeWrite({0, kRunSize}, 0));
  while (CountProbeHits("snapshot.write_awaited_preservation") == 0) world_.RunFor(100us);
  for (NodeId node = 2; node <= kNodeCount; ++node) GetProcess(node).Pause();
  world_.RunFor(2 * config_.manager.request_timeout);
  EXPECT_FALSE(trim.is_ready());
  for (NodeId node = 2; node <= kNodeCount; ++node) GetProcess(node).Resume();
  EXPECT_TRUE(world_.RunToCompletion(trim));
}

TEST_F(PreserverTest, PauseOfTheManagerRefusesNoWriteThatAwaitedAPreservation) {
  Write(kBlock, 'a');
  const auto trim = Send(MakeWrite({0, kRunSize}, 0));
  while (CountProbeHits("snapshot.write_awaited_preservation") == 0) world_.RunFor(100us);
  GetManagerProcess().Pause();
  world_.RunFor(2 * config_.manager.request_timeout);
  GetManagerProcess().Resume();
  EXPECT_TRUE(world_.RunToCompletion(trim));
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

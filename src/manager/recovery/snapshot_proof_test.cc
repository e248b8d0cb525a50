// An accepted loss of log records keeps no snapshot that could return other data.

#include "manager/testing/manager_fixture.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

// The volume's homes are on the nodes 1 and 2, its logs on 3 and 4, and its store on 5 and 6.
class SnapshotProofTest : public ManagerFixture {
 protected:
  static constexpr ByteRange kUnit{0, 64 * kKiB};

  SnapshotProofTest() {
    record_.size = kRunSize;
    record_.runs[1] = {{kSnapshotStoreOffset, kRunSize}, {{5, 0}, {6, 0}}};
    record_.snapshot_unit_size = kUnit.length;
    directive_.log_pairs.pop_back();
    StartCluster();
  }

  SparseContents& GetLog(NodeId node) { return GetStorage(node).GetContents("disk00.log"); }

  // Reverts the writes to the log of `node` between the states `before` and `after`.
  void DropLogWrites(NodeId node, const SparseContents& before, const SparseContents& after) {
    KillNode(node);
    for (const ByteRange range : after.ListStoredRanges()) {
      if (before.Read(range).ToString() == after.Read(range).ToString()) continue;
      GetLog(node).Write(range.offset, before.Read(range));
    }
    StartNode(node);
  }
};

// The migrated homes have zeros in the lost range. After the write, only the missing entry of the
// snapshot store would hide them.
TEST_F(SnapshotProofTest, WriteToALostRangeThatOutlivesItsPreservationProvesNothing) {
  Write(kUnit, 'a');
  ReclaimEverything();
  const Version version = Version::Make(directive_.epoch, 1);
  record_.snapshots = {{.name = "old", .version = version, .size = record_.size}};
  StoreRecord();
  world_.RunFor(1s);
  for (const NodeId node : {1, 2}) {
    CorruptSector(node, 'a');
    GetView(node).reclaim_mode = ReclaimMode::kEager;
  }
  const ReadSnapshotRequest read{.version = version, .range = kBlock};
  ASSERT_TRUE(HasError(Call(read), ErrorCode::kIoError));
  ASSERT_TRUE(WaitUntil([&] { return !GetStoredState().lost_ranges.empty(); }));
  for (const NodeId node : {5, 7}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  record_.runs[0].disks = {{5, 0}, {7, 0}};
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return GetStoredHome(1).id == 0 && GetStoredHome(2).id == 0; }));
  for (const NodeId node : {5, 7}) GetView(node).reclaim_mode = ReclaimMode::kNone;
  Write({kMiB, kSectorSize}, 'b');  // Opens a stream.
  world_.RunFor(2min);

  metadata_.SetFaults({.is_unavailable = true});
  const std::array before{GetLog(3), GetLog(4)};
  const auto write = Send(MakeWrite(kUnit, 'c'));
  ASSERT_TRUE(world_.RunUntil([&] { return CountProbeHits("snapshot.unit_preserved") > 0; }));
  const std::array after{GetLog(3), GetLog(4)};
  ASSERT_TRUE(world_.RunToCompletion(write));
  KillManager();
  metadata_.SetFaults({});
  for (const NodeId node : {3, 4}) DropLogWrites(node, before.at(node - 3), after.at(node - 3));
  StartManager();
  world_.RunFor(1min);
  record_.abandoned_streams = GetReport().lost_streams;
  ASSERT_FALSE(record_.abandoned_streams.empty());
  StoreRecord();
  world_.RunFor(1min);

  EXPECT_THAT(GetReport().snapshots.unproven_snapshots, testing::ElementsAre(version));
  record_.abandoned_snapshots = {version};
  StoreRecord();
  WaitUntilServing();
  EXPECT_EQ(Read(kBlock), "cccccccc");
  const auto response = Call(read);
  EXPECT_TRUE(HasError(response, ErrorCode::kIoError))
      << (response ? "the read has returned data" : response.error().message);
}

}  // namespace
}  // namespace spindown::manager

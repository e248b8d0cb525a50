#include "base/byte_ranges.h"
#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRange kLastBlock{64 * kKiB, 4 * kKiB};
constexpr ByteRange kVolumeRange{0, kLastBlock.end()};

// The volume ends within an extent and within a checksum unit. The parameter is `is_preallocated`.
class VolumeEndTest : public ManagerFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    record_.size = kVolumeRange.length;
    record_.is_preallocated = GetParam();
    record_.runs.resize(1);
    StartCluster();
    Write(kBlock, 'a');
    Write(kLastBlock, 'b');
    ReclaimEverything();
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  }

  void ExpectLossOnlyOf(ByteRange range) {
    EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kLastBlock}), ErrorCode::kIoError));
    world_.RunFor(5min);
    EXPECT_THAT(GetStoredState().lost_ranges, ElementsAre(range));
    Write(range, 'c');
    world_.RunFor(5min);
    EXPECT_THAT(GetStoredState().lost_ranges, IsEmpty());
    record_.size = kRunSize;
    StoreRecord();
    world_.RunFor(10s);
    EXPECT_EQ(Read({kVolumeRange.end() - kSectorSize, 1024}), "c0");
  }
};

TEST_P(VolumeEndTest, LossOfBothHomesEndsAtTheVolumeSize) {
  for (const NodeId node : {1, 2}) RemoveNode(node);
  for (const NodeId node : {6, 7}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  record_.runs[0].disks = {{6, 0}, {7, 0}};
  StoreRecord();
  ExpectLossOnlyOf(kVolumeRange);
}

TEST_P(VolumeEndTest, LossOfTheLastUnitEndsAtTheVolumeSize) {
  for (const NodeId node : {1, 2}) CorruptSector(node, 'b');
  ExpectLossOnlyOf(kLastBlock);
}

TEST_P(VolumeEndTest, StoredLostRangeIsClippedToTheVolumeSize) {
  KillManager();
  VolumeState state = GetStoredState();
  state.lost_ranges = {MakeRange(kLastBlock.offset, kMiB)};
  ASSERT_TRUE(metadata_.Commit({.puts = {{MakeKey<VolumeState>(kVolume), EncodeRecord(state)}}}));
  StartManager();
  WaitUntilServing();
  ExpectLossOnlyOf(kLastBlock);
}

INSTANTIATE_TEST_SUITE_P(Preallocation, VolumeEndTest, testing::Bool());

}  // namespace
}  // namespace spindown::manager

#include "simulator/power_checks.h"

#include <gtest/gtest.h>

#include "metadata/records.h"

namespace spindown {
namespace {

// Each test changes the metadata without the controller, whose plan then becomes wrong.
class PowerChecksTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world_.RunToCompletion(cluster_.CreateVolumes({{.name = "data", .size = kGiB}})));
    world_.RunFor(1min);
    ASSERT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kHeld);
    reserve_ = cluster_.FindLeader()->plan().shed_reserve;
    ASSERT_FALSE(HoldsNeededCopy(cluster_, reserve_.front()));
    state_ = DecodeRecord<VolumeState>(cluster_.metadata().Get(MakeKey<VolumeState>(1)))->record;
  }

  void StoreState() {
    ASSERT_TRUE(
        cluster_.metadata().Commit({.puts = {{MakeKey<VolumeState>(1), EncodeRecord(state_)}}}));
  }

  VirtualWorld world_;
  SimulatedCluster cluster_{world_, {.node_count = 8}};
  std::vector<NodeId> reserve_;
  VolumeState state_;
};

TEST_F(PowerChecksTest, StreamOnReserveServerIsANeededCopy) {
  state_.streams.front().members[0].disk.node = reserve_.front();
  StoreState();
  EXPECT_TRUE(HoldsNeededCopy(cluster_, reserve_.front()));
  EXPECT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kNeedsDrain);
}

TEST_F(PowerChecksTest, LastReadableHomeOnReserveServerIsANeededCopy) {
  state_.runs.front().homes[0].disk.node = reserve_.front();
  state_.runs.front().homes[1].is_readable = false;
  StoreState();
  EXPECT_TRUE(HoldsNeededCopy(cluster_, reserve_.front()));
  EXPECT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kHoldsLastHomes);
}

TEST_F(PowerChecksTest, OnlyAnArchiveMayWaitForABoot) {
  state_.runs.front().homes[0].disk.node = reserve_.front();
  state_.runs.front().homes[1].is_readable = false;
  StoreState();
  cluster_.GetServer(reserve_.front()).power().Reset(ResetType::kForceOff);
  EXPECT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kHoldsLastHomes);

  VolumeRecord record =
      DecodeRecord<VolumeRecord>(cluster_.metadata().Get(MakeKey<VolumeRecord>(1)))->record;
  record.volume_class = VolumeClass::kArchive;
  ASSERT_TRUE(
      cluster_.metadata().Commit({.puts = {{MakeKey<VolumeRecord>(1), EncodeRecord(record)}}}));
  EXPECT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kHeld);
}

TEST_F(PowerChecksTest, ServersThatAreAlreadyOffAreNoReserve) {
  for (const NodeId node : reserve_) cluster_.GetServer(node).power().Reset(ResetType::kForceOff);
  EXPECT_EQ(CheckShedReserve(cluster_, {}), ReserveStatus::kTooSmall);
}

}  // namespace
}  // namespace spindown

#include "controller/membership/feature_level_tracker.h"

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using FeatureLevelTest = ControllerFixture;

TEST_F(FeatureLevelTest, LeaderStoresTheLevelAtOnceAndListsTheServerThatIsOff) {
  for (FakeServer& server : servers) server.feature_level = kSupportedFeatureLevel;
  for (NodeId node = 2; node <= kNodeCount; ++node) {
    ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(node, NodeAction::kRestart)));
  }
  script.off_nodes = {1};
  ASSERT_TRUE(WaitForNodeState(1, NodePowerState::kOff, 1min));
  Stored<FeatureLevelRecord> stored = PeekRecord<FeatureLevelRecord>(metadata, "");
  stored.record.level = kSupportedFeatureLevel - 1;
  ASSERT_TRUE(Await(SwapRecord(GetLeaderProcess().metadata, "", stored)));
  ReplaceLeader();
  EXPECT_EQ(PeekRecord<FeatureLevelRecord>(metadata, "").record.level, kSupportedFeatureLevel);
  EXPECT_THAT(GetLeader().feature_level().ListOutdatedMembers(), testing::ElementsAre("n01"));

  script.off_nodes = {};
  world.RunFor(3min);
  EXPECT_THAT(GetLeader().feature_level().ListOutdatedMembers(), testing::IsEmpty());
}

TEST_F(FeatureLevelTest, ReleaseBelowTheLevelOfTheClusterIsRefused) {
  MetadataStore& store = GetLeaderProcess().metadata;
  EXPECT_TRUE(Await(CheckFeatureLevel(store)));
  Stored<FeatureLevelRecord> newer = PeekRecord<FeatureLevelRecord>(metadata, "");
  ++newer.record.level;
  ASSERT_TRUE(Await(SwapRecord(store, "", newer)));
  EXPECT_TRUE(HasError(Await(CheckFeatureLevel(store)), ErrorCode::kUnsupportedVersion));
}

}  // namespace
}  // namespace spindown

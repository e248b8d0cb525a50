#include "controller/membership/outlier_detector.h"

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LatenessHistory kPunctual{0, LatenessHistory::kMaxSampleCount};
constexpr LatenessHistory kLate{UINT32_MAX, LatenessHistory::kMaxSampleCount};

class OutlierDetectorTest : public ControllerFixture {
 protected:
  OutlierDetectorTest() {
    for (FakeServer& server : servers) {
      server.heartbeat_delay = 1ms;
      server.disk_lateness[0] = kPunctual;
    }
    world.RunFor(30s);
  }

  std::vector<NodeId> ListSlowNodes() {
    std::vector<NodeId> ids;
    for (const auto& [id, node] : GetLeader().observation().nodes) {
      if (node.is_slow) ids.push_back(id);
    }
    return ids;
  }
  bool IsFirstDiskSlow(NodeId node) {
    return GetLeader().observation().nodes.at(node).IsDiskSlow(0);
  }
  void DelayNode(NodeId node, Duration duration) {
    GetServer(node).heartbeat_delay = 20ms;
    world.RunFor(duration);
    GetServer(node).heartbeat_delay = 1ms;
  }
  // Half of the samples are late.
  void DelayIntermittently(NodeId node, Duration duration) {
    for (; duration > 0s; duration -= 2s) {
      DelayNode(node, 1s);
      world.RunFor(1s);
    }
  }
};

TEST_F(OutlierDetectorTest, SlowNodeIsPublishedUntilItHasRecoveredAndItsHoldTimeHasPassed) {
  DelayNode(4, 15s);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
  EXPECT_TRUE(GetServer(1).views.at(4).disks[1].is_slow);
  world.RunFor(4min);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
  world.RunFor(2min);
  EXPECT_THAT(ListSlowNodes(), IsEmpty());
  EXPECT_FALSE(GetServer(1).views.at(4).disks[1].is_slow);

  DelayNode(4, 15s);
  world.RunFor(9min);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
  EXPECT_EQ(CountEvents("node_slow"), 2);
  EXPECT_EQ(CountEvents("node_slow_ended"), 1);
}

TEST_F(OutlierDetectorTest, NodeWithBulkWritesIsSlowOnlyBeyondTheQueueOfItsLink) {
  script.has_bulk_writes = true;
  world.RunFor(10s);
  DelayNode(4, 1min);
  EXPECT_THAT(ListSlowNodes(), IsEmpty());

  GetServer(4).heartbeat_delay = 200ms;
  world.RunFor(30s);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
}

TEST_F(OutlierDetectorTest, ShortBurstIsIgnored) {
  DelayNode(4, 7s);
  world.RunFor(1min);
  EXPECT_EQ(CountEvents("node_slow"), 0);
}

TEST_F(OutlierDetectorTest, IntermittentDelayIsDetectedOnceItHasOutweighedAHandover) {
  DelayIntermittently(4, 90s);
  EXPECT_THAT(ListSlowNodes(), IsEmpty());
  DelayIntermittently(4, 1min);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
}

TEST_F(OutlierDetectorTest, LastingDelayOfAThirdOfTheSamplesIsDetected) {
  for (Duration elapsed{}; elapsed < 390s; elapsed += 1500ms) {
    DelayNode(4, 500ms);
    world.RunFor(1s);
  }
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
}

TEST_F(OutlierDetectorTest, RecurringBurstsOfIntermittentDelayAreIgnored) {
  for (int count = 0; count < 20; ++count) {
    DelayIntermittently(4, 40s);
    world.RunFor(1min);
  }
  EXPECT_EQ(CountEvents("node_slow"), 0);
}

TEST_F(OutlierDetectorTest, PauseInTheDelayDoesNotEndTheAvoidance) {
  DelayIntermittently(4, 10min);
  world.RunFor(1min);
  DelayIntermittently(4, 1min);
  EXPECT_EQ(CountEvents("node_slow"), 1);
  EXPECT_EQ(CountEvents("node_slow_ended"), 0);
}

TEST_F(OutlierDetectorTest, IntermittentDelaysLeaveRoomForAContinuousOne) {
  ASSERT_TRUE(Await(GetLeader().ChangeSettings({{"controller.max_slow_percent", "20"}})));
  DelayIntermittently(4, 3min);
  DelayIntermittently(5, 3min);
  DelayNode(6, 15s);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4, 6));
}

TEST_F(OutlierDetectorTest, NextLeaderInheritsTheSlowUnitsAndEndsTheirAvoidance) {
  DelayNode(4, 15s);
  GetServer(5).disk_lateness[0] = kLate;
  world.RunFor(3s);
  GetServer(5).disk_lateness[0] = kPunctual;
  ReplaceLeader();
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
  EXPECT_TRUE(IsFirstDiskSlow(5));
  world.RunFor(6min);
  ReplaceLeader();
  EXPECT_THAT(ListSlowNodes(), IsEmpty());
  EXPECT_FALSE(IsFirstDiskSlow(5));
}

TEST_F(OutlierDetectorTest, DelayOfAllNodesIsNoOutlier) {
  for (FakeServer& server : servers) server.heartbeat_delay = 30ms;
  GetServer(4).heartbeat_delay = 50ms;
  world.RunFor(1min);
  EXPECT_EQ(CountEvents("node_slow"), 0);
}

TEST_F(OutlierDetectorTest, OnlyTheWorstNodeOfANoisyFleetIsSlow) {
  Random random(1);
  const auto run_with_noise = [&](Duration duration, double late_share_of_node_4) {
    for (; duration > 0s; duration -= 500ms) {
      for (NodeId node = 1; node <= kNodeCount; ++node) {
        const bool is_late = random.DrawBernoulli(node == 4 ? late_share_of_node_4 : 0.1);
        GetServer(node).heartbeat_delay =
            5ms + std::chrono::milliseconds(is_late ? random.DrawBelow(100) : 0);
      }
      world.RunFor(500ms);
    }
  };
  run_with_noise(20min, 0.15);
  EXPECT_EQ(CountEvents("node_slow"), 0);
  run_with_noise(20min, 0.8);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(4));
  EXPECT_EQ(CountEvents("node_slow"), 1);
}

TEST_F(OutlierDetectorTest, LatenessOfManyUnitsIsNoOutlier) {
  for (const NodeId node : {2, 3, 4}) {
    GetServer(node).heartbeat_delay = 20ms;
    GetServer(node).disk_lateness[0] = kLate;
  }
  world.RunFor(1min);
  EXPECT_EQ(CountEvents("node_slow") + CountEvents("disk_slow"), 0);
}

TEST_F(OutlierDetectorTest, DelayThatMovesFromNodeToNodeIsBounded) {
  for (NodeId node = 1; node <= kNodeCount; ++node) DelayNode(node, 25s);
  EXPECT_EQ(CountEvents("node_slow"), 1);
}

TEST_F(OutlierDetectorTest, StoppedNodeReleasesItsShareOfTheBound) {
  DelayNode(4, 15s);
  GetServer(4).power().SetMainsPower(false);
  DelayNode(5, 15s);
  EXPECT_THAT(ListSlowNodes(), ElementsAre(5));
}

TEST_F(OutlierDetectorTest, DiskStaysSlowWithoutNewSamples) {
  GetServer(4).disk_lateness[0] = kLate;
  world.RunFor(3s);
  EXPECT_TRUE(IsFirstDiskSlow(4));
  EXPECT_TRUE(GetServer(1).views.at(4).disks[0].is_slow);
  EXPECT_FALSE(GetServer(1).views.at(4).disks[1].is_slow);
  GetServer(4).disk_lateness[0] = {};  // As after a boot.
  world.RunFor(10min);
  EXPECT_TRUE(IsFirstDiskSlow(4));
  GetServer(4).disk_lateness[0] = kPunctual;
  world.RunFor(10s);
  EXPECT_FALSE(IsFirstDiskSlow(4));
}

TEST_F(OutlierDetectorTest, SettingEndsTheAvoidance) {
  GetServer(4).disk_lateness[0] = kLate;
  world.RunFor(3s);
  ASSERT_TRUE(IsFirstDiskSlow(4));
  ASSERT_TRUE(Await(GetLeader().ChangeSettings({{"controller.max_slow_percent", "0"}})));
  world.RunFor(10s);
  EXPECT_FALSE(IsFirstDiskSlow(4));
}

}  // namespace
}  // namespace spindown

#include <set>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

class ClusterOverloadTest : public SnapshotTest {
 protected:
  // Never completes.
  Task<> ReadRandomly(VolumeConnection& connection, uint64_t length) {
    while (true) {
      const TimePoint start_time = world_.clock().GetTime();
      const uint64_t offset = random_.DrawBelow(connection.size() / length) * length;
      const auto entry = start_times_.insert(start_time);
      EXPECT_TRUE(co_await connection.Read({offset, length}));
      max_read_time_ = std::max(max_read_time_, world_.clock().GetTime() - *start_times_.begin());
      start_times_.erase(entry);
    }
  }

  Random random_{1};
  std::multiset<TimePoint> start_times_;  // Of the reads in progress.
  Duration max_read_time_{};
};

TEST_F(ClusterOverloadTest, NoReadOfALimitedVolumeIsOvertakenRepeatedly) {
  StartCluster(MakeSmallConfig(kGiB), {{.name = "share", .size = 64 * kMiB}});
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(kVolume, {.bandwidth_limit = kMiB})));
  Await(Sleep(5s));
  const auto connection = Open("share");
  TaskScope readers;
  for (int count = 0; count < 240; ++count) readers.Spawn(ReadRandomly(*connection, kMiB));
  Await(Sleep(20min));
  EXPECT_GT(ToSeconds(max_read_time_), 200);
  EXPECT_LT(ToSeconds(max_read_time_), 300);
}

TEST_F(ClusterOverloadTest, ClonesServeWhileTheirOriginIsRead) {
  constexpr uint64_t kSize = 32 * kMiB;
  Config config = MakeSmallConfig(2 * kGiB);
  config.node.cache_size = 0;
  StartCluster(config, {{.name = "share", .size = kSize}});
  ASSERT_TRUE(Fill("share", {0, kSize}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  const auto connection = Open("share");
  TaskScope readers;
  for (int count = 0; count < 16; ++count) readers.Spawn(ReadRandomly(*connection, 4 * kKiB));
  Await(Sleep(2min));
  for (int index = 0; index < 16; ++index) {
    ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, fmt::format("clone{}", index))));
  }
  Await(Sleep(1min));
  // Some of these are in the queue of the background copy.
  for (uint64_t offset = 0; offset < kSize / 2; offset += kMiB) {
    const TimePoint start_time = world_.clock().GetTime();
    ASSERT_TRUE(IsFilled("clone15", {offset, 512}, 'a'));
    ASSERT_LT(ToSeconds(world_.clock().GetTime() - start_time), 15);
  }
}

TEST_F(ClusterOverloadTest, ReadOfACloneDoesNotWaitForTheBackgroundCopy) {
  constexpr uint64_t kSize = 32 * kMiB;
  Config config = MakeSmallConfig(2 * kGiB);
  config.node.cache_size = 0;
  StartCluster(config, {{.name = "share", .size = kSize}});
  ASSERT_TRUE(Fill("share", {0, kSize}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  Await(Sleep(2min));
  for (int index = 0; index < 16; ++index) {
    ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, fmt::format("clone{}", index))));
  }
  for (uint64_t offset = 0; offset < kSize / 2; offset += kMiB) {
    const TimePoint start_time = world_.clock().GetTime();
    ASSERT_TRUE(IsFilled("clone15", {offset, 512}, 'a'));
    ASSERT_LT(ToSeconds(world_.clock().GetTime() - start_time), 0.5);
  }
}

TEST_F(ClusterOverloadTest, ManagerThatWaitsForAJournalReportsItsBrokenLinks) {
  Config config = MakeSmallConfig(kGiB);
  config.policy.name = "always-on";
  StartCluster(config, {{.name = "share", .size = kMiB}});
  ASSERT_TRUE(CreateSnapshot("share@old"));
  const auto connection = Open("share");
  const NodeId next_manager = (GetVolume().manager % 4) + 1;
  const std::string address = cluster_->GetServer(next_manager).address();
  for (const SimulatedServer& server : cluster_->servers()) {
    if (server.address() == address) continue;
    world_.fabric().Partition(server.address(), "gateway:1");
    world_.fabric().Partition(server.address(), address);
  }
  TaskScope readers;
  readers.Spawn(ReadRandomly(*connection, 512));
  Await(Sleep(30s));
  EXPECT_TRUE(GetLeader().links().reports().contains(FormatNodeName(next_manager)));
}

}  // namespace
}  // namespace spindown

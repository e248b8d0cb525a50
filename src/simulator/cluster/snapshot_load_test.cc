// Snapshot reads, reverts and clones beside other requests.

#include <gtest/gtest.h>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

class SnapshotLoadTest : public SnapshotTest {
 protected:
  static constexpr ByteRange kAll{0, 128 * kMiB};

  // "share@old" has 'a' in kAll, and another volume on the same disks is read without a pause.
  void StartClusterBesideReads() {
    Config config{.node = {.disk_count = 1}};
    config.policy.name = "always-on";
    config.node.cache_size = 0;
    cluster_.emplace(world_, SimulatedClusterOptions{.config = config, .node_count = 2});
    gateway_.emplace(*cluster_, "gateway:1");
    ASSERT_TRUE(Await(cluster_->CreateVolumes(
        {{.name = "share", .size = kAll.length}, {.name = "busy", .size = kAll.length}})));
    ASSERT_TRUE(Fill("share", kAll, 'a'));
    ASSERT_TRUE(Fill("busy", kAll, 'c'));
    ASSERT_TRUE(CreateSnapshot("share@old"));
    ASSERT_TRUE(Fill("share", kAll, 'b'));
    GetLeader().SetReclaimAll(true);
    Await(Sleep(5min));
    busy_connection_ = Open("busy");
    for (uint64_t seed = 1; seed <= 16; ++seed) readers_.Spawn(ReadRandomly(Random(seed)));
  }
  Task<> ReadRandomly(Random random) {
    while (true) {
      const ByteRange range{random.DrawBelow(kAll.length / kUnitSize) * kUnitSize, 4 * kKiB};
      EXPECT_TRUE(co_await busy_connection_->Read(range));
    }
  }
  static Task<> ReadRange(VolumeConnection& connection, ByteRange range) {
    EXPECT_TRUE(co_await connection.Read(range));
  }
  static Task<> ReadRepeatedly(VolumeConnection& connection, int& read_count,
                               uint64_t length = kMiB) {
    for (;; ++read_count) co_await ReadRange(connection, {0, length});
  }
  static Task<> WriteRepeatedly(VolumeConnection& connection, uint64_t offset) {
    const Payload data = Payload::FromBytes(std::string(kMiB, 'w'));
    while (true) EXPECT_TRUE(co_await connection.Write(offset, data));
  }
  double GetSecondsSince(TimePoint time) { return ToSeconds(world_.clock().GetTime() - time); }

  std::unique_ptr<VolumeConnection> busy_connection_;
  TaskScope readers_;
};

TEST_F(SnapshotLoadTest, RevertSharesTheDisksWithClientReads) {
  StartClusterBesideReads();
  const TimePoint start_time = world_.clock().GetTime();
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  EXPECT_TRUE(IsFilled("share", {0, kUnitSize}, 'a'));
  EXPECT_LT(GetSecondsSince(start_time), 30);
}

TEST_F(SnapshotLoadTest, CancelledReadsDoNotBlockALaterOne) {
  StartClusterBesideReads();
  const auto connection = Open("share@old");
  TaskScope reads;
  for (uint64_t offset = 0; offset < kAll.end(); offset += kMiB) {
    reads.Spawn(ReadRange(*connection, {offset, kMiB}));
  }
  Await(Sleep(2s));
  reads.CancelAll();
  const TimePoint start_time = world_.clock().GetTime();
  EXPECT_TRUE(IsFilled("share@old", {0, 4 * kKiB}, 'a'));
  EXPECT_LT(GetSecondsSince(start_time), 30);
  EXPECT_TRUE(IsFilled("share@old", {0, 48 * kMiB}, 'a'));  // Its refused parts are resent.
}

TEST_F(SnapshotLoadTest, NoReadOfALimitedSnapshotStarves) {
  StartCluster({}, {{.name = "share", .size = kAll.length}});
  ASSERT_TRUE(Fill("share", {0, kMiB}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(1, {.bandwidth_limit = 256 * kKiB})));
  const auto connection = Open("share@old");
  std::vector<int> read_counts(20);
  TaskScope reads;
  for (int& read_count : read_counts) reads.Spawn(ReadRepeatedly(*connection, read_count));
  Await(Sleep(800s));  // Ten reads each.
  EXPECT_GE(std::ranges::min(read_counts), 8);
}

TEST_F(SnapshotLoadTest, LargeReadOfALimitedSnapshotDoesNotStarve) {
  StartCluster({}, {{.name = "share", .size = kAll.length}});
  ASSERT_TRUE(Fill("share", {0, kMiB}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(1, {.bandwidth_limit = 128 * kKiB})));
  const auto connection = Open("share@old");
  int small_read_count = 0;
  int large_read_count = 0;
  TaskScope reads;
  for (int index = 0; index < 288; ++index) {
    reads.Spawn(ReadRepeatedly(*connection, small_read_count, 64 * kKiB));
  }
  Await(Sleep(10s));
  reads.Spawn(ReadRepeatedly(*connection, large_read_count));
  Await(Sleep(10min));
  EXPECT_GT(small_read_count, 2 * 288);
  EXPECT_GE(large_read_count, 3);  // One pass through the queue takes 152 s.
}

TEST_F(SnapshotLoadTest, NoReadOfALimitedVolumeStarvesBesideWritesAndSnapshotReads) {
  StartCluster({}, {{.name = "share", .size = kAll.length}});
  ASSERT_TRUE(Fill("share", {0, kMiB}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(1, {.bandwidth_limit = 128 * kKiB})));
  const auto writer = Open("share");
  const auto reader = Open("share");
  const auto snapshot = Open("share@old");
  std::vector<int> read_counts(4);
  int snapshot_read_count = 0;
  TaskScope requests;
  for (int& read_count : read_counts) requests.Spawn(ReadRepeatedly(*reader, read_count));
  for (const uint64_t offset : {kMiB, 2 * kMiB}) {
    requests.Spawn(WriteRepeatedly(*writer, offset));
    requests.Spawn(ReadRepeatedly(*snapshot, snapshot_read_count));
  }
  Await(Sleep(960s));  // Ten reads each.
  EXPECT_GE(std::ranges::min(read_counts), 8);
}

TEST_F(SnapshotLoadTest, TrimOfACloneCopiesOnlyAllocatedUnits) {
  constexpr ByteRange kTrimmed{kTiB - (3 * kGiB) + kSectorSize, 2 * kGiB};
  constexpr ByteRange kKept{kTrimmed.offset - kSectorSize, kSectorSize};
  StartCluster({}, {{.name = "share", .size = kTiB}});
  ASSERT_TRUE(Fill("share", {kKept.offset, kMiB}, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, "clone")));
  const TimePoint start_time = world_.clock().GetTime();
  ASSERT_TRUE(Await(Open("clone")->WriteZeros(kTrimmed)));
  EXPECT_LT(GetSecondsSince(start_time), 2);
  EXPECT_TRUE(IsFilled("clone", kKept, 'a'));
  EXPECT_TRUE(IsFilled("clone", {kTrimmed.offset, kMiB}, '\0'));
}

}  // namespace
}  // namespace spindown

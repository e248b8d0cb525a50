#include <set>

#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

// A clone of an empty snapshot.
class CloneCopierTest : public ManagerFixture {
 protected:
  static constexpr VolumeId kOrigin = 2;

  struct OriginManager {
    VirtualProcess process;
    RpcServer server{process.network()};
  };

  CloneCopierTest() {
    record_.size = kTiB;
    record_.runs[0].range = {0, record_.size};
    record_.runs[1].range = {kCloneBitmapOffset, kRunSize};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.clone_origin = CloneOrigin{.volume = kOrigin, .size = record_.size};
  }

  std::unique_ptr<OriginManager> StartOriginManager(Epoch epoch) {
    const EpochRecord record{
        .id = kOrigin, .epoch = epoch, .manager_address = fmt::format("origin{}:1", epoch)};
    std::unique_ptr<OriginManager> manager(
        new OriginManager{.process{world_, record.manager_address}});
    manager->server.RegisterCallback<MapSnapshotRequest>(
        [](const MapSnapshotRequest& /*request*/, Reply<MapSnapshotResponse> reply) {
          reply.Send(MapSnapshotResponse{});
        });
    manager->server.RegisterCallback<ReadSnapshotRequest>(
        [](const ReadSnapshotRequest& request, Reply<ReadVolumeResponse> reply) {
          reply.Send(ReadVolumeResponse{Payload::FromZeros(request.range.length)});
        });
    EXPECT_TRUE(
        metadata_.Commit({.puts = {{MakeKey<EpochRecord>(kOrigin), EncodeRecord(record)}}}));
    return manager;
  }
  uint64_t GetUncopiedSize() { return GetReport().snapshots.uncopied_size.value_or(record_.size); }

  void ExpectRefusalWhileHomesAreOff() {
    constexpr ByteRange kLastBlock{kTiB - kBlock.length, kBlock.length};
    StartCluster();
    for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
    const auto origin = StartOriginManager(1);
    ASSERT_TRUE(WaitUntil([&] { return GetReport().are_writes_delayed; }));
    world_.RunFor(1min);  // Until the marks of the copy have used up the space.
    const WriteVolumeRequest request = MakeWrite(kLastBlock, 'a');
    const auto write = Send(request);
    world_.RunFor(config_.manager.request_timeout - 5s);
    EXPECT_FALSE(write.is_ready());
    world_.RunFor(10s);
    ASSERT_TRUE(write.is_ready());
    EXPECT_TRUE(HasError(world_.RunToCompletion(write), ErrorCode::kNoSpace));

    for (const NodeId node : {1, 2}) StartNode(node);
    EXPECT_TRUE(HasError(Call(request), ErrorCode::kNoSpace));
    EXPECT_EQ(Read(kLastBlock), "00000000");
  }
};

TEST_F(CloneCopierTest, ScanOfCopiedWindowsYieldsToTheEventLoop) {
  const auto origin = StartOriginManager(1);
  StartCluster();
  ASSERT_TRUE(WaitUntil([&] { return GetUncopiedSize() == 0; }));
  KillManager();
  StartManager();
  std::set<uint64_t> observed_sizes;
  for (const TimePoint deadline = GetTime() + 2min; GetUncopiedSize() > 0; world_.RunFor(50us)) {
    ASSERT_LT(GetTime(), deadline);
    observed_sizes.insert(GetUncopiedSize());
  }
  EXPECT_GE(observed_sizes.size(), 16);
}

TEST_F(CloneCopierTest, CallToAPausedOriginFollowsItsFailover) {
  const auto paused_origin = StartOriginManager(1);
  StartCluster();
  paused_origin->process.Pause();
  world_.RunFor(1s);
  const uint64_t uncopied_size = GetUncopiedSize();
  const auto origin = StartOriginManager(2);
  EXPECT_TRUE(WaitUntil([&] { return GetUncopiedSize() < uncopied_size; }, 2s));
}

TEST_F(CloneCopierTest, WriteFailsWithinItsTimeoutWhileTheCopyStalls) {
  config_.manager.max_offloaded_size = 256 * kKiB;
  ExpectRefusalWhileHomesAreOff();
}

TEST_F(CloneCopierTest, WriteFailsWithinItsTimeoutWhileTheLogsAreFull) {
  config_.disk.log_capacity = 256 * kKiB;
  ExpectRefusalWhileHomesAreOff();
}

TEST_F(CloneCopierTest, OutageOfTheOriginRefusesNoWrite) {
  StartCluster();
  const auto write = Send(MakeWrite(kBlock, 'a'));
  world_.RunFor(2 * config_.manager.request_timeout);
  EXPECT_FALSE(write.is_ready());
  const auto origin = StartOriginManager(1);
  EXPECT_TRUE(world_.RunToCompletion(write));
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(CloneCopierTest, OutageOfAllLoggersRefusesNoWrite) {
  StartCluster();
  for (NodeId node = 2; node <= kNodeCount; ++node) GetProcess(node).Pause();
  const auto origin = StartOriginManager(1);
  const auto write = Send(MakeWrite(kBlock, 'a'));
  world_.RunFor(2 * config_.manager.request_timeout);
  EXPECT_FALSE(write.is_ready());
  for (NodeId node = 2; node <= kNodeCount; ++node) GetProcess(node).Resume();
  EXPECT_TRUE(world_.RunToCompletion(write));
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(CloneCopierTest, OverdueWriteSucceedsIfTheCopyProgresses) {
  const auto origin = StartOriginManager(1);
  StartCluster();
  WriteVolumeRequest request = MakeWrite({record_.size - kSectorSize, kSectorSize}, 'a');
  request.age = 2 * config_.manager.request_timeout;
  EXPECT_TRUE(Call(request));
  EXPECT_EQ(CountProbeHits("snapshot.clone_copied_on_demand"), 1);
}

}  // namespace
}  // namespace spindown::manager

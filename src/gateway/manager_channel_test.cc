#include "gateway/manager_channel.h"

#include <gtest/gtest.h>

#include "gateway/testing/fake_cluster.h"
#include "gateway/volume_client.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

TEST(ManagerChannelTest, VolumeWithoutAFirstManagerIsNotDeleted) {
  FakeCluster cluster;
  ASSERT_TRUE(cluster.metadata.Commit({.deletes = {MakeKey<EpochRecord>(FakeCluster::kVolumeId)}}));
  VirtualProcess process(cluster.world, "gateway:1");
  MemoryMetadataStore store(cluster.metadata, process);
  FailoverWatchdog watchdog(process.runtime().clock);
  EpochConfirmer confirmer(process.runtime());
  ManagerChannel channel(process.runtime(), store, watchdog, confirmer, FakeCluster::kVolumeId);
  EXPECT_TRUE(
      HasError(cluster.world.RunToCompletion(channel.LoadRoute(), 1h), ErrorCode::kNotFound));

  cluster.StartManager();
  ASSERT_TRUE(cluster.world.RunToCompletion(channel.LoadRoute(), 1h));
  EXPECT_TRUE(cluster.world.RunToCompletion(
      channel.Call(OpenVolumeRequest{}, {.first_attempt_timeout = 1s}), 1h));
}

TEST(ManagerChannelTest, IdleConnectionFindsAMovedManagerInAnOutageOfTheStore) {
  FakeCluster cluster;
  VirtualProcess process(cluster.world, "gateway:1");
  MemoryMetadataStore store(cluster.metadata, process);
  const auto client = MakeVolumeClient(process.runtime(), store);
  const auto connection =
      cluster.world.RunToCompletion(client->Open(FakeCluster::kVolumeName), 1h).value();
  cluster.StartManager();
  EpochPageRecord page{.epochs = std::vector<Epoch>(EpochPageRecord::kVolumeCount)};
  page.epochs[FakeCluster::kVolumeId] = 2;
  ASSERT_TRUE(
      cluster.metadata.Commit({.puts = {{MakeKey<EpochPageRecord>(page.id), EncodeRecord(page)}}}));
  cluster.world.RunFor(3s);

  cluster.metadata.SetFaults({.is_unavailable = true});
  EXPECT_TRUE(cluster.world.RunToCompletion(connection->ReadWithin({0, kSectorSize}, 1min), 1h));
}

}  // namespace
}  // namespace spindown

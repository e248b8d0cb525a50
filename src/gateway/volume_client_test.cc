#include "gateway/volume_client.h"

#include <gtest/gtest.h>

#include "gateway/testing/fake_cluster.h"

namespace spindown {
namespace {

constexpr ByteRange kFirstSector{0, kSectorSize};

Payload MakeData(char value, size_t size = kSectorSize) {
  return Payload::FromBytes(std::string(size, value));
}
// An overlapping write waits in the gateway for a write of this size.
constexpr uint64_t kSplitWriteSize = 2 * kMaxVolumeRequestSize;

class VolumeClientTest : public testing::Test, public FakeCluster {
 protected:
  struct Gateway {
    Gateway(FakeCluster& cluster, std::string address)
        : process(cluster.world, std::move(address)), store(cluster.metadata, process) {}

    VirtualProcess process;
    MemoryMetadataStore store;
    std::unique_ptr<VolumeClient> client = MakeVolumeClient(process.runtime(), store);
  };

  auto Await(auto awaitable, Duration timeout = 1h) {
    return world.RunToCompletion(std::move(awaitable), timeout);
  }
  std::unique_ptr<VolumeConnection> OpenVolume(Gateway& target) {
    return Await(target.client->Open(kVolumeName)).value();
  }
  Task<> StartManagerAfter(Duration delay) {
    co_await world.clock().SleepFor(delay);
    StartManager();
  }
  char ReadFirstByte(VolumeConnection& source) {
    return Await(source.Read(kFirstSector)).value().ToString().front();
  }

  Gateway gateway{*this, "gateway:1"};
  Gateway other_gateway{*this, "gateway:2"};
  std::unique_ptr<VolumeConnection> connection = OpenVolume(gateway);
};

TEST_F(VolumeClientTest, UnknownNameIsNotFound) {
  EXPECT_TRUE(HasError(Await(gateway.client->Open("missing")), ErrorCode::kNotFound));
}

TEST_F(VolumeClientTest, InvalidRangesAreRejectedLocally) {
  for (const ByteRange range : std::vector<ByteRange>{
           {0, 0}, {1, 512}, {0, 511}, {kVolumeSize, 512}, {UINT64_MAX - 511, 1024}}) {
    EXPECT_TRUE(HasError(Await(connection->Read(range)), ErrorCode::kInvalidArgument));
    EXPECT_TRUE(HasError(Await(connection->WriteZeros(range)), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(received_reads.empty() && received_writes.empty());
}

TEST_F(VolumeClientTest, LargeRequestsAreSplitAndReassembled) {
  Payload data = MakeData('a', kMiB + kSectorSize);
  data.Append(MakeData('b', kMiB));
  ASSERT_TRUE(Await(connection->Write(kSectorSize, data)));
  EXPECT_TRUE(Await(connection->Read({kSectorSize, data.size()}))->ToString() == data.ToString());
  EXPECT_EQ(received_writes.size(), 3);
  EXPECT_EQ(received_reads.size(), 3);
}

TEST_F(VolumeClientTest, OverlappingWriteThatArrivesFirstIsResentAfterItsPredecessor) {
  write_delay = 1s;
  const auto slow = connection->Write(0, MakeData('a', 2 * kSectorSize));
  world.RunFor(100ms);
  write_delay = 0s;
  const auto overlapping = connection->Write(0, MakeData('b'));
  ASSERT_TRUE(Await(connection->Write(2 * kSectorSize, MakeData('c'))));
  EXPECT_FALSE(slow.is_ready() || overlapping.is_ready());
  EXPECT_EQ(received_writes.size(), 3);
  EXPECT_EQ(received_writes.back().resolved_below, 0);
  EXPECT_EQ(ReadFirstByte(*connection), 'b');
  EXPECT_EQ(received_writes.size(), 4);
  EXPECT_EQ(received_writes.back().resolved_below, 1);
}

TEST_F(VolumeClientTest, OverlappingWritesShareOneRoundTrip) {
  write_delay = 1s;
  for (char byte = 'a'; byte < 'z'; ++byte) connection->Write(0, MakeData(byte));
  EXPECT_TRUE(Await(connection->Write(0, MakeData('z')), 1500ms));
  EXPECT_EQ(ReadFirstByte(*connection), 'z');
}

TEST_F(VolumeClientTest, NextManagerGetsNoSectorThatALaterWriteHasReplaced) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('0'))));
  world.fabric().PartitionOneWay("manager1:1", "gateway:1");
  const std::array writes = {connection->Write(0, MakeData('a', 6 * kSectorSize)),
                             connection->Write(kSectorSize, MakeData('b', 2 * kSectorSize)),
                             connection->Write(kSectorSize, MakeData('c')),
                             connection->Write(4 * kSectorSize, MakeData('d'))};
  world.RunFor(1s);
  received_writes.clear();
  StartManager();
  for (const auto& write : writes) EXPECT_TRUE(Await(write));
  std::string sectors(6, '-');
  for (const WriteVolumeRequest& request : received_writes) {
    ASSERT_EQ(request.range.length, kSectorSize);
    sectors[request.range.offset / kSectorSize] = request.data.ToString().front();
  }
  EXPECT_EQ(sectors, "acbada");
  EXPECT_EQ(received_writes.size(), sectors.size());
}

TEST_F(VolumeClientTest, ReplacedWriteFailsIfTheNextManagerRefusesItsSuccessor) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('0'))));
  KillManager();
  const auto first = connection->Write(0, MakeData('a'));
  const auto second = connection->Write(0, MakeData('b'));
  write_error = ErrorCode::kNoSpace;
  StartManager();
  EXPECT_TRUE(HasError(Await(first), ErrorCode::kNoSpace));
  EXPECT_TRUE(HasError(Await(second), ErrorCode::kNoSpace));
}

TEST_F(VolumeClientTest, RequestsToPausedManagerFollowTheNewEpoch) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  manager().Pause();
  const auto write = connection->Write(0, MakeData('b'));
  world.RunFor(1s);
  StartManager();
  EXPECT_TRUE(Await(write, 300ms));
}

TEST_F(VolumeClientTest, RequestsToKilledManagerFollowTheNewEpoch) {
  KillManager();
  const auto write = connection->Write(0, MakeData('a'));
  world.RunFor(1h);
  StartManager();
  EXPECT_TRUE(Await(write, 300ms));
}

TEST_F(VolumeClientTest, RetryAfterLostResponseKeepsItsWriteId) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  world.fabric().PartitionOneWay("manager1:1", "gateway:1");
  const auto write = connection->Write(0, MakeData('b'));
  world.RunFor(1s);
  world.fabric().HealPartitions();
  ASSERT_TRUE(Await(write));
  ASSERT_EQ(received_writes.size(), 3);
  EXPECT_EQ(received_writes[1].write_id, received_writes[2].write_id);
}

TEST_F(VolumeClientTest, ReadDuringSpinUpIsSentOnce) {
  read_delay = 14s;
  EXPECT_TRUE(Await(connection->Read(kFirstSector)));
  EXPECT_EQ(received_reads.size(), 1);
}

TEST_F(VolumeClientTest, SlowRequestsToARunningManagerAreSentOnce) {
  read_delay = write_delay = 7min;
  EXPECT_TRUE(Await(connection->Write(0, MakeData('a'))));
  EXPECT_EQ(received_writes.size(), 1);
  EXPECT_TRUE(Await(connection->ReadWithin(kFirstSector, 10min)));
  EXPECT_EQ(received_reads.size(), 1);
  EXPECT_TRUE(HasError(Await(connection->ReadWithin(kFirstSector, 1min)), ErrorCode::kTimeout));
}

TEST_F(VolumeClientTest, WriteThatAwaitedAnOverlappingOnePrecedesLaterWrites) {
  write_delay = 1min;
  const auto first = connection->Write(0, MakeData('a', kSplitWriteSize));
  const auto second = connection->Write(0, MakeData('b'));
  world.RunFor(1s);
  for (uint64_t index = 1; index < 40'000; ++index) {
    connection->WriteZeros({index * kSectorSize, kSectorSize});
  }
  world.RunFor(3min);
  EXPECT_TRUE(first.is_ready() && second.is_ready());
}

TEST_F(VolumeClientTest, ReadOutlastsALongOutage) {
  KillManager();
  connection->Write(0, MakeData('a'));
  TaskScope tasks;
  tasks.Spawn(StartManagerAfter(50min));
  EXPECT_EQ(ReadFirstByte(*connection), 'a');
  KillManager();
  tasks.Spawn(StartManagerAfter(50min));
  EXPECT_EQ(ReadFirstByte(*connection), 'a');
}

TEST_F(VolumeClientTest, UnansweredReadFailsAfterItsTimeout) {
  read_delay = 1h;
  const TimePoint start_time = world.clock().GetTime();
  EXPECT_TRUE(
      HasError(Await(connection->ReadWithin(kFirstSector, 10min), 11min), ErrorCode::kTimeout));
  EXPECT_GE(world.clock().GetTime() - start_time, 10min);
}

TEST_F(VolumeClientTest, FailoverDoesNotRestartTheRequestTimeout) {
  read_delay = write_delay = 1h;
  connection->Write(kMiB, MakeData('a'));
  TaskScope tasks;
  tasks.Spawn(StartManagerAfter(9min));
  EXPECT_TRUE(
      HasError(Await(connection->ReadWithin(kFirstSector, 10min), 11min), ErrorCode::kTimeout));
  EXPECT_GE(received_writes.back().age, 9min);
}

TEST_F(VolumeClientTest, RequestTimeoutIncludesTheWaitForAnOverlappingWrite) {
  KillManager();
  connection->Write(0, MakeData('a'));
  const auto second_write = connection->Write(0, MakeData('b'));
  EXPECT_TRUE(
      HasError(Await(connection->ReadWithin(kFirstSector, 10min), 11min), ErrorCode::kTimeout));
  StartManager();
  ASSERT_TRUE(Await(second_write));
  EXPECT_GE(received_writes.back().age, 10min);
}

TEST_F(VolumeClientTest, OpenVolumeWorksWithoutMetadataStore) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  metadata.SetFaults({.is_unavailable = true});
  read_delay = 10s;
  ASSERT_TRUE(Await(connection->Write(0, MakeData('b'))));
  EXPECT_EQ(ReadFirstByte(*OpenVolume(gateway)), 'b');
}

TEST_F(VolumeClientTest, SlowMetadataStoreIsPolledLessOften) {
  read_delay = 1h;
  const auto count_refreshes = [&](Duration max_latency) {
    metadata.SetFaults({.is_unavailable = true, .max_extra_latency = max_latency});
    EXPECT_TRUE(HasError(Await(connection->ReadWithin(kFirstSector, 10min)), ErrorCode::kTimeout));
    return world.probes().hit_counts().at("gateway.route_refresh_failed");
  };
  const uint64_t fast_store_count = count_refreshes(0ms);
  const uint64_t slow_store_count = count_refreshes(150ms) - fast_store_count;
  EXPECT_LT(4 * slow_store_count, fast_store_count);
}

TEST_F(VolumeClientTest, DeletedVolumeFailsRequests) {
  DeleteVolume();
  EXPECT_TRUE(HasError(Await(connection->Read(kFirstSector)), ErrorCode::kNotFound));
  EXPECT_TRUE(HasError(Await(connection->WriteZeros(kFirstSector)), ErrorCode::kNotFound));
}

TEST_F(VolumeClientTest, WriteFencesTheOlderConnectionsOfEveryGateway) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  const auto local = OpenVolume(gateway);
  const auto remote = OpenVolume(other_gateway);
  const auto newest = OpenVolume(gateway);
  ASSERT_TRUE(Await(newest->Write(0, MakeData('c'))));
  for (VolumeConnection* const older : {connection.get(), local.get(), remote.get()}) {
    EXPECT_TRUE(HasError(Await(older->Write(0, MakeData('b'))), ErrorCode::kDetached));
    EXPECT_EQ(ReadFirstByte(*older), 'c');
  }
}

TEST_F(VolumeClientTest, MigrationTargetWritesAfterTheFirstWriteOfItsSource) {
  const auto target = OpenVolume(other_gateway);
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  EXPECT_TRUE(Await(target->Write(0, MakeData('b'))));
}

TEST_F(VolumeClientTest, AttachmentWithLostResponseIsRetried) {
  world.fabric().PartitionOneWay("manager1:1", "gateway:1");
  const auto first = connection->Write(0, MakeData('a'));
  const auto second = connection->Write(kSectorSize, MakeData('b'));
  world.RunFor(100ms);
  world.fabric().HealPartitions();
  EXPECT_TRUE(Await(first) && Await(second));
}

TEST_F(VolumeClientTest, OnlyTheCurrentExportNameOpensAFencedVolume) {
  fence_token = 0xAB;
  EXPECT_TRUE(HasError(Await(connection->WriteZeros(kFirstSector)), ErrorCode::kDetached));
  for (const char* const name : {"share", "share~aa"}) {
    EXPECT_TRUE(HasError(Await(gateway.client->Open(name)), ErrorCode::kDetached)) << name;
  }
  for (const char* const name : {"share~", "share~0ab", "share~0", "~"}) {
    EXPECT_TRUE(HasError(Await(gateway.client->Open(name)), ErrorCode::kNotFound)) << name;
  }
  const auto current = Await(gateway.client->Open("share~ab")).value();
  EXPECT_TRUE(Await(current->WriteZeros(kFirstSector)));
}

TEST_F(VolumeClientTest, ReaderOnAnotherGatewayDoesNotTakeOver) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  EXPECT_EQ(ReadFirstByte(*OpenVolume(other_gateway)), 'a');
  EXPECT_TRUE(Await(connection->Write(0, MakeData('b'))));
}

TEST_F(VolumeClientTest, PartitionedGatewayCannotReplayAfterTakeover) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  world.fabric().Isolate("gateway:1");
  const auto old_write = connection->Write(0, MakeData('b'));
  ASSERT_TRUE(Await(OpenVolume(other_gateway)->Write(0, MakeData('c'))));
  world.fabric().Reconnect("gateway:1");
  EXPECT_TRUE(HasError(Await(old_write), ErrorCode::kDetached));

  const auto reopened = OpenVolume(gateway);
  EXPECT_EQ(ReadFirstByte(*reopened), 'c');
  EXPECT_TRUE(Await(reopened->Write(0, MakeData('d'))));
}

TEST_F(VolumeClientTest, StaleConnectionCannotWriteAfterItsGatewayTakesTheVolumeBack) {
  ASSERT_TRUE(Await(OpenVolume(other_gateway)->Write(0, MakeData('a'))));
  const auto reopened = OpenVolume(gateway);
  ASSERT_TRUE(Await(reopened->Write(0, MakeData('b'))));
  EXPECT_TRUE(HasError(Await(connection->Write(0, MakeData('c'))), ErrorCode::kDetached));
  EXPECT_TRUE(Await(reopened->Write(0, MakeData('d'))));
}

TEST_F(VolumeClientTest, ClosingDropsUnsentWritesAndResolvesSentOnes) {
  write_delay = 1s;
  const auto sent = connection->Write(0, MakeData('a', kSplitWriteSize));
  const auto unsent = connection->Write(0, MakeData('b'));
  world.RunFor(100ms);
  connection.reset();
  EXPECT_EQ(ReadFirstByte(*OpenVolume(gateway)), 'a');
  EXPECT_TRUE(Await(sent));
  EXPECT_TRUE(HasError(Await(unsent), ErrorCode::kUnavailable));
}

TEST_F(VolumeClientTest, OnlyNoSpaceEndsTheRetriesOfWrite) {
  write_error = ErrorCode::kIoError;
  const auto write = connection->Write(0, MakeData('a'));
  world.RunFor(1min);
  EXPECT_FALSE(write.is_ready());
  write_error = ErrorCode::kNoSpace;
  EXPECT_TRUE(HasError(Await(write), ErrorCode::kNoSpace));
}

TEST_F(VolumeClientTest, LostRecordsFailQueriesThatOverlapAnUnresolvedWrite) {
  ASSERT_TRUE(Await(connection->Write(0, MakeData('a'))));
  has_lost_records = true;
  const auto write = connection->Write(0, MakeData('b'));
  EXPECT_TRUE(HasError(Await(connection->Read(kFirstSector), 2s), ErrorCode::kIoError));
  connection = OpenVolume(gateway);
  world.RunFor(1min);
  EXPECT_TRUE(HasError(Await(connection->Read({0, 2 * kMiB}), 2s), ErrorCode::kIoError));
  EXPECT_TRUE(HasError(Await(connection->GetAllocation(kFirstSector), 2s), ErrorCode::kIoError));
  EXPECT_FALSE(write.is_ready());

  has_lost_records = false;
  EXPECT_EQ(ReadFirstByte(*connection), 'b');
}

TEST_F(VolumeClientTest, LostRecordsFailAReadThatOverlapsTheFirstWriteOfAConnection) {
  has_lost_records = true;
  connection->Write(0, MakeData('a'));
  EXPECT_TRUE(HasError(Await(connection->Read(kFirstSector), 2s), ErrorCode::kIoError));
}

TEST_F(VolumeClientTest, ReadReturnsNoDataWhileAnOverlappingWriteIsRetried) {
  write_error = ErrorCode::kIoError;
  connection->Write(0, MakeData('a'));
  EXPECT_TRUE(HasError(Await(connection->ReadWithin(kFirstSector, 1min)), ErrorCode::kTimeout));
  write_error.reset();
  EXPECT_EQ(ReadFirstByte(*connection), 'a');
}

TEST_F(VolumeClientTest, ClientCanBeDestroyedWithRequestsInFlight) {
  manager().Pause();
  const auto write = connection->Write(0, MakeData('a', 3 * kMiB));
  connection->WriteZeros(kFirstSector);
  world.RunFor(1s);
  connection.reset();
  gateway.client.reset();
  manager().Resume();
  world.RunFor(1min);
  EXPECT_FALSE(write.is_ready());
}

TEST_F(VolumeClientTest, ReadBehindADroppedWriteStillWaitsForTheSentOne) {
  const auto reader = OpenVolume(gateway);
  write_delay = 2s;
  connection->Write(0, MakeData('a', kSplitWriteSize));
  connection->Write(0, MakeData('b'));
  world.RunFor(100ms);
  connection.reset();
  EXPECT_EQ(ReadFirstByte(*reader), 'a');
}

TEST_F(VolumeClientTest, DroppedWriteEndsBeforeItsConflict) {
  const auto reader = OpenVolume(gateway);
  write_delay = 1min;
  const auto sent_write = connection->Write(0, MakeData('a', kSplitWriteSize));
  connection->Write(kSplitWriteSize - kSectorSize, MakeData('b', 2 * kSectorSize));
  world.RunFor(100ms);
  connection.reset();
  EXPECT_TRUE(Await(reader->Read({kSplitWriteSize, kSectorSize})).value().IsAllZeros());
  EXPECT_FALSE(sent_write.is_ready());
}

TEST_F(VolumeClientTest, UnresolvedWritesHoldABoundedAmountOfData) {
  write_delay = 2s;
  std::vector<Future<Result<>>> writes;
  for (uint64_t offset = 0; offset < kVolumeSize; offset += kMiB) {
    writes.push_back(connection->Write(offset, MakeData('a', kMiB)));
  }
  world.RunFor(1s);
  EXPECT_EQ(received_writes.size(), 32);
  for (auto& write : writes) EXPECT_TRUE(Await(std::move(write)));
}

}  // namespace
}  // namespace spindown

#include "manager/testing/manager_fixture.h"
#include "metadata/connection_list.h"
#include "metadata/records.h"

namespace spindown::manager {
namespace {

class StreamReconcilerTest : public ManagerFixture {
 protected:
  StreamReconcilerTest() { StartCluster(); }

  void DirectLogPair(NodeId first, NodeId second) {
    directive_.log_pairs = {{DiskId{first, 0}, DiskId{second, 0}}};
    world_.RunFor(30s);
  }
};

TEST_F(StreamReconcilerTest, UnusedVolumeHasNoStreamAndCommitsNothingUntilItsNextRequest) {
  world_.RunFor(6min);
  DirectLogPair(3, 7);
  EXPECT_TRUE(GetStoredState().streams.empty());
  const Revision revision = metadata_.revision();
  DirectLogPair(4, 5);
  EXPECT_EQ(metadata_.revision(), revision);
  FailOver();
  world_.RunFor(30s);
  EXPECT_TRUE(GetStoredState().streams.empty());

  Write(kBlock, 'a');
  EXPECT_TRUE(HasStreamOn(4));
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(StreamReconcilerTest, IdleVolumeWithAConnectionKeepsItsStreams) {
  const ConnectionListRecord record{.connections = {{.number = 1}}};
  ASSERT_TRUE(
      metadata_.Commit({.puts = {{MakeKey<ConnectionListRecord>(kVolume), EncodeRecord(record)}}}));
  world_.RunFor(6min);
  DirectLogPair(3, 7);
  EXPECT_TRUE(HasStreamOn(7));
}

TEST_F(StreamReconcilerTest, IdleVolumeWithLoggedRecordsKeepsItsStreams) {
  Write(kBlock, 'a');
  world_.RunFor(6min);
  DirectLogPair(3, 7);
  EXPECT_TRUE(HasStreamOn(7));
}

TEST_F(StreamReconcilerTest, CachedNodeRecordOpensNoStreamOnANodeThatHasStartedToDrain) {
  const std::string key = MakeKey<NodeRecord>(3);
  NodeRecord node = DecodeRecord<NodeRecord>(metadata_.Get(key)).value().record;
  node.power_state = NodePowerState::kDraining;
  ASSERT_TRUE(metadata_.Commit({.puts = {{key, EncodeRecord(node)}}}));
  DirectLogPair(3, 7);
  EXPECT_FALSE(HasStreamOn(7));
  EXPECT_EQ(CountProbeHits("manager.stream_open_conflict"), 1);
}

TEST_F(StreamReconcilerTest, ConfirmationOfAFailedMemberDoesNotDelayTheNextPair) {
  world_.fabric().Partition(GetManagerAddress(directive_.epoch), GetNodeAddress(7));
  directive_.log_pairs = {{DiskId{3, 0}, DiskId{7, 0}}};
  world_.RunFor(200ms);
  KillNode(7);
  directive_.log_pairs = {{DiskId{1, 0}, DiskId{3, 0}}};
  world_.RunFor(200ms);
  EXPECT_TRUE(HasStreamOn(1));
}

TEST_F(StreamReconcilerTest, StalledDirectedStreamDoesNotReplaceAWorkingOne) {
  Write(kBlock, 'a');
  GetProcess(3).Pause();
  Write(kBlock, 'b');
  directive_.log_pairs.pop_back();
  world_.RunFor(200ms);
  const TimePoint start_time = GetTime();
  Write(kBlock, 'c');
  EXPECT_LT(GetTime() - start_time, 100ms);
}

}  // namespace
}  // namespace spindown::manager

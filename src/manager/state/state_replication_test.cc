#include "manager/testing/manager_fixture.h"
#include "rpc/log_messages.h"

namespace spindown::manager {
namespace {

class StateReplicationTest : public ManagerFixture {
 protected:
  StateReplicationTest() {
    replicate_volume_state_ = [this](VolumeId, PeerId) { return ReplicateState(); };
    replicate_volume_record_ = [this](VolumeId) { return ReplicateState(); };
    StartCluster();
  }

  Task<Result<>> ReplicateState() {
    if (!are_journals_available_) co_return MakeError(ErrorCode::kUnavailable, "no journal");
    ++replication_count_;
    co_return {};
  }

  size_t CountLogRecords(NodeId node) {
    const FetchLogIndexRequest request{
        .header = {.volume = kVolume, .epoch = 1, .boot_id = 1, .node = node}, .stream = 1};
    Network& network = client_.network();
    const PeerId peer = network.ResolvePeer(GetNodeAddress(node));
    return world_.RunToCompletion(CallPeer(network, peer, request, 1min)).value().entries.size();
  }

  bool are_journals_available_ = true;
  int replication_count_ = 0;
  VirtualProcess client_{world_, "client:1"};
};

TEST_F(StateReplicationTest, FirstWriteOfAStreamWaitsForTheJournalsOfItsMembers) {
  are_journals_available_ = false;
  auto write = Send(MakeWrite(kBlock, 'a'));
  world_.RunFor(20s);
  EXPECT_EQ(CountLogRecords(3), 1);
  EXPECT_EQ(CountLogRecords(4), 1);
  EXPECT_EQ(GetReport().offloaded_bytes, 0);
  are_journals_available_ = true;
  EXPECT_TRUE(world_.RunToCompletion(std::move(write)));
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(StateReplicationTest, ResizeWaitsForASecondJournal) {
  are_journals_available_ = false;
  record_.size += kRunSize;
  record_.runs.push_back({{2 * kRunSize, kRunSize}, {{1, 0}, {2, 0}}});
  StoreRecord();
  world_.RunFor(20s);
  EXPECT_EQ(Call(OpenVolumeRequest{})->size, 2 * kRunSize);
  are_journals_available_ = true;
  world_.RunFor(1s);
  EXPECT_EQ(Call(OpenVolumeRequest{})->size, 3 * kRunSize);
}

TEST_F(StateReplicationTest, RecoveryThatHasReloggedARecordWaitsForASecondJournal) {
  Write(kBlock, 'a');
  KillNode(3);
  KillManager();
  are_journals_available_ = false;
  StartManager();
  world_.RunFor(1min);
  ASSERT_EQ(CountProbeHits("manager.recovery_relogged"), 1);
  EXPECT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  are_journals_available_ = true;
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(StateReplicationTest, LaterWritesNeedNoJournal) {
  for (const char byte : {'a', 'b', 'c'}) {
    Write(kBlock, byte);
    EXPECT_EQ(replication_count_, 2);
  }
}

TEST_F(StateReplicationTest, MemberIsNotTruncatedBeforeItHasJournaledTheState) {
  Write(kBlock, 'a');
  are_journals_available_ = false;
  ReclaimEverything();
  world_.RunFor(2s);
  ASSERT_EQ(GetStoredState().streams[0].start_index, 1);
  EXPECT_EQ(CountLogRecords(3), 1);

  are_journals_available_ = true;
  Write(kBlock, 'b');
  ReclaimEverything();
  world_.RunFor(2s);
  EXPECT_EQ(CountLogRecords(3), 0);
}

}  // namespace
}  // namespace spindown::manager

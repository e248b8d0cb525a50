// The loss of both members of a log pair, which is beyond the fault model.

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

using testing::HasSubstr;

class LogLossTest : public ManagerFixture {
 protected:
  static constexpr std::array<NodeId, 2> kMembers = {3, 4};

  LogLossTest() { StartCluster(); }

  void TakeSnapshots() {
    for (const NodeId node : kMembers) snapshots_[node] = GetStorage(node).TakeSnapshot();
  }
  void RestartMembers(const std::function<void(NodeId)>& change_storage = [](NodeId) {}) {
    for (const NodeId node : kMembers) {
      KillNode(node);
      change_storage(node);
      StartNode(node);
    }
  }
  void RollBackMembers() {
    RestartMembers([&](NodeId node) { GetStorage(node).RestoreSnapshot(snapshots_.at(node)); });
  }
  void EraseLogsAndFailOver() {
    KillManager();
    RestartMembers([&](NodeId node) { GetStorage(node).EraseFile("disk00.log"); });
    StartManager();
  }
  void ExpectLoss() {
    EXPECT_TRUE(HasError(Call(ReadVolumeRequest{.range = kBlock}), ErrorCode::kIoError));
    EXPECT_THAT(GetReport().blocked_reason, HasSubstr("volume accept-loss"));
    EXPECT_TRUE(Call(OpenVolumeRequest{}));
    EXPECT_FALSE(GetReport().lost_streams.empty());
  }
  void AcceptLoss() {
    ExpectLoss();
    record_.abandoned_streams = GetReport().lost_streams;
    StoreRecord();
    WaitUntilServing();
  }

  // Ends the manager before it has copied the remaining records to another stream.
  void AcceptLossAndKillManager() {
    ExpectLoss();
    record_.abandoned_streams = GetReport().lost_streams;
    StoreRecord();
    ASSERT_TRUE(world_.RunUntil([&] { return GetReport().phase == ManagerPhase::kServing; }));
    KillManager();
  }
  // Only the home on node 2 has the write of 'b'.
  void AcceptLossWhileTheNewerHomeIsAbsent() {
    Write(kBlock, 'a');
    ReclaimEverything();
    Write(kBlock, 'b');
    GetView(2).reclaim_mode = ReclaimMode::kEager;
    world_.RunFor(1min);
    KillNode(2, NodePowerState::kOff);
    GetView(2).is_lost = GetView(2).may_return = true;
    Write(kBlock, 'c');
    TakeSnapshots();
    EraseLogsAndFailOver();
    ExpectLoss();
    record_.abandoned_streams = GetReport().lost_streams;
    StoreRecord();
    world_.RunFor(5min);
    EXPECT_THAT(GetReport().blocked_reason, HasSubstr("n02"));
  }
  void StartNewerHome() {
    StartNode(2);
    GetView(2).is_lost = GetView(2).may_return = false;
  }

  std::map<NodeId, VirtualStorage::Snapshot> snapshots_;
};

TEST_F(LogLossTest, ErasedLogFilesAreDetected) {
  Write(kBlock, 'a');
  EraseLogsAndFailOver();
  ExpectLoss();
}

TEST_F(LogLossTest, RollbackToAnEarlierBootIsDetected) {
  TakeSnapshots();
  RestartMembers();
  for (const NodeId node : kMembers) GetDisk(node).Wake();
  world_.RunFor(20s);
  Write(kBlock, 'a');
  KillManager();
  RollBackMembers();
  RestartMembers();  // A further boot finds current generations.
  StartManager();
  ExpectLoss();
}

TEST_F(LogLossTest, RollbackOfAWriteThatIsAMinuteOldIsDetected) {
  TakeSnapshots();
  Write(kBlock, 'a');
  world_.RunFor(61s);
  KillManager();
  RollBackMembers();
  StartManager();
  ExpectLoss();
}

TEST_F(LogLossTest, RollbackOfAReportedWriteIsDetected) {
  TakeSnapshots();
  Write(kBlock, 'a');
  const VolumeReport report = GetReport();
  KillManager();
  RollBackMembers();
  StartManager(report.open_streams);
  ExpectLoss();
}

TEST_F(LogLossTest, AcceptedLossKeepsReclaimedDataAndRemainingRecords) {
  Write(kBlock, 'a');
  ReclaimEverything();
  Write({512, 512}, 'b');
  TakeSnapshots();
  Write({1024, 512}, 'c');
  world_.RunFor(61s);
  KillManager();
  RollBackMembers();
  StartManager();
  AcceptLoss();
  FailOver();
  Write({1536, 512}, 'd');
  EXPECT_EQ(Read(kBlock), "abadaaaa");
  ReclaimEverything();
  FailOver();
  EXPECT_EQ(Read(kBlock), "abadaaaa");
}

TEST_F(LogLossTest, HomesAgreeAfterAnAcceptedLoss) {
  Write(kBlock, 'a');
  ReclaimEverything();
  Write(kBlock, 'b');
  GetView(2).reclaim_mode = ReclaimMode::kEager;
  world_.RunFor(1min);
  EraseLogsAndFailOver();
  AcceptLoss();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  world_.RunFor(1min);
  KillNode(2);
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(LogLossTest, AcceptedLossDoesNotKeepAnErasedHome) {
  Write(kBlock, 'a');
  ReclaimEverything();
  KillNode(1);
  GetStorage(1).EraseAllFiles();
  EraseLogsAndFailOver();
  StartNode(1);
  AcceptLoss();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(LogLossTest, AcceptedLossDoesNotKeepADamagedHome) {
  const ByteRange unread_block{4 * kMiB, kBlock.length};
  Write(kBlock, 'a');
  Write(unread_block, 'b');
  ReclaimEverything();
  CorruptSector(1, 'a');
  CorruptSector(1, 'b');
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  ASSERT_TRUE(WaitUntil([&] { return GetStoredState().runs[0].homes[0].is_damaged; }));
  EraseLogsAndFailOver();
  AcceptLoss();
  EXPECT_EQ(Read(unread_block), "bbbbbbbb");
}

TEST_F(LogLossTest, RunWithoutHomesDoesNotBlockAnAcceptedLoss) {
  Write(kBlock, 'a');
  ReclaimEverything();
  RemoveNode(1);
  RemoveNode(2);
  EraseLogsAndFailOver();
  AcceptLoss();
  EXPECT_THAT(Read(kBlock), HasSubstr("is destroyed"));
}

TEST_F(LogLossTest, AcceptanceDoesNotCoverALaterLoss) {
  EraseLogsAndFailOver();
  AcceptLoss();
  Write(kBlock, 'a');
  EraseLogsAndFailOver();
  ExpectLoss();
}

TEST_F(LogLossTest, EarlierConsentMustBeRenewed) {
  Write(kBlock, 'a');
  record_.abandoned_streams = {GetStoredState().streams.at(0).id};
  StoreRecord();
  EraseLogsAndFailOver();
  ExpectLoss();
  record_.abandoned_streams.clear();
  StoreRecord();
  world_.RunFor(1s);
  AcceptLoss();
}

TEST_F(LogLossTest, AcceptedLossIsAppliedOnce) {
  Write(kBlock, 'a');
  TakeSnapshots();
  Write({512, 512}, 'b');
  world_.RunFor(61s);
  KillManager();
  RollBackMembers();
  StartManager();
  AcceptLossAndKillManager();
  const Version loss_version = GetStoredState().snapshot_loss_version;
  FailOver();
  EXPECT_EQ(GetStoredState().snapshot_loss_version, loss_version);
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(LogLossTest, AppliedConsentDoesNotCoverTheRemainingRecords) {
  Write(kBlock, 'a');
  TakeSnapshots();
  Write({kMiB, 512}, 'b');
  world_.RunFor(61s);
  KillManager();
  RollBackMembers();
  directive_.log_pairs = {{DiskId{5, 0}, DiskId{6, 0}}};  // No other stream is lost below.
  StartManager();
  AcceptLossAndKillManager();
  EraseLogsAndFailOver();
  ExpectLoss();
}

TEST_F(LogLossTest, AcceptedLossWaitsForANewerHomeThatMayReturn) {
  AcceptLossWhileTheNewerHomeIsAbsent();
  StartNewerHome();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(LogLossTest, DestructionOfTheLastLogIsNotRecommended) {
  Write(kBlock, 'a');
  KillManager();
  KillNode(3);
  KillNode(4);
  GetStorage(4).EraseAllFiles();
  StartNode(4);
  StartManager();
  world_.RunFor(1min);
  EXPECT_THAT(GetReport().blocked_reason, HasSubstr("last copy"));
  EXPECT_THAT(GetReport().blocked_reason, testing::Not(HasSubstr("--destroyed")));
  EXPECT_THAT(GetReport().needed_nodes, testing::ElementsAre(3));
}

TEST_F(LogLossTest, NewerHomeThatReturnsEmptyNeedsItsOwnConsent) {
  AcceptLossWhileTheNewerHomeIsAbsent();
  GetStorage(2).EraseAllFiles();
  StartNewerHome();
  world_.RunFor(5min);
  ASSERT_EQ(GetReport().phase, ManagerPhase::kRecovering);
  record_.abandoned_homes = GetReport().outdated_homes;
  StoreRecord();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

TEST_F(LogLossTest, WithdrawnConsentKeepsTheNewerHome) {
  AcceptLossWhileTheNewerHomeIsAbsent();
  record_.abandoned_streams.clear();
  StoreRecord();
  world_.RunFor(5s);
  GetView(2).may_return = false;
  world_.RunFor(1min);
  StartNewerHome();
  AcceptLoss();
  EXPECT_EQ(Read(kBlock), "bbbbbbbb");
}

TEST_F(LogLossTest, LogsThatReturnDuringTheWaitForAHomeAreUsed) {
  AcceptLossWhileTheNewerHomeIsAbsent();
  RollBackMembers();
  StartNewerHome();
  world_.RunFor(1min);
  record_.abandoned_streams.clear();
  StoreRecord();
  world_.RunFor(1s);
  AcceptLoss();
  EXPECT_EQ(Read(kBlock), "cccccccc");
}

}  // namespace
}  // namespace spindown::manager

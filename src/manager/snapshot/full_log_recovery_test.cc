// The recovery of a volume with a snapshot while every recovery reserve is full.

#include "manager/testing/manager_fixture.h"
#include "rpc/log_messages.h"

namespace spindown::manager {
namespace {

class FullLogRecoveryTest : public ManagerFixture {
 protected:
  FullLogRecoveryTest() {
    record_.size = kRunSize;
    record_.is_preallocated = true;
    record_.runs[1].range = {kSnapshotStoreOffset, 2 * kRunSize};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.snapshots = {{.name = "old", .version = {1}, .size = record_.size}};
    directive_.log_pairs.pop_back();
    StartCluster();
  }

  // Appends like the recovery of another volume, until the log of `node` refuses a sector.
  void FillRecoveryReserve(NodeId node) {
    Network& network = other_manager_.network();
    AppendLogRequest request{.header = {.volume = 2, .epoch = 1, .boot_id = 1, .node = node},
                             .stream = 1,
                             .append_class = AppendClass::kRecovery};
    for (uint64_t size = 256 * kKiB; size >= kSectorSize;) {
      request.records = {{Version::Make(1, request.first_index + 1),
                          {0, size},
                          Payload::FromBytes(std::string(size, 'x'))}};
      const auto response = world_.RunToCompletion(CallPeer(
          network, network.ResolvePeer(GetNodeAddress(node)), AppendLogRequest(request), 1min));
      if (response) {
        ++request.first_index;
      } else {
        ASSERT_TRUE(HasError(response, ErrorCode::kNoSpace)) << response.error().message;
        size /= 2;
      }
    }
  }

 private:
  VirtualProcess other_manager_{world_, "other-manager:1"};
};

TEST_F(FullLogRecoveryTest, RecoveryCompletesWithFullLogs) {
  for (const NodeId node : {5, 6, 7}) KillNode(node);
  for (const NodeId node : {1, 2}) {
    FillRecoveryReserve(node);
    KillNode(node, NodePowerState::kOff);
  }
  Write(kBlock, 'a');
  for (int index = 0; index < 128; ++index) Write({kBlock.end(), 32 * kKiB}, 'b');
  KillManager();
  for (const NodeId node : {3, 4}) FillRecoveryReserve(node);
  for (const NodeId node : {1, 2}) StartNode(node);
  KillNode(4);  // The recovery finds one copy of the last record, so it must log it again.
  StartManager();
  world_.RunFor(1s);
  StartNode(4);
  const auto is_serving = [&] { return GetReport().phase == ManagerPhase::kServing; };
  EXPECT_TRUE(WaitUntil(is_serving, 10min));
  EXPECT_GT(CountProbeHits("manager.recovery_reclaimed"), 0);

  record_.snapshots.clear();
  StoreRecord();
  ASSERT_TRUE(WaitUntil(is_serving)) << GetReport().blocked_reason;
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
}

}  // namespace
}  // namespace spindown::manager

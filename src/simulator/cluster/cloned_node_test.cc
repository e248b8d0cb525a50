#include "simulator/cluster/cloned_node.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/records.h"
#include "rpc/rpc.h"
#include "rpc/storage_messages.h"

namespace spindown {
namespace {

using testing::HasSubstr;

class ClonedNodeTest : public testing::Test {
 protected:
  static constexpr NodeId kNode = 1;

  ClonedNodeTest() {
    world_.RunFor(30s);
    files_ = original_.storage().TakeSnapshot();
  }

  void StartClone(bool should_take_over = false) {
    clone_.emplace(cluster_, kNode, files_,
                   ClonedNodeOptions{.address = "clone:1", .should_take_over = should_take_over});
    world_.RunFor(25s);
  }
  NodeRecord GetRecord() {
    return DecodeRecord<NodeRecord>(cluster_.metadata().Get(MakeKey<NodeRecord>(kNode)))
        .value()
        .record;
  }
  void ExpectRefusal(const std::string& reason) {
    EXPECT_EQ(GetRecord().address, original_.address());
    ASSERT_TRUE(clone_->outcome());
    EXPECT_THAT(clone_->outcome().value().error().message, HasSubstr(reason));
  }

  VirtualWorld world_;
  SimulatedCluster cluster_{world_, {.node_count = 3}};
  SimulatedServer& original_ = cluster_.GetServer(kNode);
  VirtualStorage::Snapshot files_;
  std::optional<ClonedNode> clone_;
};

TEST_F(ClonedNodeTest, RunningNodeIsNotDisplacedEvenWithTakeOver) {
  for (const bool should_take_over : {false, true}) {
    StartClone(should_take_over);
    ExpectRefusal("n01 is running at");
  }
}

TEST_F(ClonedNodeTest, PausedNodeIsDisplacedOnlyWithTakeOverAndThenExits) {
  original_.GetProcess().Pause();
  StartClone();
  ExpectRefusal("may still be running");

  StartClone(/*should_take_over=*/true);
  EXPECT_EQ(GetRecord().address, "clone:1");
  original_.GetProcess().Resume();
  EXPECT_TRUE(world_.RunUntil([&] { return !original_.is_running(); }, 5s));
}

TEST_F(ClonedNodeTest, CopyFromAnEarlierBootNeedsTakeOverAndIsThenNotTrusted) {
  original_.RestartProcess();
  world_.RunFor(30s);
  original_.KillProcess();
  cluster_.mutable_config().controller.reset_delay = 1h;
  StartClone();
  ExpectRefusal("empty or older");

  StartClone(/*should_take_over=*/true);
  EXPECT_EQ(GetRecord().address, "clone:1");
  EXPECT_THAT(GetRecord().log_reset_boot_ids, testing::Each(GetRecord().boot_id));
}

TEST_F(ClonedNodeTest, CurrentDirectoryOfAStoppedNodeMovesAndIsVerified) {
  original_.KillProcess();
  files_ = original_.storage().TakeSnapshot();
  StartClone();
  EXPECT_EQ(GetRecord().address, "clone:1");
  EXPECT_EQ(GetRecord().unplanned_boot_id, GetRecord().boot_id);
}

TEST_F(ClonedNodeTest, MissingRouteDoesNotProveThatTheNodeHasStopped) {
  original_.KillProcess();
  VirtualProcess router(world_, original_.address());
  RpcServer server(router.network());
  server.RegisterCallback<ConfirmEpochRequest>([](auto /*request*/, auto reply) {
    reply.Send(MakeError(ErrorCode::kUnavailable, "No route to host"));
  });
  StartClone();
  ExpectRefusal("may still be running");
}

}  // namespace
}  // namespace spindown

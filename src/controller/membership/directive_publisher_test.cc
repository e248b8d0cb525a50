#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using DirectivePublisherTest = ControllerFixture;

TEST_F(DirectivePublisherTest, DirectiveFollowsTheLastPageOfViews) {
  for (NodeId id = kNodeCount + 1; id <= 300; ++id) {
    PutRecord(metadata, NodeRecord{.id = id, .address = "removed:1", .is_removed = true});
  }
  ReplaceLeader();
  Network& network = GetServer(1).process().network();
  const PeerId leader = network.ResolvePeer(GetLeaderProcess().process.network().GetLocalAddress());
  HeartbeatRequest request{.node = 1, .boot_id = 1};
  std::set<NodeId> received_nodes;
  for (const bool is_last : {false, false, true}) {
    const HeartbeatResponse response = Await(CallPeer(network, leader, request, 1s)).value();
    EXPECT_EQ(response.directive.has_value(), is_last);
    for (const NodeView& view : response.changed_nodes) received_nodes.insert(view.id);
    request.known_version = response.version;
    request.view_cursor = response.view_cursor;
  }
  EXPECT_EQ(received_nodes.size(), 300);
}

}  // namespace
}  // namespace spindown

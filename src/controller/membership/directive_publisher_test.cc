#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class DirectivePublisherTest : public ControllerFixture {
 protected:
  // Returns what n01 would receive.
  HeartbeatResponse SendHeartbeat(ControlVersion known_version,
                                  std::optional<ControlVersion> view_cursor = {}) {
    Network& network = GetServer(1).process().network();
    const PeerId leader =
        network.ResolvePeer(GetLeaderProcess().process.network().GetLocalAddress());
    const HeartbeatRequest request{
        .node = 1, .boot_id = 1, .known_version = known_version, .view_cursor = view_cursor};
    return Await(CallPeer(network, leader, request, 1s)).value();
  }

  // Requires that n01 has assembled from deltas what a complete response has.
  void ExpectCurrentViewsAndDirective() {
    const HeartbeatResponse complete = SendHeartbeat({});
    for (const NodeView& view : complete.changed_nodes) {
      EXPECT_EQ(GetServer(1).views.at(view.id), view);
    }
    EXPECT_EQ(GetServer(1).directive, complete.directive);
  }
};

TEST_F(DirectivePublisherTest, DirectiveFollowsTheLastPageOfViews) {
  for (NodeId id = kNodeCount + 1; id <= 300; ++id) {
    PutRecord(metadata, NodeRecord{.id = id, .address = "removed:1", .is_removed = true});
  }
  ReplaceLeader();
  HeartbeatResponse response;
  std::set<NodeId> received_nodes;
  for (const bool is_last : {false, false, true}) {
    response = SendHeartbeat(response.version, response.view_cursor);
    EXPECT_EQ(response.directive.has_value(), is_last);
    for (const NodeView& view : response.changed_nodes) received_nodes.insert(view.id);
  }
  EXPECT_EQ(received_nodes.size(), 300);
}

TEST_F(DirectivePublisherTest, ChangeOfDisksIsSentWithoutTheViewsOfTheirNodes) {
  const VolumeId volume = CreateVolume();
  world.RunFor(10s);
  const ControlVersion version = SendHeartbeat({}).version;
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, true)));
  world.RunFor(10s);
  const HeartbeatResponse response = SendHeartbeat(version);
  EXPECT_THAT(response.changed_nodes, testing::IsEmpty());
  EXPECT_THAT(response.changed_disks, testing::Not(testing::IsEmpty()));
  ExpectCurrentViewsAndDirective();
}

TEST_F(DirectivePublisherTest, DirectiveListsOnlyChangedVolumesUntilOneIsRemoved) {
  CreateVolume("first");
  const VolumeId second = CreateVolume("second");
  world.RunFor(10s);
  const ControlVersion version = SendHeartbeat({}).version;
  const VolumeId third = CreateVolume("third");
  world.RunFor(10s);
  HeartbeatResponse response = SendHeartbeat(version);
  EXPECT_TRUE(response.omits_unchanged_volumes);
  EXPECT_THAT(response.directive.value().volumes,
              testing::ElementsAre(testing::Field(&VolumeDirective::volume, third)));
  ExpectCurrentViewsAndDirective();

  ASSERT_TRUE(Await(GetLeader().DeleteVolume(second, /*is_forced=*/true)));
  world.RunFor(10s);
  response = SendHeartbeat(version);
  EXPECT_FALSE(response.omits_unchanged_volumes);
  EXPECT_THAT(response.directive.value().volumes, testing::SizeIs(2));
  ExpectCurrentViewsAndDirective();
}

}  // namespace
}  // namespace spindown

#include "controller/testing/controller_fixture.h"
#include "rpc/link_messages.h"

namespace spindown {
namespace {

class LinkTableTest : public ControllerFixture {
 protected:
  static constexpr Duration kReportInterval = 500ms;

  LinkTableTest() { world.RunFor(10s); }

  void SendReport(NodeId sender, std::vector<SilentPeer> silent_peers) {
    Network& network = GetServer(sender).process().network();
    const PeerId leader = network.ResolvePeer(GetLeader().store().leader().address);
    CallPeer(network, leader,
             ReportLinksRequest{.node = sender, .silent_peers = std::move(silent_peers)}, 1s);
  }

  // The `senders` report a growing silence of `address`. Returns the silence at which the leader
  // takes a link for broken.
  Duration MeasureAcceptedSilence(const std::vector<NodeId>& senders, const std::string& address) {
    for (Duration silence = 1s; silence < 1min; silence += kReportInterval) {
      for (const NodeId sender : senders) SendReport(sender, {{address, silence}});
      world.RunFor(kReportInterval);
      if (!GetLeader().links().reports().empty()) return silence;
    }
    return Duration::max();
  }

  std::string GetAddress(NodeId node) {
    return GetServer(node).process().network().GetLocalAddress();
  }
};

TEST_F(LinkTableTest, MinorityThatCannotReachAPromptStoreIsCutOffAtOnce) {
  EXPECT_EQ(MeasureAcceptedSilence({1, 2, 3}, ""), 2s);
}

TEST_F(LinkTableTest, StoreThatIsSlowForTheLeaderTooIsNoBrokenLink) {
  metadata.SetFaults({.max_extra_latency = 1s});
  EXPECT_GE(MeasureAcceptedSilence({1}, ""), 10s);
}

TEST_F(LinkTableTest, MajorityThatComplainsAboutTheStoreIsCutOffOnlyAfterALongSilence) {
  EXPECT_EQ(MeasureAcceptedSilence({1, 2, 3, 4, 5, 6}, ""), 17s);
}

TEST_F(LinkTableTest, NodeWithLateHeartbeatsMayAlsoAnswerItsPeersLate) {
  GetServer(2).process().Pause();
  world.RunFor(1200ms);
  GetServer(2).process().Resume();
  world.RunFor(1s);
  EXPECT_GE(MeasureAcceptedSilence({1}, GetAddress(2)), 4s);
}

TEST_F(LinkTableTest, LinksThatRecoverAtOnceRaiseTheTimeoutForAWhile) {
  for (const Duration expected_silence : {2s, 4s, 8s, 8s}) {
    EXPECT_EQ(MeasureAcceptedSilence({1}, GetAddress(2)), expected_silence);
    SendReport(1, {});
    world.RunFor(1s);
  }
  world.RunFor(30s);
  EXPECT_EQ(MeasureAcceptedSilence({1}, GetAddress(2)), 2s);
}

}  // namespace
}  // namespace spindown

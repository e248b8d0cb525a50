#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using testing::HasSubstr;

class BmcIdentityTest : public ControllerFixture {
 protected:
  void RestartWithUrl(NodeId id, std::string bmc_url) {
    FakeServer& server = GetServer(id);
    server.bmc_url = std::move(bmc_url);
    server.power().Reset(ResetType::kForceOff);
    server.power().PowerOnImmediately();
    server.power_cut_count = 0;
    world.RunFor(15s);
  }

  void ExpectRejection(NodeId id, const std::string& cause) {
    for (const NodeAction action : {NodeAction::kRestart, NodeAction::kPowerCut}) {
      const Result<> applied = Await(GetLeader().ApplyNodeAction(id, action));
      ASSERT_FALSE(applied);
      EXPECT_THAT(applied.error().message, HasSubstr(cause));
    }
    EXPECT_THAT(servers, testing::Each(testing::Field(&FakeServer::power_cut_count, 0)));
    EXPECT_THAT(GetLeader().meter().FindUnmeteredNodes(), testing::Contains(id));
  }
};

TEST_F(BmcIdentityTest, OtherSpellingOfAUrlIsRejectedAndItsOwnerKeepsControl) {
  RestartWithUrl(4, "01");
  ExpectRejection(4, "is system uuid-1, but the node runs on system uuid-4");
  EXPECT_EQ(CountEvents("bmc_rejected"), 1);
  EXPECT_TRUE(Await(GetLeader().ApplyNodeAction(1, NodeAction::kRestart)));
}

TEST_F(BmcIdentityTest, ServersWithSwappedUrlsStayOnUntilCorrected) {
  RestartWithUrl(4, "5");
  RestartWithUrl(5, "4");
  ExpectRejection(4, "is system uuid-5");
  ExpectRejection(5, "is system uuid-4");
  script.off_nodes = {4, 5};
  RestartWithUrl(4, "4");
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kOff, 30s));
  EXPECT_EQ(GetNodeState(5), NodePowerState::kOn);
}

TEST_F(BmcIdentityTest, CrashOfANodeWithAWrongUrlResetsNoServer) {
  RestartWithUrl(4, "1");
  GetServer(1).power().SetSensors(BmcSensors::kWattsOnly);
  GetServer(4).Crash();
  world.RunFor(5min);
  EXPECT_EQ(GetServer(1).power_cut_count, 0);
}

TEST_F(BmcIdentityTest, DuplicateUuidIsRejected) {
  GetServer(4).system_uuid = "uuid-1";
  RestartWithUrl(4, "1");
  ExpectRejection(4, "also the system of node n01");
}

TEST_F(BmcIdentityTest, DuplicateUrlOfABmcWithoutAUuidIsRejected) {
  GetServer(1).power().SetSystemUuid("");
  RestartWithUrl(4, "1/");
  ExpectRejection(4, "also the system of node n01");
}

TEST_F(BmcIdentityTest, RunningNodeWithoutAUuidIsRejected) {
  GetServer(4).system_uuid.clear();
  RestartWithUrl(4, "4");
  ExpectRejection(4, "--system-uuid");
}

TEST_F(BmcIdentityTest, ServerThatWasOffDuringTheUpgradeBoots) {
  script.off_nodes = {4};
  world.RunFor(20s);
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 4).record;
  record.system_uuid.clear();
  PutRecord(metadata, record);
  ReplaceLeader();
  script.off_nodes = {};
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kOn, 70s));
  EXPECT_EQ(CountEvents("bmc_rejected"), 0);
}

}  // namespace
}  // namespace spindown

// A leader that is paused or cut off while another controller takes over.

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

enum class Partition : uint8_t { kNone, kFromStore, kFromStoreAndNodes };

class DeposedLeaderTest : public ControllerFixture, public testing::WithParamInterface<Partition> {
 protected:
  void ApplyPartition(Partition partition) {
    const std::string address = old_leader_.process.network().GetLocalAddress();
    if (partition == Partition::kFromStore) {
      world.fabric().Partition(address, MemoryMetadataServer::kAddress);
    }
    if (partition == Partition::kFromStoreAndNodes) world.fabric().Isolate(address);
  }
  void ExpectNoPowerOffAfterResume() {
    ASSERT_EQ(CountPoweredServers(), kNodeCount);
    ApplyPartition(GetParam());
    metadata.SetFaults({.max_extra_latency = 100ms});  // The BMCs answer before the store.
    old_leader_.process.Resume();
    EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() < kNodeCount; }, 5min));
  }

  ControllerProcess& old_leader_ = GetLeaderProcess();
};

TEST_P(DeposedLeaderTest, EndedEmergencyIsNotContinued) {
  Leader& leader = GetLeader();
  leader.StartEmergency(1min);
  ASSERT_TRUE(world.RunUntil([&] { return leader.limits().is_powering_off(); }, 1min));
  world.RunFor(200ms);
  old_leader_.process.Pause();
  ASSERT_TRUE(world.RunUntil([&] { return CountPoweredServers() == 0; }, 1min));
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world.RunFor(2min);
  ExpectNoPowerOffAfterResume();
}

TEST_P(DeposedLeaderTest, RemovedServerThatWasPoweredOnAgainIsNotShutDown) {
  GetServer(9).can_start = false;
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(9, NodeAction::kRemove)));
  world.RunFor(1500ms);
  old_leader_.process.Pause();
  world.RunFor(1min);
  GetServer(9).power().PowerOnImmediately();
  ExpectNoPowerOffAfterResume();
}

INSTANTIATE_TEST_SUITE_P(Partitions, DeposedLeaderTest,
                         testing::Values(Partition::kNone, Partition::kFromStore,
                                         Partition::kFromStoreAndNodes));

using StepDownTest = DeposedLeaderTest;

TEST_F(StepDownTest, LeaderWithoutTheStoreStepsDownOnceANodeKnowsItsSuccessor) {
  ApplyPartition(Partition::kFromStore);
  world.RunFor(8s);
  EXPECT_EQ(old_leader_.controller.leader(), nullptr);
  EXPECT_EQ(GetLeader().store().term(), 2);
}

TEST_F(StepDownTest, OutageOfTheStoreDeposesNoLeader) {
  metadata.SetFaults({.is_unavailable = true});
  old_leader_.process.Pause();
  world.RunFor(10s);
  old_leader_.process.Resume();
  world.RunFor(1min);
  ASSERT_NE(old_leader_.controller.leader(), nullptr);
  ASSERT_TRUE(Await(GetLeader().StartEmergency(1min)));
  EXPECT_EQ(CountPoweredServers(), 0);
}

}  // namespace
}  // namespace spindown

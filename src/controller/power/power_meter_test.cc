#include "controller/state/disk_power.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using PowerMeterTest = ControllerFixture;

TEST_F(PowerMeterTest, WattCapIsNotMetWhileAPoweredServerIsUnmetered) {
  const CapRequest request{.cap = {.max_watts = 5000}};
  const CapOutcome metered = Await(GetLeader().SetCap(request)).value();
  EXPECT_EQ(metered.obstacle, "");

  GetServer(3).power().SetSensors(BmcSensors::kNone);
  const CapOutcome unmetered = Await(GetLeader().SetCap(request)).value();
  EXPECT_THAT(unmetered.obstacle, testing::HasSubstr("the power of n03 is not metered"));
  EXPECT_GE(unmetered.watts_after, metered.watts_after);

  script.off_nodes = {3};
  world.RunFor(30s);
  EXPECT_EQ(Await(GetLeader().SetCap(request)).value().obstacle, "");
}

TEST_F(PowerMeterTest, PeakWattsAreThoseOfTheMostDemandingStoredDevice) {
  const DeviceInfo device = ResolveDiskProfile(config.disk).DescribeDevice();
  NodeRecord record = {.disk_count = 2};
  const LeaderEnvironment& environment = GetLeader().environment();
  EXPECT_EQ(GetMaxDiskPower(environment, record).spin_up_watts, device.power.spin_up_watts);
  record.devices = {device, device};
  record.devices[1].power.spin_up_watts = 29;
  EXPECT_EQ(GetMaxDiskPower(environment, record).spin_up_watts, 29);
}

TEST_F(PowerMeterTest, EstimateIsAtLeastTheLastReading) {
  const double watts = GetLeader().meter().GetClusterWatts();
  config.node.idle_watts = 10;
  for (FakeServer& server : servers) server.power().SetSensors(BmcSensors::kNone);
  world.RunFor(15s);
  EXPECT_EQ(GetLeader().meter().FindUnmeteredNodes().size(), kNodeCount);
  EXPECT_DOUBLE_EQ(GetLeader().meter().GetClusterWatts(), watts);
}

TEST_F(PowerMeterTest, ServerWhoseBmcFallsSilentInItsShutdownCountsAsOff) {
  script.off_nodes = {3};
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kOff, 20s));
  world.RunFor(1500ms);
  ASSERT_EQ(GetLeader().cluster().nodes().at(3).GetBmcPowerState(), BmcPowerState::kPoweringOff);
  GetServer(3).is_bmc_silent = true;
  world.RunFor(1min);
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), kNodeCount - 1);
}

}  // namespace
}  // namespace spindown

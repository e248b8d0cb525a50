#include "simulator/hardware/server_power_model.h"

#include <gtest/gtest.h>

#include "runtime/virtual/virtual_world.h"
#include "simulator/hardware/testing/fake_server_process.h"

namespace spindown {
namespace {

class ServerPowerModelTest : public testing::Test {
 protected:
  VirtualWorld world_;
  Config config_{.node = {.disk_count = 1}};
  FakeServerProcess process_;
  ServerPowerModel model_{world_.clock(), config_, process_};
};

TEST_F(ServerPowerModelTest, MetersCoverOffBootRunAndShutdown) {
  world_.RunFor(10s);
  model_.Reset(ResetType::kOn);
  world_.RunFor(59s);
  EXPECT_EQ(process_.start_count, 0);
  world_.RunFor(101s);
  EXPECT_EQ(model_.GetReading().process_id, 1);
  process_.readings = {{.state = DiskState::kIdle, .joules = 500, .spin_up_count = 2}};
  model_.HandleShutdown();
  world_.RunFor(17s);

  const BmcReading reading = model_.GetReading();
  const double disk_joules = (10 * 13) + (50 * 4.6) + 500 + (7 * 4.6);
  EXPECT_EQ(reading.power_state, BmcPowerState::kOff);
  EXPECT_EQ(reading.watts, 10);
  EXPECT_EQ(reading.disks[0].state, DiskState::kOff);
  EXPECT_NEAR(reading.disks[0].joules, disk_joules, 1e-6);
  EXPECT_NEAR(reading.joules, (20 * 10) + (60 * 120) + (107 * 95) + disk_joules, 1e-6);

  ServerPowerModel successor(world_.clock(), config_, process_, reading);
  EXPECT_NEAR(successor.GetReading().joules, reading.joules, 1e-6);
  EXPECT_EQ(successor.GetReading().disks[0].spin_up_count, 3);
}

TEST_F(ServerPowerModelTest, SlotStaysOffThroughABootButNotThroughAMainsFailure) {
  config_.disk.has_slot_power_control = true;
  ServerPowerModel model(world_.clock(), config_, process_);
  model.PowerOnImmediately();
  process_.readings = {{.state = DiskState::kOff}};
  model.HandleShutdown();
  world_.RunFor(100s);
  model.Reset(ResetType::kOn);
  world_.RunFor(59s);

  const DiskMeterReading disk = model.GetReading().disks[0];
  EXPECT_EQ(disk.state, DiskState::kOff);
  EXPECT_NEAR(disk.joules, (7 + 59) * 0.1, 1e-6);
  EXPECT_EQ(disk.spin_up_count, 1);
  EXPECT_EQ(model.GetOffSlots(), OffSlots{0});
  model.SetMainsPower(false);
  EXPECT_TRUE(model.GetOffSlots().empty());
}

TEST_F(ServerPowerModelTest, PowerOnDuringAShutdownBootsAfterIt) {
  model_.PowerOnImmediately();
  model_.HandleShutdown();
  model_.Reset(ResetType::kOn);
  world_.RunFor(66s);
  EXPECT_EQ(model_.power_state(), BmcPowerState::kPoweringOn);
  world_.RunFor(2s);
  EXPECT_EQ(process_.start_count, 2);
}

TEST_F(ServerPowerModelTest, CrashedProcessStaysDownUntilARestart) {
  model_.PowerOnImmediately();
  model_.HandleCrash();
  model_.Reset(ResetType::kOn);
  world_.RunFor(1h);
  EXPECT_EQ(model_.power_state(), BmcPowerState::kOn);
  EXPECT_EQ(model_.GetReading().process_id, 0);
  model_.Reset(ResetType::kForceRestart);
  world_.RunFor(61s);
  EXPECT_EQ(model_.GetReading().process_id, 2);
}

TEST_F(ServerPowerModelTest, ForceOffCancelsABoot) {
  model_.Reset(ResetType::kOn);
  model_.Reset(ResetType::kForceOff);
  world_.RunFor(1h);
  EXPECT_EQ(process_.start_count, 0);
}

TEST_F(ServerPowerModelTest, ServerBootsWhenMainsPowerReturns) {
  model_.PowerOnImmediately();
  model_.SetMainsPower(false);
  model_.Reset(ResetType::kOn);
  EXPECT_EQ(process_.power_cut_count, 1);
  EXPECT_EQ(model_.GetReading().watts, 0);
  model_.SetMainsPower(true);
  world_.RunFor(61s);
  EXPECT_EQ(process_.start_count, 2);
}

}  // namespace
}  // namespace spindown

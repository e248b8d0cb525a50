#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

constexpr auto kFirstDay = std::chrono::floor<std::chrono::days>(kVirtualCalendarOrigin);

class EnergyLedgerTest : public ControllerFixture {
 protected:
  EnergyReport BuildReport(int first_day_index, int last_day_index) {
    return Await(GetLeader().BuildEnergyReport(kFirstDay + std::chrono::days(first_day_index),
                                               kFirstDay + std::chrono::days(last_day_index)))
        .value();
  }
};

TEST_F(EnergyLedgerTest, ServerThatIsOffHasTheBaselineOfAnIdleOne) {
  script.off_nodes = {5};
  world.RunFor(1min);
  const Energy before = BuildReport(0, 0).servers[5];
  world.RunFor(1000s);
  const Energy after = BuildReport(0, 0).servers[5];
  EXPECT_NEAR(after.joules - before.joules, 1000 * 10, 10);
  EXPECT_NEAR(after.baseline_joules - before.baseline_joules, 1000 * (95 + 2 * 4.6), 10);
}

TEST_F(EnergyLedgerTest, FailoverLosesNoMeteredEnergy) {
  const double unrecorded =
      GetServer(1).power().GetReading().joules - BuildReport(0, 0).servers[1].joules;
  world.RunFor(100s);
  ReplaceLeader();
  const double recorded = BuildReport(0, 0).servers[1].joules;
  EXPECT_NEAR(unrecorded + recorded, GetServer(1).power().GetReading().joules, 10);
}

double SumCauses(const EnergyReport& report) {
  double total = 0;
  for (const auto& [name, joules] : report.cause_joules) total += joules;
  return total;
}

TEST_F(EnergyLedgerTest, CausesAddUpToTheDiskEnergyAndSurviveAFailover) {
  script.off_nodes = {5};
  world.RunFor(100s);
  script.off_nodes = {};
  world.RunFor(100s);
  const EnergyReport report = BuildReport(0, 0);
  EXPECT_NEAR(SumCauses(report), report.disks.joules, 1e-6);
  EXPECT_GT(report.cause_joules.at("boots"), 0);
  EXPECT_EQ(report.estimated_disk_joules, 0);
  ReplaceLeader();
  EXPECT_EQ(BuildReport(0, 0).cause_joules.at("boots"), report.cause_joules.at("boots"));
}

TEST_F(EnergyLedgerTest, CausesAreEstimatedWithoutDiskMeters) {
  GetServer(1).power().SetSensors(BmcSensors::kWattsOnly);
  world.RunFor(1000s);
  const EnergyReport report = BuildReport(0, 0);
  EXPECT_NEAR(report.estimated_disk_joules, 1000 * 2 * 2.0, 100);  // Two disks in standby.
  EXPECT_NEAR(SumCauses(report), report.disks.joules + report.estimated_disk_joules, 1e-6);
}

TEST_F(EnergyLedgerTest, DaysAreReportedSeparately) {
  GetLeaderProcess().process.clock().JumpWallTime(23h + 50min);
  world.RunFor(30min);
  EXPECT_NEAR(BuildReport(0, 0).servers[1].joules, 600 * 95, 15 * 95);
  EXPECT_NEAR(BuildReport(1, 5).servers[1].joules, 1200 * 95, 15 * 95);
  EXPECT_TRUE(BuildReport(-400, -1).servers.empty());
}

TEST_F(EnergyLedgerTest, WattsAreIntegratedWithoutACounterAndNotCountedTwice) {
  const double initial_joules = BuildReport(0, 0).servers[1].joules;
  const double watts = GetServer(1).power().GetReading().watts;
  GetServer(1).power().SetSensors(BmcSensors::kWattsOnly);
  world.RunFor(1000s);
  EXPECT_NEAR(BuildReport(0, 0).servers[1].joules - initial_joules, 1000 * watts, watts);
  GetServer(1).power().SetSensors(BmcSensors::kAll);
  EXPECT_NEAR(BuildReport(0, 0).servers[1].joules - initial_joules, 1000 * watts, watts);
}

class MeteredDiskTest : public EnergyLedgerTest {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    Result<BmcReading> reading = co_await ControllerFixture::GetReading(bmc_url);
    reading->disks[0].joules = 2.0 * ToSeconds(world.clock().GetTime().time_since_epoch());
    co_return reading;
  }
};

TEST_F(MeteredDiskTest, RecreatedVolumeInheritsNoEnergy) {
  const VolumeId deleted = CreateVolume();
  world.RunFor(1000s);
  const double deleted_joules = BuildReport(0, 0).volumes.at(deleted).energy.joules;
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(deleted)));
  const VolumeId created = CreateVolume();
  ReplaceLeader();
  world.RunFor(100s);
  const EnergyReport report = BuildReport(0, 0);
  EXPECT_NEAR(deleted_joules, 1000 * 2 * 2.0, 100);  // Two disks of 2 W.
  EXPECT_NEAR(report.volumes.at(deleted).energy.joules, deleted_joules, 0.001);
  EXPECT_EQ(report.volumes.at(deleted).name, "share");
  EXPECT_TRUE(report.volumes.at(deleted).is_deleted);
  EXPECT_NEAR(report.volumes.at(created).energy.joules, 100 * 2 * 2.0, 40);
}

TEST_F(EnergyLedgerTest, AccountsByNameMoveIntoBoundedPages) {
  const VolumeId existing = CreateVolume();
  Transaction transaction{.puts = {MakePut("", MeterRecord())}};
  for (const int age : {1, 2}) {
    EnergyDayRecord record{.day = kFirstDay.time_since_epoch().count() - age,
                           .volumes = {{"share", {5, 7}}}};
    for (int index = 0; index < 3000; ++index) {
      record.volumes.push_back({fmt::format("deleted{}", index), {1, 2}});
    }
    transaction.puts.push_back(
        MakePut(static_cast<uint32_t>(record.day % kEnergyDayCount), record));
  }
  ASSERT_TRUE(metadata.Commit(transaction));
  ReplaceLeader();
  const EnergyReport report = BuildReport(-2, -1);
  ASSERT_EQ(report.volumes.size(), 3001);
  for (const auto& [id, volume] : report.volumes) {
    EXPECT_EQ(volume.is_deleted, id != existing);
    EXPECT_EQ(volume.name == "share", id == existing);
    EXPECT_EQ(volume.energy.joules, id == existing ? 10 : 2);
    EXPECT_EQ(volume.energy.baseline_joules, id == existing ? 14 : 4);
  }
  for (const KeyValue& entry : metadata.List("energy/")) EXPECT_LT(entry.value.size(), kKiB);
}

TEST_F(EnergyLedgerTest, ExpiredAccountsAndNamesAreDeleted) {
  const VolumeId deleted = CreateVolume();
  ASSERT_TRUE(BuildReport(0, 0).volumes.contains(deleted));
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(deleted)));
  for (const int day_count : {1, 399, 2}) {
    GetLeaderProcess().process.clock().JumpWallTime(day_count * 24h);
    world.RunFor(5min);
  }
  EXPECT_THAT(metadata.List("volume-energy"), testing::IsEmpty());
}

TEST_F(EnergyLedgerTest, UnmeteredTimeHasNoSaving) {
  script.off_nodes = {5};
  GetServer(5).power().SetSensors(BmcSensors::kNone);
  const Energy before = BuildReport(0, 0).servers[5];
  world.RunFor(1000s);
  const Energy after = BuildReport(0, 0).servers[5];
  EXPECT_EQ(after.joules, before.joules);
  EXPECT_EQ(after.baseline_joules, before.baseline_joules);
  EXPECT_NEAR(after.unmetered_seconds, 1000, 1);
}

class CounterRollbackTest : public EnergyLedgerTest {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    Result<BmcReading> reading = co_await ControllerFixture::GetReading(bmc_url);
    reading->joules -= lost_joules_;
    reading->disks[0].joules -= lost_joules_ / 50;
    co_return reading;
  }

 protected:
  double lost_joules_ = 0;
};

TEST_F(CounterRollbackTest, CounterThatRestartsFromAnOlderValueIsNotCountedAgain) {
  world.RunFor(1000s);
  const EnergyReport before = BuildReport(0, 0);
  lost_joules_ = 900;
  const EnergyReport after = BuildReport(0, 0);
  EXPECT_NEAR(after.servers.at(1).joules, before.servers.at(1).joules, 10);
  EXPECT_NEAR(after.disks.joules, before.disks.joules, 10);
  EXPECT_NEAR(SumCauses(after), SumCauses(before), 10);
  world.RunFor(100s);
  EXPECT_NEAR(BuildReport(0, 0).servers[1].joules - after.servers.at(1).joules, 100 * 95, 10);
}

}  // namespace
}  // namespace spindown

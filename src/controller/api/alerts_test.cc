#include "controller/api/alerts.h"

#include <fmt/ranges.h>

#include "controller/api/repair_status.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Optional;

class AlertsTest : public ControllerFixture {
 protected:
  // Returns the details of the alert, if its condition holds.
  std::optional<std::string> FindAlert(std::string_view name) {
    std::set<VolumeId> ids;
    for (const auto& [id, volume] : GetLeader().cluster().volumes()) ids.insert(id);
    for (const Alert& alert : ListAlerts(GetLeader(), {}, certificates, ids)) {
      if (alert.name == name) return fmt::to_string(fmt::join(alert.details, ", "));
    }
    return std::nullopt;
  }

  std::vector<CertificateExpiryRecord> certificates;
};

TEST_F(AlertsTest, DegradedVolumeNamesWhatItsRepairWaitsFor) {
  CreateVolume();
  world.RunFor(10s);
  EXPECT_FALSE(FindAlert("VolumeDegraded"));
  GetServer(2).is_bmc_silent = true;
  GetServer(2).Crash();
  world.RunFor(1min);
  EXPECT_THAT(FindAlert("NodeFailed"), Optional(HasSubstr("n02")));
  EXPECT_THAT(FindAlert("BmcSilent"), Optional(HasSubstr("n02")));
  EXPECT_THAT(FindAlert("VolumeDegraded"),
              Optional(ContainsRegex("share .repair waits up to [0-9]+ s for n02 to return")));
}

TEST_F(AlertsTest, RepairWaitsForTheEndOfAMaintenance) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kStartMaintenance)));
  world.RunFor(10s);
  GetServer(2).Crash();
  world.RunFor(2 * config.controller.repair_delay);
  const LeaderView& view = GetLeader().view();
  const VolumeEntry& entry = view.cluster.volumes().at(volume);
  EXPECT_THAT(DescribeRepair(view, entry, GetVolumeStatus(view, entry)),
              HasSubstr("node end-maintenance n02"));
}

TEST_F(AlertsTest, LossOfTheStandbyControllerIsNoticed) {
  world.RunFor(10s);
  EXPECT_FALSE(FindAlert("NoStandbyController"));
  std::erase_if(controllers, [](const auto& process) { return !process->controller.leader(); });
  world.RunFor(11s);
  EXPECT_TRUE(FindAlert("NoStandbyController"));
}

TEST_F(AlertsTest, CertificateIsNamedThirtyDaysBeforeItsExpiry) {
  certificates = {{.host = "m1", .expiry_time = world.clock().GetWallTime() + 30 * 24h + 1min}};
  EXPECT_FALSE(FindAlert("CertificateExpires"));
  world.RunFor(2min);
  EXPECT_THAT(FindAlert("CertificateExpires"), Optional(HasSubstr("m1")));
}

TEST_F(AlertsTest, SlowReadsCountForFifteenMinutes) {
  const VolumeId id = CreateVolume();
  world.RunFor(1min);
  GetServer(GetEpoch(id).manager).reports.at(id).counters = {.read_count = 2000,
                                                             .slow_read_count = 21};
  world.RunFor(14min);
  EXPECT_EQ(FindAlert("ReadTargetMissed"), "21 of 2000 in 15 minutes");
  world.RunFor(5min);
  EXPECT_FALSE(FindAlert("ReadTargetMissed"));
}

TEST_F(AlertsTest, MissedTargetNamesDisksThatAreTooSlowForIt) {
  config.disk.profile = "nearline-7200";
  const VolumeId id = CreateVolume();
  world.RunFor(1min);
  GetServer(GetEpoch(id).manager).reports.at(id).counters = {.read_count = 2000,
                                                             .slow_read_count = 21};
  world.RunFor(1min);
  EXPECT_THAT(FindAlert("ReadTargetMissed"), Optional(HasSubstr("the policy plans for 34 ms")));
}

TEST_F(AlertsTest, BootsCountTowardTheCyclesOfADisk) {
  world.RunFor(1min);
  for (int boot_count = 0; boot_count < 25; ++boot_count) {
    EXPECT_FALSE(FindAlert("DiskCyclingTooOften"));
    GetServer(5).power().Reset(ResetType::kForceRestart);
    world.RunFor(2min);
  }
  EXPECT_EQ(FindAlert("DiskCyclingTooOften"), "disk 0 of n05, disk 1 of n05");
}

}  // namespace
}  // namespace spindown

// `status` must not count a home that its manager may have dropped.

#include "controller/testing/controller_fixture.h"
#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

// The second home migrates from node 2 to kTarget, which has failed.
class DroppedHomeTest : public ControllerFixture {
 protected:
  static constexpr DiskId kTarget{7, 0};

  void SetUp() override {
    script.preferred_manager = 5;
    const VolumeId id = CreateVolume();
    world.RunFor(2s);
    earlier_report_time_ = GetLeader().cluster().volumes().at(id).loaded_report_time;
    GetServer(kTarget.node).power().Reset(ResetType::kForceOff);
    ASSERT_TRUE(WaitForNodeState(kTarget.node, NodePowerState::kFailed, 5s));
    const VolumeEntry& entry = GetLeader().cluster().volumes().at(id);
    observation_ = entry.observation;
    observation_.record.GetMutable().runs[0].disks[1] = kTarget;
    volume_.volume_id = id;
    volume_.epoch = entry.epoch;
    volume_.state_revision = observation_.report->layout_revision;
    volume_.loaded_report_time = GetLeader().view().environment.GetTime() + 1ms;
    for (const HomeRecord& home : observation_.state.runs[0].homes) {
      observation_.report.GetMutable().homes.push_back(
          {.id = home.id, .disk = home.disk, .verified_boot_id = 1, .is_intact = true});
    }
  }

  uint32_t GetRedundancy() { return GetVolumeStatus(GetLeader().view(), volume_).redundancy; }

  VolumeObservation observation_;
  VolumeEntry volume_{observation_};
  std::optional<TimePoint> earlier_report_time_;
};

TEST_F(DroppedHomeTest, SourceCountsOnlyWithAReportAfterTheFailureOfItsTarget) {
  EXPECT_EQ(GetRedundancy(), 2);
  volume_.loaded_report_time = earlier_report_time_;
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(DroppedHomeTest, HomeThatANewerReportOmitsIsNoCopy) {
  VolumeReport& report = observation_.report.GetMutable();
  report.homes[1] = {.id = 3, .disk = kTarget, .verified_boot_id = 1, .is_intact = true};
  EXPECT_EQ(GetRedundancy(), 2);
  ++report.layout_revision;
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(DroppedHomeTest, HomeOnADiskThatANewerReportRebuildsIsNoCopy) {
  VolumeReport& report = observation_.report.GetMutable();
  report.homes[1].is_intact = false;
  EXPECT_EQ(GetRedundancy(), 2);
  ++report.layout_revision;
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(DroppedHomeTest, CopiesOfOtherRunsToItsDisksLeaveAHomeCounted) {
  VolumeReport& report = observation_.report.GetMutable();
  const std::vector<HomeRecord>& homes = observation_.state.runs[0].homes;
  report.home_disks = {{.disk = homes[0].disk, .copy_bytes = kMiB},
                       {.disk = homes[1].disk, .copy_bytes = kMiB}};
  ASSERT_EQ(GetRedundancy(), 2);
  ++report.layout_revision;
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(DroppedHomeTest, HomeThatOnlyTheNewerReportListsIsACopy) {
  VolumeReport& report = observation_.report.GetMutable();
  report.homes[1].is_leaving = true;
  report.homes.push_back({.id = 3, .disk = {8, 0}, .verified_boot_id = 1, .is_intact = true});
  ++report.layout_revision;
  EXPECT_EQ(GetRedundancy(), 2);
}

}  // namespace
}  // namespace spindown

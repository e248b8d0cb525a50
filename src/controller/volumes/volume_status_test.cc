#include "controller/volumes/volume_status.h"

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class VolumeStatusTest : public ControllerFixture {
 protected:
  uint32_t GetRedundancy(VolumeId volume) {
    world.RunFor(2s);
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(volume)).redundancy;
  }
};

TEST_F(VolumeStatusTest, RestartedOrDamagedLogMemberIsNoCopy) {
  const VolumeId volume = CreateVolume();
  StreamCopies& stream = GetServer(1).reports[volume].stream_copies.emplace_back();
  stream = {.disks = {DiskId{2, 0}, DiskId{3, 0}}, .verified_boot_ids = {1, 1}};
  EXPECT_EQ(GetRedundancy(volume), 2);

  GetServer(3).power().Reset(ResetType::kForceOff);
  GetServer(3).power().PowerOnImmediately();
  EXPECT_EQ(GetRedundancy(volume), 1);
  stream.verified_boot_ids[1] = 2;
  EXPECT_EQ(GetRedundancy(volume), 2);
  stream.is_damaged = true;
  EXPECT_EQ(GetRedundancy(volume), 1);
}

TEST_F(VolumeStatusTest, ReportThatPredatesALogResetProvesOneCopy) {
  const VolumeId volume = CreateVolume();
  ASSERT_EQ(GetRedundancy(volume), 2);
  const LeaderView& view = GetLeader().view();
  const std::string& manager_address = GetServer(GetEpoch(volume).manager).address();
  world.fabric().Isolate(manager_address);

  GetServer(kNodeCount).power().Reset(ResetType::kForceOff);
  NodeRecord record = PeekRecord<NodeRecord>(metadata, kNodeCount).record;
  record.log_reset_boot_ids.assign(record.disk_count, record.boot_id + 1);
  PutRecord(metadata, record);
  GetServer(kNodeCount).power().PowerOnImmediately();
  world.RunFor(config.node.heartbeat_interval + 100ms);  // Includes its first heartbeat.
  EXPECT_EQ(GetVolumeStatus(view, view.cluster.volumes().at(volume)).redundancy, 1);

  world.fabric().Reconnect(manager_address);
  EXPECT_EQ(GetRedundancy(volume), 2);
}

TEST_F(VolumeStatusTest, UnverifiedHomeDoesNotCountAsASecondRack) {
  const VolumeId volume = CreateVolume();
  const NodeId manager = GetEpoch(volume).manager;
  const LeaderView& view = GetLeader().view();
  const VolumeEntry& entry = view.cluster.volumes().at(volume);
  const std::vector<DiskId> disks = entry.record().runs.at(0).disks;
  const DiskId disk = disks.at(disks.at(0).node == manager ? 1 : 0);

  GetServer(disk.node).power().Reset(ResetType::kForceOff);
  NodeRecord record = PeekRecord<NodeRecord>(metadata, disk.node).record;
  record.unplanned_boot_id = record.boot_id + 1;
  PutRecord(metadata, record);
  GetServer(disk.node).power().PowerOnImmediately();

  const auto get_single_rack_bytes = [&](BootId verified_boot_id) {
    const HomeId id = entry.observation.state.runs[0].homes.at(disk == disks.at(0) ? 0 : 1).id;
    GetServer(manager).reports[volume].homes = {
        {.id = id, .disk = disk, .verified_boot_id = verified_boot_id, .is_intact = true}};
    world.RunFor(2s);
    return GetVolumeStatus(view, entry).single_rack_home_bytes;
  };
  EXPECT_GT(get_single_rack_bytes(record.boot_id), 0);
  EXPECT_EQ(get_single_rack_bytes(record.unplanned_boot_id), 0);
}

TEST_F(VolumeStatusTest, ReportedLossOfAHomeCountsBeforeItIsStored) {
  const VolumeId volume = CreateVolume();
  GetServer(1).reports[volume].intact_home_count = 1;
  EXPECT_EQ(GetRedundancy(volume), 1);
}

TEST_F(VolumeStatusTest, CapWithOneWorkingLoggerIsNamed) {
  const VolumeId volume = CreateVolume();
  script.off_nodes = {3, 4, 5, 6, 7, 8, 9, 10};
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 2}})));
  const auto get_reason = [&] {
    world.RunFor(2s);
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(volume)).blocked_reason;
  };
  GetServer(1).reports[volume].blocked_reason = "no log pair";
  EXPECT_EQ(get_reason(), "no log pair");
  GetServer(2).power().SetMainsPower(false);
  world.RunFor(5s);
  EXPECT_THAT(get_reason(), testing::HasSubstr("power cap"));
}

}  // namespace
}  // namespace spindown

#include "controller/volumes/volume_status.h"

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class VolumeStatusTest : public ControllerFixture {
 protected:
  uint32_t GetRedundancy(VolumeId volume) {
    world.RunFor(2s);
    const LeaderContext& context = GetLeader().context();
    return GetVolumeStatus(context, context.cluster.volumes().at(volume)).redundancy;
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

TEST_F(VolumeStatusTest, ReportedLossOfAHomeCountsBeforeItIsStored) {
  const VolumeId volume = CreateVolume();
  GetServer(1).reports[volume].intact_home_count = 1;
  EXPECT_EQ(GetRedundancy(volume), 1);
}

}  // namespace
}  // namespace spindown

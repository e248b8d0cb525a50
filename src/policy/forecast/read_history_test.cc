#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class ReadHistoryTest : public PolicyFixture {
 protected:
  // Returns the state of a volume after an hour in which `scan` is added every 5 minutes.
  VolumePowerState RunPeriodicScans(const VolumeCounters& scan) {
    StartCluster(6, 4);
    const VolumeId volume = CreateVolume(10 * kGiB);
    RunFor(1min);
    RecordReads(volume, 1);
    VolumeCounters& counters = cluster_.volumes.at(volume).report.GetMutable().counters;
    for (int count = 0; count < 12; ++count) {
      counters.read_count += scan.read_count;
      counters.home_read_count += scan.home_read_count;
      counters.stalled_read_count += scan.stalled_read_count;
      RunFor(5min);
    }
    return GetState(volume);
  }
};

TEST_F(ReadHistoryTest, CachedScanLetsAVolumeSleep) {
  EXPECT_EQ(RunPeriodicScans({.read_count = 1}), VolumePowerState::kSleeping);
}

TEST_F(ReadHistoryTest, ScanOfAHomeKeepsAVolumeAwake) {
  EXPECT_EQ(RunPeriodicScans({.read_count = 1, .home_read_count = 1}), VolumePowerState::kReduced);
}

TEST_F(ReadHistoryTest, ScanThatWaitsForALogKeepsAVolumeAwake) {
  EXPECT_EQ(RunPeriodicScans({.read_count = 1, .stalled_read_count = 1}),
            VolumePowerState::kReduced);
}

}  // namespace
}  // namespace spindown

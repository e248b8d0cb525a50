#include "controller/api/scrub_status.h"

#include "base/scrub_schedule.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class ScrubStatusTest : public ControllerFixture {
 protected:
  ScrubStatus GetStatusWithTime(WallTime verified_time) {
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      NodeRecord record = PeekRecord<NodeRecord>(metadata, node).record;
      record.verified_times.assign(record.disk_count, verified_time);
      GetServer(node).power().Reset(ResetType::kForceOff);
      PutRecord(metadata, record);
      GetServer(node).power().PowerOnImmediately();
    }
    world.RunFor(10s);
    return GetScrubStatus(GetLeader().view());
  }
};

TEST_F(ScrubStatusTest, InvalidAndFutureTimesAreUnknown) {
  CreateVolume();
  const WallTime now = world.clock().GetWallTime();
  EXPECT_GT(GetStatusWithTime(ScrubSchedule::kInvalidTime).unknown_disk_count, 0);
  EXPECT_EQ(GetStatusWithTime(now).oldest_verified_time, now);
  const ScrubStatus status = GetStatusWithTime(now + 24h);
  EXPECT_GT(status.unknown_disk_count, 0);
  EXPECT_EQ(status.oldest_verified_time, std::nullopt);
}

}  // namespace
}  // namespace spindown

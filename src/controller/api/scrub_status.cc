#include "controller/api/scrub_status.h"

#include <algorithm>

#include "base/scrub_schedule.h"

namespace spindown {

ScrubStatus GetScrubStatus(const LeaderView& view) {
  ScrubStatus status{ScrubSchedule(view.environment.config().node.scrub_period,
                                   view.environment.config().time_scale)
                         .period()};
  constexpr Duration kMaxClockSkew = 1min;
  const WallTime max_time = view.environment.clock().GetWallTime() + kMaxClockSkew;
  for (const auto& [id, node] : view.cluster.nodes()) {
    if (node.record().is_removed) continue;
    for (size_t index = 0; const DiskReport& disk : node.observation.disks) {
      const DiskOccupancy& occupancy = node.occupancy[index++];
      const bool has_records = occupancy.stream_count > 0 && disk.live_log_bytes > 0;
      if ((occupancy.home_count == 0 && !has_records) || disk.state == DiskState::kFailed) continue;
      const std::optional<WallTime> time = disk.verified_time;
      if (time && *time != ScrubSchedule::kInvalidTime && *time <= max_time) {
        status.oldest_verified_time = std::min(status.oldest_verified_time.value_or(*time), *time);
      } else {
        ++status.unknown_disk_count;
      }
    }
  }
  return status;
}

}  // namespace spindown

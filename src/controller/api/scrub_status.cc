#include "controller/api/scrub_status.h"

#include <algorithm>

#include "base/scrub_schedule.h"

namespace spindown {

ScrubStatus GetScrubStatus(const LeaderView& view) {
  ScrubStatus status{ScrubSchedule(view.environment.config().node.scrub_period,
                                   view.environment.config().time_scale)
                         .period()};
  for (const auto& [id, node] : view.cluster.nodes()) {
    if (node.record().is_removed) continue;
    for (size_t index = 0; const DiskReport& disk : node.observation.disks) {
      if (node.occupancy[index++].home_count == 0 || disk.state == DiskState::kFailed) continue;
      if (const std::optional<WallTime> time = disk.verified_time) {
        status.oldest_verified_time = std::min(status.oldest_verified_time.value_or(*time), *time);
      } else {
        ++status.unknown_disk_count;
      }
    }
  }
  return status;
}

}  // namespace spindown

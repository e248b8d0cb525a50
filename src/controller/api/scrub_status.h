#pragma once

#include <optional>

#include "controller/state/leader_view.h"

namespace spindown {

struct ScrubStatus {
  Duration period{};  // In wall time.
  // Of the disks with homes that have not failed.
  std::optional<WallTime> oldest_verified_time;
  uint32_t unknown_disk_count = 0;
};

ScrubStatus GetScrubStatus(const LeaderView& view);

}  // namespace spindown

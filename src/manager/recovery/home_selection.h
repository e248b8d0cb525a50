#pragma once

#include <functional>
#include <span>

#include "manager/state/run_table.h"

namespace spindown::manager {

struct KeptHome {
  // Null if no home has confirmed its watermark. Without a snapshot, a sole home is not asked.
  const Home* home = nullptr;
  Version store_version;  // See ListHomeDataResponse.
};

// Leaves each run with one readable home, from which the others are then rebuilt. This follows the
// loss of log records: they may have reached only some homes, and their ranges are unknown.
//
// It keeps the home with the highest watermark, once its disk has confirmed that watermark. It
// waits for a node that is off, or that may return with a higher watermark. It prefers a home on
// any other failed node or disk only to a damaged one. Partial homes stay if
// no readable home is confirmed.
//
// An outdated home that had more writes than the others needs a consent of its own. Returns false,
// and changes no home, once `has_consent` returns false.
// Before it changes a home, it also waits until `accepts_homes` returns true for the homes that it
// would keep, in run order.
Task<bool> KeepNewestHomes(VolumeContext& volume, RunTable& runs, std::function<bool()> has_consent,
                           std::function<bool(std::span<const KeptHome>)> accepts_homes);

}  // namespace spindown::manager

#pragma once

#include <functional>

#include "manager/state/run_table.h"

namespace spindown::manager {

// Leaves each run with one readable home, from which the others are then rebuilt. This follows the
// loss of log records: they may have reached only some homes, and their ranges are unknown.
//
// It keeps the home with the highest watermark, once its disk has confirmed that watermark. It
// waits for a node that is off, or that may return with a higher watermark. It prefers a home on
// any other failed node or disk only to a damaged one. A bypassed home and its replacement stay if
// no readable home is confirmed.
//
// An outdated home that had more writes than the others needs a consent of its own. Returns false,
// and changes no home, once `has_consent` returns false.
Task<bool> KeepNewestHomes(VolumeContext& volume, RunTable& runs,
                           std::function<bool()> has_consent);

}  // namespace spindown::manager

#pragma once

#include <optional>

#include "manager/state/volume_context.h"
#include "runtime/semaphore.h"

namespace spindown::manager {

// Like Semaphore::AcquireInOrder, but returns nothing after one to two times `min_timeout`. The
// caller then refuses its read, whose client may have disconnected. Otherwise the read is resent,
// and its `issue_time` restores its position.
Task<std::optional<Semaphore::Permit>> AcquireWithTimeout(VolumeContext& volume,
                                                          Semaphore& semaphore,
                                                          TimePoint issue_time,
                                                          Duration min_timeout);

}  // namespace spindown::manager

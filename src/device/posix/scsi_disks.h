#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/config/config.h"
#include "device/disk.h"
#include "runtime/posix/event_loop.h"

namespace spindown {

// Opens the drives at `paths`, in any order, and the one at `log_device_path` unless that is
// empty; see AssembleArray. Sets `config.disk.capacity` to that
// of the array. DiskArray::ClaimDisks updates the labels.
//
// The first start fails unless every drive is usable. Later, an absent or unusable drive only fails
// its own disk. `loop` and `runtime` must outlive the result.
Task<Result<std::unique_ptr<DiskArray>>> OpenScsiDisks(EventLoop& loop, Runtime& runtime,
                                                       Config& config,
                                                       std::span<const std::string> paths,
                                                       const std::string& log_device_path);

}  // namespace spindown

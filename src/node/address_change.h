#pragma once

// A process that claims an existing node at another address runs either on a directory that was
// moved, or on a copy of it. These checks refuse a copy with kPermissionDenied.

#include "metadata/schema.h"
#include "node/node.h"

namespace spindown {

// Fails if the boot that `previous` describes answers at its address. Without
// `options.should_take_over`, it also fails if that address is silent, as during a pause.
Task<Result<>> CheckPreviousProcessEnded(const NodeOptions& options, const NodeRecord& previous);

// Fails if a disk `is_outdated`, unless `options.should_take_over` is set: the current files
// probably still exist at the previous address.
Result<> CheckMovedDirectory(const NodeOptions& options, const NodeRecord& previous,
                             bool is_outdated);

}  // namespace spindown

#pragma once

#include <functional>

#include "base/result.h"

namespace spindown {

// Calls `function` in a copy of this process, which has its own session, no open file and
// /dev/null as its standard streams, and exits afterwards. The caller must have only one thread.
Result<> RunDetached(const std::function<Result<>()>& function);

}  // namespace spindown

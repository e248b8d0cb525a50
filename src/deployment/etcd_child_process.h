#pragma once

#include <functional>
#include <memory>

#include "runtime/posix/detached_process.h"

namespace spindown {

// Runs `body` in a child process that the kernel kills when the calling thread exits, so that no
// process of an etcd member outlives it. The child exits with a failure if `body` returns.
Result<std::unique_ptr<DetachedProcess>> ForkMemberChild(const std::function<void()>& body);

}  // namespace spindown

#pragma once

#include <functional>

#include "cli/client_options.h"
#include "deployment/api_session.h"

namespace spindown {

// Runs `command` against the cluster of `options`, and prints its progress to standard error.
// `command` must await only its ApiSession.
Result<> RunInSession(const ClientOptions& options,
                      const std::function<Task<Result<>>(ApiSession&)>& command);

}  // namespace spindown

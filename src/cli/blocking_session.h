#pragma once

#include <functional>
#include <type_traits>

#include "cli/client_options.h"
#include "deployment/api_session.h"

namespace spindown {

template <typename T>
using SessionCommand = std::function<Task<Result<T>>(ApiSession&)>;

// Runs `command` against the cluster of `options`, and prints its progress to standard error.
// `command` must await only its ApiSession. T is void or ApiJson.
template <typename T = void>
Result<T> RunInSession(const ClientOptions& options,
                       const std::type_identity_t<SessionCommand<T>>& command);

}  // namespace spindown

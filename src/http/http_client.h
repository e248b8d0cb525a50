#pragma once

#include <memory>
#include <optional>
#include <string>

#include "http/http_message.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

// An HTTP/1.1 client with a pool of keep-alive connections. Concurrent requests use separate
// connections. An `origin` is "http://host[:port]" or "https://host[:port]". The client must
// outlive the tasks that it returns.
class HttpClient {
 public:
  static constexpr uint64_t kMaxResponseSize = 256 * kMiB;

  // Below the timeout of HttpServer, so that a request does not race with the server's close.
  static constexpr Duration kIdleTimeout = 30s;

  // An https origin requires `tls`. One idle connection to each origin stays open for
  // `first_idle_timeout`, and the others, up to `max_idle_count`, for kIdleTimeout.
  static std::unique_ptr<HttpClient> Create(EventLoop& loop, std::optional<TlsContext> tls,
                                            Duration first_idle_timeout = kIdleTimeout,
                                            size_t max_idle_count = 32);
  virtual ~HttpClient() = default;

  // Sends `request` at most once, and returns the response whatever its status. After kUnavailable
  // or kTimeout, the server may have received the request. Cancellation does not withdraw it.
  virtual Task<Result<HttpResponse>> Send(std::string origin, HttpRequest request,
                                          Duration timeout) = 0;
};

}  // namespace spindown

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/http_message.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

HttpResponse MakePlainTextRejection(unsigned status, const std::string& message);

struct HttpServerOptions {
  std::string listen_address;  // "host:port"
  std::optional<TlsContext> tls;
  ClientAuthentication client_authentication = ClientAuthentication::kNone;
  // Further connections wait in the listen backlog.
  uint32_t max_connection_count = 1024;
  uint64_t max_body_size = kMiB;
  // Bounds the wait for each complete request, and the sending of each response.
  Duration io_timeout = 60s;
  // If set, it replaces `io_timeout` for each request after the first of a connection.
  std::optional<Duration> keep_alive_timeout;
  // Builds the response to a malformed or oversized request.
  HttpResponse (*make_rejection)(unsigned status,
                                 const std::string& message) = MakePlainTextRejection;
};

using HttpHandler = std::function<Task<HttpResponse>(HttpRequest)>;

// An HTTP/1.1 server. It answers a malformed request with 400, and a header over 16 KiB or an
// oversized body with 413. A handler has no time limit, and completes even if its client
// disconnects. Destroying the server cancels the handlers and closes the connections.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> Start(EventLoop& loop, HttpServerOptions options,
                                                   HttpHandler handler);
  virtual ~HttpServer() = default;

  // "host:port", with the assigned port if port 0 was requested.
  virtual const std::string& GetLocalAddress() const = 0;
};

}  // namespace spindown

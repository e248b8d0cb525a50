#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/posix/address.h"

namespace spindown {

// Received names are in lower case. The transport sets Host, Connection and Content-Length.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The percent-encoded path and query, such as "/v1/events?limit=10".
  HttpHeaders headers;
  std::string body;
  // Set by the server. True once the client has closed its connection. It may outlive the server.
  std::function<bool()> is_cancelled = [] { return false; };
  // Set by the server: the common name of the client's verified certificate, or empty.
  std::string client_name;
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  std::string body;
};

// A request target without its percent-encoding.
struct HttpTarget {
  std::string path;
  std::map<std::string, std::string, std::less<>> query;
};

// Fails with kInvalidArgument.
Result<HttpTarget> ParseHttpTarget(std::string_view target);

struct HttpOrigin {
  bool uses_tls = false;
  HostPort address;
};

// Parses "http://host[:port]" or "https://host[:port]". Fails with kInvalidArgument.
Result<HttpOrigin> ParseHttpOrigin(std::string_view origin);

// Escapes `text` for use as a path segment or a query value.
std::string EncodeUrlComponent(std::string_view text);

}  // namespace spindown

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

struct NbdEndpoint {
  std::string address;  // "host:port".
  std::string export_name;
  std::optional<TlsContext> tls;
};

// Parses "nbd://host:port/name" or "nbds://host:port/name?tls-certificates=DIRECTORY". The
// directory defaults to `certificate_directory`, and holds ca-cert.pem, client-cert.pem and
// client-key.pem.
Result<NbdEndpoint> LoadNbdEndpoint(std::string_view uri, std::string certificate_directory = {});

}  // namespace spindown

#include "workload/load/nbd_uri.h"

#include "base/result_macros.h"
#include "http/http_message.h"
#include "runtime/posix/address.h"

namespace spindown {

Result<NbdEndpoint> LoadNbdEndpoint(std::string_view uri, std::string certificate_directory) {
  const bool uses_tls = uri.starts_with("nbds://");
  const size_t address_start = uri.find("//") + 2;
  const size_t path_start = uri.find('/', address_start);
  if ((!uses_tls && !uri.starts_with("nbd://")) || path_start == std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid NBD URI \"{}\"; expected nbd[s]://HOST:PORT/VOLUME", uri);
  }
  NbdEndpoint endpoint{.address{uri.substr(address_start, path_start - address_start)}};
  SPINDOWN_RETURN_IF_ERROR(ParseHostPort(endpoint.address));
  SPINDOWN_ASSIGN_OR_RETURN(HttpTarget target, ParseHttpTarget(uri.substr(path_start)));
  endpoint.export_name = target.path.substr(1);
  if (!uses_tls) return endpoint;

  const std::filesystem::path directory =
      target.query.try_emplace("tls-certificates", std::move(certificate_directory)).first->second;
  if (directory.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} requires a tls-certificates directory", uri);
  }
  SPINDOWN_ASSIGN_OR_RETURN(endpoint.tls,
                            TlsContext::Load({.ca_certificate = directory / "ca-cert.pem",
                                              .certificate = directory / "client-cert.pem",
                                              .private_key = directory / "client-key.pem"}));
  return endpoint;
}

}  // namespace spindown

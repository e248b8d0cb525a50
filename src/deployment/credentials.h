#pragma once

// The use of credentials by daemons and clients; see docs/guides/security.md.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "deployment/credential_files.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

// Returns a token or a password without surrounding whitespace. Fails if it is empty.
Result<std::string> ReadSecret(const std::filesystem::path& path);
// Returns the current secret and, during its rotation, the previous one.
Result<std::vector<std::string>> ReadSecrets(const std::filesystem::path& path);
// Likewise for `file_name` in the directory of a host or of the administrator.
Result<std::vector<std::string>> ReadValidSecrets(const std::filesystem::path& directory,
                                                  std::string_view file_name);

// Fails with kInvalidArgument unless `origin` uses https, or http on loopback.
Result<> CheckOriginIsSecure(const std::string& origin);

// The credentials with which a daemon runs. It uses TLS if and only if they are those of a host
// or a gateway.
class DaemonCredentials {
 public:
  // An empty `directory` yields credentials without TLS and without secrets. Those of a gateway
  // fail with kInvalidArgument.
  static Result<DaemonCredentials> Load(const std::filesystem::path& directory);
  // Also accepts those.
  static Result<DaemonCredentials> LoadForGateway(const std::filesystem::path& directory);

  bool has_gateway_certificate() const { return has_gateway_certificate_; }
  const std::filesystem::path& directory() const { return directory_; }
  const std::optional<TlsContext>& tls() const { return tls_; }
  // Differs from tls() if the directory has credentials from the authority of an external etcd,
  // or belongs to a private single-host cluster.
  const std::optional<TlsContext>& etcd_tls() const { return etcd_tls_ ? etcd_tls_ : tls_; }
  // Holds the certificate of tls(), or else that of a private cluster's etcd. Empty without either.
  const std::filesystem::path& certificate_directory() const { return certificate_directory_; }
  // The owner of the directory, if it belongs to a private single-host cluster.
  std::optional<uid_t> cluster_owner() const { return cluster_owner_; }
  TlsFiles GetTlsFiles() const;
  // Returns a context that trusts NBD clients instead of cluster members.
  Result<TlsContext> LoadNbdServerContext() const;
  Result<std::vector<std::string>> GetSecrets(const char* file_name) const;
  // Returns the http or https origin of "host:port".
  std::string MakeUrl(const std::string& address) const;
  // Fails with kInvalidArgument if "host:port" is malformed, or is beyond loopback without TLS.
  Result<> CheckAddress(const std::string& address) const;

 private:
  std::filesystem::path directory_;
  std::filesystem::path certificate_directory_;
  std::optional<TlsContext> tls_;
  std::optional<TlsContext> etcd_tls_;
  std::optional<uid_t> cluster_owner_;
  bool has_gateway_certificate_ = false;
};

}  // namespace spindown

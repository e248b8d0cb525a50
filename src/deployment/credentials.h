#pragma once

// The credentials directory of a cluster; see docs/security.md. The functions that create files
// keep existing secrets, so repeating them is safe.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

inline constexpr const char* kAdministratorTokenFile = "administrator.token";
inline constexpr const char* kPowerTokenFile = "power.token";
inline constexpr const char* kReadOnlyTokenFile = "read-only.token";
inline constexpr const char* kBmcPasswordFile = "bmc.password";

// Creates the certificate authorities, the API tokens and the BMC password in `directory`.
Result<> CreateClusterCredentials(const std::filesystem::path& directory);

// Creates the credentials of a host with these DNS names or IP addresses, in a subdirectory that is
// named after the first one. Returns that subdirectory.
Result<std::filesystem::path> CreateHostCredentials(const std::filesystem::path& directory,
                                                    std::vector<std::string> host_names);

// Creates the credentials of an NBD client, with the file names that QEMU and libnbd expect.
// Returns their subdirectory.
Result<std::filesystem::path> CreateClientCredentials(const std::filesystem::path& directory,
                                                      const std::string& client_name);

// Returns a token or a password without surrounding whitespace. Fails if it is empty.
Result<std::string> ReadSecret(const std::filesystem::path& path);

// Fails with kInvalidArgument unless `origin` uses https, or http on loopback.
Result<> CheckOriginIsSecure(const std::string& origin);

// The credentials with which a daemon runs. It uses TLS if and only if they are those of a host.
class DaemonCredentials {
 public:
  // An empty `directory` yields credentials without TLS and without secrets.
  static Result<DaemonCredentials> Load(const std::filesystem::path& directory);

  const std::optional<TlsContext>& tls() const { return tls_; }
  // Differs from tls() if the directory has credentials from the authority of an external etcd.
  const std::optional<TlsContext>& etcd_tls() const { return etcd_tls_ ? etcd_tls_ : tls_; }
  TlsFiles GetTlsFiles() const;
  // Returns a context that trusts NBD clients instead of cluster members.
  Result<TlsContext> LoadNbdServerContext() const;
  Result<std::string> GetSecret(const char* file_name) const;
  // Returns the http or https origin of "host:port".
  std::string MakeUrl(const std::string& address) const;
  // Fails with kInvalidArgument if "host:port" is malformed, or is beyond loopback without TLS.
  Result<> CheckAddress(const std::string& address) const;

 private:
  std::filesystem::path directory_;
  std::optional<TlsContext> tls_;
  std::optional<TlsContext> etcd_tls_;
};

}  // namespace spindown

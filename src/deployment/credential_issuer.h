#pragma once

// Maintains the administrator's credentials directory; see docs/guides/security.md.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "metadata/certificate_records.h"

namespace spindown {

// Creates the certificate authorities, the API tokens and the BMC password that `directory` lacks.
// Renews an authority that would expire before a new certificate.
Result<> CreateClusterCredentials(const std::filesystem::path& directory);

// Creates the credentials of a host with these DNS names or IP addresses, in a subdirectory that is
// named after the first one. Returns that subdirectory. Only a controller's has the API tokens.
Result<std::filesystem::path> CreateHostCredentials(const std::filesystem::path& directory,
                                                    std::vector<std::string> host_names,
                                                    bool is_controller);

// Likewise for a host that runs only gateways. Its certificate opens neither etcd nor a BMC, and
// only the calls in connectivity/gateway_permissions.h.
Result<std::filesystem::path> CreateGatewayCredentials(const std::filesystem::path& directory,
                                                       std::vector<std::string> host_names);

// Creates the credentials of an NBD client, with the file names that QEMU and libnbd expect.
// Returns their subdirectory.
Result<std::filesystem::path> CreateClientCredentials(const std::filesystem::path& directory,
                                                      const std::string& client_name);

// Extends every certificate, and changes no key. Returns those of each host and gateway, by
// their common name.
Result<std::map<std::string, CertificateRenewalRecord>> RenewCredentials(
    const std::filesystem::path& directory);

// Replaces the secret in `file_name`. The hosts' copies keep the previous one on a second line,
// and `directory` keeps it in the file of GetPreviousSecretPath.
Result<> StartSecretRotation(const std::filesystem::path& directory, const std::string& file_name);
// Removes that second line and that file.
Result<> FinishSecretRotation(const std::filesystem::path& directory, const std::string& file_name);

}  // namespace spindown

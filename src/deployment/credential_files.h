#pragma once

// The names of the files in a credentials directory; see docs/guides/security.md.

#include <fmt/core.h>

#include <array>
#include <filesystem>
#include <string_view>

namespace spindown {

inline constexpr const char* kAdministratorTokenFile = "administrator.token";
inline constexpr const char* kPowerTokenFile = "power.token";
inline constexpr const char* kReadOnlyTokenFile = "read-only.token";
inline constexpr const char* kBmcPasswordFile = "bmc.password";
inline constexpr std::array kSecretFiles = {kAdministratorTokenFile, kPowerTokenFile,
                                            kReadOnlyTokenFile, kBmcPasswordFile};

inline constexpr std::string_view kAuthorityRole = "ca";
// etcd admits every certificate of the cluster's authority, so NBD clients and gateways need
// another one.
inline constexpr std::string_view kClientAuthorityRole = "client-ca";
inline constexpr std::string_view kMemberRole = "member";
inline constexpr std::string_view kClientRole = "client";

// Starts the common name of a gateway's certificate. No host or NBD client has a '/' in its name.
inline constexpr std::string_view kGatewayNamePrefix = "gateway/";

// The host whose certificate secures the etcd of a private single-host cluster.
inline constexpr const char* kPrivateEtcdHost = "private-etcd.spindown.invalid";

inline std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                              std::string_view host_name) {
  return directory / "hosts" / host_name;
}

inline std::filesystem::path GetGatewayDirectory(const std::filesystem::path& directory,
                                                 std::string_view host_name) {
  return directory / "gateways" / host_name;
}

// Exists in the administrator's directory during the rotation of the secret in `file_name`.
inline std::filesystem::path GetPreviousSecretPath(const std::filesystem::path& directory,
                                                   std::string_view file_name) {
  return directory / fmt::format("{}.previous", file_name);
}

inline std::filesystem::path GetCertificatePath(const std::filesystem::path& directory,
                                                std::string_view role) {
  return directory / fmt::format("{}-cert.pem", role);
}

inline std::filesystem::path GetKeyPath(const std::filesystem::path& directory,
                                        std::string_view role) {
  return directory / fmt::format("{}-key.pem", role);
}

}  // namespace spindown

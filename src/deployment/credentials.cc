#include "deployment/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "deployment/certificates.h"
#include "http/http_message.h"
#include "runtime/posix/address.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

constexpr std::array kSecretFiles = {kAdministratorTokenFile, kPowerTokenFile, kReadOnlyTokenFile,
                                     kBmcPasswordFile};
constexpr std::string_view kAuthorityRole = "ca";
// etcd admits every certificate of the cluster's authority, so NBD clients need another one.
constexpr std::string_view kClientAuthorityRole = "client-ca";
constexpr std::string_view kMemberRole = "member";
constexpr std::string_view kClientRole = "client";

fs::path GetCertificatePath(const fs::path& directory, std::string_view role) {
  return directory / fmt::format("{}-cert.pem", role);
}

fs::path GetKeyPath(const fs::path& directory, std::string_view role) {
  return directory / fmt::format("{}-key.pem", role);
}

TlsFiles GetRoleFiles(const fs::path& directory, std::string_view role) {
  return {.ca_certificate = GetCertificatePath(directory, kAuthorityRole),
          .certificate = GetCertificatePath(directory, role),
          .private_key = GetKeyPath(directory, role)};
}

// The certificate is written last, so that its presence implies that of the key.
Result<> SaveKeyPair(const KeyPair& pair, const fs::path& directory, std::string_view role) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetKeyPath(directory, role), pair.private_key));
  return WritePrivateFile(GetCertificatePath(directory, role), pair.certificate);
}

Result<> CreateSecret(const fs::path& path) {
  std::array<uint8_t, 32> secret{};
  if (getentropy(secret.data(), secret.size()) != 0) return MakeFileError("generate", path);
  return WritePrivateFile(path, fmt::format("{:02x}\n", fmt::join(secret, "")));
}

Result<KeyPair> LoadKeyPair(const fs::path& directory, std::string_view role) {
  KeyPair pair;
  SPINDOWN_ASSIGN_OR_RETURN(pair.certificate, ReadFile(GetCertificatePath(directory, role)));
  SPINDOWN_ASSIGN_OR_RETURN(pair.private_key, ReadFile(GetKeyPath(directory, role)));
  return pair;
}

Result<> ConcatenateFiles(std::initializer_list<fs::path> sources, const fs::path& destination) {
  std::string concatenation;
  for (const fs::path& source : sources) {
    SPINDOWN_ASSIGN_OR_RETURN(const std::string contents, ReadFile(source));
    concatenation += contents;
  }
  return WritePrivateFile(destination, concatenation);
}

}  // namespace

Result<> CreateClusterCredentials(const fs::path& directory) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  for (const char* file : kSecretFiles) {
    if (!fs::exists(directory / file)) SPINDOWN_RETURN_IF_ERROR(CreateSecret(directory / file));
  }
  for (const std::string_view role : {kAuthorityRole, kClientAuthorityRole}) {
    if (fs::exists(GetCertificatePath(directory, role))) continue;
    SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority,
                              CreateCertificateAuthority(fmt::format("spindown {}", role)));
    SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(authority, directory, role));
  }
  return {};
}

Result<fs::path> CreateHostCredentials(const fs::path& directory,
                                       std::vector<std::string> host_names) {
  for (const std::string& name : host_names) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("host", name, "._-:"));
  }
  fs::path host_directory = directory / "hosts" / host_names.at(0);
  host_names.emplace_back(kMemberDnsName);
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority, LoadKeyPair(directory, kAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair member,
                            IssueCertificate(authority, host_names.front(), host_names));
  SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(member, host_directory, kMemberRole));
  std::vector<fs::path> shared_files(kSecretFiles.begin(), kSecretFiles.end());
  shared_files.push_back(GetCertificatePath({}, kAuthorityRole));
  shared_files.push_back(GetCertificatePath({}, kClientAuthorityRole));
  for (const fs::path& file : shared_files) {
    SPINDOWN_RETURN_IF_ERROR(ConcatenateFiles({directory / file}, host_directory / file));
  }
  return host_directory;
}

Result<fs::path> CreateClientCredentials(const fs::path& directory,
                                         const std::string& client_name) {
  SPINDOWN_RETURN_IF_ERROR(CheckName("client", client_name));
  fs::path client_directory = directory / "clients" / client_name;
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority, LoadKeyPair(directory, kClientAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair client, IssueCertificate(authority, client_name, {}));
  SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(client, client_directory, kClientRole));
  // QEMU verifies both the server's certificate and its own against this file.
  SPINDOWN_RETURN_IF_ERROR(ConcatenateFiles({GetCertificatePath(directory, kAuthorityRole),
                                             GetCertificatePath(directory, kClientAuthorityRole)},
                                            GetCertificatePath(client_directory, kAuthorityRole)));
  return client_directory;
}

Result<std::string> ReadSecret(const fs::path& path) {
  SPINDOWN_ASSIGN_OR_RETURN(std::string secret, ReadFile(path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty() || !std::ranges::all_of(secret, absl::ascii_isprint)) {
    return MakeError(ErrorCode::kCorrupt, "{} must hold one line of printable text", path.string());
  }
  return secret;
}

Result<> CheckOriginIsSecure(const std::string& origin) {
  SPINDOWN_ASSIGN_OR_RETURN(const HttpOrigin parsed, ParseHttpOrigin(origin));
  if (parsed.uses_tls || IsLoopbackHost(parsed.address.host)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} is not on loopback and requires https", origin);
}

Result<DaemonCredentials> DaemonCredentials::Load(const fs::path& directory) {
  DaemonCredentials credentials;
  credentials.directory_ = directory;
  if (directory.empty()) return credentials;
  if (access(directory.c_str(), X_OK) != 0) return MakeFileError("open", directory);
  if (const TlsFiles files = credentials.GetTlsFiles(); fs::exists(files.certificate)) {
    SPINDOWN_ASSIGN_OR_RETURN(credentials.tls_, TlsContext::Load(files));
  }
  if (const fs::path etcd_directory = directory / "etcd"; fs::exists(etcd_directory)) {
    SPINDOWN_ASSIGN_OR_RETURN(credentials.etcd_tls_,
                              TlsContext::Load(GetRoleFiles(etcd_directory, kClientRole)));
  }
  return credentials;
}

TlsFiles DaemonCredentials::GetTlsFiles() const { return GetRoleFiles(directory_, kMemberRole); }

Result<TlsContext> DaemonCredentials::LoadNbdServerContext() const {
  TlsFiles files = GetTlsFiles();
  files.ca_certificate = GetCertificatePath(directory_, kClientAuthorityRole);
  return TlsContext::Load(files);
}

Result<std::string> DaemonCredentials::GetSecret(const char* file_name) const {
  if (!directory_.empty()) return ReadSecret(directory_ / file_name);
  return MakeError(ErrorCode::kInvalidArgument,
                   "--credentials is required; `spindown credentials create` creates them");
}

std::string DaemonCredentials::MakeUrl(const std::string& address) const {
  return (tls_ ? "https://" : "http://") + address;
}

Result<> DaemonCredentials::CheckAddress(const std::string& address) const {
  SPINDOWN_ASSIGN_OR_RETURN(const HostPort parsed, ParseHostPort(address));
  if (tls_ || IsLoopbackHost(parsed.host)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} is not a loopback address and requires TLS: pass --credentials with a "
                   "directory from `spindown credentials create --host`",
                   address);
}

}  // namespace spindown

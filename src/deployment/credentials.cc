#include "deployment/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/certificates.h"
#include "http/http_message.h"
#include "runtime/posix/address.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

TlsFiles GetRoleFiles(const fs::path& directory, std::string_view role) {
  return {.ca_certificate = GetCertificatePath(directory, kAuthorityRole),
          .certificate = GetCertificatePath(directory, role),
          .private_key = GetKeyPath(directory, role)};
}

Result<std::vector<std::string>> ReadLines(const fs::path& path, size_t max_line_count) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  bool is_valid = !lines.empty() && lines.size() <= max_line_count;
  for (std::string& line : lines) {
    absl::StripAsciiWhitespace(&line);
    is_valid = is_valid && std::ranges::all_of(line, absl::ascii_isprint);
  }
  if (is_valid) return lines;
  return MakeError(ErrorCode::kCorrupt, "{} must hold {} of printable text", path.string(),
                   max_line_count == 1 ? "one line" : "one or two lines");
}

}  // namespace

Result<std::string> ReadSecret(const fs::path& path) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<std::string> lines, ReadLines(path, 1));
  return lines.front();
}

Result<std::vector<std::string>> ReadSecrets(const fs::path& path) { return ReadLines(path, 2); }

// A rotation writes the two files in the opposite order, so the previous secret is never missed.
Result<std::vector<std::string>> ReadValidSecrets(const fs::path& directory,
                                                  std::string_view file_name) {
  SPINDOWN_ASSIGN_OR_RETURN(std::vector<std::string> secrets, ReadSecrets(directory / file_name));
  const Result<std::string> previous = ReadSecret(GetPreviousSecretPath(directory, file_name));
  if (!previous && !HasError(previous, ErrorCode::kNotFound)) return ForwardError(previous);
  if (previous && *previous != secrets.back()) secrets.push_back(*previous);
  return secrets;
}

Result<> CheckOriginIsSecure(const std::string& origin) {
  SPINDOWN_ASSIGN_OR_RETURN(const HttpOrigin parsed, ParseHttpOrigin(origin));
  if (parsed.uses_tls || IsLoopbackHost(parsed.address.host)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} is not on loopback and requires https", origin);
}

Result<DaemonCredentials> DaemonCredentials::Load(const fs::path& directory) {
  Result<DaemonCredentials> credentials = LoadForGateway(directory);
  if (!credentials || !credentials->has_gateway_certificate_) return credentials;
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} holds a gateway's certificate, which only `daemon gateway` can use; pass a "
                   "directory from `spindown credentials create --host`",
                   directory.string());
}

Result<DaemonCredentials> DaemonCredentials::LoadForGateway(const fs::path& directory) {
  DaemonCredentials credentials;
  credentials.directory_ = directory;
  if (directory.empty()) return credentials;
  if (access(directory.c_str(), X_OK) != 0) return MakeFileError("open", directory);
  if (const TlsFiles files = credentials.GetTlsFiles(); fs::exists(files.certificate)) {
    SPINDOWN_ASSIGN_OR_RETURN(credentials.tls_, TlsContext::Load(files));
    credentials.certificate_directory_ = directory;
    SPINDOWN_ASSIGN_OR_RETURN(const std::string certificate, ReadFile(files.certificate));
    SPINDOWN_ASSIGN_OR_RETURN(const CertificateInfo info, InspectCertificate(certificate));
    credentials.has_gateway_certificate_ = info.common_name.starts_with(kGatewayNamePrefix);
  } else if (const fs::path host = GetHostDirectory(directory, kPrivateEtcdHost);
             fs::exists(host)) {
    struct stat status{};
    if (stat(directory.c_str(), &status) != 0) return MakeFileError("open", directory);
    credentials.cluster_owner_ = status.st_uid;
    credentials.certificate_directory_ = host;
    SPINDOWN_ASSIGN_OR_RETURN(credentials.etcd_tls_,
                              TlsContext::Load(GetRoleFiles(host, kMemberRole)));
  }
  if (const fs::path etcd_directory = directory / "etcd"; fs::exists(etcd_directory)) {
    SPINDOWN_ASSIGN_OR_RETURN(credentials.etcd_tls_,
                              TlsContext::Load(GetRoleFiles(etcd_directory, kClientRole)));
  }
  return credentials;
}

TlsFiles DaemonCredentials::GetTlsFiles() const {
  TlsFiles files = GetRoleFiles(directory_, kMemberRole);
  const fs::path client_authority = GetCertificatePath(directory_, kClientAuthorityRole);
  if (fs::exists(client_authority)) files.gateway_ca_certificate = client_authority;
  return files;
}

Result<TlsContext> DaemonCredentials::LoadNbdServerContext() const {
  TlsFiles files = GetTlsFiles();
  files.ca_certificate = GetCertificatePath(directory_, kClientAuthorityRole);
  return TlsContext::Load(files);
}

Result<std::vector<std::string>> DaemonCredentials::GetSecrets(const char* file_name) const {
  if (!directory_.empty()) return ReadValidSecrets(directory_, file_name);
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

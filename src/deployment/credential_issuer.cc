#include "deployment/credential_issuer.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "deployment/certificates.h"
#include "deployment/credentials.h"

namespace spindown {
namespace {

namespace fs = std::filesystem;

// The certificate is written last, so that its presence implies that of the key.
Result<> SaveKeyPair(const KeyPair& pair, const fs::path& directory, std::string_view role) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetKeyPath(directory, role), pair.private_key));
  return WritePrivateFile(GetCertificatePath(directory, role), pair.certificate);
}

// Returns one line.
Result<std::string> GenerateSecret() {
  std::array<uint8_t, 32> secret{};
  if (getentropy(secret.data(), secret.size()) != 0) return MakeFileError("generate", "a secret");
  return fmt::format("{:02x}\n", fmt::join(secret, ""));
}

// Returns the renewed certificate.
Result<std::string> RenewFile(const fs::path& directory, std::string_view role,
                              const KeyPair& authority) {
  const fs::path path = GetCertificatePath(directory, role);
  SPINDOWN_ASSIGN_OR_RETURN(std::string certificate, ReadFile(path));
  SPINDOWN_ASSIGN_OR_RETURN(certificate, RenewCertificate(authority, certificate));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(path, certificate));
  return certificate;
}

// Renews the authority first if it would expire before a new certificate.
Result<KeyPair> LoadAuthority(const fs::path& directory, std::string_view role) {
  KeyPair pair;
  SPINDOWN_ASSIGN_OR_RETURN(pair.certificate, ReadFile(GetCertificatePath(directory, role)));
  SPINDOWN_ASSIGN_OR_RETURN(pair.private_key, ReadFile(GetKeyPath(directory, role)));
  SPINDOWN_ASSIGN_OR_RETURN(const CertificateInfo info, InspectCertificate(pair.certificate));
  if (info.expiry_time < std::chrono::system_clock::now() + kCertificateValidity) {
    SPINDOWN_ASSIGN_OR_RETURN(pair.certificate, RenewFile(directory, role, pair));
  }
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

Result<> CopyAuthoritiesToHost(const fs::path& directory, const fs::path& host_directory) {
  for (const std::string_view role : {kAuthorityRole, kClientAuthorityRole}) {
    SPINDOWN_RETURN_IF_ERROR(ConcatenateFiles({GetCertificatePath(directory, role)},
                                              GetCertificatePath(host_directory, role)));
  }
  return {};
}

// QEMU verifies both the server's certificate and its own against one file.
Result<> CopyAuthoritiesToClient(const fs::path& directory, const fs::path& client_directory) {
  return ConcatenateFiles({GetCertificatePath(directory, kAuthorityRole),
                           GetCertificatePath(directory, kClientAuthorityRole)},
                          GetCertificatePath(client_directory, kAuthorityRole));
}

std::vector<fs::path> ListSubdirectories(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.is_directory()) paths.push_back(entry.path());
  }
  return paths;
}

std::vector<fs::path> ListHostCopies(const fs::path& directory, const std::string& file_name) {
  std::vector<fs::path> paths;
  for (const fs::path& host_directory : ListSubdirectories(directory / "hosts")) {
    if (fs::exists(host_directory / file_name)) paths.push_back(host_directory / file_name);
  }
  return paths;
}

Result<> CheckHostNames(const std::vector<std::string>& host_names) {
  for (const std::string& name : host_names) {
    SPINDOWN_RETURN_IF_ERROR(CheckName("host", name, "._-:"));
    if (absl::EqualsIgnoreCase(name, std::string(kMemberDnsName))) {
      return MakeError(ErrorCode::kInvalidArgument, "the host name {} is reserved", name);
    }
  }
  return {};
}

Result<> RemoveSecret(const fs::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeFileError("remove", path);
  return {};
}

}  // namespace

Result<> CreateClusterCredentials(const fs::path& directory) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  for (const char* file : kSecretFiles) {
    if (fs::exists(directory / file)) continue;
    SPINDOWN_ASSIGN_OR_RETURN(const std::string secret, GenerateSecret());
    SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(directory / file, secret));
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
                                       std::vector<std::string> host_names, bool is_controller) {
  SPINDOWN_RETURN_IF_ERROR(CheckHostNames(host_names));
  fs::path host_directory = GetHostDirectory(directory, host_names.at(0));
  host_names.emplace_back(kMemberDnsName);
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority, LoadAuthority(directory, kAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair member,
                            IssueCertificate(authority, host_names.front(), host_names));
  SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(member, host_directory, kMemberRole));
  SPINDOWN_RETURN_IF_ERROR(CopyAuthoritiesToHost(directory, host_directory));
  for (const std::string_view file : kSecretFiles) {
    const fs::path path = host_directory / file;
    if (is_controller || file == kBmcPasswordFile) {
      SPINDOWN_ASSIGN_OR_RETURN(const auto secrets, ReadValidSecrets(directory, file));
      SPINDOWN_RETURN_IF_ERROR(
          WritePrivateFile(path, fmt::format("{}\n", fmt::join(secrets, "\n"))));
    } else {
      SPINDOWN_RETURN_IF_ERROR(RemoveSecret(path));
    }
  }
  return host_directory;
}

Result<fs::path> CreateGatewayCredentials(const fs::path& directory,
                                          std::vector<std::string> host_names) {
  SPINDOWN_RETURN_IF_ERROR(CheckHostNames(host_names));
  constexpr size_t kMaxNameSize = 64 - kGatewayNamePrefix.size();  // X.509 limits a common name.
  if (host_names.at(0).size() > kMaxNameSize) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the first name of gateway {} has over {} characters; list a shorter one first",
        host_names.front(), kMaxNameSize);
  }
  fs::path gateway_directory = GetGatewayDirectory(directory, host_names.front());
  const std::string common_name = fmt::format("{}{}", kGatewayNamePrefix, host_names.front());
  host_names.emplace_back(kGatewayDnsName);
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority,
                            LoadAuthority(directory, kClientAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair gateway,
                            IssueCertificate(authority, common_name, host_names));
  SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(gateway, gateway_directory, kMemberRole));
  SPINDOWN_RETURN_IF_ERROR(CopyAuthoritiesToHost(directory, gateway_directory));
  return gateway_directory;
}

Result<fs::path> CreateClientCredentials(const fs::path& directory,
                                         const std::string& client_name) {
  SPINDOWN_RETURN_IF_ERROR(CheckName("client", client_name));
  fs::path client_directory = directory / "clients" / client_name;
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority,
                            LoadAuthority(directory, kClientAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair client, IssueCertificate(authority, client_name, {}));
  SPINDOWN_RETURN_IF_ERROR(SaveKeyPair(client, client_directory, kClientRole));
  SPINDOWN_RETURN_IF_ERROR(CopyAuthoritiesToClient(directory, client_directory));
  return client_directory;
}

Result<std::map<std::string, CertificateRenewalRecord>> RenewCredentials(
    const fs::path& directory) {
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair authority, LoadAuthority(directory, kAuthorityRole));
  SPINDOWN_ASSIGN_OR_RETURN(const KeyPair client_authority,
                            LoadAuthority(directory, kClientAuthorityRole));
  for (const fs::path& client_directory : ListSubdirectories(directory / "clients")) {
    SPINDOWN_RETURN_IF_ERROR(RenewFile(client_directory, kClientRole, client_authority));
    SPINDOWN_RETURN_IF_ERROR(CopyAuthoritiesToClient(directory, client_directory));
  }
  std::map<std::string, CertificateRenewalRecord> renewals;
  for (const bool is_gateway : {false, true}) {
    for (const fs::path& path :
         ListSubdirectories(directory / (is_gateway ? "gateways" : "hosts"))) {
      SPINDOWN_ASSIGN_OR_RETURN(
          const std::string member,
          RenewFile(path, kMemberRole, is_gateway ? client_authority : authority));
      SPINDOWN_RETURN_IF_ERROR(CopyAuthoritiesToHost(directory, path));
      const std::string common_name =
          fmt::format("{}{}", is_gateway ? kGatewayNamePrefix : "", path.filename().string());
      renewals[common_name] = {member, authority.certificate, client_authority.certificate};
    }
  }
  return renewals;
}

Result<> StartSecretRotation(const fs::path& directory, const std::string& file_name) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string previous, ReadSecret(directory / file_name));
  const std::vector<fs::path> copies = ListHostCopies(directory, file_name);
  const fs::path previous_path = GetPreviousSecretPath(directory, file_name);
  std::vector<fs::path> checked_paths = copies;
  if (fs::exists(previous_path)) checked_paths.push_back(previous_path);
  for (const fs::path& path : checked_paths) {
    if (ReadSecret(path) == previous) continue;
    return MakeError(ErrorCode::kConflict,
                     "{} has an earlier secret; end its rotation with --finish", path.string());
  }
  SPINDOWN_ASSIGN_OR_RETURN(const std::string secret, GenerateSecret());
  for (const fs::path& path : copies) {
    SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(path, fmt::format("{}{}\n", secret, previous)));
  }
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(previous_path, previous + "\n"));
  return WritePrivateFile(directory / file_name, secret);
}

Result<> FinishSecretRotation(const fs::path& directory, const std::string& file_name) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string secret, ReadFile(directory / file_name));
  for (const fs::path& path : ListHostCopies(directory, file_name)) {
    SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(path, secret));
  }
  // Unlike the removal, the replacement is durable.
  const fs::path previous_path = GetPreviousSecretPath(directory, file_name);
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(previous_path, secret));
  return RemoveSecret(previous_path);
}

}  // namespace spindown

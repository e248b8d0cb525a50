#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace spindown {

inline constexpr std::chrono::seconds kCertificateValidity = std::chrono::years(10);
// etcd loads an authority only when it starts, so an authority outlasts the renewals.
inline constexpr std::chrono::seconds kAuthorityValidity = std::chrono::years(100);

// A P-256 key and its X.509 certificate, both in PEM format.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

Result<KeyPair> CreateCertificateAuthority(const std::string& common_name);

// Issues a certificate for TLS clients. If `host_names` has DNS names or IP addresses, the
// certificate also identifies a TLS server of those names.
Result<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& common_name,
                                 const std::vector<std::string>& host_names);

// Returns `certificate` with a new period of validity. It can be that of `authority` itself.
Result<std::string> RenewCertificate(const KeyPair& authority, const std::string& certificate);

// True if `renewal` has the key of `installed`, expires later, and is signed by `issuer`.
bool IsRenewal(const std::string& renewal, const std::string& installed, const std::string& issuer);

struct CertificateInfo {
  std::string common_name;
  WallTime expiry_time;
};

Result<CertificateInfo> InspectCertificate(const std::string& certificate);

}  // namespace spindown

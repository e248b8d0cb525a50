#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace spindown {

// A P-256 key and its X.509 certificate, both in PEM format. Certificates are valid for ten years.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

Result<KeyPair> CreateCertificateAuthority(const std::string& common_name);

// Issues a certificate for TLS clients. If `host_names` has DNS names or IP addresses, the
// certificate also identifies a TLS server of those names.
Result<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& common_name,
                                 const std::vector<std::string>& host_names);

}  // namespace spindown

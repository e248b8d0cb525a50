#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/result.h"

namespace spindown {

// The DNS subject alternative name that marks the certificate of a cluster member: a node, a
// controller, a BMC or an etcd member. The certificates of gateways and NBD clients lack it.
inline constexpr std::string_view kMemberDnsName = "member.spindown.internal";
// Marks the certificate of a gateway.
inline constexpr std::string_view kGatewayDnsName = "gateway.spindown.internal";

// PEM files. A client that presents no certificate leaves `certificate` and `private_key` empty.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  // Optional. Only ClientAuthentication::kMemberOrGatewayCertificate trusts it.
  std::filesystem::path gateway_ca_certificate;
};

// The certificate that a TLS server requires of its clients.
enum class ClientAuthentication {
  kNone,
  kAnyCertificate,     // Issued by the CA.
  kMemberCertificate,  // Issued by the CA for kMemberDnsName.
  // Issued by the CA or the gateways' CA, for kMemberDnsName or kGatewayDnsName.
  kMemberOrGatewayCertificate,
};

// The credentials of one process, for both ends of TLS connections. Copies share them, and
// must be used on one thread.
class TlsContext {
 public:
  // Fails with kInvalidArgument if a file is unreadable or the key does not match the certificate.
  static Result<TlsContext> Load(const TlsFiles& files);

  TlsContext CopyForOtherThread() const;

  // Returns the context for a new connection. Changed files are loaded once they are all valid.
  SSL_CTX* GetCurrentHandle() const;
  // Returns the CA and the gateways' CA, as of the last GetCurrentHandle.
  X509_STORE* GetMemberAndGatewayAuthorities() const;
  // True if `authority`, which must be from that store, is from TlsFiles::ca_certificate.
  static bool IsMemberAuthority(X509* authority);

 private:
  struct State;

  explicit TlsContext(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace spindown

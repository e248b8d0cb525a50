#include "runtime/posix/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <system_error>

#include "base/check.h"
#include "runtime/posix/socket_error.h"

namespace spindown {
namespace {

// The common name is the name of a client, and must never pass for a host name.
constexpr unsigned kHostFlags = X509_CHECK_FLAG_NEVER_CHECK_SUBJECT;
constexpr unsigned kMemberFlags = kHostFlags | X509_CHECK_FLAG_NO_WILDCARDS;

bool HasDnsName(X509* certificate, std::string_view name, unsigned flags) {
  return X509_check_host(certificate, name.data(), name.size(), flags, nullptr) == 1;
}

}  // namespace

std::string TakeOpenSslError() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* const reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

TlsSession::TlsSession(const TlsContext& context, int socket)
    : ssl_(SSL_new(context.GetCurrentHandle()), SSL_free) {
  SPINDOWN_CHECK(ssl_ != nullptr && SSL_set_fd(ssl_.get(), socket) == 1);
}

TlsSession TlsSession::CreateServer(const TlsContext& context, int socket,
                                    ClientAuthentication authentication) {
  TlsSession session(context, socket);
  SSL* const ssl = session.ssl_.get();
  SSL_set_accept_state(ssl);
  if (authentication != ClientAuthentication::kNone) {
    SSL_set_verify(ssl, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  if (authentication == ClientAuthentication::kMemberCertificate) {
    SSL_set_hostflags(ssl, kMemberFlags);
    SPINDOWN_CHECK(SSL_set1_host(ssl, std::string(kMemberDnsName).c_str()) == 1);
  }
  return session;
}

TlsSession TlsSession::CreateClient(const TlsContext& context, int socket,
                                    std::string server_host) {
  TlsSession session(context, socket);
  SSL_set_connect_state(session.ssl_.get());
  SSL_set_verify(session.ssl_.get(), SSL_VERIFY_PEER, nullptr);
  session.server_host_ = std::move(server_host);
  return session;
}

Result<TlsSession::HandshakeState> TlsSession::ContinueHandshake() {
  ERR_clear_error();
  switch (SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()))) {
    case SSL_ERROR_WANT_READ:
      return HandshakeState::kNeedsInput;
    case SSL_ERROR_WANT_WRITE:
      return HandshakeState::kNeedsOutput;
    case SSL_ERROR_NONE:
      if (const Result<> verified = VerifyServerName(); !verified) return ForwardError(verified);
      return HandshakeState::kComplete;
    default:
      std::string reason = TakeOpenSslError();
      const auto verification = SSL_get_verify_result(ssl_.get());
      if (verification != X509_V_OK) reason = X509_verify_cert_error_string(verification);
      return MakeError(ErrorCode::kPermissionDenied, "TLS handshake failed: {}", reason);
  }
}

Result<> TlsSession::VerifyServerName() const {
  if (SSL_is_server(ssl_.get()) == 1) return {};
  // A certificate that is itself trusted, like the self-signed one of a BMC, can have any name.
  if (sk_X509_num(SSL_get0_verified_chain(ssl_.get())) == 1) return {};
  X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate != nullptr && (HasDnsName(certificate, kMemberDnsName, kMemberFlags) ||
                                 HasDnsName(certificate, server_host_, kHostFlags) ||
                                 X509_check_ip_asc(certificate, server_host_.c_str(), 0) == 1)) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "the server's TLS certificate names neither {} nor {}", server_host_,
                   kMemberDnsName);
}

std::string TlsSession::GetPeerName() const {
  const X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return {};
  const X509_NAME* const subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return {};
  const ASN1_STRING* const name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

Result<size_t> TlsSession::TryRead(std::span<char> destination) {
  ERR_clear_error();
  size_t total_size = 0;
  while (read_status_ && total_size < destination.size()) {
    const std::span<char> remainder = destination.subspan(total_size);
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), remainder.data(), remainder.size(), &size) != 1) {
      read_status_ = CheckLastTransfer();
      break;
    }
    total_size += size;
  }
  if (total_size == 0 && !read_status_) return ForwardError(read_status_);
  return total_size;
}

Result<size_t> TlsSession::TryWrite(std::span<const char> bytes) {
  ERR_clear_error();
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &size) == 1) return size;
  if (const Result<> status = CheckLastTransfer(); !status) return ForwardError(status);
  return 0;
}

Result<> TlsSession::CheckLastTransfer() const {
  const int error = SSL_get_error(ssl_.get(), 0);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return {};
  const ErrorCode code =
      error == SSL_ERROR_SYSCALL ? ClassifySocketError(errno) : ErrorCode::kUnavailable;
  return MakeError(code, "{}", TakeOpenSslError());
}

bool TlsSession::HasBufferedInput() const {
  return !read_status_ || SSL_has_pending(ssl_.get()) == 1;
}

void TlsSession::SendCloseNotify() {
  if (read_status_) SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

}  // namespace spindown

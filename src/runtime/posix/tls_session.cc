#include "runtime/posix/tls_session.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/check.h"
#include "base/result_macros.h"
#include "base/units.h"
#include "runtime/posix/receive_buffer.h"
#include "runtime/posix/socket_error.h"

namespace spindown {
namespace {

constexpr size_t kMaxRecordSize = 16 * kKiB;
constexpr size_t kMaxRecordOverhead = 32;
// Of the plaintext of one system call.
constexpr size_t kMaxTransferSize = 15 * kMaxRecordSize;

// Returns the most ciphertext that one system call transfers for `plaintext_size` bytes.
constexpr size_t GetTransferSize(size_t plaintext_size) {
  const size_t size = std::min(plaintext_size, kMaxTransferSize);
  return size + (DivideRoundingUp(size, kMaxRecordSize) * kMaxRecordOverhead);
}

static_assert(GetTransferSize(SIZE_MAX) <= kReceiveBufferSize);

// ERR_clear_error visits all 16 entries of the queue, even if it is empty.
void ClearOpenSslErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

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
    : socket_(std::make_unique<BufferedTlsSocket>(socket)),
      ssl_(SSL_new(context.GetCurrentHandle()), SSL_free) {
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
  const bool accepts_gateways = authentication == ClientAuthentication::kMemberOrGatewayCertificate;
  if (authentication == ClientAuthentication::kMemberCertificate || accepts_gateways) {
    SSL_set_hostflags(ssl, kMemberFlags);
    SPINDOWN_CHECK(SSL_set1_host(ssl, std::string(kMemberDnsName).c_str()) == 1);
  }
  if (accepts_gateways) {
    SPINDOWN_CHECK(SSL_add1_host(ssl, std::string(kGatewayDnsName).c_str()) == 1);
    SPINDOWN_CHECK(SSL_set1_verify_cert_store(ssl, context.GetMemberAndGatewayAuthorities()) == 1);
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

Result<> TlsSession::DuplicateHandshakeSocket() {
  handshake_socket_ = FileDescriptor(fcntl(SSL_get_fd(ssl_.get()), F_DUPFD_CLOEXEC, 0));
  if (!handshake_socket_.is_valid()) {
    return MakeError(ErrorCode::kUnavailable, "cannot duplicate the socket for a TLS handshake: {}",
                     std::generic_category().message(errno));
  }
  SPINDOWN_CHECK(SSL_set_fd(ssl_.get(), handshake_socket_.value()) == 1);
  return {};
}

Result<TlsSession::HandshakeState> TlsSession::ContinueHandshake() {
  ERR_clear_error();
  switch (SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()))) {
    case SSL_ERROR_WANT_READ:
      return HandshakeState::kNeedsInput;
    case SSL_ERROR_WANT_WRITE:
      return HandshakeState::kNeedsOutput;
    case SSL_ERROR_NONE: {
      SPINDOWN_RETURN_IF_ERROR(VerifyServerName());
      BIO* const bio = socket_->CreateBio();
      SSL_set_bio(ssl_.get(), bio, bio);
      handshake_socket_ = FileDescriptor();
      return HandshakeState::kComplete;
    }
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

bool TlsSession::IsClientMember() const {
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(ssl_.get());
  const int length = sk_X509_num(chain);
  return length > 0 && TlsContext::IsMemberAuthority(sk_X509_value(chain, length - 1)) &&
         HasDnsName(sk_X509_value(chain, 0), kMemberDnsName, kMemberFlags);
}

Result<size_t> TlsSession::TryRead(std::span<char> destination) {
  ClearOpenSslErrors();
  socket_->EnableReceive(GetTransferSize(std::max(destination.size(), kMaxRecordSize)));
  size_t total_size = 0;
  while (read_status_ && total_size < destination.size() &&
         (socket_->is_receive_enabled() || HasBufferedInput())) {
    const std::span<char> remainder = destination.subspan(total_size);
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), remainder.data(), remainder.size(), &size) != 1) {
      read_status_ = CheckLastRead();
      break;
    }
    total_size += size;
  }
  if (total_size == 0 && !read_status_) return ForwardError(read_status_);
  return total_size;
}

Result<size_t> TlsSession::TryWrite(std::span<const iovec> vectors) {
  if (unsent_records_.empty()) SPINDOWN_RETURN_IF_ERROR(WriteRecords(vectors));
  SPINDOWN_RETURN_IF_ERROR(socket_->TrySend());
  size_t size = 0;
  auto record = unsent_records_.begin();
  for (; record != unsent_records_.end() && record->end_position <= socket_->sent_size();
       ++record) {
    size += record->plaintext_size;
  }
  unsent_records_.erase(unsent_records_.begin(), record);
  return size;
}

Result<> TlsSession::WriteRecords(std::span<const iovec> vectors) {
  ClearOpenSslErrors();
  size_t remaining_size = 0;
  for (const iovec& vector : vectors) remaining_size += vector.iov_len;
  remaining_size = std::min(remaining_size, kMaxTransferSize);
  socket_->ReserveOutput(GetTransferSize(remaining_size));

  // Short pieces share a record. A whole record is encrypted without this copy.
  std::array<char, kMaxRecordSize> record;
  size_t record_size = 0;
  for (const iovec& vector : vectors) {
    std::span bytes(static_cast<const char*>(vector.iov_base),
                    std::min(vector.iov_len, remaining_size));
    remaining_size -= bytes.size();
    while (!bytes.empty()) {
      const auto piece = bytes.first(std::min(bytes.size(), kMaxRecordSize - record_size));
      bytes = bytes.subspan(piece.size());
      if (piece.size() == kMaxRecordSize) {
        SPINDOWN_RETURN_IF_ERROR(WriteRecord(piece));
        continue;
      }
      std::ranges::copy(piece, record.begin() + record_size);
      record_size = (record_size + piece.size()) % kMaxRecordSize;
      if (record_size == 0) SPINDOWN_RETURN_IF_ERROR(WriteRecord(record));
    }
  }
  return WriteRecord(std::span(record).first(record_size));
}

Result<> TlsSession::WriteRecord(std::span<const char> plaintext) {
  // The peer may have negotiated shorter records.
  for (size_t size = 0; !plaintext.empty(); plaintext = plaintext.subspan(size)) {
    if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
      return MakeError(ErrorCode::kUnavailable, "{}", TakeOpenSslError());
    }
    unsent_records_.push_back({socket_->GetWrittenSize(), size});
  }
  return {};
}

Result<> TlsSession::CheckLastRead() const {
  const int error = SSL_get_error(ssl_.get(), 0);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return {};
  const ErrorCode code =
      error == SSL_ERROR_SYSCALL ? ClassifySocketError(errno) : ErrorCode::kUnavailable;
  return MakeError(code, "{}", TakeOpenSslError());
}

bool TlsSession::HasBufferedInput() const {
  return !read_status_ || socket_->has_input() || SSL_has_pending(ssl_.get()) == 1;
}

void TlsSession::SendCloseNotify() {
  if (read_status_) SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

}  // namespace spindown

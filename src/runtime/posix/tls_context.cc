#include "runtime/posix/tls_context.h"

#include <openssl/ssl.h>

#include "base/check.h"
#include "runtime/posix/tls_session.h"

namespace spindown {
namespace {

std::unexpected<Error> MakeLoadError(std::string_view role, const std::filesystem::path& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load the TLS {} '{}': {}", role,
                   path.string(), TakeOpenSslError());
}

}  // namespace

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* const context = native_handle();
  SPINDOWN_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // Every protocol above TLS delimits its messages, and so detects truncation by itself.
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  // A resumed session would skip the certificate check of the listener that it connects to.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
}

Result<TlsContext> TlsContext::Load(const TlsFiles& files) {
  TlsContext loaded;
  SSL_CTX* const context = loaded.native_handle();
  if (SSL_CTX_load_verify_file(context, files.ca_certificate.c_str()) != 1) {
    return MakeLoadError("CA certificate", files.ca_certificate);
  }
  if (files.certificate.empty() && files.private_key.empty()) return loaded;
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return MakeLoadError("certificate", files.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeLoadError("private key", files.private_key);
  }
  return loaded;
}

}  // namespace spindown

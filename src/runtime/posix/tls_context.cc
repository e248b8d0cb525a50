#include "runtime/posix/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "runtime/posix/tls_session.h"

namespace spindown {
namespace {

// The alias is local to a loaded certificate: no peer can send one.
constexpr std::string_view kMemberAuthorityAlias = "member authority";

struct LoadedFiles {
  std::shared_ptr<SSL_CTX> context;
  std::shared_ptr<X509_STORE> member_and_gateway_authorities;
};

std::unexpected<Error> MakeLoadError(std::string_view role, const std::filesystem::path& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load the TLS {} '{}': {}", role,
                   path.string(), TakeOpenSslError());
}

std::string ReadAllFiles(const TlsFiles& files) {
  std::string contents;
  for (const auto& path :
       {files.ca_certificate, files.certificate, files.private_key, files.gateway_ca_certificate}) {
    contents += ReadFile(path).value_or("");
  }
  return contents;
}

void SetOptions(SSL_CTX* context) {
  // Allows a file to trust one server's certificate instead of its authority.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // Every protocol above TLS delimits its messages, and so detects truncation by itself.
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  // A resumed session would skip the certificate check of the listener that it connects to.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
}

// Without a chain from the certificate's file, each handshake would verify the local certificate to
// build one, and would send the root, which the peer has.
void BuildChainOnce(SSL_CTX* context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  if (sk_X509_num(chain) > 0) return;
  SSL_CTX_build_cert_chain(context,
                           SSL_BUILD_CHAIN_FLAG_NO_ROOT | SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
  ERR_clear_error();
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
}

Result<std::shared_ptr<SSL_CTX>> LoadContext(const TlsFiles& files) {
  std::shared_ptr<SSL_CTX> loaded(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = loaded.get();
  SPINDOWN_CHECK(context != nullptr);
  SetOptions(context);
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
  BuildChainOnce(context);
  return loaded;
}

Result<std::shared_ptr<X509_STORE>> LoadMemberAndGatewayAuthorities(const TlsFiles& files) {
  std::shared_ptr<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  SPINDOWN_CHECK(store != nullptr);
  if (X509_STORE_load_file(store.get(), files.ca_certificate.c_str()) != 1) {
    return MakeLoadError("CA certificate", files.ca_certificate);
  }
  const STACK_OF(X509_OBJECT)* const objects = X509_STORE_get0_objects(store.get());
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509* const authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (authority == nullptr) continue;  // A revocation list.
    SPINDOWN_CHECK(X509_alias_set1(authority,
                                   reinterpret_cast<const uint8_t*>(kMemberAuthorityAlias.data()),
                                   kMemberAuthorityAlias.size()) == 1);
  }
  if (!files.gateway_ca_certificate.empty() &&
      X509_STORE_load_file(store.get(), files.gateway_ca_certificate.c_str()) != 1) {
    return MakeLoadError("CA certificate", files.gateway_ca_certificate);
  }
  return store;
}

Result<LoadedFiles> LoadFiles(const TlsFiles& files) {
  LoadedFiles loaded;
  SPINDOWN_ASSIGN_OR_RETURN(loaded.context, LoadContext(files));
  SPINDOWN_ASSIGN_OR_RETURN(loaded.member_and_gateway_authorities,
                            LoadMemberAndGatewayAuthorities(files));
  return loaded;
}

}  // namespace

struct TlsContext::State {
  TlsFiles files;
  std::string contents;  // Of the files at the last attempt to load them.
  LoadedFiles loaded;
};

Result<TlsContext> TlsContext::Load(const TlsFiles& files) {
  auto state = std::make_shared<State>(files, ReadAllFiles(files));
  SPINDOWN_ASSIGN_OR_RETURN(state->loaded, LoadFiles(files));
  return TlsContext(std::move(state));
}

TlsContext TlsContext::CopyForOtherThread() const {
  return TlsContext(std::make_shared<State>(*state_));
}

SSL_CTX* TlsContext::GetCurrentHandle() const {
  if (std::string contents = ReadAllFiles(state_->files); contents != state_->contents) {
    state_->contents = std::move(contents);
    const Result<LoadedFiles> loaded = LoadFiles(state_->files);
    if (!loaded) spdlog::warn("keeping the previous credentials: {}", loaded.error().message);
    state_->loaded = loaded.value_or(state_->loaded);
  }
  return state_->loaded.context.get();
}

X509_STORE* TlsContext::GetMemberAndGatewayAuthorities() const {
  return state_->loaded.member_and_gateway_authorities.get();
}

bool TlsContext::IsMemberAuthority(X509* authority) {
  int size = 0;
  const auto* const alias = reinterpret_cast<const char*>(X509_alias_get0(authority, &size));
  return alias != nullptr && std::string_view(alias, size) == kMemberAuthorityAlias;
}

}  // namespace spindown

#include "deployment/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>

#include "base/result_macros.h"

namespace spindown {
namespace {

// Tolerates hosts whose clocks are behind that of the issuer.
constexpr std::chrono::seconds kBackdating = std::chrono::days(1);

template <typename T, auto Free>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;
using BioPtr = Owned<BIO, BIO_free>;
using KeyPtr = Owned<EVP_PKEY, EVP_PKEY_free>;
using CertificatePtr = Owned<X509, X509_free>;

struct Extension {
  int identifier = 0;
  std::string value;  // In the syntax of x509v3_config(5).
};

std::unexpected<Error> MakeOpenSslError(std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return MakeError(ErrorCode::kIoError, "cannot {}: {}", action,
                   reason != nullptr ? reason : "unknown OpenSSL error");
}

BioPtr OpenForReading(const std::string& text) {
  return BioPtr(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string GetContents(const BioPtr& memory) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return {data, size};
}

bool IsIpAddress(const std::string& host_name) {
  in6_addr address{};
  return inet_pton(AF_INET, host_name.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host_name.c_str(), &address) == 1;
}

CertificatePtr ParseCertificate(const std::string& text) {
  return CertificatePtr(PEM_read_bio_X509(OpenForReading(text).get(), nullptr, nullptr, nullptr));
}

struct Authority {
  CertificatePtr certificate;
  KeyPtr key;
};

Result<Authority> ParseAuthority(const KeyPair& pair) {
  Authority authority{ParseCertificate(pair.certificate),
                      KeyPtr(PEM_read_bio_PrivateKey(OpenForReading(pair.private_key).get(),
                                                     nullptr, nullptr, nullptr))};
  if (!authority.certificate || !authority.key ||
      X509_check_private_key(authority.certificate.get(), authority.key.get()) != 1) {
    return MakeOpenSslError("load the certificate authority");
  }
  return authority;
}

bool SetSerialAndValidity(X509* certificate, bool is_authority) {
  const std::chrono::seconds validity = is_authority ? kAuthorityValidity : kCertificateValidity;
  uint64_t serial = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
         X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) != nullptr &&
         X509_gmtime_adj(X509_getm_notAfter(certificate), validity.count()) != nullptr;
}

bool SetSubject(X509* certificate, const std::string& common_name, EVP_PKEY* key) {
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                    -1, 0) == 1 &&
         X509_set_pubkey(certificate, key) == 1;
}

bool AddExtensions(X509* certificate, X509* issuer, const std::vector<Extension>& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const Extension& extension) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> encoded(
        X509V3_EXT_conf_nid(nullptr, &context, extension.identifier, extension.value.c_str()));
    return encoded && X509_add_ext(certificate, encoded.get(), -1) == 1;
  });
}

// A null `issuer` and `issuer_key` yield a self-signed certificate.
Result<KeyPair> CreateKeyPair(const std::string& common_name, std::vector<Extension> extensions,
                              X509* issuer, EVP_PKEY* issuer_key) {
  const KeyPtr key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const CertificatePtr certificate(X509_new());
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  extensions.push_back({NID_subject_key_identifier, "hash"});
  extensions.push_back({NID_authority_key_identifier, "keyid:always"});
  const BioPtr certificate_pem(BIO_new(BIO_s_mem()));
  const BioPtr key_pem(BIO_new(BIO_s_mem()));
  if (!key || !certificate || !SetSubject(certificate.get(), common_name, key.get()) ||
      !SetSerialAndValidity(certificate.get(), issuer == certificate.get()) ||
      X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) != 1 ||
      !AddExtensions(certificate.get(), issuer, extensions) ||
      X509_sign(certificate.get(), issuer_key, EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(certificate_pem.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1) {
    return MakeOpenSslError(fmt::format("create the certificate of '{}'", common_name));
  }
  return KeyPair{GetContents(certificate_pem), GetContents(key_pem)};
}

}  // namespace

Result<KeyPair> CreateCertificateAuthority(const std::string& common_name) {
  return CreateKeyPair(common_name,
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"}},
                       nullptr, nullptr);
}

Result<KeyPair> IssueCertificate(const KeyPair& authority, const std::string& common_name,
                                 const std::vector<std::string>& host_names) {
  SPINDOWN_ASSIGN_OR_RETURN(const Authority issuer, ParseAuthority(authority));
  std::vector<Extension> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      // QEMU rejects a certificate whose critical key usage lacks keyEncipherment.
      {NID_key_usage, "critical,digitalSignature,keyEncipherment"},
      {NID_ext_key_usage, host_names.empty() ? "clientAuth" : "serverAuth,clientAuth"}};
  if (!host_names.empty()) {
    std::vector<std::string> names = host_names;
    for (std::string& name : names) name.insert(0, IsIpAddress(name) ? "IP:" : "DNS:");
    extensions.push_back({NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))});
  }
  return CreateKeyPair(common_name, std::move(extensions), issuer.certificate.get(),
                       issuer.key.get());
}

Result<std::string> RenewCertificate(const KeyPair& authority, const std::string& certificate) {
  SPINDOWN_ASSIGN_OR_RETURN(const Authority issuer, ParseAuthority(authority));
  const CertificatePtr renewal = ParseCertificate(certificate);
  const BioPtr text(BIO_new(BIO_s_mem()));
  if (!renewal || !SetSerialAndValidity(renewal.get(), certificate == authority.certificate) ||
      X509_sign(renewal.get(), issuer.key.get(), EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(text.get(), renewal.get()) != 1) {
    return MakeOpenSslError("renew a certificate");
  }
  return GetContents(text);
}

bool IsRenewal(const std::string& renewal, const std::string& installed,
               const std::string& issuer) {
  const CertificatePtr next = ParseCertificate(renewal);
  const CertificatePtr current = ParseCertificate(installed);
  const CertificatePtr authority = ParseCertificate(issuer);
  return next && current && authority &&
         EVP_PKEY_eq(X509_get0_pubkey(next.get()), X509_get0_pubkey(current.get())) == 1 &&
         ASN1_TIME_compare(X509_get0_notAfter(next.get()), X509_get0_notAfter(current.get())) ==
             1 &&
         X509_verify(next.get(), X509_get0_pubkey(authority.get())) == 1;
}

Result<CertificateInfo> InspectCertificate(const std::string& certificate) {
  const CertificatePtr parsed = ParseCertificate(certificate);
  std::tm expiry{};
  if (!parsed || ASN1_TIME_to_tm(X509_get0_notAfter(parsed.get()), &expiry) != 1) {
    return MakeOpenSslError("parse a certificate");
  }
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(parsed.get()), NID_commonName, name.data(),
                            name.size());
  // A certificate without an expiry has the year 9999, which a WallTime cannot hold.
  const std::time_t max_time = std::chrono::system_clock::to_time_t(WallTime::max());
  return CertificateInfo{
      name.data(), std::chrono::system_clock::from_time_t(std::min(timegm(&expiry), max_time))};
}

}  // namespace spindown

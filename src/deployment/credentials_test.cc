#include "deployment/credentials.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/files.h"
#include "deployment/certificates.h"
#include "deployment/credential_issuer.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

TEST(CredentialsTest, AddressBeyondLoopbackRequiresHostCredentials) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(CreateClusterCredentials(directory.path()));
  const DaemonCredentials plaintext = DaemonCredentials::Load(directory.path()).value();
  EXPECT_TRUE(plaintext.CheckAddress("127.0.0.2:7000"));
  EXPECT_TRUE(HasError(plaintext.CheckAddress("0.0.0.0:7000"), ErrorCode::kInvalidArgument));

  const auto host_directory =
      CreateHostCredentials(directory.path(), {"storage.invalid"}, /*is_controller=*/false).value();
  EXPECT_TRUE(DaemonCredentials::Load(host_directory)->CheckAddress("0.0.0.0:7000"));
}

TEST(CredentialsTest, MissingDirectoryDoesNotFallBackToPlaintext) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(HasError(DaemonCredentials::Load(directory.path() / "typo"), ErrorCode::kNotFound));
}

TEST(CredentialsTest, PlaintextOriginMustBeLoopback) {
  EXPECT_TRUE(CheckOriginIsSecure("http://localhost:2379"));
  EXPECT_TRUE(CheckOriginIsSecure("https://storage.invalid:2379"));
  EXPECT_FALSE(CheckOriginIsSecure("http://storage.invalid:2379"));
}

TEST(CredentialsTest, EmptyOrMultilineSecretIsRejected) {
  const TemporaryDirectory directory;
  for (const char* contents : {"\n", "first\nsecond\n"}) {
    ASSERT_TRUE(WritePrivateFile(directory.path() / "token", contents));
    EXPECT_TRUE(HasError(ReadSecret(directory.path() / "token"), ErrorCode::kCorrupt));
  }
}

TEST(CredentialsTest, EveryDirectoryKeepsThePreviousSecretUntilTheRotationFinishes) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(CreateClusterCredentials(directory.path()));
  const auto get_secrets = [](const std::filesystem::path& path) {
    return DaemonCredentials::Load(path)->GetSecrets(kPowerTokenFile).value();
  };
  const std::string previous = ReadSecret(directory.path() / kPowerTokenFile).value();
  ASSERT_TRUE(StartSecretRotation(directory.path(), kPowerTokenFile));
  const std::string current = ReadSecret(directory.path() / kPowerTokenFile).value();
  const auto host_directory =
      CreateHostCredentials(directory.path(), {"m1"}, /*is_controller=*/true).value();
  EXPECT_EQ(get_secrets(directory.path()), (std::vector{current, previous}));
  EXPECT_EQ(get_secrets(host_directory), (std::vector{current, previous}));
  EXPECT_TRUE(
      HasError(StartSecretRotation(directory.path(), kPowerTokenFile), ErrorCode::kConflict));

  ASSERT_TRUE(FinishSecretRotation(directory.path(), kPowerTokenFile));
  EXPECT_EQ(get_secrets(directory.path()), std::vector{current});
  EXPECT_EQ(get_secrets(host_directory), std::vector{current});
}

TEST(CredentialsTest, OnlyALaterCertificateOfTheSameKeyAndAuthorityIsARenewal) {
  const KeyPair authority = CreateCertificateAuthority("ca").value();
  const KeyPair other_authority = CreateCertificateAuthority("ca").value();
  const std::string old = IssueCertificate(authority, "host", {"host"})->certificate;
  std::this_thread::sleep_for(1100ms);  // Expiry times have whole seconds.
  const std::string renewed = RenewCertificate(authority, old).value();
  EXPECT_TRUE(IsRenewal(renewed, old, authority.certificate));
  EXPECT_FALSE(IsRenewal(old, renewed, authority.certificate));
  for (const std::string& other :
       {RenewCertificate(other_authority, old).value(),
        IssueCertificate(authority, "host", {"host"})->certificate, std::string("text")}) {
    EXPECT_FALSE(IsRenewal(other, old, authority.certificate));
  }
}

}  // namespace
}  // namespace spindown

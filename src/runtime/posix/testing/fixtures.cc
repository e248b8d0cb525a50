#include "runtime/posix/testing/fixtures.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/random.h"

namespace spindown {

TemporaryDirectory::TemporaryDirectory() {
  std::string pattern = std::filesystem::temp_directory_path() / "spindown-test-XXXXXX";
  SPINDOWN_CHECK(mkdtemp(pattern.data()) != nullptr);
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

TestCertificateAuthority::TestCertificateAuthority() {
  CreateCertificate("ca", "-addext basicConstraints=CA:TRUE");
}

TlsFiles TestCertificateAuthority::IssueCertificate(const std::string& name,
                                                    const std::string& alternative_names) {
  std::string arguments = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE";
  if (!alternative_names.empty()) arguments += " -addext subjectAltName=" + alternative_names;
  return CreateCertificate(name, arguments);
}

TlsFiles TestCertificateAuthority::IssueMemberCertificate(const std::string& name) {
  return IssueCertificate(name, fmt::format("DNS:{},IP:127.0.0.1", kMemberDnsName));
}

TlsFiles TestCertificateAuthority::CreateCertificate(const std::string& name,
                                                     const std::string& arguments) {
  const std::filesystem::path& path = directory_.path();
  const std::string command = fmt::format(
      "cd '{0}' && openssl req -config /dev/null -x509 -days 1 -noenc -newkey ec -pkeyopt "
      "ec_paramgen_curve:P-256 -subj /CN={1} -keyout {1}.key -out {1}.pem {2} 2>/dev/null",
      path.string(), name, arguments);
  SPINDOWN_CHECK(std::system(command.c_str()) == 0);  // NOLINT(bugprone-command-processor)
  return {path / "ca.pem", path / (name + ".pem"), path / (name + ".key")};
}

StreamPair::StreamPair(EventLoop& loop) {
  const std::unique_ptr<Listener> listener = ListenTcp(loop, "127.0.0.1:0").value();
  client = loop.Run(ConnectTcp(loop, listener->GetLocalAddress(), 1min)).value();
  server = loop.Run(listener->Accept());
}

std::string GenerateRandomBytes(size_t size, uint64_t seed) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, Random(seed));
  return bytes;
}

void RunLoopFor(EventLoop& loop, Duration duration) {
  const auto sleep = [&]() -> Task<> { co_await loop.clock().SleepFor(duration); };
  loop.Run(sleep());
}

}  // namespace spindown

#pragma once

// Support for tests that use real files and sockets. Everything here aborts on failure.

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/posix/tcp.h"

namespace spindown {

// A new directory, removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Issues certificates with the `openssl` program.
class TestCertificateAuthority {
 public:
  TestCertificateAuthority();

  // `alternative_names` is empty, or has the form "DNS:name,IP:address".
  TlsFiles IssueCertificate(const std::string& name, const std::string& alternative_names = "");
  TlsFiles IssueMemberCertificate(const std::string& name);

 private:
  TlsFiles CreateCertificate(const std::string& name, const std::string& arguments);

  TemporaryDirectory directory_;
};

// Both ends of a loopback connection.
struct StreamPair {
  explicit StreamPair(EventLoop& loop);

  std::unique_ptr<ByteStream> client;
  std::unique_ptr<ByteStream> server;
};

std::string GenerateRandomBytes(size_t size, uint64_t seed = 1);

// Runs `loop` until a Future or a PendingCall is ready, and returns its value.
template <typename Awaitable>
auto WaitForResult(EventLoop& loop, const Awaitable& awaitable) {
  using Value = decltype(awaitable.operator co_await().await_resume());
  const auto await_value = [&]() -> Task<Value> { co_return co_await awaitable; };
  return loop.Run(await_value());
}

void RunLoopFor(EventLoop& loop, Duration duration);

}  // namespace spindown

#pragma once

#include <memory>
#include <span>
#include <string>

#include "runtime/posix/tls_context.h"

namespace spindown {

// Returns the root cause in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

// One end of a TLS connection over a non-blocking socket, which it does not own.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordSize = 16384;

  enum class HandshakeState { kComplete, kNeedsInput, kNeedsOutput };

  static TlsSession CreateServer(const TlsContext& context, int socket,
                                 ClientAuthentication authentication);
  static TlsSession CreateClient(const TlsContext& context, int socket, std::string server_host);

  // Advances the handshake as far as the socket allows. Fails with kPermissionDenied.
  Result<HandshakeState> ContinueHandshake();
  std::string GetPeerName() const;

  // Both return 0 if the socket would block. After that, the next write must start with the same
  // bytes.
  Result<size_t> TryRead(std::span<char> destination);
  Result<size_t> TryWrite(std::span<const char> bytes);
  // True if TryRead may progress although the socket is not readable.
  bool HasBufferedInput() const;
  void SendCloseNotify();

 private:
  TlsSession(const TlsContext& context, int socket);

  Result<> VerifyServerName() const;
  // Succeeds if the failed read or write would merely have blocked.
  Result<> CheckLastTransfer() const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string server_host_;  // Empty in a server.
  Result<> read_status_;
};

}  // namespace spindown

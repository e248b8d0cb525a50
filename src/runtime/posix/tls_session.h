#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/posix/buffered_tls_socket.h"
#include "runtime/posix/file_descriptor.h"
#include "runtime/posix/tls_context.h"

namespace spindown {

// Returns the root cause in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

// One end of a TLS connection over a non-blocking socket, which it does not own.
class TlsSession {
 public:
  enum class HandshakeState { kComplete, kNeedsInput, kNeedsOutput };

  static TlsSession CreateServer(const TlsContext& context, int socket,
                                 ClientAuthentication authentication);
  static TlsSession CreateClient(const TlsContext& context, int socket, std::string server_host);

  // Lets the handshake use its own descriptor of the socket, so that ContinueHandshake may run on
  // another thread while the owner closes the socket.
  Result<> DuplicateHandshakeSocket();
  // Advances the handshake as far as the socket allows. Fails with kPermissionDenied.
  Result<HandshakeState> ContinueHandshake();
  std::string GetPeerName() const;
  // See ByteStream.
  bool IsClientMember() const;

  // Both require a complete handshake, and return 0 if the socket would block. A write returns the
  // size of the records that the socket has taken. The next one must start with the bytes after
  // those, which may already be encrypted.
  Result<size_t> TryRead(std::span<char> destination);
  Result<size_t> TryWrite(std::span<const iovec> vectors);
  // True if TryRead may progress although the socket is not readable.
  bool HasBufferedInput() const;
  void SendCloseNotify();

 private:
  struct UnsentRecord {
    uint64_t end_position = 0;  // In the ciphertext.
    size_t plaintext_size = 0;
  };

  TlsSession(const TlsContext& context, int socket);

  // Encrypts a prefix of `vectors` into the output buffer.
  Result<> WriteRecords(std::span<const iovec> vectors);
  Result<> WriteRecord(std::span<const char> plaintext);
  Result<> VerifyServerName() const;
  // Succeeds if the failed read would merely have blocked.
  Result<> CheckLastRead() const;

  std::unique_ptr<BufferedTlsSocket> socket_;  // Used after the handshake.
  FileDescriptor handshake_socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string server_host_;  // Empty in a server.
  Result<> read_status_;
  std::vector<UnsentRecord> unsent_records_;
};

}  // namespace spindown

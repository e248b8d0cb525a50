#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/payload.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/posix/tls_context.h"
#include "runtime/task.h"

namespace spindown {

// A buffered connection. One coroutine at a time reads; any number send and flush. Once the stream
// is closed, every pending and later operation fails. The end of the input only fails reads, with
// kUnavailable. A send error fails reads too, but only after the input that has already arrived.
// The stream must outlive the tasks that it returns. Cancelling a read is memory-safe, but loses
// the bytes that it has consumed.
class ByteStream {
 public:
  // Closes the connection and drops unsent bytes.
  virtual ~ByteStream() = default;

  // Reads at least one byte, and returns the count.
  virtual Task<Result<size_t>> ReadSome(std::span<char> destination) = 0;
  Task<Result<>> ReadExactly(std::span<char> destination);
  // Reads into a new buffer of exactly `length` bytes. The caller bounds `length`.
  Task<Result<Payload>> ReadPayload(uint64_t length);

  // Both queue data, and drop it if the stream is closed. The data of one event loop iteration is
  // written together. The first copies `bytes`. The caller bounds the queue with Flush.
  virtual void Send(std::string_view bytes) = 0;
  virtual void Send(const Payload& payload) = 0;
  virtual uint64_t GetQueuedSize() const = 0;
  // Completes when at most `max_queued_size` bytes are queued.
  virtual Task<Result<>> Flush(uint64_t max_queued_size) = 0;
  // Like Flush, but ignores the bytes that are queued after its start.
  Task<Result<>> FlushPrefix(uint64_t max_remaining_size);
  // Both count from the start of the connection, without the overhead of TLS.
  virtual uint64_t GetSentSize() const = 0;
  virtual uint64_t GetReceivedSize() const = 0;
  // Estimates the part of GetSentSize() that the peer's host has acknowledged. It shows the
  // progress of a slow peer, for which GetSentSize() grows only in steps of a third of the send
  // buffer.
  virtual uint64_t GetDeliveredSize() = 0;

  // Both flush, then upgrade the connection to TLS. They fail with kPermissionDenied if the
  // handshake fails or unread plaintext is buffered. ConnectTls requires a server certificate that
  // the CA issued for the connected host or for kMemberDnsName.
  virtual Task<Result<>> AcceptTls(TlsContext context, ClientAuthentication authentication) = 0;
  virtual Task<Result<>> ConnectTls(TlsContext context) = 0;
  // The common name of the peer's verified certificate, or empty if there is none.
  virtual std::string GetPeerName() const = 0;
  // After AcceptTls with kMemberOrGatewayCertificate: true if the members' CA issued the client's
  // certificate for kMemberDnsName.
  virtual bool IsClientMember() const { return false; }
  virtual const std::string& GetPeerAddress() const = 0;

  // Closes the stream with kTimeout at `deadline` of the event loop's clock. Replaces the previous
  // deadline; TimePoint::max() removes it.
  virtual void SetDeadline(TimePoint deadline) = 0;
  // Drops unsent bytes, and fails operations with kUnavailable.
  virtual void Close() = 0;
  // Like Close, but first ends the output and discards input for a few seconds or until its end.
  // Unread input would reset the connection, and so drop flushed bytes that the peer still lacks.
  virtual Task<> CloseGracefully() = 0;
  // False once either end is known to have closed the connection.
  virtual bool IsOpen() = 0;
  // False once the peer is known to receive nothing more. Only a send or a keepalive probe
  // distinguishes a peer that has closed its socket from one that has shut down its sending side.
  virtual bool CanSend() = 0;

 private:
  // Completes when GetSentSize() is at least `sent_size`, or when sending has failed.
  virtual Task<Result<>> WaitUntilSent(uint64_t sent_size) = 0;
};

// A listening socket. It must outlive the tasks that it returns.
class Listener {
 public:
  virtual ~Listener() = default;

  // Retries after errors, such as a lack of file descriptors.
  virtual Task<std::unique_ptr<ByteStream>> Accept() = 0;
  // "host:port", with the assigned port if port 0 was requested.
  virtual const std::string& GetLocalAddress() const = 0;
};

}  // namespace spindown

#pragma once

#include <memory>
#include <optional>

#include "runtime/posix/address.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/send_queue.h"
#include "runtime/posix/tls_session.h"

namespace spindown {

// The loop only reports readiness. Each transfer is a non-blocking system call, so no buffer is in
// use while a coroutine is suspended, and cancellation needs no cleanup.
class TcpStream final : public ByteStream, private Timer {
 public:
  // Requires a connected, non-blocking `socket`.
  TcpStream(EventLoop& loop, FileDescriptor socket, HostPort peer);
  ~TcpStream() override;

  Task<Result<size_t>> ReadSome(std::span<char> destination) override;

  void Send(std::string_view bytes) override;
  void Send(const Payload& payload) override;
  uint64_t GetQueuedSize() const override { return send_queue_.size(); }
  Task<Result<>> Flush(uint64_t max_queued_size) override;
  uint64_t GetSentSize() const override { return sent_size_; }
  uint64_t GetDeliveredSize() override;
  uint64_t GetReceivedSize() const override { return received_size_; }

  Task<Result<>> AcceptTls(TlsContext context, ClientAuthentication authentication) override;
  Task<Result<>> ConnectTls(TlsContext context) override;
  std::string GetPeerName() const override;
  bool IsClientMember() const override { return tls_ && tls_->IsClientMember(); }
  const std::string& GetPeerAddress() const override { return peer_address_; }

  void SetDeadline(TimePoint deadline) override;
  void Close() override;
  Task<> CloseGracefully() override;
  bool IsOpen() override;
  bool CanSend() override;

 private:
  Task<Result<>> WaitUntilSent(uint64_t sent_size) override;
  void Fire() override;
  void StopSending(const Error& error);
  void CloseWithError(const Error& error);
  std::unexpected<Error> AddPeerAddress(const Error& error) const;

  // These return 0 if the socket would block.
  Result<size_t> TryReadBuffered(std::span<char> destination);
  Result<size_t> TryRead(std::span<char> destination);
  Result<size_t> TryWrite();

  size_t TakeBufferedInput(std::span<char> destination);
  Task<> WriteQueuedData();
  // Runs on the loop if `workers` is null.
  Task<Result<>> RunHandshake(TlsSession session, WorkerPool* workers);

  EventLoop& loop_;
  FileDescriptor socket_;  // Invalid once `status_` is an error.
  DescriptorWatch watch_;
  std::string peer_address_;
  std::string peer_host_;
  std::optional<TlsSession> tls_;
  Result<> status_;
  Result<> send_status_;  // An error whenever `status_` is one.
  uint64_t sent_size_ = 0;
  uint64_t received_size_ = 0;

  BufferPtr receive_buffer_;  // Null while no input is buffered: idle connections hold no memory.
  std::span<const char> buffered_input_;
  bool follows_long_read_ = false;

  SendQueue send_queue_;
  WaitQueue data_queued_;
  WaitQueue data_sent_;
  TaskScope writer_;
};

}  // namespace spindown

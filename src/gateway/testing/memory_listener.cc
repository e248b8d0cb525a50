#include "gateway/testing/memory_listener.h"

namespace spindown {
namespace {

constexpr uint64_t kSocketBufferSize = kMiB;

class MemoryStream final : public ByteStream {
 public:
  explicit MemoryStream(std::shared_ptr<MemoryConnection> connection)
      : connection_(std::move(connection)) {}
  ~MemoryStream() override { Close(); }

  Task<Result<size_t>> ReadSome(std::span<char> destination) override {
    std::string& input = connection_->to_server;
    while (input.empty() && IsOpen()) co_await connection_->changed.Wait();
    if (input.empty() || connection_->is_closed_by_server) co_return MakeClosedError();
    const size_t size = input.copy(destination.data(), destination.size());
    input.erase(0, size);
    received_size_ += size;
    co_return size;
  }

  void Send(std::string_view bytes) override {
    if (!CanSend()) return;
    connection_->to_client += bytes;
    accepted_size_ += bytes.size();
  }
  void Send(const Payload& payload) override { Send(payload.ToString()); }
  uint64_t GetQueuedSize() const override {
    return std::max(connection_->to_client.size(), kSocketBufferSize) - kSocketBufferSize;
  }
  Task<Result<>> Flush(uint64_t max_queued_size) override {
    while (GetQueuedSize() > max_queued_size) {
      if (!IsOpen()) co_return MakeClosedError();
      co_await connection_->changed.Wait();
    }
    co_return CanSend() ? Result<>() : MakeClosedError();
  }
  uint64_t GetSentSize() const override { return accepted_size_ - GetQueuedSize(); }
  uint64_t GetDeliveredSize() override { return GetSentSize(); }
  uint64_t GetReceivedSize() const override { return received_size_; }

  Task<Result<>> AcceptTls(TlsContext context, ClientAuthentication /*authentication*/) override {
    return ConnectTls(std::move(context));
  }
  Task<Result<>> ConnectTls(TlsContext /*context*/) override {
    co_return MakeError(ErrorCode::kPermissionDenied, "a memory stream does not support TLS");
  }
  std::string GetPeerName() const override { return {}; }
  const std::string& GetPeerAddress() const override { return peer_address_; }

  void SetDeadline(TimePoint /*deadline*/) override {}
  void Close() override {
    connection_->is_closed_by_server = true;
    connection_->changed.NotifyAll();
  }
  Task<> CloseGracefully() override { co_return Close(); }
  bool IsOpen() override {
    return !connection_->is_closed_by_client && !connection_->is_closed_by_server;
  }
  bool CanSend() override { return !connection_->is_reset && !connection_->is_closed_by_server; }

 private:
  Task<Result<>> WaitUntilSent(uint64_t sent_size) override {
    while (GetSentSize() < sent_size) {
      if (!IsOpen()) co_return MakeClosedError();
      co_await connection_->changed.Wait();
    }
    co_return CanSend() ? Result<>() : MakeClosedError();
  }

  static std::unexpected<Error> MakeClosedError() {
    return MakeError(ErrorCode::kUnavailable, "the connection is closed");
  }

  std::shared_ptr<MemoryConnection> connection_;
  std::string peer_address_ = "memory:2";
  uint64_t accepted_size_ = 0;
  uint64_t received_size_ = 0;
};

}  // namespace

std::shared_ptr<MemoryConnection> MemoryListener::Connect() {
  connected_.NotifyOne();
  return backlog_.emplace_back(std::make_shared<MemoryConnection>());
}

Task<std::unique_ptr<ByteStream>> MemoryListener::Accept() {
  while (backlog_.empty()) co_await connected_.Wait();
  auto stream = std::make_unique<MemoryStream>(std::move(backlog_.front()));
  backlog_.pop_front();
  co_return stream;
}

}  // namespace spindown

#include "http/http_server.h"

#include "base/result_macros.h"
#include "http/http_connection.h"
#include "runtime/posix/tcp.h"
#include "runtime/semaphore.h"

namespace spindown {
namespace {

class TcpHttpServer final : public HttpServer {
 public:
  TcpHttpServer(Clock& clock, std::unique_ptr<Listener> listener, HttpServerOptions options,
                HttpHandler handler)
      : clock_(clock),
        listener_(std::move(listener)),
        options_(std::move(options)),
        handler_(std::move(handler)),
        connection_slots_(options_.max_connection_count) {
    tasks_.Spawn(AcceptConnections());
  }

  const std::string& GetLocalAddress() const override { return listener_->GetLocalAddress(); }

 private:
  Task<> AcceptConnections() {
    while (true) {
      Semaphore::Permit permit = co_await connection_slots_.Acquire();
      HttpConnection connection(co_await listener_->Accept());
      tasks_.Spawn(ServeConnection(std::move(connection), std::move(permit)));
    }
  }

  Task<> ServeConnection(HttpConnection connection, [[maybe_unused]] Semaphore::Permit permit) {
    ByteStream& stream = connection.stream();
    const auto shared_stream = std::make_shared<ByteStream*>(&stream);
    RestartTimeout(stream);
    if (options_.tls) {
      if (!co_await stream.AcceptTls(*options_.tls, options_.client_authentication)) co_return;
    }
    Duration request_timeout = options_.io_timeout;
    do {
      stream.SetDeadline(clock_.GetTime() + request_timeout);
      request_timeout = options_.keep_alive_timeout.value_or(options_.io_timeout);
      Result<HttpRequest> request = co_await connection.ReadRequest(options_.max_body_size);
      if (!request) co_return co_await RejectRequest(connection, request.error());
      stream.SetDeadline(TimePoint::max());
      request->client_name = stream.GetPeerName();
      request->is_cancelled = [weak_stream = std::weak_ptr(shared_stream)] {
        const std::shared_ptr<ByteStream*> locked_stream = weak_stream.lock();
        return !locked_stream || !(*locked_stream)->IsOpen();
      };
      connection.SendResponse(co_await handler_(*std::move(request)));
      RestartTimeout(stream);
    } while (co_await stream.Flush(0) && connection.is_persistent());
  }

  Task<> RejectRequest(HttpConnection& connection, const Error& error) {
    if (error.code != ErrorCode::kCorrupt && error.code != ErrorCode::kLimitExceeded) co_return;
    connection.SendResponse(
        options_.make_rejection(error.code == ErrorCode::kCorrupt ? 400 : 413, error.message));
    RestartTimeout(connection.stream());
    if (co_await connection.stream().Flush(0)) co_await connection.stream().CloseGracefully();
  }

  void RestartTimeout(ByteStream& stream) const {
    stream.SetDeadline(clock_.GetTime() + options_.io_timeout);
  }

  Clock& clock_;
  std::unique_ptr<Listener> listener_;
  HttpServerOptions options_;
  HttpHandler handler_;
  Semaphore connection_slots_;
  TaskScope tasks_;
};

}  // namespace

HttpResponse MakePlainTextRejection(unsigned status, const std::string& message) {
  return {.status = status, .headers = {{"Content-Type", "text/plain"}}, .body = message + "\n"};
}

Result<std::unique_ptr<HttpServer>> HttpServer::Start(EventLoop& loop, HttpServerOptions options,
                                                      HttpHandler handler) {
  SPINDOWN_ASSIGN_OR_RETURN(auto listener,
                            ListenTcp(loop, options.listen_address, ClientUsers::kAll));
  return std::make_unique<TcpHttpServer>(loop.clock(), std::move(listener), std::move(options),
                                         std::move(handler));
}

}  // namespace spindown

#include "gateway/nbd/nbd_server.h"
#include "connectivity/read_relay.h"
#include "metadata/batching_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/nbd/handshake.h"
#include "gateway/nbd/transmission.h"

namespace spindown {
namespace {

// The timeout of a handshake counts from the end of a burst, which delays it by this many at most.
constexpr int kMaxTimeoutRestartCount = 9;

template <typename T>
Task<> SetPromise(Task<T> task, Promise<T> promise) {
  promise.SetValue(co_await task);
}

class NbdServer {
 public:
  explicit NbdServer(const NbdServerOptions& options)
      : options_(options),
        clock_(options.runtime.clock),
        config_(options.config.gateway),
        volumes_(MakeVolumeClient(options.runtime, options.metadata, options.gateway_name,
                                  options.listener_name, options.sampler, options.guard)),
        exports_(clock_, options.metadata, polled_metadata_, *volumes_),
        shared_buffer_(clock_, config_.buffer_size) {}

  Task<> AcceptConnections() {
    while (true) {
      std::unique_ptr<ByteStream> stream = co_await options_.listener.Accept();
      if (connection_count_ < config_.max_connection_count) {
        scope_.Spawn(ServeConnection(std::move(stream)));
      } else {
        spdlog::warn("refused NBD client {}: gateway.max_connection_count is {}",
                     stream->GetPeerAddress(), config_.max_connection_count);
      }
    }
  }

 private:
  Task<> ServeConnection(std::unique_ptr<ByteStream> stream) {
    ++connection_count_;
    const Result<> result = co_await RunSession(*stream);
    if (!result && !HasError(result, ErrorCode::kUnavailable)) {
      spdlog::warn("disconnected NBD client {}: {:?}", stream->GetPeerAddress(),
                   result.error().message);
    }
    if (result) co_await stream->CloseGracefully();
    --connection_count_;
  }

  Task<Result<>> RunSession(ByteStream& stream) {
    Result<nbd::NegotiatedExport> negotiated = co_await NegotiateWithinTimeout(stream);
    if (!negotiated) co_return ForwardError(negotiated);

    const Promise<Result<>> first_result;
    nbd::GrantLease grant_lease(clock_, negotiated->client.has_value());
    TaskScope scope;
    if (negotiated->client) {
      scope.Spawn(SetPromise(exports_.FailWhenRevoked(negotiated->volume->volume_id(),
                                                      *negotiated->client, grant_lease),
                             first_result));
    }
    scope.Spawn(SetPromise(nbd::RunTransmission({clock_, stream, *negotiated, shared_buffer_,
                                                 config_, lease_scope_, grant_lease}),
                           first_result));
    const Result<> result = co_await first_result.GetFuture();
    // Only kUnavailable can show that the client has closed its socket.
    if (!result && !HasError(result, ErrorCode::kUnavailable)) {
      negotiated->volume->MarkInterrupted();
    }
    co_return result;
  }

  Task<Result<nbd::NegotiatedExport>> NegotiateWithinTimeout(ByteStream& stream) {
    const Promise<Result<nbd::NegotiatedExport>> promise;
    const auto negotiated = promise.GetFuture();
    TaskScope scope;
    scope.Spawn(SetPromise(nbd::RunHandshake(stream, exports_, options_.tls), promise));
    const TimePoint start_time = clock_.GetTime();
    const TimePoint last_restart_time =
        start_time + (kMaxTimeoutRestartCount * config_.handshake_timeout);
    while (!negotiated.is_ready()) {
      const TimePoint deadline =
          std::clamp(exports_.GetLastBurstTime(), start_time, last_restart_time) +
          config_.handshake_timeout;
      if (clock_.GetTime() >= deadline) break;
      co_await clock_.WaitUntil(negotiated.completed(), deadline);
    }
    if (negotiated.is_ready()) co_return co_await negotiated;
    co_return MakeError(ErrorCode::kTimeout, "the handshake took longer than {} s",
                        (clock_.GetTime() - start_time) / 1s);
  }

  const NbdServerOptions& options_;
  Clock& clock_;
  const GatewayConfig& config_;
  std::unique_ptr<VolumeClient> volumes_;
  RelayedStore relayed_metadata_{options_.runtime, options_.metadata, options_.guard};
  BatchingStore polled_metadata_{relayed_metadata_, options_.runtime};
  nbd::ExportDirectory exports_;
  nbd::BufferPool shared_buffer_;
  uint32_t connection_count_ = 0;
  TaskScope lease_scope_;
  TaskScope scope_;
};

}  // namespace

Task<> ServeNbd(NbdServerOptions options) {
  NbdServer server(options);
  co_await server.AcceptConnections();
}

}  // namespace spindown

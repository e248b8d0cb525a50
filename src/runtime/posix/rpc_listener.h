#pragma once

#include <memory>
#include <optional>

#include "runtime/network.h"
#include "runtime/posix/byte_stream.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/gateway_authorizer.h"
#include "runtime/semaphore.h"

namespace spindown {

inline constexpr Duration kRpcHandshakeTimeout = 5s;
// Both ends of a connection fail further calls with kUnavailable.
inline constexpr size_t kMaxCallsPerConnection = 65536;

// Fails with kUnavailable if `handler` is null or does not serve `method`.
Result<MessageDecoder> FindRequestDecoder(const RequestHandler* handler, MethodId method);
// The response to a request whose Responder was destroyed.
std::unexpected<Error> MakeDroppedRequestError();

// Serves the incoming RPC connections of a process. A malformed frame closes only its connection.
// It stops reading from a peer that does not read its responses.
class RpcListener {
 public:
  // `handler` is read for each request, and may be null.
  RpcListener(EventLoop& loop, std::unique_ptr<Listener> listener, std::optional<TlsContext> tls,
              GatewayAuthorizer authorize_gateway, RequestHandler* const& handler);

 private:
  Task<> AcceptConnections();
  Task<> ServeConnection(std::unique_ptr<ByteStream> stream, Semaphore::Permit permit);
  Task<Result<>> AuthenticatePeer(ByteStream& stream);

  EventLoop& loop_;
  std::unique_ptr<Listener> listener_;
  std::optional<TlsContext> tls_;
  GatewayAuthorizer authorize_gateway_;
  RequestHandler* const& handler_;
  Semaphore connection_slots_;
  TaskScope tasks_;
};

}  // namespace spindown

#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/posix/rpc_channel.h"
#include "runtime/posix/rpc_listener.h"

namespace spindown {

// The Network of a real process. With `tls`, a server must present a member's certificate, and a
// caller that of a member or a gateway.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, std::optional<TlsContext> tls) : loop_(loop), tls_(std::move(tls)) {}

  // Call at most once, before ResolvePeer. An empty `advertised_address` means the bound one.
  Result<> Listen(std::string_view listen_address, std::string_view advertised_address,
                  GatewayAuthorizer authorize_gateway = nullptr);

  const std::string& GetLocalAddress() const override { return local_address_; }
  PeerId ResolvePeer(std::string_view address) override;
  void SetHandler(RequestHandler* handler) override { handler_ = handler; }
  Future<Result<MessagePtr>> Call(PeerId peer, MethodId method, MessagePtr request,
                                  MessageDecoder response_decoder, CallTimeout timeout) override;
  PeerStatus GetPeerStatus(PeerId peer) const override;

 private:
  std::unique_ptr<RpcChannel> CreateChannel(const std::string& address);

  EventLoop& loop_;
  std::optional<TlsContext> tls_;
  std::string local_address_;
  RequestHandler* handler_ = nullptr;
  absl::flat_hash_map<std::string, PeerId> peer_ids_;
  std::vector<std::unique_ptr<RpcChannel>> channels_;  // Indexed by PeerId.
  std::optional<RpcListener> listener_;
};

}  // namespace spindown

#include "runtime/posix/tcp_network.h"

#include "runtime/posix/tcp.h"

namespace spindown {

Result<> TcpNetwork::Listen(std::string_view listen_address, std::string_view advertised_address,
                            GatewayAuthorizer authorize_gateway) {
  Result<std::unique_ptr<Listener>> listener = ListenTcp(loop_, listen_address);
  if (!listener) return ForwardError(listener);
  local_address_ = advertised_address.empty() ? (*listener)->GetLocalAddress() : advertised_address;
  listener_.emplace(loop_, *std::move(listener), tls_, authorize_gateway, handler_);
  return {};
}

PeerId TcpNetwork::ResolvePeer(std::string_view address) {
  const auto [entry, is_new] =
      peer_ids_.try_emplace(std::string(address), static_cast<PeerId>(channels_.size()));
  if (is_new) channels_.push_back(CreateChannel(entry->first));
  return entry->second;
}

std::unique_ptr<RpcChannel> TcpNetwork::CreateChannel(const std::string& address) {
  if (listener_ && address == local_address_) {
    return std::make_unique<LocalChannel>(loop_, handler_);
  }
  return std::make_unique<RemoteChannel>(loop_, address, tls_);
}

Future<Result<MessagePtr>> TcpNetwork::Call(PeerId peer, MethodId method, MessagePtr request,
                                            MessageDecoder response_decoder, CallTimeout timeout) {
  return channels_.at(std::to_underlying(peer))
      ->Call(method, std::move(request), response_decoder, timeout);
}

PeerStatus TcpNetwork::GetPeerStatus(PeerId peer) const {
  return channels_.at(std::to_underlying(peer))->GetPeerStatus();
}

}  // namespace spindown

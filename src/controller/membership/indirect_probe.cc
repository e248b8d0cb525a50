#include "controller/membership/indirect_probe.h"

#include <algorithm>
#include <vector>

#include "rpc/rpc.h"
#include "rpc/term_messages.h"

namespace spindown {
namespace {

constexpr size_t kMaxPeerCount = 8;
constexpr Duration kTimeout = 1500ms;  // Exceeds that of the relayed request.

Task<> ProbeThroughPeer(Network& network, PeerId peer, const NodeEntry& node, bool& is_reachable) {
  const Result<GetLeaderTermResponse> response =
      co_await CallPeer(network, peer, GetLeaderTermRequest{node.record().address}, kTimeout);
  is_reachable |= response && response->is_relayed;
}

}  // namespace

Task<bool> IsReachableByPeers(Network& network, const ClusterState& cluster,
                              const NodeEntry& node) {
  std::vector<const NodeEntry*> peers;
  for (const auto& [id, peer] : cluster.nodes()) {
    if (id != node.id() && peer.is_running()) peers.push_back(&peer);
  }
  // A node of the same rack is the most likely to be behind the same firewall.
  std::ranges::stable_partition(peers, [&](const NodeEntry* peer) {
    return !cluster.domains().AreSeparate(peer->id(), node.id());
  });
  peers.resize(std::min(peers.size(), kMaxPeerCount));
  bool is_reachable = false;
  TaskScope probes;
  for (const NodeEntry* peer : peers) {
    probes.Spawn(ProbeThroughPeer(network, peer->peer, node, is_reachable));
  }
  co_await probes.Join();
  co_return is_reachable;
}

}  // namespace spindown

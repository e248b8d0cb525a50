#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/network.h"

namespace spindown {

// Forwards to another Network, and keeps one call to each peer as a sample. It sends nothing
// itself.
class SamplingNetwork final : public Network {
 public:
  explicit SamplingNetwork(Network& network) : network_(network) {}

  const std::string& GetLocalAddress() const override { return network_.GetLocalAddress(); }
  PeerId ResolvePeer(std::string_view address) override;
  void SetHandler(RequestHandler* handler) override { network_.SetHandler(handler); }
  // Requires a `peer` from this object's ResolvePeer.
  Future<Result<MessagePtr>> Call(PeerId peer, MethodId method, MessagePtr request,
                                  MessageDecoder response_decoder, CallTimeout timeout) override;
  PeerStatus GetPeerStatus(PeerId peer) const override { return network_.GetPeerStatus(peer); }

  // Returns the peers whose sample has failed, or was already pending at the previous call.
  std::vector<std::string> TakeSuspectedAddresses();
  bool has_samples() const { return !samples_.empty(); }
  WaitQueue& sample_added() { return sample_added_; }

 private:
  struct Sample {
    size_t peer_index = 0;
    Future<Result<MessagePtr>> response;
    bool is_overdue = false;
  };

  Network& network_;
  // These three are indexed by PeerId.
  std::vector<std::string> addresses_;
  std::vector<bool> is_sampled_;
  // The last call since the sample. The link can have broken between the two.
  std::vector<std::optional<Future<Result<MessagePtr>>>> next_samples_;
  std::vector<Sample> samples_;
  WaitQueue sample_added_;
};

}  // namespace spindown

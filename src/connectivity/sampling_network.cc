#include "connectivity/sampling_network.h"

namespace spindown {

PeerId SamplingNetwork::ResolvePeer(std::string_view address) {
  const PeerId peer = network_.ResolvePeer(address);
  const size_t index = std::to_underlying(peer);
  if (index >= addresses_.size()) {
    addresses_.resize(index + 1);
    is_sampled_.resize(index + 1);
  }
  if (addresses_[index].empty()) addresses_[index] = address;
  return peer;
}

Future<Result<MessagePtr>> SamplingNetwork::Call(PeerId peer, MethodId method, MessagePtr request,
                                                 MessageDecoder response_decoder,
                                                 CallTimeout timeout) {
  auto response = network_.Call(peer, method, std::move(request), response_decoder, timeout);
  if (const size_t index = std::to_underlying(peer); !is_sampled_.at(index)) {
    is_sampled_[index] = true;
    samples_.push_back({index, response});
    sample_added_.NotifyAll();
  }
  return response;
}

std::vector<std::string> SamplingNetwork::TakeSuspectedAddresses() {
  std::vector<std::string> addresses;
  std::erase_if(samples_, [&](const Sample& sample) {
    if (!sample.response.is_ready() && !sample.is_overdue) return false;
    if (!sample.response.is_ready() || IsTransportError(sample.response.PeekValue())) {
      addresses.push_back(addresses_[sample.peer_index]);
    }
    is_sampled_[sample.peer_index] = false;
    return true;
  });
  for (Sample& sample : samples_) sample.is_overdue = true;
  return addresses;
}

}  // namespace spindown

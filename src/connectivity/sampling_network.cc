#include "connectivity/sampling_network.h"

namespace spindown {

PeerId SamplingNetwork::ResolvePeer(std::string_view address) {
  const PeerId peer = network_.ResolvePeer(address);
  const size_t index = std::to_underlying(peer);
  if (index >= addresses_.size()) {
    addresses_.resize(index + 1);
    is_sampled_.resize(index + 1);
    next_samples_.resize(index + 1);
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
  } else {
    next_samples_[index] = response;
  }
  return response;
}

std::vector<std::string> SamplingNetwork::TakeSuspectedAddresses() {
  std::vector<std::string> addresses;
  const auto is_answered = [](const Future<Result<MessagePtr>>& response) {
    return response.is_ready() && !IsTransportError(response.PeekValue());
  };
  for (Sample& sample : samples_) {
    auto& next = next_samples_[sample.peer_index];
    if (next && !next->is_ready() && is_answered(sample.response)) {
      sample = {sample.peer_index, *std::exchange(next, std::nullopt)};
    }
  }
  std::erase_if(samples_, [&](const Sample& sample) {
    if (!sample.response.is_ready() && !sample.is_overdue) return false;
    if (!is_answered(sample.response)) addresses.push_back(addresses_[sample.peer_index]);
    next_samples_[sample.peer_index].reset();
    is_sampled_[sample.peer_index] = false;
    return true;
  });
  for (Sample& sample : samples_) sample.is_overdue = true;
  return addresses;
}

}  // namespace spindown

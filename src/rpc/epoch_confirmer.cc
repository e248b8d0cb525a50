#include "rpc/epoch_confirmer.h"

#include <algorithm>

namespace spindown {
namespace {

// With this many rounds in flight, a pair's next one waits until one ends or until the last is
// kMaxBatchingTime old. At a low rate, no round waits.
constexpr uint32_t kMaxUnbatchedRoundCount = 2;
constexpr Duration kMaxBatchingTime = 2ms;

}  // namespace

Future<Result<>> EpochConfirmer::ConfirmEpoch(const Pair& pair, VolumeEpoch volume,
                                              Duration timeout) {
  const auto entry = pairs_.try_emplace(pair).first;
  if (entry->second.unsent_round == nullptr) rounds_.Spawn(RunRound(entry));
  Round& round = *entry->second.unsent_round;
  round.timeout = std::max(round.timeout, timeout);
  const auto* const position = std::ranges::lower_bound(round.volumes, volume);
  const auto index = position - round.volumes.begin();
  if (position == round.volumes.end() || *position != volume) {
    round.volumes.insert(position, volume);
    round.results.emplace(round.results.begin() + index);
  }
  return round.results[index].GetFuture();
}

Task<> EpochConfirmer::RunRound(PairStates::iterator entry) {
  auto& [pair, state] = *entry;
  Round round;
  state.unsent_round = &round;
  co_await Yield();
  while (state.sent_round_count >= kMaxUnbatchedRoundCount &&
         runtime_.clock.GetTime() < state.last_send_time + kMaxBatchingTime) {
    co_await runtime_.clock.WaitUntil(state.round_ended, state.last_send_time + kMaxBatchingTime);
  }
  state.unsent_round = nullptr;
  ++state.sent_round_count;
  state.last_send_time = runtime_.clock.GetTime();
  if (round.volumes.size() > 1) runtime_.probes.RecordHit("barrier.round_shared");

  const auto send_request = [&](const Member& member) {
    return CallPeer(runtime_.network, member.peer,
                    ConfirmEpochsRequest{member.node, member.boot_id, round.volumes},
                    round.timeout);
  };
  const std::array calls = {send_request(pair[0]), send_request(pair[1])};
  Result<> outcome;
  for (const PendingCall<ConfirmEpochsResponse>& call : calls) {
    const Result<ConfirmEpochsResponse> response = co_await call;
    if (!response) {
      outcome = ForwardError(response);
      break;
    }
    for (const uint32_t index : response->fenced_indexes) {
      if (index >= round.volumes.size()) continue;
      round.results[index].SetValue(MakeError(ErrorCode::kFenced, "epoch={} of volume {} is fenced",
                                              round.volumes[index].epoch,
                                              round.volumes[index].volume));
    }
  }
  for (const Promise<Result<>>& result : round.results) result.SetValue(outcome);
  state.round_ended.NotifyAll();
  if (--state.sent_round_count == 0 && state.unsent_round == nullptr) pairs_.erase(entry);
}

}  // namespace spindown

#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <map>
#include <string_view>

#include "rpc/rpc.h"
#include "rpc/storage_messages.h"
#include "runtime/runtime.h"

namespace spindown {

// Runs the rounds of the read barriers of one process. One round asks both nodes of a log pair for
// all volumes that wait for that pair.
//
// Invariant: a result comes from requests that were sent after the call of ConfirmEpoch.
class EpochConfirmer {
 public:
  struct Member {
    PeerId peer{};
    NodeId node = 0;
    BootId boot_id = 0;
    auto operator<=>(const Member&) const = default;
  };
  using Pair = std::array<Member, 2>;

  explicit EpochConfirmer(Runtime& runtime) : runtime_(runtime) {}

  PeerId ResolvePeer(std::string_view address) { return runtime_.network.ResolvePeer(address); }
  // Succeeds if both members, in their given boots, know no higher epoch of the volume. Fails with
  // kFenced if one does, and otherwise like Network::Call. A round has the longest `timeout` of its
  // callers. Callers can share the future, so they must use PeekValue instead of awaiting it.
  Future<Result<>> ConfirmEpoch(const Pair& pair, VolumeEpoch volume, Duration timeout);

 private:
  struct Round {
    decltype(ConfirmEpochsRequest::volumes) volumes;    // Sorted.
    absl::InlinedVector<Promise<Result<>>, 1> results;  // One for each of `volumes`.
    Duration timeout{};
  };
  struct PairState {
    Round* unsent_round = nullptr;
    uint32_t sent_round_count = 0;
    TimePoint last_send_time;
    WaitQueue round_ended;
  };
  using PairStates = std::map<Pair, PairState>;

  Task<> RunRound(PairStates::iterator entry);

  Runtime& runtime_;
  PairStates pairs_;  // Only those with a round.
  TaskScope rounds_;
};

}  // namespace spindown

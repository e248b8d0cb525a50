#include "connectivity/read_relay.h"

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

// After a failed relayed read or lookup, all reads are direct for this time.
constexpr Duration kLookupDelay = 20s;

}  // namespace

Task<Result<RelayReadResponse>> ReadRelay::HandleRequest(RelayReadRequest request) {
  if (request.keys.size() > Transaction::kMaxOperationCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has {} keys, above the limit {}",
                        request.keys.size(), Transaction::kMaxOperationCount);
  }
  if (clock_.GetTime() < next_round_time_ || !timer_.empty()) {
    if (timer_.empty()) timer_.Spawn(StartNextRound());
    co_await round_started_.Wait();
  } else {
    next_round_time_ = clock_.GetTime() + kRoundInterval;
  }
  Result<std::vector<KeyValue>> entries = co_await guard_.GetBatch(std::move(request.keys));
  if (!entries) co_return ForwardError(entries);
  co_return RelayReadResponse{*std::move(entries), guard_.markers()};
}

Task<> ReadRelay::StartNextRound() {
  co_await Yield();  // The caller waits first.
  co_await clock_.SleepUntil(next_round_time_);
  next_round_time_ = clock_.GetTime() + kRoundInterval;
  round_started_.NotifyAll();
}

Task<Result<KeyValue>> RelayedStore::Get(std::string key) {
  if (auto entries = co_await TryRelayedRead({key})) co_return std::move(entries->front());
  co_return co_await store_.Get(std::move(key));
}

Task<Result<std::vector<KeyValue>>> RelayedStore::GetBatch(std::vector<std::string> keys) {
  if (auto entries = co_await TryRelayedRead(keys)) co_return *std::move(entries);
  co_return co_await store_.GetBatch(std::move(keys));
}

Task<std::optional<std::vector<KeyValue>>> RelayedStore::TryRelayedRead(
    std::vector<std::string> keys) {
  if (!relay_) {
    if (lookup_.empty() && runtime_.clock.GetTime() >= next_lookup_time_) {
      lookup_.Spawn(FindLeader());
    }
    co_return std::nullopt;
  }
  const size_t key_count = keys.size();
  const auto known_markers = guard_ != nullptr ? guard_->markers() : std::vector<KeyValue>();
  RelayReadRequest request{std::move(keys)};
  Result<RelayReadResponse> response =
      co_await CallPeer(runtime_.network, *relay_, std::move(request), kRelayTimeout);
  if (response && response->entries.size() == key_count &&
      (guard_ == nullptr || guard_->AcceptRelayedMarkers(known_markers, response->markers))) {
    co_return std::move(response->entries);
  }
  relay_.reset();
  next_lookup_time_ = runtime_.clock.GetTime() + kLookupDelay;
  co_return std::nullopt;
}

Task<> RelayedStore::FindLeader() {
  next_lookup_time_ = runtime_.clock.GetTime() + kLookupDelay;
  const auto leader = co_await GetRecord<LeaderRecord>(store_, std::string());
  if (leader) relay_ = runtime_.network.ResolvePeer(leader->record.address);
}

}  // namespace spindown

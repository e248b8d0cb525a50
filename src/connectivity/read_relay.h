#pragma once

// Periodic reads of the metadata store go through a controller, which merges those of all processes
// into a few requests. See "Relayed reads" in docs/design/protocol.md.

#include <optional>
#include <string>
#include <vector>

#include "metadata/history_guard.h"
#include "rpc/method.h"
#include "runtime/runtime.h"

namespace spindown {

struct RelayReadResponse {
  std::vector<KeyValue> entries;  // One for each requested key, in order.
  std::vector<KeyValue> markers;  // Of the controller's HistoryGuard, after the read.
};

// To any controller. Its read starts after the arrival of this request, so it needs no term.
struct RelayReadRequest {
  static constexpr Method kMethod = Method::kRelayRead;
  using Response = RelayReadResponse;

  std::vector<std::string> keys;  // At most Transaction::kMaxOperationCount.
};

// The controller's side. It caches nothing.
class ReadRelay {
 public:
  static constexpr Duration kRoundInterval = 250ms;

  // The arguments must outlive this object. `guard` must read through a BatchingStore, which merges
  // the reads of a round.
  ReadRelay(Clock& clock, HistoryGuard& guard) : clock_(clock), guard_(guard) {}

  Task<Result<RelayReadResponse>> HandleRequest(RelayReadRequest request);

 private:
  Task<> StartNextRound();

  Clock& clock_;
  HistoryGuard& guard_;
  TimePoint next_round_time_ = TimePoint::min();
  WaitQueue round_started_;
  TaskScope timer_;
};

// A store for polling. Get and GetBatch ask the last known leader, and `store` if that fails. They
// can take ReadRelay::kRoundInterval or kRelayTimeout longer than a direct read, and their results
// are not ordered with those of `store`. All other operations go to `store`.
class RelayedStore final : public MetadataStore {
 public:
  static constexpr Duration kRelayTimeout = 1500ms;

  // The arguments must outlive this object. If `guard` is set, `store` must read through it, and
  // only values of its history are relayed.
  RelayedStore(Runtime& runtime, MetadataStore& store, HistoryGuard* guard = nullptr)
      : runtime_(runtime), store_(store), guard_(guard) {}

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<KeyValue>> GetConfirmed(std::string key) override {
    return store_.GetConfirmed(std::move(key));
  }
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(std::move(transaction));
  }

  // Like GetBatch, but returns nothing instead of reading `store`.
  Task<std::optional<std::vector<KeyValue>>> TryRelayedRead(std::vector<std::string> keys);

 private:
  Task<> FindLeader();

  Runtime& runtime_;
  MetadataStore& store_;
  HistoryGuard* guard_;
  std::optional<PeerId> relay_;
  TimePoint next_lookup_time_ = TimePoint::min();
  TaskScope lookup_;
};

}  // namespace spindown

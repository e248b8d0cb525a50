#pragma once

#include <memory>

#include "connectivity/read_relay.h"
#include "controller/election/election.h"
#include "controller/leader.h"
#include "metadata/batching_store.h"
#include "metadata/history_guard.h"
#include "rpc/rpc.h"

namespace spindown {

// One controller process. From construction it serves RPCs on `runtime.network` and takes part in
// the election. It can be destroyed at any time.
class Controller {
 public:
  explicit Controller(ControllerOptions options);

  // Null on a standby, and until a new leader has its first plan. Valid until the caller's next
  // suspension.
  Leader* leader() { return is_leader_ready_ ? leader_.get() : nullptr; }
  // The API of the last known leader, which can be this controller. Empty if there is none.
  const std::string& leader_api_url() const { return election_.leader().record.api_url; }
  const std::string& leader_address() const { return election_.leader().record.address; }
  // Not empty if the metadata store was rolled back, so that no controller leads.
  const std::string& refusal() const { return election_.refusal(); }
  const std::string& api_url() const { return options_.api_url; }
  RpcServer& server() { return server_; }
  // The transaction that renews this controller's term. Nothing on a standby.
  std::optional<Transaction> BuildRenewal() const;

 private:
  template <typename Request>
  void RegisterHeartbeatHandler();
  Task<> RunHistories();
  Task<> RunTerms();
  // Both notify `term_ended` when they learn of a later term.
  Task<> HoldTerm(MetadataMirror& mirror, WaitQueue& term_ended);
  Task<> WatchForSuccessor(WaitQueue& term_ended);
  Task<> StartLeader(MetadataMirror& mirror, WaitQueue& term_ended);

  BatchingStore batches_;
  HistoryGuard history_guard_;
  ControllerOptions options_;  // Its metadata store is `history_guard_`.
  WallTime start_time_;
  Election election_;
  RpcServer server_;
  ReadRelay relay_{options_.runtime.clock, history_guard_};
  TaskScope relayed_reads_;
  std::unique_ptr<Leader> leader_;
  bool is_leader_ready_ = false;
  TaskScope tasks_;
};

}  // namespace spindown

#include "controller/membership/term_verifier.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "rpc/rpc.h"
#include "rpc/term_messages.h"

namespace spindown {
namespace {

constexpr Duration kStoreTimeout = 5s;  // Outlasts an election within etcd.
constexpr Duration kSuccessorQueryTimeout = 1s;
constexpr Duration kPausePollInterval = 250ms;
// Never written. Its deletion sends the comparisons of a transaction through etcd's log.
constexpr const char* kBarrierKey = "term-barrier";

Task<> DiscardResult(Task<Result<>> check) { std::ignore = co_await check; }

}  // namespace

Task<Result<>> TermVerifier::VerifyTerm() {
  const Result<bool> has_answer = co_await QueryTerm(kStoreTimeout, /*should_ask_nodes=*/false);
  if (!has_answer) co_return ForwardError(has_answer);
  if (*has_answer) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "the controller cannot reach the metadata store");
}

Task<Result<>> TermVerifier::CheckForSuccessor() {
  const Result<bool> has_answer =
      co_await QueryTerm(kSuccessorQueryTimeout, /*should_ask_nodes=*/true);
  if (!has_answer) co_return ForwardError(has_answer);
  co_return {};
}

Task<Result<>> TermVerifier::VerifyTermForEmergency() {
  Result<> checked = co_await CheckForSuccessor();
  if (!checked || !HasUnverifiedPause()) co_return checked;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the controller has reached neither the metadata store nor a node since it "
                      "was paused");
}

Task<> TermVerifier::WaitForSuccessor() {
  TaskScope check;
  while (!has_successor_) {
    resume_time_ = GetResumeTime();
    poll_time_ = environment_.GetTime();
    if (check.empty() && MayHaveSuccessor()) check.Spawn(DiscardResult(CheckForSuccessor()));
    co_await environment_.clock().SleepFor(kPausePollInterval);
  }
}

bool TermVerifier::MayHaveSuccessor() const {
  return has_successor_ || !store_.IsTermConfirmed() || HasUnverifiedPause();
}

// A standby takes over after half of the election timeout.
TimePoint TermVerifier::GetResumeTime() const {
  const TimePoint now = environment_.GetTime();
  const Duration min_pause =
      std::max(environment_.config().controller.election_timeout / 2, 2 * kPausePollInterval);
  return now - poll_time_ >= min_pause ? now : resume_time_;
}

Task<Result<bool>> TermVerifier::QueryTerm(Duration timeout, bool should_ask_nodes) {
  while (!has_successor_) {
    const TimePoint start_time = environment_.GetTime();
    TermQuery query;
    TaskScope calls;
    calls.Spawn(QueryStore(query));
    for (const auto& [id, node] : cluster_.nodes()) {
      if (should_ask_nodes && !node.record().is_removed) calls.Spawn(QueryNode(node.peer, query));
    }
    co_await environment_.clock().WaitFor(query.completed, timeout);
    // An answer from before a pause is outdated.
    if (has_successor_ || GetResumeTime() > start_time) continue;
    if (query.has_answer) verification_time_ = std::max(verification_time_, start_time);
    co_return query.has_answer;
  }
  co_return MakeError(ErrorCode::kNotLeader, "the controller is no longer the leader");
}

Task<> TermVerifier::QueryStore(TermQuery& query) {
  const Result<Revision> committed = co_await store_.Commit({.deletes = {kBarrierKey}});
  query.has_answer |= committed.has_value();
  has_successor_ |= HasError(committed, ErrorCode::kConflict);
  if (committed || has_successor_) query.completed.NotifyAll();
}

// A node with this term may be cut off together with this leader, so the query continues.
Task<> TermVerifier::QueryNode(PeerId peer, TermQuery& query) {
  const Result<GetLeaderTermResponse> response = co_await CallPeer(
      environment_.network(), peer, GetLeaderTermRequest{}, kSuccessorQueryTimeout);
  if (!response) co_return;
  query.has_answer |= response->term == store_.term();
  has_successor_ |= response->term > store_.term();
  if (has_successor_) query.completed.NotifyAll();
}

}  // namespace spindown

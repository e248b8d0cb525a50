#pragma once

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"

namespace spindown {

// Determines whether a later term has begun. LeaderStore::IsTermConfirmed cannot: it is a lease,
// and a standby replaces a paused leader before that lease expires.
//
// Each check fails with kNotLeader if there is a later term.
class TermVerifier {
 public:
  TermVerifier(const LeaderEnvironment& environment, LeaderStore& store,
               const ClusterState& cluster)
      : environment_(environment), store_(store), cluster_(cluster) {}

  // Commits a transaction that compares the term. Fails with kUnavailable after a few seconds.
  Task<Result<>> VerifyTerm();
  // Asks the store and the nodes for at most a second, and succeeds if none of them answers.
  Task<Result<>> CheckForSuccessor();
  // Like CheckForSuccessor, but fails with kUnavailable if none of them has answered since the last
  // pause of this process.
  Task<Result<>> VerifyTermForEmergency();
  // Completes when a later term is known. It must run throughout the term, to detect pauses.
  Task<> WaitForSuccessor();
  // True while the store is unreachable, and from a pause of this process until the next answer.
  bool MayHaveSuccessor() const;

 private:
  struct TermQuery {
    bool has_answer = false;
    WaitQueue completed;
  };

  // The end of the last pause of this process.
  TimePoint GetResumeTime() const;
  bool HasUnverifiedPause() const { return GetResumeTime() > verification_time_; }
  // Returns false if no recent answer has arrived within `timeout`.
  Task<Result<bool>> QueryTerm(Duration timeout, bool should_ask_nodes);
  Task<> QueryStore(TermQuery& query);
  Task<> QueryNode(PeerId peer, TermQuery& query);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  const ClusterState& cluster_;
  bool has_successor_ = false;
  TimePoint poll_time_ = environment_.GetTime();
  TimePoint resume_time_ = TimePoint::min();
  TimePoint verification_time_ = TimePoint::min();  // The start of the last answered query.
};

}  // namespace spindown

#pragma once

#include <string>

#include "metadata/leader_record.h"
#include "metadata/records.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"

namespace spindown {

// Elects a controller by compare-and-swap. The leader rewrites a renewal key, and a standby that
// sees it unchanged for `timeout` replaces the LeaderRecord. Half of that time suffices if the
// leader answers no probe either, and then an outage of the store does not restart it. A deposed
// leader can run on for a while, but none of its transactions commits.
//
// A short term doubles both times for the start of the next one. Otherwise overloaded controllers,
// which stall most while they load the metadata, would depose each other indefinitely.
class Election {
 public:
  Election(Runtime& runtime, MetadataStore& metadata, Duration timeout, std::string api_url);

  // Completes when this process has won a new term.
  Task<> Campaign();
  // Renews the term until another controller takes over. An outage of the store does not end it.
  Task<> HoldTerm();
  // Requires that this process holds a term.
  Transaction BuildRenewal() const;
  // Call it after the cancellation of either task.
  void ResetLeader() { leader_ = {}; }

  // The latest known leader. Its term is 0 if there is none.
  const Stored<LeaderRecord>& leader() const { return leader_; }
  // The last response of a leader, or a later copy from another standby. Each probe carries it.
  // The store can have a later version of the emergency.
  const ProbeLeaderResponse& inherited_emergency() const { return inherited_emergency_; }
  // Replaces inherited_emergency() if `copy` has a later version.
  void MergeEmergency(const ProbeLeaderResponse& copy);
  // False while the store is unreachable, and after a pause of this process.
  bool IsRecentlyRenewed() const;
  // For how long IsRecentlyRenewed has been true without interruption.
  Duration GetRenewedDuration() const;
  // A renewal of this term that follows every commit, except those of about the last second.
  const TermPosition& position() const { return position_; }
  // Why no controller may lead: the store has a RollbackRecord. Otherwise empty.
  const std::string& refusal() const { return refusal_; }

 private:
  Duration GetTakeoverTimeout() const;
  Duration GetSilenceTimeout() const { return GetTakeoverTimeout() / 2; }
  Duration GetRenewalInterval() const { return timeout_ / 4; }
  Duration GetPollInterval() const { return timeout_ / 8; }
  void RecordRenewal(TimePoint previous_read_time);
  Task<> RenewTerm(WaitQueue& term_ended);
  Task<> ProbeLeader();
  Task<bool> ReadLeader();
  Task<> ReadRefusal();
  void SetLeader(Stored<LeaderRecord> leader);
  Task<bool> ClaimTerm(Revision renewal_revision);

  Runtime& runtime_;
  MetadataStore& metadata_;
  Duration timeout_;
  std::string api_url_;
  Stored<LeaderRecord> leader_;
  TermPosition position_;
  TimePoint position_time_;
  Revision renewal_count_ = 0;  // Since `position_`.
  std::string refusal_;
  TimePoint renewed_since_;
  ProbeLeaderResponse inherited_emergency_;
  TimePoint renewal_time_;
  TimePoint leader_activity_time_;  // Of the last observed election, renewal or answer.
  int backoff_factor_ = 1;
  TimePoint backoff_end_time_;
};

}  // namespace spindown

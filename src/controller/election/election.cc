#include "controller/election/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "metadata/feature_level.h"
#include "metadata/history_records.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

// Each new position costs every node one sync of its journal.
constexpr Duration kMinPositionSpacing = 1s;
// A term is short if it ends within this many takeover timeouts.
constexpr int kShortTermTimeoutCount = 5;
constexpr int kMaxBackoffFactor = 8;

}  // namespace

Election::Election(Runtime& runtime, MetadataStore& metadata, Duration timeout, std::string api_url)
    : runtime_(runtime), metadata_(metadata), timeout_(timeout), api_url_(std::move(api_url)) {}

Task<> Election::Campaign() {
  Clock& clock = runtime_.clock;
  std::optional<Revision> observed_revision;
  std::optional<TimePoint> expiry_time;
  TimePoint previous_read_time = clock.GetTime();
  inherited_emergency_ = {};
  TaskScope probes;
  probes.Spawn(ProbeLeader());
  for (;; co_await clock.SleepFor(GetPollInterval())) {
    const TimePoint read_time = clock.GetTime();
    const Result<KeyValue> renewal = co_await metadata_.Get(kRenewalKey);
    if (!renewal || !co_await ReadLeader()) {
      expiry_time.reset();  // The leader cannot renew during an outage either.
      continue;
    }
    const bool is_renewed =
        std::exchange(observed_revision, renewal->revision) != renewal->revision;
    if (is_renewed) RecordRenewal(previous_read_time);
    previous_read_time = read_time;
    if (is_renewed || !expiry_time) expiry_time = clock.GetTime() + GetTakeoverTimeout();
    const bool is_silent = clock.GetTime() - leader_activity_time_ >= GetSilenceTimeout();
    // A record with the local address belongs to a process that no longer listens on it.
    const bool is_vacant = leader_.revision == 0 || read_time >= expiry_time || is_silent ||
                           leader_.record.address == runtime_.network.GetLocalAddress();
    if (is_vacant && co_await ClaimTerm(renewal->revision)) co_return;
  }
}

// The renewal can be as old as the previous read, which can precede an election within the store.
// After a longer gap this process was probably cut off itself, so the renewal counts as new.
void Election::RecordRenewal(TimePoint previous_read_time) {
  const TimePoint now = runtime_.clock.GetTime();
  const TimePoint renewal_time = now - previous_read_time < timeout_ ? previous_read_time : now;
  leader_activity_time_ = std::max(leader_activity_time_, renewal_time);
}

Task<> Election::ProbeLeader() {
  for (;; co_await runtime_.clock.SleepFor(GetPollInterval())) {
    if (leader_.revision == 0) continue;
    const PeerId peer = runtime_.network.ResolvePeer(leader_.record.address);
    const Revision probed_revision = leader_.revision;
    ProbeLeaderRequest request{kSupportedFeatureLevel, api_url_, inherited_emergency_};
    auto response =
        co_await CallPeer(runtime_.network, peer, std::move(request), GetSilenceTimeout());
    if (!response) continue;
    leader_activity_time_ = runtime_.clock.GetTime();
    if (probed_revision == leader_.revision) {
      inherited_emergency_ = *std::move(response);
    }
  }
}

void Election::MergeEmergency(const ProbeLeaderResponse& copy) {
  if (copy.emergency_version > inherited_emergency_.emergency_version) inherited_emergency_ = copy;
}

// Renewals overlap, so that one that times out does not leave the term unconfirmed.
Task<> Election::HoldTerm() {
  WaitQueue term_ended;
  TaskScope renewals;
  while (!co_await runtime_.clock.WaitFor(term_ended, GetRenewalInterval())) {
    renewals.Spawn(RenewTerm(term_ended));
  }
  runtime_.probes.RecordHit("controller.deposed");
  spdlog::warn("another controller has ended term {}", leader_.record.term);
  leader_ = {};
}

Transaction Election::BuildRenewal() const {
  return {.comparisons = {{MakeKey<LeaderRecord>(""), leader_.revision},
                          {MakeKey<RollbackRecord>(""), 0}},
          .puts = {{kRenewalKey, ""}}};
}

Task<> Election::RenewTerm(WaitQueue& term_ended) {
  const TimePoint start_time = runtime_.clock.GetTime();
  const Result<Revision> renewed = co_await metadata_.Commit(BuildRenewal());
  if (HasError(renewed, ErrorCode::kConflict)) term_ended.NotifyAll();
  if (!renewed) co_return;
  if (!IsRecentlyRenewed()) renewed_since_ = runtime_.clock.GetTime();
  renewal_time_ = std::max(renewal_time_, start_time);
  if (*renewed < position_.renewal_revision) co_return;
  ++renewal_count_;
  const bool has_other_commits = *renewed > position_.renewal_revision + renewal_count_;
  if (has_other_commits && start_time >= position_time_ + kMinPositionSpacing) {
    position_.renewal_revision = *renewed;
    position_time_ = start_time;
    renewal_count_ = 0;
  }
}

bool Election::IsRecentlyRenewed() const {
  return runtime_.clock.GetTime() - renewal_time_ < timeout_;
}

Duration Election::GetRenewedDuration() const {
  return IsRecentlyRenewed() ? runtime_.clock.GetTime() - renewed_since_ : Duration();
}

Task<bool> Election::ReadLeader() {
  auto leader = co_await GetRecord<LeaderRecord>(metadata_, std::string());
  if (!leader && leader.error().code != ErrorCode::kNotFound) co_return false;
  SetLeader(std::move(leader).value_or(Stored<LeaderRecord>{}));
  co_return true;
}

Task<> Election::ReadRefusal() {
  const auto rollback = co_await GetRecordOrDefault<RollbackRecord>(metadata_, std::string());
  if (!rollback) co_return;
  const std::string refusal = rollback->revision == 0 ? "" : rollback->record.FormatRefusal();
  if (std::exchange(refusal_, refusal).empty() && !refusal.empty()) spdlog::error("{}", refusal);
}

void Election::SetLeader(Stored<LeaderRecord> leader) {
  if (leader.revision == leader_.revision) return;
  leader_ = std::move(leader);
  const TimePoint now = runtime_.clock.GetTime();
  leader_activity_time_ = now;
  backoff_factor_ = now < backoff_end_time_ ? std::min(2 * backoff_factor_, kMaxBackoffFactor) : 1;
  backoff_end_time_ = now + (kShortTermTimeoutCount * backoff_factor_ * timeout_);
}

Duration Election::GetTakeoverTimeout() const {
  return runtime_.clock.GetTime() < backoff_end_time_ ? backoff_factor_ * timeout_ : timeout_;
}

Task<bool> Election::ClaimTerm(Revision renewal_revision) {
  LeaderRecord record{.term = leader_.record.term + 1,
                      .address = runtime_.network.GetLocalAddress(),
                      .api_url = api_url_,
                      .term_id = runtime_.random(),
                      .past_terms = leader_.record.past_terms};
  record.past_terms.push_back({leader_.record.term, leader_.record.term_id, renewal_revision});
  if (record.past_terms.size() > LeaderRecord::kMaxPastTermCount) {
    record.past_terms.erase(record.past_terms.begin());
  }
  const std::string key = MakeKey<LeaderRecord>("");
  renewal_time_ = renewed_since_ = runtime_.clock.GetTime();
  const Result<Revision> revision =
      co_await metadata_.Commit({.comparisons = {{key, leader_.revision},
                                                 {kRenewalKey, renewal_revision},
                                                 {MakeKey<RollbackRecord>(""), 0}},
                                 .puts = {{key, EncodeRecord(record)}, {kRenewalKey, ""}}});
  if (HasError(revision, ErrorCode::kConflict)) co_await ReadRefusal();
  if (!revision) co_return false;
  position_ = {record.term, record.term_id, *revision};
  renewal_count_ = 0;
  refusal_.clear();
  SetLeader({record, *revision});
  co_return true;
}

}  // namespace spindown

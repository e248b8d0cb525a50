#include "controller/election.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

namespace spindown {
namespace {

constexpr const char* kRenewalKey = "renewal";

}  // namespace

Election::Election(Runtime& runtime, MetadataStore& metadata, Duration timeout, std::string api_url)
    : runtime_(runtime), metadata_(metadata), timeout_(timeout), api_url_(std::move(api_url)) {}

Task<> Election::Campaign() {
  std::optional<Revision> observed_revision;
  TimePoint expiry_time;
  for (;; co_await runtime_.clock.SleepFor(GetPollInterval())) {
    const TimePoint read_time = runtime_.clock.GetTime();
    const Result<KeyValue> renewal = co_await metadata_.Get(kRenewalKey);
    if (!renewal || !co_await ReadLeader()) {
      observed_revision.reset();  // The leader cannot renew during an outage either.
      continue;
    }
    if (std::exchange(observed_revision, renewal->revision) != renewal->revision) {
      expiry_time = runtime_.clock.GetTime() + timeout_;
    }
    // A record with the local address belongs to a process that no longer listens on it.
    const bool is_vacant = leader_.revision == 0 || read_time >= expiry_time ||
                           leader_.record.address == runtime_.network.GetLocalAddress();
    if (is_vacant && co_await ClaimTerm(renewal->revision)) co_return;
  }
}

Task<> Election::HoldTerm() {
  const Transaction renewal{.comparisons = {{MakeKey<LeaderRecord>(""), leader_.revision}},
                            .puts = {{kRenewalKey, ""}}};
  for (;;) {
    co_await runtime_.clock.SleepFor(GetPollInterval());
    const TimePoint start_time = runtime_.clock.GetTime();
    const Result<Revision> renewed = co_await metadata_.Commit(renewal);
    if (HasError(renewed, ErrorCode::kConflict)) break;
    if (renewed) renewal_time_ = start_time;
  }
  runtime_.probes.RecordHit("controller.deposed");
  spdlog::warn("another controller has ended term {}", leader_.record.term);
  leader_ = {};
}

bool Election::IsRecentlyRenewed() const {
  return runtime_.clock.GetTime() - renewal_time_ < timeout_;
}

Task<bool> Election::ReadLeader() {
  auto leader = co_await GetRecord<LeaderRecord>(metadata_, std::string());
  if (!leader && leader.error().code != ErrorCode::kNotFound) co_return false;
  leader_ = std::move(leader).value_or(Stored<LeaderRecord>{});
  co_return true;
}

Task<bool> Election::ClaimTerm(Revision renewal_revision) {
  const LeaderRecord record{.term = leader_.record.term + 1,
                            .address = runtime_.network.GetLocalAddress(),
                            .api_url = api_url_};
  const std::string key = MakeKey<LeaderRecord>("");
  renewal_time_ = runtime_.clock.GetTime();
  const Result<Revision> revision = co_await metadata_.Commit(
      {.comparisons = {{key, leader_.revision}, {kRenewalKey, renewal_revision}},
       .puts = {{key, EncodeRecord(record)}, {kRenewalKey, ""}}});
  if (!revision) co_return false;
  leader_ = {record, *revision};
  co_return true;
}

}  // namespace spindown

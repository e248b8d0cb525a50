#include "gateway/nbd/export_directory.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "gateway/metadata_lookup.h"
#include "gateway/nbd/protocol.h"
#include "metadata/export_name.h"
#include "metadata/records.h"
#include "metadata/revocation_key.h"
#include "metadata/schema.h"
#include "rpc/connection_messages.h"

namespace spindown::nbd {
namespace {

// With one failed metadata read and one call of the manager, a check takes less than 30 s.
constexpr Duration kGrantCheckInterval = 10s;
constexpr Duration kGrantRetryInterval = 1s;

std::unexpected<Error> MakeNoGrantError(VolumeId volume) {
  return MakeError(ErrorCode::kNotFound, "the client has no grant for volume {}", volume);
}

TimePoint GetNextMultiple(TimePoint time, Duration interval) {
  return time + interval - (time.time_since_epoch() % interval);
}

bool HasGrant(const VolumeRecord& volume, const ClientIdentity& client) {
  return !client || std::ranges::binary_search(volume.allowed_clients, *client);
}

std::vector<std::string> ListGrantedNames(const std::vector<Stored<VolumeRecord>>& volumes,
                                          const ClientIdentity& client) {
  std::vector<std::string> names;
  for (const auto& [record, revision] : volumes) {
    if (!HasGrant(record, client)) continue;
    names.push_back(ExportName{record.name, record.fence_token}.Format());
    for (const Snapshot& snapshot : record.snapshots) {
      names.push_back(SnapshotName{record.name, snapshot.name}.Format());
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

Task<Result<std::vector<std::string>>> ExportDirectory::ListExports(ClientIdentity client) {
  const auto names = pending_lists_.emplace_back(std::move(client)).names.GetFuture();
  if (lister_.empty()) lister_.Spawn(ServePendingLists());
  co_return co_await names;
}

// Reads every volume once for all requests that have arrived before that read.
Task<> ExportDirectory::ServePendingLists() {
  while (!pending_lists_.empty()) {
    const std::vector<PendingList> lists = std::exchange(pending_lists_, {});
    const auto volumes =
        co_await RetryLookup(clock_, [&] { return ListRecords<VolumeRecord>(metadata_); });
    for (const PendingList& list : lists) {
      if (volumes) {
        list.names.SetValue(ListGrantedNames(*volumes, list.client));
      } else {
        list.names.SetValue(ForwardError(volumes));
      }
      co_await clock_.SleepFor({});  // Serves other connections between two lists.
    }
    std::erase_if(pending_lists_, [](const auto& list) { return list.names.is_abandoned(); });
  }
}

Task<Result<std::vector<std::string>>> ExportDirectory::ListContexts(std::string name,
                                                                     ClientIdentity client) {
  std::vector contexts{std::string(kAllocationContext)};
  const ExportName parsed = ExportName::Parse(name);
  if (parsed.snapshot_name.empty()) co_return contexts;
  const auto id = co_await RetryLookup(
      clock_, [&] { return GetRecordOrDefault<VolumeNameRecord>(metadata_, parsed.volume_name); });
  if (!id) co_return ForwardError(id);
  const auto volume = co_await RetryLookup(
      clock_, [&] { return GetRecordOrDefault<VolumeRecord>(metadata_, id->record.id); });
  if (!volume) co_return ForwardError(volume);
  for (const Snapshot& snapshot : volume->record.snapshots) {
    if (snapshot.name == parsed.snapshot_name && HasGrant(volume->record, client)) {
      co_return contexts;
    }
    contexts.push_back(std::string(kDirtyBitmapPrefix) + snapshot.name);
  }
  co_return MakeError(ErrorCode::kNotFound, R"(snapshot "{}" does not exist or is not granted)",
                      name);
}

Task<Result<VolumeDescription>> ExportDirectory::DescribeExport(std::string name,
                                                                ClientIdentity client) {
  if (client) {
    const Result<VolumeId> granted = co_await FindGrantedVolume(name, *client);
    if (!granted) co_return ForwardError(granted);
  }
  co_return co_await volumes_.Describe(std::move(name));
}

// The grant is checked first, so that a client without one cannot appear as connected.
Task<Result<std::unique_ptr<VolumeConnection>>> ExportDirectory::OpenExport(
    std::string name, ClientIdentity client, std::string client_address) {
  ++opening_count_;
  const absl::Cleanup end_opening = [this] {
    burst_end_time_ = GetLastBurstTime();
    --opening_count_;
  };
  const ClientDescription description{std::move(client_address), client.value_or("")};
  if (!client) co_return co_await volumes_.OpenForClient(name, description);
  const Result<VolumeId> granted = co_await FindGrantedVolume(name, *client);
  if (!granted) co_return ForwardError(granted);
  auto connection = co_await volumes_.OpenForClient(name, description);
  if (!connection) co_return connection;
  if ((*connection)->volume_id() != *granted) {
    co_return MakeError(ErrorCode::kNotFound, R"(volume "{}" was deleted)", name);
  }
  // The opening can have waited for the manager since before a revocation.
  const Result<> confirmed =
      co_await RetryLookup(clock_, [&] { return CheckGrant(*granted, client); });
  if (!confirmed) co_return ForwardError(confirmed);
  co_return connection;
}

Task<Result<VolumeId>> ExportDirectory::FindGrantedVolume(std::string name, std::string client) {
  const std::string volume_name = ExportName::Parse(name).volume_name;
  auto stored = co_await RetryLookup(
      clock_, [&] { return GetRecord<VolumeNameRecord>(metadata_, volume_name); });
  if (stored) {
    const Result<> granted =
        co_await RetryLookup(clock_, [&] { return CheckGrant(stored->record.id, client); });
    if (granted) co_return stored->record.id;
    stored = ForwardError(granted);
  }
  if (!HasError(stored, ErrorCode::kNotFound)) co_return ForwardError(stored);
  co_return MakeError(ErrorCode::kNotFound,
                      R"(volume "{}" does not exist or is not granted to client "{}")", name,
                      client);
}

Task<Result<>> ExportDirectory::CheckGrant(VolumeId volume, ClientIdentity client) {
  const Result<bool> is_granted = co_await ReadStoredGrant(volume, std::move(client));
  if (!is_granted) co_return ForwardError(is_granted);
  co_return *is_granted ? Result<>() : MakeNoGrantError(volume);
}

Task<Result<bool>> ExportDirectory::ReadStoredGrant(VolumeId volume, ClientIdentity client) {
  const auto stored = co_await GetRecord<VolumeRecord>(metadata_, volume);
  if (!stored) co_return ForwardError(stored);
  if (VolumeGrants& newest = stored_grants_[volume]; stored->revision > newest.record_revision) {
    newest = {stored->revision, stored->record.allowed_clients};
  }
  co_return HasGrant(stored->record, client);
}

Task<Result<bool>> ExportDirectory::RecheckStoredGrant(VolumeId volume, std::string client,
                                                       std::optional<Revision>& checked_revision) {
  Result<KeyValue> revocation = co_await polled_metadata_.Get(MakeRevocationKey(volume));
  if (!revocation) co_return ForwardError(revocation);
  if (revocation->revision == checked_revision) co_return true;
  // A read of `metadata_` can be older than that result, but not than an earlier one of its own.
  revocation = co_await metadata_.Get(MakeRevocationKey(volume));
  if (!revocation) co_return ForwardError(revocation);
  const Result<bool> is_granted = co_await ReadStoredGrant(volume, std::move(client));
  if (is_granted.value_or(false)) checked_revision = revocation->revision;
  co_return is_granted;
}

Task<Result<bool>> ExportDirectory::ReadManagerGrant(VolumeId volume, std::string client) {
  const Result<VolumeGrants> grants = co_await volumes_.GetManagerGrants(volume);
  if (!grants) co_return ForwardError(grants);
  // An older record can predate the grant.
  const VolumeGrants& stored = stored_grants_[volume];
  const VolumeGrants& newest = grants->record_revision < stored.record_revision ? stored : *grants;
  co_return std::ranges::binary_search(newest.allowed_clients, client);
}

Task<Result<>> ExportDirectory::FailWhenRevoked(VolumeId volume, std::string client,
                                                GrantLease& lease) {
  std::optional<Revision> checked_revision;
  for (bool is_confirmed = true;;) {
    // All connections check at the same times, so that their reads share one request.
    co_await clock_.SleepUntil(GetNextMultiple(
        clock_.GetTime(), is_confirmed ? kGrantCheckInterval : kGrantRetryInterval));
    TimePoint check_time = clock_.GetTime();
    Result<bool> is_granted = co_await RecheckStoredGrant(volume, client, checked_revision);
    if (!is_granted && !HasError(is_granted, ErrorCode::kNotFound)) {
      check_time = clock_.GetTime();
      is_granted = co_await ReadManagerGrant(volume, client);
    }
    if (is_granted && !*is_granted) co_return MakeNoGrantError(volume);
    // The requests of a deleted volume must reach their error. After a close, the client would
    // reconnect and resend them.
    is_confirmed = is_granted || HasError(is_granted, ErrorCode::kNotFound);
    if (is_confirmed) lease.RenewFrom(check_time);
  }
}

}  // namespace spindown::nbd

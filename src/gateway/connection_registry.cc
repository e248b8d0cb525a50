#include "gateway/connection_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/checksum.h"
#include "base/text.h"
#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 2s;
// How long a connection waits for its own entry if another one of its gateway is stored.
constexpr Duration kOptionalUpdateTimeout = 1s;

// Only two different certificates prove that the clients differ.
bool MayHaveSameClient(const ClientConnection& first, const ClientConnection& second) {
  return first.client_name == second.client_name || first.client_name.empty() ||
         second.client_name.empty();
}

void AddSiblings(const ClientConnection& connection, uint64_t writer_number,
                 const std::vector<ClientConnection>& entries,
                 ConnectionRegistry::CommitView& view) {
  const auto add_sibling = [&](uint64_t number) {
    view.min_sibling_number = std::min(number, view.min_sibling_number.value_or(UINT64_MAX));
  };
  for (const ClientConnection& entry : entries) {
    // Its gateway can open unlisted connections, of any number that can still write.
    if (entry.client_name.empty() && entry.gateway_instance_id != connection.gateway_instance_id) {
      add_sibling(std::max<uint64_t>(writer_number, 1));
    }
    const bool is_sibling = entry.number != connection.number && entry.number >= writer_number &&
                            MayHaveSameClient(connection, entry);
    if (!is_sibling && !entry.min_omitted_number) continue;
    add_sibling(entry.min_omitted_number.value_or(entry.number));
    view.has_newer_sibling |= entry.number > connection.number;
  }
}

// `oldest_entry` is the listed one of `connections` with the lowest number.
void MarkOmittedConnections(const std::map<uint64_t, ClientConnection>& connections,
                            ClientConnection& oldest_entry) {
  const uint64_t min_number = connections.begin()->first;
  if (min_number < oldest_entry.number) oldest_entry.min_omitted_number = min_number;
}

}  // namespace

ConnectionRegistry::Registration::Registration(ConnectionRegistry& registry, VolumeId volume,
                                               ClientConnection connection, uint64_t writer_number)
    : registry_(registry), volume_(volume), number_(connection.number) {
  connection.gateway_name = registry.gateway_name_;
  connection.gateway_instance_id = registry.instance_id_;
  connection.listener_id = registry.listener_id_;
  connection.open_time = registry.runtime_.clock.GetWallTime();
  registry.volumes_[volume].by_number.emplace(number_, std::move(connection));
  registry.volumes_[volume].writer_numbers.emplace(number_, writer_number);
  registry.RecordChange(volume);
}

ConnectionRegistry::Registration::~Registration() {
  VolumeConnections& local = registry_.volumes_[volume_];
  local.by_number.erase(number_);
  local.writer_numbers.erase(number_);
  local.first_views.erase(number_);
  registry_.RecordChange(volume_);
}

void ConnectionRegistry::Registration::MarkInterrupted() {
  uint64_t& interrupted_number = registry_.volumes_.at(volume_).interrupted_number;
  interrupted_number = std::max(interrupted_number, number_);
}

Task<Result<>> ConnectionRegistry::Registration::WaitUntilStored() {
  VolumeConnections& local = registry_.volumes_.at(volume_);
  const uint64_t change_count = local.change_count;
  const ClientConnection& connection = local.by_number.at(number_);
  while (local.completed_change_count < change_count) {
    const bool has_timed_out =
        !co_await registry_.runtime_.clock.WaitFor(local.update_completed, kOptionalUpdateTimeout);
    if (has_timed_out && local.stored_token == connection.fence_token &&
        connection.client_name.empty() &&
        (connection.has_identity_token || local.was_opened_by_name)) {
      // The stored entry has prevented any revert since the last commit. The siblings are unknown.
      view_ = local.last_view;
      view_.min_sibling_number = 0;
      co_return Result<>();
    }
  }
  if (local.last_result) view_ = local.first_views.at(number_);
  co_return local.last_result;
}

ConnectionRegistry::ConnectionRegistry(Runtime& runtime, MetadataStore& metadata,
                                       RelayedStore& relayed_metadata, std::string gateway_name,
                                       std::string_view listener_name,
                                       RetentionSender send_retention)
    : runtime_(runtime),
      metadata_(metadata),
      relayed_metadata_(relayed_metadata),
      gateway_name_(std::move(gateway_name)),
      send_retention_(std::move(send_retention)),
      instance_id_(runtime.random()),
      listener_id_((uint64_t{1} << 32U) | ComputeCrc32c(listener_name)) {
  tasks_.Spawn(RemoveStaleEntries());
  tasks_.Spawn(DetectSharedName());
}

Task<> ConnectionRegistry::RemoveStaleEntries() {
  while (!co_await TryRemoveStaleEntries()) co_await runtime_.clock.SleepFor(kMaxRetryDelay);
}

Task<Result<>> ConnectionRegistry::TryRemoveStaleEntries() {
  const std::string prefix(ConnectionListRecord::kKeyPrefix);
  const Result<std::vector<KeyValue>> entries = co_await metadata_.List(prefix);
  if (!entries) co_return ForwardError(entries);
  std::set<VolumeId> volumes;
  std::set<uint64_t> instance_ids;
  for (const KeyValue& entry : *entries) {
    const auto stored = DecodeRecord<ConnectionListRecord>(entry);
    const Result<uint64_t> volume = ParseUnsigned(entry.key.substr(prefix.size()));
    if (!stored || !volume) continue;
    for (const ClientConnection& connection : stored->record.connections) {
      if (connection.gateway_name == gateway_name_ &&
          connection.gateway_instance_id != instance_id_) {
        volumes.insert(*volume);
        instance_ids.insert(connection.gateway_instance_id);
      }
    }
  }
  if (volumes.empty()) co_return {};

  GatewayRestartRecord restart{{instance_ids.begin(), instance_ids.end()}};
  const Result<Revision> committed = co_await metadata_.Commit(
      {.puts = {{MakeKey<GatewayRestartRecord>(gateway_name_), EncodeRecord(restart)}}});
  if (!committed) co_return ForwardError(committed);
  co_await runtime_.clock.SleepFor(GatewayRestartRecord::kRemovalDelay);
  runtime_.probes.RecordHit("gateway.stale_connection_removed");
  restart_ = std::move(restart);
  for (const VolumeId volume : volumes) RecordChange(volume);
  co_return {};
}

// This also restores the entries if they were removed while the metadata store was unreachable.
Task<> ConnectionRegistry::DetectSharedName() {
  for (TaskScope retention; !is_name_shared_;) {
    co_await runtime_.clock.SleepFor(GatewayRestartRecord::kPollInterval);
    if (retention.empty() && !co_await MayBeReplaced()) continue;
    if (retention.empty()) retention.Spawn(RetainConnections());
    const auto restart = co_await GetRecord<GatewayRestartRecord>(metadata_, gateway_name_);
    if (!IsTransportError(restart)) retention.CancelAll();
    is_name_shared_ = restart && restart->record.ReplacesInstance(instance_id_);
  }
  spdlog::error("another gateway has the name {}; give each a unique --name", gateway_name_);
  for (const auto& [volume, local] : volumes_) RecordChange(volume);
}

// A gateway that is replaced must then read the record directly: if it reaches only the controller,
// it cannot store its entries, and the managers must retain them.
Task<bool> ConnectionRegistry::MayBeReplaced() {
  const auto entries =
      co_await relayed_metadata_.TryRelayedRead({MakeKey<GatewayRestartRecord>(gateway_name_)});
  if (!entries) co_return true;
  const auto restart = DecodeRecord<GatewayRestartRecord>(entries->front());
  co_return restart && restart->record.ReplacesInstance(instance_id_);
}

// Runs until the metadata store answers.
Task<> ConnectionRegistry::RetainConnections() {
  co_await runtime_.clock.SleepFor(kOptionalUpdateTimeout);
  for (;; co_await runtime_.clock.SleepFor(GatewayRestartRecord::kPollInterval)) {
    for (const auto& [volume, local] : volumes_) {
      if (local.by_number.empty()) continue;
      ClientConnection entry = local.by_number.rbegin()->second;
      MarkOmittedConnections(local.by_number, entry);
      send_retention_(volume, entry);
    }
  }
}

void ConnectionRegistry::RecordChange(VolumeId volume) {
  VolumeConnections& local = volumes_[volume];
  if (local.change_count++ == local.completed_change_count) tasks_.Spawn(StoreChanges(volume));
}

Task<> ConnectionRegistry::StoreChanges(VolumeId volume) {
  co_await Yield();  // The caller can be a destructor.
  VolumeConnections& local = volumes_.at(volume);
  Duration retry_delay = kMinRetryDelay;
  while (local.completed_change_count < local.change_count) {
    const uint64_t change_count = local.change_count;
    Result<> result = co_await ReplaceEntries(volume, local);
    if (result || HasError(result, ErrorCode::kNotFound) ||
        HasError(result, ErrorCode::kLimitExceeded)) {
      local.completed_change_count = change_count;
      local.last_result = std::move(result);
      local.update_completed.NotifyAll();
      retry_delay = kMinRetryDelay;
    } else {
      // The delay is random, because the gateways of a volume contend for one record.
      co_await runtime_.clock.SleepFor(
          FromSeconds(ToSeconds(retry_delay) * runtime_.random.DrawFraction()));
      retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
  if (local.by_number.empty()) volumes_.erase(volume);
}

// It commits even an unchanged record, so that no earlier attempt can be applied afterwards.
Task<Result<>> ConnectionRegistry::ReplaceEntries(VolumeId volume, VolumeConnections& local) {
  const auto record = co_await GetRecord<VolumeRecord>(metadata_, volume);
  if (!record) co_return ForwardError(record);
  // This orders the commit and the deletion or the revert of the volume.
  Transaction transaction{.comparisons = {{MakeKey<VolumeRecord>(volume), record->revision}}};
  auto stored = co_await GetRecordOrDefault<ConnectionListRecord>(metadata_, volume);
  if (!stored) co_return ForwardError(stored);
  if (Result<> merged = MergeEntries(local, stored->record); !merged) co_return merged;

  const CommitView view{record->revision, record->record.revert_intent.has_value()};
  std::map<uint64_t, CommitView> new_views;
  for (const auto& [number, connection] : local.by_number) {
    if (local.first_views.contains(number)) continue;
    AddSiblings(connection, local.writer_numbers.at(number), stored->record.connections,
                new_views[number] = view);
  }
  std::optional<uint64_t> newest_token;
  for (const auto& [number, connection] : local.by_number) {
    if (connection.client_name.empty()) newest_token = connection.fence_token;
  }
  if (local.stored_token != newest_token) local.stored_token.reset();
  const std::string key = MakeKey<ConnectionListRecord>(volume);
  transaction.comparisons.push_back({key, stored->revision});
  transaction.puts.push_back({key, EncodeRecord(stored->record)});
  const Result<Revision> committed = co_await metadata_.Commit(std::move(transaction));
  if (!committed) co_return ForwardError(committed);
  local.stored_token = newest_token;
  local.was_opened_by_name = stored->record.was_opened_by_name;
  local.last_view = view;
  std::erase_if(new_views,
                [&](const auto& entry) { return !local.by_number.contains(entry.first); });
  local.first_views.merge(new_views);
  co_return Result<>();
}

Result<> ConnectionRegistry::MergeEntries(const VolumeConnections& local,
                                          ConnectionListRecord& record) const {
  std::vector<ClientConnection>& entries = record.connections;
  const auto is_local = [&](const auto& entry) {
    return entry.gateway_instance_id == instance_id_;
  };
  std::erase_if(entries, is_local);
  std::erase_if(record.orphans, is_local);
  record.UnlistReplaced(listener_id_,
                        [&](const auto& entry) { return restart_.RemovesEntry(entry); });
  record.interrupted_number = std::max(record.interrupted_number, local.interrupted_number);
  for (const auto& [number, connection] : local.by_number) {
    record.was_opened_by_name |= !connection.has_identity_token;
  }
  if (local.by_number.empty()) return {};

  // The gateway of a fenced connection may never return to remove its entry.
  const uint64_t newest_token = local.by_number.rbegin()->second.fence_token;
  std::erase_if(entries, [&](const auto& entry) { return entry.fence_token < newest_token; });
  if (entries.size() >= ConnectionListRecord::kMaxCount) {
    return MakeError(ErrorCode::kLimitExceeded, "other gateways list {} connections to the volume",
                     entries.size());
  }
  auto connection = local.by_number.rbegin();
  do {
    entries.push_back(connection->second);
    entries.back().is_gateway_name_shared = is_name_shared_;
  } while (++connection != local.by_number.rend() &&
           entries.size() < ConnectionListRecord::kMaxDetailedCount);
  MarkOmittedConnections(local.by_number, entries.back());
  return {};
}

}  // namespace spindown

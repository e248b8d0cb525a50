#include "controller/volumes/connection_service.h"

#include <algorithm>

#include "controller/volumes/snapshot_checks.h"
#include "controller/volumes/volume_wait.h"
#include "rpc/rpc.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kFenceAttemptTimeout = 1s;
constexpr Duration kListTimeout = 1s;
// A gateway removes the entry of a connection shortly after its client has exited.
constexpr Duration kDisconnectTimeout = 2s;

// True if a client may reconnect with an export name that a later volume would accept.
bool MayReopenByName(const ConnectionListRecord& list) {
  const bool has_client =
      !list.connections.empty() || !list.orphans.empty() || list.interrupted_number != 0;
  return has_client &&
         (list.was_opened_by_name ||
          !std::ranges::all_of(list.connections, &ClientConnection::has_identity_token));
}

}  // namespace

Task<Result<>> ConnectionService::FenceVolume(VolumeId id) {
  const Result<uint64_t> token = co_await ReplaceFenceToken(id);
  if (!token) co_return ForwardError(token);
  co_return co_await ConfirmFence(id, *token);
}

Task<Result<>> ConnectionService::RenameVolume(VolumeId id, std::string name) {
  const Result<> stored =
      co_await RunWithoutClients(id, "`volume fence`", [&](Transaction::Comparison is_unused) {
        return volumes_.StoreRename(id, name, std::move(is_unused));
      });
  if (!stored) co_return stored;
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  const Result<> confirmed = co_await ConfirmFence(id, (*volume)->record().fence_token);
  if (!HasError(confirmed, ErrorCode::kTimeout)) co_return confirmed;
  co_return MakeError(ErrorCode::kTimeout,
                      "the name {} is stored, but no manager has confirmed it; `volume show` has "
                      "the new URI once the volume serves",
                      name);
}

Task<Result<>> ConnectionService::ConfirmFence(VolumeId id, uint64_t token) {
  const TimePoint deadline = environment_.GetTime() + GetWakeTimeout(environment_);
  for (bool is_confirmed = false;;) {
    const Result<VolumeEntry*> found = FindVolumeById(cluster_, id);
    if (!found) co_return ForwardError(found);
    const VolumeEntry& volume = **found;
    // Two commands must never report the same export name.
    if (volume.record().fence_token != token) {
      co_return MakeError(ErrorCode::kConflict, "a later command has fenced volume {} again",
                          volume.record().name);
    }
    if (is_confirmed) co_return {};
    if (environment_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout,
                          "no manager of volume {} has confirmed the fence, so earlier clients may "
                          "still write; repeat the command once the volume serves",
                          volume.record().name);
    }
    if (cluster_.IsServing(volume)) {
      Network& network = environment_.network();
      const PeerId manager = network.ResolvePeer(volume.epoch.manager_address);
      const FenceVolumeRequest request{id, volume.epoch.epoch, token};
      is_confirmed =
          (co_await CallPeer(network, manager, request, kFenceAttemptTimeout)).has_value();
    }
    if (!is_confirmed) co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

Task<Result<uint64_t>> ConnectionService::ReplaceFenceToken(VolumeId id) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  VolumeRecord record = (*volume)->record();
  record.fence_token = DrawFenceToken(environment_.random(), record.fence_token);
  const uint64_t token = record.fence_token;
  const Result<Revision> revision = co_await store_.Write({.puts = {MakePut(id, record)}});
  if (!revision) co_return ForwardError(revision);
  events_.RecordEvent("volume_fenced", record.name, "earlier clients have lost access");
  cluster_.ApplyVolumeRecord({std::move(record), *revision});
  co_return token;
}

Task<Result<VolumeConnectionList>> ConnectionService::ListConnections(VolumeId id) {
  const Promise<Result<VolumeConnectionList>> promise;
  const auto list = promise.GetFuture();
  TaskScope reader;
  reader.Spawn(ReadConnectionList(id, promise));
  if (!list.is_ready()) co_await environment_.clock().WaitFor(list.completed(), kListTimeout);
  promise.SetValue(MakeError(ErrorCode::kTimeout, "the metadata store did not answer"));
  co_return co_await list;
}

Task<> ConnectionService::ReadConnectionList(VolumeId id,
                                             Promise<Result<VolumeConnectionList>> list) {
  auto stored = co_await ReadCurrentConnections(id);
  if (!stored) co_return list.SetValue(ForwardError(stored));
  VolumeConnectionList result{std::move(stored->record.connections)};
  if (!result.connections.empty()) {
    const auto state = co_await store_.Get<VolumeState>(id);
    if (state) result.writer_number = state->record.attachment_generation;
  }
  list.SetValue(std::move(result));
}

Task<Result<>> ConnectionService::DeleteUnusedVolume(VolumeId id) {
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  if (Result<> checked = CheckNoSnapshot((*volume)->record()); !checked) co_return checked;
  co_return co_await RunWithoutClients(id, "--force", [&](Transaction::Comparison is_unused) {
    return DeleteUnchangedVolume(id, std::move(is_unused), /*is_forced=*/false);
  });
}

Task<Result<>> ConnectionService::ForceDeleteVolume(VolumeId id) {
  const auto delete_volume = [&](std::optional<Transaction::Comparison> is_unused) {
    return DeleteUnchangedVolume(id, std::move(is_unused), /*is_forced=*/true);
  };
  Result<> deleted = co_await RunWithoutClients(id, "", delete_volume, /*awaits_removal=*/false);
  if (HasError(deleted, ErrorCode::kConflict)) deleted = co_await delete_volume(std::nullopt);
  if (!HasError(deleted, ErrorCode::kConflict)) co_return deleted;
  co_return co_await volumes_.DeleteVolume(id, {.is_forced = true, .should_fence_name = true});
}

Task<Result<>> ConnectionService::DeleteUnchangedVolume(
    VolumeId id, std::optional<Transaction::Comparison> is_unchanged, bool is_forced) {
  const auto stored = co_await ReadCurrentConnections(id);
  if (!stored) co_return ForwardError(stored);
  if (!is_unchanged) is_unchanged = {MakeKey<ConnectionListRecord>(id), stored->revision};
  co_return co_await volumes_.DeleteVolume(id,
                                           {.condition = std::move(is_unchanged),
                                            .is_forced = is_forced,
                                            .should_fence_name = MayReopenByName(stored->record)});
}

Task<Result<>> ConnectionService::RunWithoutClients(
    VolumeId id, std::string_view alternative,
    std::function<Task<Result<>>(Transaction::Comparison)> commit, bool awaits_removal) {
  std::optional<Revision> compared_revision;
  const TimePoint deadline = environment_.GetTime() + kDisconnectTimeout;
  for (;; co_await environment_.clock().SleepFor(kRetryDelay)) {
    const auto stored = co_await ReadCurrentConnections(id);
    if (!stored) co_return ForwardError(stored);
    const std::vector<ClientConnection>& connections = stored->record.connections;
    if (connections.empty() && !stored->record.orphans.empty()) {
      const ClientConnection& orphan = stored->record.orphans.back();
      co_return MakeError(ErrorCode::kConflict,
                          "volume {} may be in use: client {} was connected through an earlier "
                          "gateway named {}, which may still run; stop that client, and use {}",
                          cluster_.FindVolume(id)->record().name, orphan.client_address,
                          orphan.gateway_name, alternative);
    }
    if (connections.empty()) {
      const Transaction::Comparison is_unchanged{MakeKey<ConnectionListRecord>(id),
                                                 stored->revision};
      const Result<> committed = co_await commit(is_unchanged);
      // A second conflict at one revision has another cause.
      if (!HasError(committed, ErrorCode::kConflict) ||
          std::exchange(compared_revision, stored->revision) == stored->revision) {
        co_return committed;
      }
    } else if (environment_.GetTime() >= deadline) {
      const std::string name = cluster_.FindVolume(id)->record().name;
      if (awaits_removal &&
          environment_.GetTime() < deadline + GatewayRestartRecord::kRemovalDelay &&
          co_await IsRemovalPending(connections.back())) {
        continue;
      }
      co_return MakeError(ErrorCode::kConflict,
                          "volume {} is in use: it has {} connection(s), the newest from client {} "
                          "through gateway {}; disconnect its clients, or use {}",
                          name, connections.size(), connections.back().client_address,
                          connections.back().gateway_name, alternative);
    }
  }
}

Task<bool> ConnectionService::IsRemovalPending(const ClientConnection& entry) {
  const auto restart = co_await store_.Get<GatewayRestartRecord>(entry.gateway_name);
  co_return restart && restart->record.RemovesEntry(entry);
}

// Omits what a fence or a later writer has superseded. A missing record yields revision 0. The
// volume exists when this succeeds.
Task<Result<Stored<ConnectionListRecord>>> ConnectionService::ReadCurrentConnections(VolumeId id) {
  auto stored = co_await store_.Get<ConnectionListRecord>(id);
  if (HasError(stored, ErrorCode::kNotFound)) stored.emplace();
  if (!stored) co_return stored;
  ConnectionListRecord& list = stored->record;
  if (list.interrupted_number != 0) {
    const auto state = co_await store_.Get<VolumeState>(id);
    if (!state) co_return ForwardError(state);
    const uint64_t writer_number = state->record.attachment_generation;
    std::erase_if(list.orphans, [&](const auto& orphan) { return orphan.number < writer_number; });
    // A revert raises `writer_number` without a client. No orphan precedes it.
    if (list.interrupted_number < writer_number && state->record.fenced_revert_id == 0) {
      list.interrupted_number = 0;
    }
  }
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  const auto is_fenced = [&](const ClientConnection& connection) {
    return connection.fence_token != (*volume)->record().fence_token;
  };
  std::erase_if(list.connections, is_fenced);
  std::erase_if(list.orphans, is_fenced);
  std::ranges::sort(list.connections, {}, &ClientConnection::number);
  co_return stored;
}

}  // namespace spindown

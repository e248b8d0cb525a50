#pragma once

#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/telemetry/event_log.h"
#include "controller/volumes/volume_service.h"
#include "metadata/connection_list.h"

namespace spindown {

struct VolumeConnectionList {
  std::vector<ClientConnection> connections;  // Oldest first, without fenced ones.
  uint64_t writer_number = 0;                 // Of the newest connection that has written.
};

// The operations that concern a volume's clients; see Leader.
class ConnectionService {
 public:
  ConnectionService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                    ClusterState& cluster, VolumeService& volumes)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        volumes_(volumes) {}

  Task<Result<>> FenceVolume(VolumeId id);
  Task<Result<>> RenameVolume(VolumeId id, std::string name);
  Task<Result<VolumeConnectionList>> ListConnections(VolumeId id);
  Task<Result<>> DeleteUnusedVolume(VolumeId id);
  Task<Result<>> ForceDeleteVolume(VolumeId id);
  // Calls `commit` with a condition which proves that no client is connected. Otherwise fails with
  // kConflict and a message that offers `alternative`. With `awaits_removal`, it first waits until
  // the connections of a restarted gateway are unlisted.
  Task<Result<>> RunWithoutClients(VolumeId id, std::string_view alternative,
                                   std::function<Task<Result<>>(Transaction::Comparison)> commit,
                                   bool awaits_removal = true);

 private:
  Task<Result<uint64_t>> ReplaceFenceToken(VolumeId id);
  // Completes when the manager refuses every token but `token`, which is stored.
  Task<Result<>> ConfirmFence(VolumeId id, uint64_t token);
  // Fails with kConflict if the list of connections changes, or `is_unchanged` does not hold.
  Task<Result<>> DeleteUnchangedVolume(VolumeId id,
                                       std::optional<Transaction::Comparison> is_unchanged,
                                       bool is_forced);
  Task<bool> IsRemovalPending(const ClientConnection& entry);
  Task<Result<Stored<ConnectionListRecord>>> ReadCurrentConnections(VolumeId id);
  Task<> ReadConnectionList(VolumeId id, Promise<Result<VolumeConnectionList>> list);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  VolumeService& volumes_;
};

}  // namespace spindown

#pragma once

#include <vector>

#include "controller/state/leader_context.h"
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
  ConnectionService(LeaderContext& context, VolumeService& volumes)
      : context_(context), volumes_(volumes) {}

  Task<Result<>> FenceVolume(VolumeId id);
  Task<Result<VolumeConnectionList>> ListConnections(VolumeId id);
  Task<Result<>> DeleteUnusedVolume(VolumeId id);

 private:
  Task<Result<uint64_t>> ReplaceFenceToken(VolumeId id);
  Task<bool> IsRemovalPending(const ClientConnection& entry);
  Task<Result<Stored<ConnectionListRecord>>> ReadUnfencedConnections(VolumeId id);
  Task<> ReadConnectionList(VolumeId id, Promise<Result<VolumeConnectionList>> list);

  LeaderContext& context_;
  VolumeService& volumes_;
};

}  // namespace spindown

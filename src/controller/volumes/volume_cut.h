#pragma once

#include <span>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "rpc/rpc.h"

namespace spindown {

// Sends a request of rpc/snapshot_messages.h for the current epoch and record of `volume`.
template <typename Request>
auto CallManager(const LeaderEnvironment& environment, const VolumeEntry& volume, Request request,
                 Duration timeout) {
  request.volume = volume.id();
  request.epoch = volume.epoch.epoch;
  request.record_revision = volume.record_revision;
  Network& network = environment.network();
  return CallPeer(network, network.ResolvePeer(volume.epoch.manager_address), request, timeout);
}

struct Cut {
  std::vector<Version> versions;  // For each volume.
  // Of the transaction that publishes the snapshots, as the next revision of each record.
  std::vector<Transaction::Comparison> conditions;
};

// Chooses a version of each volume, such that no write in the cut began after one outside of it
// was acknowledged or read. Fails with kTimeout if `hold_timeout` was too short, and otherwise with
// kUnavailable. Requires the locks of the volumes, and their snapshot stores.
Task<Result<Cut>> CutVolumes(const LeaderEnvironment& environment, LeaderStore& store,
                             std::span<const VolumeEntry* const> volumes, uint64_t cut_id,
                             Duration hold_timeout);

}  // namespace spindown

#pragma once

// Judges the controller's power decisions from the servers' real states and the metadata store.

#include <span>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Promise P3: true if `node` holds a live log record or the last powered home of an awake volume.
bool HoldsNeededCopy(SimulatedCluster& cluster, NodeId node);

enum class ReserveStatus : uint8_t {
  kHeld,
  kHeldBySpare,  // A read needs a server that the plan still lists, and enough others remain.
  kTooSmall,
  kNeedsDrain,      // A server of the reserve has a manager or live log records.
  kHoldsLastHomes,  // An awake volume needs one, or a non-archive volume has no powered home.
};

// Takes the servers that the leader would shed now, and verifies that they are a shed reserve. The
// `recently_read_volumes` count as awake, whatever the leader's plan says.
ReserveStatus CheckShedReserve(SimulatedCluster& cluster,
                               std::span<const VolumeId> recently_read_volumes);

constexpr auto GetEnumNames(ReserveStatus /*tag*/) {
  return std::to_array<std::string_view>(
      {"held", "held_by_spare", "too_small", "needs_drain", "holds_last_homes"});
}

}  // namespace spindown

#pragma once

#include <set>

#include "controller/state/cluster_state.h"

namespace spindown {

// The volumes that satisfy a predicate, which it evaluates only for those that have changed.
class VolumeFilter {
 public:
  // Must depend on the VolumeEntry alone, and not on what VolumeChange::kActivity covers.
  using Predicate = bool (*)(const VolumeEntry&);

  VolumeFilter(ClusterState& cluster, Predicate predicate)
      : cluster_(cluster), changes_(cluster.SubscribeToVolumes()), predicate_(predicate) {}

  // Each of them exists. The set is valid until the next suspension.
  const std::set<VolumeId>& ListVolumes() {
    for (const VolumeId id : std::exchange(changes_, {})) {
      const VolumeEntry* const volume = cluster_.FindVolume(id);
      if (volume != nullptr && predicate_(*volume)) {
        ids_.insert(id);
      } else {
        ids_.erase(id);
      }
    }
    return ids_;
  }

 private:
  const ClusterState& cluster_;
  VolumeIdSet& changes_;
  Predicate predicate_;
  std::set<VolumeId> ids_;
};

}  // namespace spindown

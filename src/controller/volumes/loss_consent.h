#pragma once

#include <map>

#include "controller/state/cluster_state.h"

namespace spindown {

// The scope of one `volume accept-loss`: the copies that were already lost at the request.
//
// A manager obeys an abandoned ID only if the VolumeRecord gains it after that manager has found
// the loss. An ID from an earlier command or epoch is therefore removed, and then added again.
class LossConsent {
 public:
  LossConsent(const ClusterState& cluster, bool discards_snapshots);

  // True if the manager has applied the current record, and waits for a change of it.
  bool IsUpdateDue(const VolumeEntry& volume) const;
  // Makes that change in `record`. Returns true if it abandons copies, and false if it only removes
  // obsolete IDs. Fails with kConflict if a reported loss may be later than the request, or
  // would cost snapshots without `discards_snapshots`.
  Result<bool> UpdateRecord(const VolumeEntry& volume, VolumeRecord& record);

 private:
  Result<> CheckCoversLosses(const VolumeEntry& volume) const;

  const ClusterState& cluster_;
  std::map<NodeId, NodeRecord> nodes_at_request_;
  bool discards_snapshots_;
  Epoch updated_epoch_ = 0;
};

}  // namespace spindown

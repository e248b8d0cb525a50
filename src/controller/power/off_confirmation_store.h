#pragma once

#include <string>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"

namespace spindown {

// Stores NodeEntry::confirmed_off_boot_id and unreported_boot_id, so that the next leader knows
// which servers are off although their BMCs are silent or may lag.
class OffConfirmationStore {
 public:
  OffConfirmationStore(LeaderStore& store, ClusterState& cluster)
      : store_(store), cluster_(cluster) {}

  // Call it after ClusterState::Load, and before the first BMC reading.
  Task<Result<>> Load();
  // Stores the changes in the background. After a failure, the next call repeats that.
  void StartSave();
  // Like StartSave, but waits for at most `timeout` until the changes are stored.
  Task<> SaveWithin(Clock& clock, Duration timeout);

 private:
  Task<> SaveChanges();

  LeaderStore& store_;
  ClusterState& cluster_;
  std::string stored_record_;  // The encoded ConfirmedOffRecord.
  WaitQueue saved_;
  TaskScope save_task_;
};

}  // namespace spindown

#pragma once

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/state/settings_service.h"
#include "metadata/history_records.h"

namespace spindown {

// Confirms the history once the nodes have shown that the metadata store was
// not rolled back; see docs/recovery/metadata.md. A node compares the store with its journal before
// its first heartbeat, so a heartbeat is its confirmation.
//
// One node that has served under an earlier leader suffices. After a cold start, most witnesses
// must confirm, or all of them outside one rack. The missing ones must not be able to have served
// alone: those that were stored as running must be in one rack, and no labelled rack may be absent.
// controller.allow_majority_cold_start waives that for one cold start. After a restore, each node
// whose journal it has used must confirm too.
class HistoryGate {
 public:
  HistoryGate(const LeaderEnvironment& environment, LeaderStore& store, ClusterState& cluster,
              Planner& planner, const PowerLimits& limits, SettingsService& settings)
      : environment_(environment),
        store_(store),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        settings_(settings) {}

  Task<Result<>> Load();
  // Fails if the sender has seen commits that the store lacks, and then stops the cluster.
  // Fails with kPermissionDenied if the sender booted before the last restore; only it must exit.
  Result<> CheckHeartbeat(const HeartbeatRequest& request);
  // Call before each plan.
  void Update();
  // Fails with kUnavailable, and names the missing nodes, unless the history is confirmed soon.
  Task<Result<>> WaitUntilConfirmed();

  // Until then no volume changes or gets a manager, and nothing is collected.
  bool is_confirmed() const { return is_confirmed_; }
  uint64_t restore_generation() const { return restore_generation_; }

 private:
  Result<> ReportRollback(const RollbackRecord& rollback);
  std::vector<NodeId> ListUnverifiedJournals() const;
  void RecordPossibleLoggers();
  bool IsPossibleLogger(NodeId id) const;
  std::vector<NodeId> ListWitnessesOfAbsentRacks(const std::vector<NodeId>& missing_nodes) const;
  void CountWitnesses();
  Task<> ConsumeWaiver();
  void SetMissingNodes(std::vector<NodeId> nodes);
  Task<> StoreWitnesses(WitnessRecord record);
  Task<> StoreRollback(RollbackRecord record);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  ClusterState& cluster_;
  Planner& planner_;
  const PowerLimits& limits_;
  SettingsService& settings_;
  uint64_t restore_generation_ = 0;         // See RestoreRecord.
  std::optional<WitnessRecord> witnesses_;  // Unset: every node is a witness.
  std::vector<NodeId> missing_nodes_;
  bool is_confirmed_ = false;
  TaskScope witness_update_;
  TaskScope rollback_update_;
  TaskScope waiver_update_;
};

}  // namespace spindown

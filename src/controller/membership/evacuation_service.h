#pragma once

#include <set>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/membership/node_prober.h"
#include "controller/operations.h"
#include "controller/power/power_meter.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"
#include "metadata/copy_rule.h"

namespace spindown {

// Executes `node drain`, `node remove` and `disk replace`; see Leader. The intent is the leaving
// mark in the NodeRecord, so any later leader continues it:
//
//  1. Commit the mark. From then on no transaction adds a placement, a home or a stream there.
//  2. The RepairScheduler and the managers move the data.
//  3. Once the cache lists nothing on the unit, check its unlisted data and every VolumeState.
//  4. For a removal, commit `is_removed`, comparing the revision of the marked record.
//  5. Shut the server down. Caps count it until that clears `is_removal_pending`.
//
// Marks change, and steps 3 and 4 run, only under VolumeLocks::LockAll.
class EvacuationService {
 public:
  EvacuationService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                    ClusterState& cluster, Planner& planner, const PowerLimits& limits,
                    NodeProber& prober, PowerMeter& meter)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        prober_(prober),
        meter_(meter) {}

  void ApplyPlan();

  Task<Result<>> StartEvacuation(EvacuationRequest request);
  Task<Result<>> CancelEvacuation(StorageUnit unit);
  Task<Result<EvacuationProgress>> GetProgress(EvacuationRequest request);
  // Starts a removal, and waits for it for a bounded time.
  Task<Result<>> RemoveNode(NodeId id);
  Task<Result<std::vector<VolumeLoss>>> DeclareDestroyed(StorageUnit unit, bool allows_single_copy);

  // True if this term has verified that no volume needs the marked `unit`.
  bool IsEvacuated(StorageUnit unit) const { return evacuated_units_.contains(unit); }

 private:
  // Also finds a removed node.
  Result<NodeEntry*> GetNode(StorageUnit unit) const;
  UnitReferences CountReferences(StorageUnit unit) const;
  std::vector<VolumeLoss> FindLosses(StorageUnit unit) const;
  Task<Result<>> AddUnlistedLosses(StorageUnit unit, std::vector<VolumeLoss>& losses);
  // Applies CheckNoUnlistedData to the stored records.
  Task<Result<>> CheckUnlistedData(StorageUnit unit);
  // Fails if `unit` has failed and holds the last copy of some data.
  Result<> CheckSourcesExist(StorageUnit unit) const;
  // Returns the marked units whose next step the cache permits.
  std::vector<StorageUnit> FindCompletableUnits() const;

  // Completes when `node` answers a request, or no longer counts as running.
  Task<Result<>> ConfirmNodeState(const NodeEntry& node);
  Task<> CompleteEvacuations();
  Task<> ShutDownRemovedNode(NodeEntry& node);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  const PowerLimits& limits_;
  NodeProber& prober_;
  PowerMeter& meter_;
  std::set<StorageUnit> evacuated_units_;
  std::set<NodeId> stopped_nodes_;  // Removed nodes whose shutdown this term has started.
  TaskScope completion_;
  TaskScope shutdowns_;
};

}  // namespace spindown

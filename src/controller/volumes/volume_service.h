#pragma once

#include <set>

#include "controller/election/leader_store.h"
#include "controller/operations.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"
#include "controller/state/planner.h"
#include "controller/state/volume_filter.h"
#include "controller/telemetry/event_log.h"
#include "controller/volumes/loss_consent.h"
#include "controller/volumes/manager_assigner.h"
#include "controller/volumes/volume_creator.h"

namespace spindown {

inline constexpr size_t kMaxAllowedClientCount = 256;

struct DeletionOptions {
  std::optional<Transaction::Comparison> condition;
  bool is_forced = false;
  bool should_fence_name = false;  // A volume with a fence token always fences its name.
};

// The operations on volumes; see Leader.
class VolumeService {
 public:
  VolumeService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                ClusterState& cluster, Planner& planner, const LeaderView& view,
                ManagerAssigner& assigner, VolumeCreator& creator)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        view_(view),
        assigner_(assigner),
        creator_(creator) {}

  Task<Result<>> Load();
  // Withdraws each unapplied consent whose `volume accept-loss` has ended, in this term or earlier.
  void ApplyPlan();

  Task<Result<VolumeId>> CreateVolume(VolumeSpecification specification);
  Task<Result<>> UpdateVolume(VolumeId id, VolumeUpdate update);
  // Fails with kConflict if the condition does not hold or, unless forced, the volume has a
  // snapshot.
  Task<Result<>> DeleteVolume(VolumeId id, DeletionOptions options);
  // Stores the name with a new fence token, and fences the old name. Fails with kConflict if
  // `condition` does not hold.
  Task<Result<>> StoreRename(VolumeId id, std::string name, Transaction::Comparison condition);
  Task<Result<>> AcceptLoss(VolumeId id, CancellationCheck is_cancelled, bool discards_snapshots);

 private:
  Task<Result<>> AbandonUntilServing(VolumeId id, LossConsent consent,
                                     CancellationCheck is_cancelled);
  Task<Result<>> AbandonLostCopies(VolumeId id, LossConsent& consent,
                                   const CancellationCheck& is_cancelled);
  static bool HasConsent(const VolumeEntry& volume);
  bool HasOrphanedConsent(const VolumeEntry& volume) const;
  Task<> WithdrawConsent(VolumeId id);
  uint32_t CountCreation();
  Result<VolumeRecord> MakeUpdatedRecord(VolumeId id, const VolumeUpdate& update,
                                         const RunPlacer& place_runs) const;
  Task<Result<Revision>> StoreUpdate(VolumeId id, const VolumeUpdate& update);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  const LeaderView& view_;
  ManagerAssigner& assigner_;
  VolumeCreator& creator_;
  DeletedVolumesRecord deleted_volumes_;
  Semaphore deletion_mutex_{1};  // Lets at most one deletion precede a failover at the epoch mutex.
  VolumeFilter consenting_volumes_{cluster_, HasConsent};
  uint32_t burst_creation_count_ = 0;
  TimePoint burst_end_time_;
  std::multiset<VolumeId> accepting_volumes_;  // Of the running AcceptLoss calls.
  TaskScope withdrawals_;
};

}  // namespace spindown

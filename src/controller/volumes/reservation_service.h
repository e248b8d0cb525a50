#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"

namespace spindown {

// Answers the SpaceRequests of thin volumes by changing their records; see "Thin volumes" in
// docs/design/protocol.md. A reservation grows only if it fits on every disk that has or gets a
// home of its run. It shrinks only for the epoch and the record revision of the request.
class ReservationService {
 public:
  ReservationService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                     ClusterState& cluster, Planner& planner)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner) {}

  void ApplyPlan();
  // The volumes with a run that cannot grow, as of the last plan.
  const std::set<VolumeId>& full_volumes() const { return full_volume_ids_; }

 private:
  struct Answer {
    std::map<uint32_t, uint64_t> reserved_sizes;  // By run index.
    std::vector<uint32_t> full_runs;
    uint64_t added_size = 0;  // With all replicas.
    bool has_offer = false;   // A request is no growth, so the manager waits for a new revision.
    bool has_change = false;
  };

  // Returns the free space of all disks beyond the repair reserve.
  uint64_t ComputeSpareSize() const;
  std::vector<DiskId> ListAffectedDisks(const VolumeEntry& volume, uint32_t run_index) const;
  Answer BuildAnswer(const VolumeEntry& volume,
                     absl::FunctionRef<uint64_t(DiskId)> get_used_size) const;
  Task<> AnswerRequests(VolumeId id);
  Task<Result<>> StoreAnswer(VolumeId id);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  VolumeIdSet& changes_ = cluster_.SubscribeToVolumes();
  std::set<VolumeId> full_volume_ids_;
  std::set<VolumeId> unanswered_ids_;  // Refused or failed. They are evaluated again periodically.
  std::set<VolumeId> active_ids_;      // Of the tasks.
  TimePoint retry_time_;
  uint64_t spare_size_ = 0;
  uint64_t uncommitted_size_ = 0;
  TaskScope tasks_;
};

}  // namespace spindown

#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"
#include "controller/state/planner.h"
#include "controller/telemetry/event_log.h"
#include "controller/volumes/unlisted_volume.h"
#include "controller/volumes/volume_creator.h"

namespace spindown {

struct AdoptionRequest {
  std::string unlisted_id;
  std::string name;
  bool should_accept_gaps = false;
};

// Tracks the data that nodes hold and no volume lists, and adopts or discards it on request.
class UnlistedService {
 public:
  UnlistedService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  ClusterState& cluster, Planner& planner, const LeaderView& view,
                  VolumeCreator& creator)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        view_(view),
        creator_(creator) {}

  Task<Result<>> Load();
  // Reads the UnlistedDataRecord of the sender again if that has changed.
  void HandleHeartbeat(const HeartbeatRequest& request);
  // Verifies and relabels the homes of adopted volumes, also those of an earlier term.
  void ApplyPlan();

  // By FormatUnlistedId. Omits data that is discarded, on a removed node, or being adopted by
  // another volume than `adopting_volume`.
  std::map<std::string, UnlistedVolume> ListVolumes(VolumeId adopting_volume = 0) const;
  // Completes when the new volume serves. Its other homes stay unlisted.
  Task<Result<>> AdoptVolume(AdoptionRequest request);
  // Completes when the deletion is recorded. A node erases the data when it next uses the disk.
  // Unless `is_forced`, it fails with kConflict while no adopted volume replaces the homes.
  Task<Result<>> DiscardVolume(std::string unlisted_id, bool is_forced);

 private:
  // Fails with kConflict while an adoption can still select any of its homes.
  Result<UnlistedVolume> FindVolume(const std::string& unlisted_id) const;
  void ApplyRecord(Stored<UnlistedDataRecord> stored);
  Task<> RefreshRecord(NodeId node);
  Task<Result<VolumeId>> StoreAdoption(const AdoptionRequest& request);
  Task<> CompleteAdoption(VolumeId id);
  Task<Result<>> WaitForDiskSearches();
  Task<> SelectIntactHomes(VolumeId id);
  Task<Result<>> StoreSelectedHomes(VolumeId id, std::map<size_t, UnlistedVolume::Part> homes);
  Result<> CheckIsReplaced(const std::string& unlisted_id, const UnlistedVolume& remainder) const;
  Task<bool> TryRelabelHomes(VolumeId id);
  Task<Result<>> MarkDiscarded(NodeId node, const UnlistedVolume& volume);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  const LeaderView& view_;
  VolumeCreator& creator_;
  std::map<NodeId, Stored<UnlistedDataRecord>> records_;
  uint64_t restore_generation_ = 0;
  std::set<NodeId> refreshing_nodes_;
  std::set<VolumeId> pending_adoptions_;  // Without a task yet.
  TaskScope tasks_;
};

}  // namespace spindown

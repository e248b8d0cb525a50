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
  // Relabels the homes of adopted volumes, also those of an earlier term.
  void ApplyPlan();

  // By FormatUnlistedId. Omits data that is discarded, being adopted or on a removed node.
  std::map<std::string, UnlistedVolume> ListVolumes() const;
  // Completes when the new volume serves. Its other homes stay unlisted.
  Task<Result<>> AdoptVolume(AdoptionRequest request);
  // Completes when the deletion is recorded. A node erases the data when it next uses the disk.
  Task<Result<>> DiscardVolume(std::string unlisted_id);

 private:
  Result<UnlistedVolume> FindVolume(const std::string& unlisted_id) const;
  void ApplyRecord(Stored<UnlistedDataRecord> stored);
  Task<> RefreshRecord(NodeId node);
  Task<Result<VolumeId>> StoreAdoption(const AdoptionRequest& request);
  Task<> CompleteAdoption(VolumeId id);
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
  std::set<NodeId> refreshing_nodes_;
  std::set<VolumeId> pending_adoptions_;  // Without a task yet.
  TaskScope tasks_;
};

}  // namespace spindown

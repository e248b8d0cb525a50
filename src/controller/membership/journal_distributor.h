#pragma once

#include <string>
#include <vector>

#include "controller/membership/history_gate.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "rpc/restore_messages.h"

namespace spindown {

// Sends records that the leader has committed to the metadata journals of running nodes, so that a
// restore without the journals of one failure domain keeps them.
class JournalDistributor {
 public:
  JournalDistributor(const LeaderEnvironment& environment, MetadataStore& metadata,
                     const ClusterState& cluster, const HistoryGate& history)
      : environment_(environment), metadata_(metadata), cluster_(cluster), history_(history) {}

  // Succeeds once the stored values of `keys` are durable on two nodes, in two failure domains if
  // the running nodes span two. Fails with kTimeout after a few seconds, or at once if fewer
  // than two nodes run.
  Task<Result<>> DistributeKeys(std::vector<std::string> keys);
  // Runs `operation`, and then distributes `key`. A failure of that is only logged.
  Task<Result<>> RunAndDistribute(Task<Result<>> operation, std::string key);
  // Likewise for the records of `volume`, but the failure is returned if `is_required`.
  Task<Result<>> RunAndDistributeVolume(Task<Result<>> operation, VolumeId volume,
                                        bool is_required);

 private:
  Task<Result<ReplicateJournalRequest>> BuildRequest(std::vector<std::string> keys);
  std::vector<const NodeEntry*> SelectTargets() const;
  Task<Result<>> SendRequest(ReplicateJournalRequest request);

  const LeaderEnvironment& environment_;
  MetadataStore& metadata_;
  const ClusterState& cluster_;
  const HistoryGate& history_;
};

}  // namespace spindown

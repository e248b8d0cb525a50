#pragma once

#include <map>
#include <vector>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/volumes/unlisted_volume.h"
#include "runtime/semaphore.h"

namespace spindown {

// Reads the unlisted homes of one adoption, one at a time on each disk, and selects the best home
// of each run. It changes nothing, so a later leader can repeat it.
class AdoptionVerifier {
 public:
  AdoptionVerifier(const LeaderEnvironment& environment, const ClusterState& cluster)
      : environment_(environment), cluster_(cluster) {}

  // Starts to select the first intact one of `candidates`, or else the first that is only damaged.
  // A single candidate is not read.
  void AddRun(size_t run_index, std::vector<UnlistedVolume::Part> candidates) {
    tasks_.Spawn(SelectHome(run_index, std::move(candidates)));
  }

  bool is_complete() const { return tasks_.empty(); }
  // Sorted. The verification waits until they answer or are declared destroyed.
  std::vector<NodeId> ListNeededNodes() const;
  // By run index. Omits a run none of whose candidates can be read.
  const std::map<size_t, UnlistedVolume::Part>& selected_homes() const { return selected_homes_; }

 private:
  enum class HomeCondition : uint8_t { kUnreadable, kDamaged, kIntact };

  Task<> SelectHome(size_t run_index, std::vector<UnlistedVolume::Part> candidates);
  Task<HomeCondition> VerifyHome(UnlistedVolume::Part home);

  const LeaderEnvironment& environment_;
  const ClusterState& cluster_;
  std::map<DiskId, Semaphore> disk_locks_;
  std::map<size_t, NodeId> needed_nodes_;
  std::map<size_t, UnlistedVolume::Part> selected_homes_;
  TaskScope tasks_;
};

}  // namespace spindown

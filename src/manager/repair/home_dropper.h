#pragma once

#include <map>
#include <set>
#include <vector>

#include "manager/state/state_committer.h"

namespace spindown::manager {

// Drops the homes that a migration or a repair has replaced, by the rule of metadata/copy_rule.h:
//
//  1. Store `is_leaving` on the home. The policy then powers the nodes of the remaining homes.
//  2. Have each remaining home confirm its watermark.
//  3. Read the records of their nodes, and check marks, boot IDs, racks and power states.
//  4. Store the drop in a transaction that compares those records.
//
// The controller stores a power-off and then reads the homes, so one of the two sees the other, and
// the run keeps a powered home.
class HomeDropper {
 public:
  HomeDropper(VolumeContext& volume, RunTable& runs, StateCommitter& committer)
      : volume_(volume), runs_(runs), committer_(committer) {}

  // While the volume `is_copying`, a drop that would boot a node is deferred, so that one boot
  // serves all runs.
  void StartDrops(bool is_copying);

 private:
  struct Drop {
    size_t run_index = 0;
    HomeId home = 0;
    NodeRecord source_node;
    std::vector<DiskId> desired_disks;
    std::vector<Stored<NodeRecord>> nodes;  // Parallel to `desired_disks`.
    std::map<HomeId, BootId> confirmed_boot_ids;
  };

  // True if the run has a readable home on every desired disk, and on another one.
  bool HasReplacedHome(size_t run_index) const;
  bool IsCurrent(const Drop& drop) const;
  // False if the home may be the last powered one. Both require IsCurrent.
  bool KeepsPoweredHome(const Drop& drop) const;
  Result<> CheckRule(const Drop& drop, bool is_confirmation_assumed) const;

  Task<> DropHome(Drop drop);
  // Reads the node records. Returns false if no confirmation could permit the drop.
  Task<bool> RefreshNodes(Drop& drop);
  Task<> ConfirmRemainingHomes(Drop& drop);
  // Returns true if the home is gone.
  Task<bool> CommitDrop(const Drop& drop);
  Home& GetHome(const Drop& drop) const { return *runs_[drop.run_index].FindHome(drop.home); }
  void SetDropPending(Home& home, bool is_pending);

  VolumeContext& volume_;
  RunTable& runs_;
  StateCommitter& committer_;
  std::set<size_t> active_runs_;
  // Bounds the comparisons of one transaction.
  Semaphore commit_slots_{8};
  TaskScope tasks_;
};

}  // namespace spindown::manager

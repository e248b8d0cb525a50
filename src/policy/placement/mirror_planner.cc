#include "policy/placement/mirror_planner.h"

#include <algorithm>
#include <set>

namespace spindown {
namespace {

constexpr double kMinKeptHeadroomShare = 0.7;

// Exchanges of first homes need most of the space that the disks keep free.
bool HasSpareSpace(const SpaceMap& space, std::span<const DiskLoad> disks, uint64_t size) {
  uint64_t free_size = 0;
  for (const DiskLoad& disk : disks) free_size += space.GetFreeSize(disk.id);
  return static_cast<double>(free_size) - static_cast<double>(size) >=
         kMinKeptHeadroomShare * static_cast<double>(disks.size() * space.max_run_size());
}

// Prefers the disk with the most first reads, which is the least likely to sleep later.
DiskLoad* FindMirrorDisk(const ClusterModel& model, const SpaceMap& space, const RunPlacement& run,
                         const std::set<NodeId>& excluded_nodes, ClusterLoad& cluster) {
  std::vector<DiskId> other_homes = run.disks;
  other_homes.erase(other_homes.begin() + 1);
  DiskLoad* best = nullptr;
  double best_rate = 0;
  for (const NodeModel& node : model.nodes) {
    if (!model.HasLastHomes(node) || excluded_nodes.contains(node.id) ||
        !space.IsSeparate(node.id, other_homes) ||
        !HasSpareSpace(space, cluster[node.id], run.range.length)) {
      continue;
    }
    for (DiskLoad& disk : cluster[node.id]) {
      const bool spins_anyway =
          disk.resident_size > 0 ||
          model.decisions.sleep.disks[disk.id].stall_decision == StallDecision::kOverBudget;
      if (!spins_anyway || !disk.can_start_move || space.GetFreeSize(disk.id) < run.range.length) {
        continue;
      }
      double rate = 0;
      for (const RunLoad& other : disk.runs) {
        rate += other.read_share * other.volume->history.usage().GetFirstReadRate();
      }
      if (rate <= best_rate) continue;
      best = &disk;
      best_rate = rate;
    }
  }
  return best;
}

bool CanMirror(const ClusterModel& model, const VolumeModel& volume, const RunPlacement& run,
               const ClusterLoad& cluster) {
  const DiskId first = run.disks.front();
  return run.disks.size() == volume.observation->record->replica_count &&
         model.nodes[first.node].is_running() && cluster[first.node][first.index].move_count == 0 &&
         std::ranges::all_of(run.disks, [&](DiskId disk) {
           return model.GetDisk(disk).is_usable &&
                  model.IsPermanent(model.nodes[disk.node]) == (disk == first);
         });
}

}  // namespace

void PlanMirrorMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                     std::vector<HomeMove>& moves) {
  if (model.kind != PolicyKind::kAdaptive || model.cap) return;
  std::set<NodeId> target_nodes;
  for (const auto& [id, volume] : model.volumes) {
    // The copy would compete with the reads that it is to relieve.
    if (!volume.congested_run || volume.history.is_in_use()) continue;
    const RunPlacement& run = volume.observation->record->runs[*volume.congested_run];
    if (!CanMirror(model, volume, run, cluster)) continue;
    DiskLoad* const target = FindMirrorDisk(model, space, run, target_nodes, cluster);
    if (target == nullptr) continue;
    moves.push_back({id, *volume.congested_run, run.disks[1], target->id,
                     "its bursts need a second spinning home"});
    target_nodes.insert(target->id.node);
    target->AddMove();
    cluster[run.disks.front().node][run.disks.front().index].AddMove();
  }
}

}  // namespace spindown

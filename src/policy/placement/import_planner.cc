#include "policy/placement/import_planner.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "policy/placement/disk_load.h"

namespace spindown {
namespace {

// The runs whose backlog is reclaimed together, if the written space is a prefix of the volume.
struct Import {
  const VolumeModel* volume = nullptr;
  uint32_t current_index = 0;  // The run that is being written.
  uint32_t end_index = 0;
};

std::vector<Import> ListImports(const ClusterModel& model) {
  std::vector<Import> imports;
  for (const auto& [id, volume] : model.volumes) {
    if (!model.GetState(volume).has_sustained_writes) continue;
    const VolumeObservation& observed = *volume.observation;
    const std::vector<RunPlacement>& runs = observed.record.runs;
    const auto current = std::ranges::find_if(runs, [&](const RunPlacement& run) {
      return !run.is_internal() && run.range.end() > observed.report.allocated_size;
    });
    if (current == runs.end() || observed.record.is_preallocated) continue;
    const auto index = static_cast<uint32_t>(current - runs.begin());
    imports.push_back({&volume, index,
                       static_cast<uint32_t>(std::min(
                           runs.size(), index + kParameters.placement.import_stripe_width))});
  }
  return imports;
}

bool IsUnwritten(const VolumeObservation& volume, const RunPlacement& run) {
  return !run.is_internal() && std::ranges::none_of(volume.state.allocated, [&](ByteRange range) {
    return range.offset < run.range.end() && run.range.offset < range.end();
  });
}

class ImportPlanner {
 public:
  ImportPlanner(const ClusterModel& model, const SpaceMap& space, std::vector<HomeMove>& moves)
      : model_(model), space_(space), moves_(moves) {}

  void PlanMoves(std::span<const Import> imports) {
    // The nearest runs of all imports claim their disks first.
    for (uint32_t distance = 0; distance < kParameters.placement.import_stripe_width; ++distance) {
      for (const Import& import : imports) {
        const uint32_t index = import.current_index + distance;
        if (index < import.end_index) ClaimDisk(*import.volume, index, /*may_move=*/distance > 0);
      }
    }
  }

 private:
  void ClaimDisk(const VolumeModel& volume, uint32_t index, bool may_move) {
    const VolumeObservation& observed = *volume.observation;
    const RunPlacement& run = observed.record.runs[index];
    DiskId disk = run.disks.front();
    if (may_move && is_claimed_[disk] && IsUnwritten(observed, run) && !IsMoving(observed, index)) {
      if (const std::optional<DiskId> target = FindTarget(volume, run)) {
        moves_.push_back({volume.id, index, disk, target, "an import is about to write it"});
        disk = *target;
      }
    }
    is_claimed_[disk] = true;
    if (!IsWriter(volume, disk.node)) {
      node_writers_[disk.node].push_back(volume.id);
    }
  }

  bool IsWriter(const VolumeModel& volume, NodeId node) const {
    return std::ranges::count(node_writers_[node], volume.id) > 0;
  }

  // Prefers a server whose link no other import uses, and then the disks and the server that the
  // volume already has. Reclaim delays reads, so the next choice is the disk with the fewest.
  std::optional<DiskId> FindTarget(const VolumeModel& volume, const RunPlacement& run) const {
    const DiskId source = run.disks.front();
    std::optional<DiskId> best;
    std::tuple<size_t, bool, bool, double> best_rank;
    for (const NodeModel& node : model_.nodes) {
      if (node.id != source.node && !model_.HasLastHomes(node)) continue;
      for (const DiskModel& disk : node.disks) {
        if (is_claimed_[disk.id] || disk.is_avoided || !CanMoveHomes(node) ||
            space_.GetFreeSize(disk.id) < run.range.length + space_.max_run_size() ||
            !KeepsSeparation(model_, std::span(run.disks).subspan(1), source, disk.id)) {
          continue;
        }
        const std::tuple rank(node_writers_[node.id].size() - (IsWriter(volume, node.id) ? 1 : 0),
                              !volume.layout.footprints.contains(disk.id), node.id != source.node,
                              model_.decisions.sleep.disks[disk.id].read_rate);
        if (best && rank >= best_rank) continue;
        best = disk.id;
        best_rank = rank;
      }
    }
    return best;
  }

  const ClusterModel& model_;
  const SpaceMap& space_;
  std::vector<HomeMove>& moves_;
  DiskTable<bool> is_claimed_;
  NodeTable<std::vector<VolumeId>> node_writers_;
};

}  // namespace

void PlanImportMoves(const ClusterModel& model, const SpaceMap& space,
                     std::vector<HomeMove>& moves) {
  ImportPlanner(model, space, moves).PlanMoves(ListImports(model));
}

}  // namespace spindown

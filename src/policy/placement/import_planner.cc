#include "policy/placement/import_planner.h"

#include <algorithm>
#include <tuple>

#include "policy/logs/bulk_planner.h"
#include "policy/placement/disk_load.h"

namespace spindown {
namespace {

// A narrow import writes one run at a time, and claims the disks of the next one from this share of
// it. An earlier claim would keep those disks from the runs that other imports need sooner.
constexpr double kMinProgressForClaim = 0.7;

// The runs whose backlog is reclaimed together, if the written space is a prefix of the volume.
struct Import {
  const VolumeModel* volume = nullptr;
  uint32_t current_index = 0;  // The run that is being written.
  double progress = 0;         // The written share of that run.
};

std::vector<Import> ListImports(const ClusterModel& model) {
  std::vector<Import> imports;
  for (const auto& [id, volume] : model.volumes) {
    if (!model.GetState(volume).has_sustained_writes) continue;
    if (const auto index = FindImportedRun(*volume.observation)) {
      const ByteRange range = volume.observation->record->runs[*index].range;
      const uint64_t written_size = volume.observation->report->allocated_size - range.offset;
      imports.push_back({&volume, *index, static_cast<double>(written_size) / range.length});
    }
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
      : model_(model), bulk_(model.decisions.bulk), space_(space), moves_(moves) {
    const size_t usable_count = std::ranges::count_if(model.nodes, &NodeModel::is_usable);
    max_first_home_node_count_ = usable_count - model.GetShedCount(usable_count);
    for (const NodeModel& node : model.nodes) {
      for (const DiskModel& disk : node.disks) {
        const SpaceMap::DiskUsage& usage = space.GetUsage(disk.id);
        if (usage.first_gear_size > usage.first_gear_archive_size) MarkFirstHomeNode(node.id);
      }
    }
  }

  void PlanMoves(std::span<const Import> imports) {
    const size_t width =
        bulk_.pairs.empty() ? kParameters.placement.import_stripe_width : bulk_.home_stripe_width;
    // The nearest runs of all imports claim their disks first.
    for (uint32_t distance = 0; distance < width; ++distance) {
      for (const auto& [volume, current_index, progress] : imports) {
        const uint32_t index = current_index + distance;
        if (index >= volume->observation->record->runs.size()) continue;
        const BulkPlan::Writer* const writer = bulk_.FindLoggedWriter(volume->id);
        const bool is_narrow = writer != nullptr && writer->pairs.size() < kMinWidePairCount;
        if (is_narrow && distance > 0 && progress < kMinProgressForClaim) continue;
        ClaimDisks(*volume, index, /*may_move=*/distance > 0);
      }
    }
  }

 private:
  using Conflicts = std::tuple<bool, bool, size_t, bool>;  // Lower is better.

  void ClaimDisks(const VolumeModel& volume, uint32_t index, bool may_move) {
    const VolumeObservation& observed = *volume.observation;
    const RunPlacement& run = observed.record->runs[index];
    may_move = may_move && IsUnwritten(observed, run) && !IsMoving(observed, index);
    std::vector<DiskId> disks = run.disks;
    for (size_t gear = 0; gear < disks.size(); ++gear) {
      const std::optional<DiskId> target = may_move && GetConflicts(disks[gear]) != Conflicts()
                                               ? FindTarget(volume, run, disks, gear)
                                               : std::nullopt;
      if (target) {
        moves_.push_back({volume.id, index, disks[gear], target, "an import is about to write it"});
        disks[gear] = *target;
        if (gear == 0) MarkFirstHomeNode(target->node);
      }
      if (disk_claim_counts_[disks[gear]]++ == 0) ++claim_counts_[disks[gear].node];
    }
  }

  void MarkFirstHomeNode(NodeId node) {
    if (!std::exchange(has_first_homes_[node], true)) ++first_home_node_count_;
  }

  // An import rather shares a disk with its own runs than with the requests of other volumes. More
  // disks than one import needs would exceed the link of their server.
  Conflicts GetConflicts(DiskId disk) const {
    return {HasOtherClients(model_, model_.GetDisk(disk)), bulk_.has_log[disk],
            disk_claim_counts_[disk],
            claim_counts_[disk.node] >= kParameters.placement.import_stripe_width};
  }

  // A further server with first homes stays powered, and one that has both kinds cannot be off.
  // Only concurrent imports, which the other servers cannot take, justify that.
  bool CanTakeHome(const NodeModel& node, DiskId source, size_t gear) const {
    if (node.id == source.node) return CanMoveHomes(node);
    if (gear == 0) {
      return CanMoveHomes(node) &&
             (has_first_homes_[node.id] ||
              (bulk_.is_host[node.id] && first_home_node_count_ < max_first_home_node_count_));
    }
    return !bulk_.pairs.empty() && !has_first_homes_[node.id] &&
           (CanMoveHomes(node) || (node.is_usable && !node.is_evacuating && !node.is_rack_down &&
                                   node.GetBootCredit() >= 1));
  }

  // Prefers the server and the disks that the volume already has.
  std::optional<DiskId> FindTarget(const VolumeModel& volume, const RunPlacement& run,
                                   std::vector<DiskId> other_homes, size_t gear) const {
    const DiskId source = other_homes[gear];
    other_homes.erase(other_homes.begin() + static_cast<ptrdiff_t>(gear));
    std::optional<DiskId> best;
    std::tuple<Conflicts, bool, bool, bool, bool, size_t, double> best_rank;
    for (const NodeModel& node : model_.nodes) {
      if (!CanTakeHome(node, source, gear) || node.is_in_maintenance) continue;
      const bool changes_role = gear == 0 ? !has_first_homes_[node.id] : bulk_.is_host[node.id];
      for (const DiskModel& disk : node.disks) {
        if (GetConflicts(disk.id) >= GetConflicts(source) || disk.is_avoided ||
            space_.GetFreeSize(disk.id) < run.range.length + space_.max_run_size() ||
            !KeepsSeparation(model_, other_homes, source, disk.id)) {
          continue;
        }
        const std::tuple rank(GetConflicts(disk.id), changes_role, !node.is_running(),
                              !volume.layout.footprints.contains(disk.id), node.id != source.node,
                              claim_counts_[node.id],
                              model_.decisions.sleep.disks[disk.id].read_rate);
        if (best && rank >= best_rank) continue;
        best = disk.id;
        best_rank = rank;
      }
    }
    return best;
  }

  const ClusterModel& model_;
  const BulkPlan& bulk_;
  const SpaceMap& space_;
  std::vector<HomeMove>& moves_;
  DiskTable<size_t> disk_claim_counts_;
  NodeTable<size_t> claim_counts_;  // Of its disks.
  // By the layout. A node with second homes also has last homes while their partner is avoided.
  NodeTable<bool> has_first_homes_;
  size_t first_home_node_count_ = 0;
  size_t max_first_home_node_count_ = 0;  // The other nodes form the shed reserve.
};

}  // namespace

void PlanImportMoves(const ClusterModel& model, const SpaceMap& space,
                     std::vector<HomeMove>& moves) {
  ImportPlanner(model, space, moves).PlanMoves(ListImports(model));
}

}  // namespace spindown

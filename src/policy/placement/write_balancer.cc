#include "policy/placement/write_balancer.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "policy/placement/disk_load.h"

namespace spindown {
namespace {

// A sorted pass reads and writes a checksum unit for each scattered write, in this share of the
// time of one random access. See journal/write-heavy-volumes.md.
constexpr double kReclaimTimeShare = 0.45;
// The share of a disk's time. A disk is relieved above the first, and filled up to the second.
constexpr double kOverloadedShare = 0.9;
constexpr double kMaxTargetShare = 0.7;
// A smaller backlog fits in memory, so the homes keep up.
constexpr double kMinBacklogFraction = 0.03;
// Longer writes are limited by the transfer rate, and are mostly sequential.
constexpr double kMaxWriteSize = 64 * kKiB;

struct HotRun {
  const VolumeModel* volume = nullptr;
  uint32_t index = 0;
  double write_rate = 0;
};

std::vector<HotRun> ListHotRuns(const ClusterModel& model) {
  std::vector<HotRun> runs;
  for (const auto& [id, volume] : model.volumes) {
    if (!model.GetState(volume).has_sustained_writes) continue;
    const double write_rate = volume.write_rate.per_second();
    if (volume.written_byte_rate.per_second() >= kMaxWriteSize * write_rate) continue;
    const std::vector<uint32_t>& counts = volume.observation->report->run_entry_counts;
    const std::vector<RunPlacement>& placements = volume.observation->record->runs;
    const double total_count = std::accumulate(counts.begin(), counts.end(), 0.0);
    for (uint32_t index = 0; index < std::min(counts.size(), placements.size()); ++index) {
      if (counts[index] == 0 || placements[index].is_internal()) continue;
      runs.push_back({&volume, index, write_rate * counts[index] / total_count});
    }
  }
  return runs;
}

class WriteBalancer {
 public:
  WriteBalancer(const ClusterModel& model, const SpaceMap& space) : model_(model), space_(space) {}

  void PlanMoves(std::span<const HotRun> runs, std::vector<HomeMove>& moves) {
    for (const HotRun& run : runs) {
      for (const DiskId disk : GetPlacement(run).disks) loads_[disk] += GetLoad(run, disk);
    }
    for (const HotRun& run : runs) {
      if (run.volume->backlog_fraction < kMinBacklogFraction ||
          IsMoving(*run.volume->observation, run.index)) {
        continue;
      }
      // The homes of a run move one at a time, because each is the source of the other.
      const std::vector<DiskId>& disks = GetPlacement(run).disks;
      const auto source = std::ranges::max_element(
          disks, {}, [&](DiskId disk) { return std::as_const(loads_)[disk]; });
      if (loads_[*source] <= std::max(kOverloadedShare, 1.25 * GetLoad(run, *source))) continue;
      const std::optional<DiskId> target = FindTarget(run, source - disks.begin());
      if (!target) continue;
      moves.push_back({run.volume->id, run.index, *source, target, "its writes overload its disk"});
      loads_[*source] -= GetLoad(run, *source);
      loads_[*target] += GetLoad(run, *target);
      added_sizes_[*target] += GetPlacement(run).range.length;
    }
  }

 private:
  static const RunPlacement& GetPlacement(const HotRun& run) {
    return run.volume->observation->record->runs[run.index];
  }

  double GetLoad(const HotRun& run, DiskId disk) const {
    return run.write_rate * kReclaimTimeShare *
           ToSeconds(model_.GetDisk(disk).access.GetPositioningTime());
  }

  // A first home stays on the servers that are always powered. Within those, the same server and
  // the disks with the fewest reads come first.
  std::optional<DiskId> FindTarget(const HotRun& run, size_t gear) const {
    std::vector<DiskId> other_homes = GetPlacement(run).disks;
    const DiskId source = other_homes[gear];
    other_homes.erase(other_homes.begin() + static_cast<ptrdiff_t>(gear));
    std::optional<DiskId> best;
    std::tuple<bool, bool, bool, double> best_rank;
    for (const NodeModel& node : model_.nodes) {
      const bool is_permanent = model_.HasLastHomes(node) || model_.IsCore(node);
      if (!CanMoveHomes(node) || (gear == 0 && node.id != source.node && !is_permanent)) continue;
      const bool has_volume = std::ranges::any_of(node.disks, [&](const DiskModel& disk) {
        return run.volume->layout.footprints.contains(disk.id) || added_sizes_[disk.id] > 0;
      });
      for (const DiskModel& disk : node.disks) {
        const double load = loads_[disk.id];
        if ((load > 0 && load + GetLoad(run, disk.id) > kMaxTargetShare) || disk.is_avoided ||
            !CanCopy(model_, space_, disk.id) || model_.decisions.bulk.has_log[disk.id] ||
            space_.GetFreeSize(disk.id) < added_sizes_[disk.id] + GetPlacement(run).range.length ||
            !KeepsSeparation(model_, other_homes, source, disk.id)) {
          continue;
        }
        const std::tuple rank(gear > 0 && is_permanent, node.id != source.node, !has_volume,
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
  DiskTable<double> loads_;  // Of the desired homes.
  DiskTable<uint64_t> added_sizes_;
};

}  // namespace

void PlanWriteSpreadingMoves(const ClusterModel& model, const SpaceMap& space,
                             std::vector<HomeMove>& moves) {
  WriteBalancer(model, space).PlanMoves(ListHotRuns(model), moves);
}

}  // namespace spindown

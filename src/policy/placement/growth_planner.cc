#include "policy/placement/growth_planner.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/thin_volume.h"
#include "policy/placement/disk_load.h"

namespace spindown {
namespace {

constexpr size_t kMaxMoveCount = 256;
constexpr size_t kMaxPendingMovesPerDisk = 8;

class GrowthPlanner {
 public:
  GrowthPlanner(const ClusterModel& model, SpaceMap& space) : model_(model), space_(space) {}

  std::vector<HomeMove> PlanMoves() && {
    for (const NodeModel& node : model_.nodes) {
      for (const DiskModel& disk : node.disks) {
        const Source source{disk.id, space_.GetUsedSize(disk.id),
                            space_.GetUsage(disk.id).unreserved_size};
        if (space_.AcceptsHomes(disk.id) && GetExcess(source) > 0) sources_[disk.id] = source;
      }
    }
    if (sources_.empty()) return {};
    for (const auto& [id, volume] : model_.volumes) AddRuns(*volume.observation);
    for (auto& [disk, source] : sources_) RelieveDisk(source);
    return std::move(moves_);
  }

 private:
  struct Candidate {
    const VolumeRecord* volume = nullptr;
    uint32_t index = 0;
    const RunPlacement& run() const { return volume->runs[index]; }
  };
  // The sizes are those after the pending moves.
  struct Source {
    DiskId disk;
    uint64_t used_size = 0;
    uint64_t unreserved_size = 0;
    size_t pending_count = 0;
    std::vector<Candidate> candidates;

    void RemoveRun(const RunPlacement& run) {
      used_size -= run.GetReservedSize();
      unreserved_size -= run.unreserved_size;
      ++pending_count;
    }
  };

  uint64_t GetExcess(const Source& source) const {
    if (source.unreserved_size == 0) return 0;
    const uint64_t size =
        source.used_size + GetGrowthMargin(space_.GetCapacity(source.disk), source.unreserved_size);
    return size - std::min(size, space_.GetCapacity(source.disk));
  }

  // The state of a volume without a move can lack its runs.
  void AddRuns(const VolumeObservation& volume) {
    for (uint32_t index = 0; index < volume.record->runs.size(); ++index) {
      const RunPlacement& run = volume.record->runs[index];
      if (!IsMoving(volume, index)) {
        for (const DiskId disk : run.disks) {
          if (sources_.contains(disk)) {
            sources_[disk].candidates.push_back({&*volume.record, index});
          }
        }
        continue;
      }
      for (const HomeRecord& home : volume.state.runs[index].homes) {
        if (sources_.contains(home.disk) && std::ranges::count(run.disks, home.disk) == 0) {
          sources_[home.disk].RemoveRun(run);
        }
      }
    }
  }

  // The disk needs either more free space, or less that can grow. The cheaper copy decides.
  void SortCandidates(Source& source) const {
    std::ranges::stable_sort(source.candidates, {}, [](const Candidate& candidate) {
      return static_cast<double>(candidate.run().GetReservedSize()) /
             static_cast<double>(candidate.run().range.length);
    });
    Source rest{source.disk, source.used_size, source.unreserved_size};
    for (const Candidate& candidate : source.candidates) {
      if (GetExcess(rest) > 0) rest.RemoveRun(candidate.run());
    }
    if (source.used_size - rest.used_size >= GetExcess(source)) {
      std::ranges::reverse(source.candidates);
    }
  }

  void RelieveDisk(Source& source) {
    SortCandidates(source);
    size_t attempt_count = source.pending_count;
    for (const Candidate& candidate : source.candidates) {
      if (GetExcess(source) == 0 || moves_.size() >= kMaxMoveCount ||
          attempt_count >= kMaxPendingMovesPerDisk || ++search_count_ > 4 * kMaxMoveCount) {
        return;
      }
      ++attempt_count;
      if (MoveHome(candidate, source.disk)) source.RemoveRun(candidate.run());
    }
  }

  bool MoveHome(const Candidate& candidate, DiskId disk) {
    const VolumeRecord& volume = *candidate.volume;
    const RunPlacement& run = candidate.run();
    std::vector<DiskId> homes = run.disks;
    std::erase(homes, disk);
    const HomeRequest request = {.volume = volume.id,
                                 .is_archive = volume.volume_class == VolumeClass::kArchive,
                                 .is_first_gear = disk == run.disks.front(),
                                 .volume_size = volume.size,
                                 .min_size = run.range.length,
                                 .other_homes = homes,
                                 .unreserved_size = run.unreserved_size,
                                 .ignores_overcommit_ratio = true};
    const bool needs_other_rack = !model_.domains.SpansTwoDomains(homes, &DiskId::node);
    const std::optional<DiskId> target = space_.FindDisk(request, [&](NodeId node) {
      return !model_.nodes[node].is_in_maintenance &&
             (!needs_other_rack || space_.IsSeparate(node, homes));
    });
    if (!target || !moved_runs_.emplace(volume.id, candidate.index).second) return false;
    space_.Reserve(request, *target, run.range.length);
    moves_.push_back({volume.id, candidate.index, disk, target, "thin volumes fill its disk"});
    return true;
  }

  const ClusterModel& model_;
  SpaceMap& space_;
  std::map<DiskId, Source> sources_;
  std::set<std::pair<VolumeId, uint32_t>> moved_runs_;
  size_t search_count_ = 0;
  std::vector<HomeMove> moves_;
};

}  // namespace

std::vector<HomeMove> PlanGrowthMoves(const ClusterModel& model, SpaceMap& space) {
  return GrowthPlanner(model, space).PlanMoves();
}

}  // namespace spindown

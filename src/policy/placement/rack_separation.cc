#include "policy/placement/rack_separation.h"

#include <algorithm>
#include <map>
#include <set>

namespace spindown {
namespace {

// Each pending move keeps its servers powered. A manager copies four runs at a time.
constexpr size_t kMaxPendingMovesPerVolume = 8;
constexpr size_t kMaxRunCount = 256;

bool HasReadableHome(const VolumeObservation& volume, uint32_t run_index, DiskId disk) {
  return run_index >= volume.state.runs.size() ||
         std::ranges::any_of(volume.state.runs[run_index].homes, [&](const HomeRecord& home) {
           return home.disk == disk && home.is_readable;
         });
}

struct RunReference {
  const VolumeObservation* volume = nullptr;
  uint32_t index = 0;

  const RunPlacement& placement() const { return volume->record->runs[index]; }
  const std::vector<DiskId>& disks() const { return placement().disks; }
  uint64_t size() const { return placement().range.length; }
  std::optional<DiskId> FindCopyTarget() const {
    for (const DiskId disk : disks()) {
      if (!HasReadableHome(*volume, index, disk)) return disk;
    }
    return std::nullopt;
  }
  DiskId SelectDiskToReplace() const { return FindCopyTarget().value_or(disks().back()); }
};

class SeparationPlanner {
 public:
  SeparationPlanner(const ClusterModel& model, SpaceMap& space) : model_(model), space_(space) {}

  std::vector<HomeMove> PlanMoves() && {
    std::vector<RunReference> blocked_runs;
    for (const RunReference& run : SelectRunsToCopy()) {
      if (moves_.size() >= kMaxRunCount) break;
      const NodeId node = run.disks().front().node;
      const auto is_other_rack = [&](NodeId target) {
        return model_.domains.AreSeparate(node, target);
      };
      if (!MoveHome(run, run.SelectDiskToReplace(), is_other_rack, "its homes share a rack")) {
        blocked_runs.push_back(run);
      }
    }
    if (!blocked_runs.empty()) FreeSpace(blocked_runs);
    return std::move(moves_);
  }

 private:
  struct DiskContents {
    uint64_t expected_free_size = 0;  // When the pending moves have completed.
    std::vector<RunReference> runs;   // Those without a pending move.
    bool has_first_gear = false;
  };

  // A home in a rack that has returned during its repair needs no copy.
  bool RevertRepair(const RunReference& run) {
    if (run.index >= run.volume->state.runs.size()) return false;
    for (const HomeRecord& home : run.volume->state.runs[run.index].homes) {
      if (home.is_readable && space_.AcceptsHomes(home.disk) &&
          space_.IsSeparate(home.disk.node, run.disks())) {
        moves_.push_back({run.volume->record->id, run.index, run.SelectDiskToReplace(), home.disk,
                          "its home in another rack has returned"});
        moved_runs_.emplace(run.volume->record->id, run.index);
        return true;
      }
    }
    return false;
  }

  std::vector<RunReference> SelectRunsToCopy() {
    std::vector<RunReference> runs;
    for (const auto& [id, volume] : model_.volumes) {
      const size_t first_index = runs.size();
      size_t allowed_count = kMaxPendingMovesPerVolume;
      for (uint32_t index = 0; index < volume.observation->record->runs.size(); ++index) {
        const RunReference run{volume.observation, index};
        if (run.disks().size() > 1 && !model_.domains.SpansTwoDomains(run.disks(), &DiskId::node)) {
          if (!RevertRepair(run)) runs.push_back(run);
        } else if (allowed_count > 0 && run.FindCopyTarget()) {
          --allowed_count;
        }
      }
      runs.resize(std::min(runs.size(), first_index + allowed_count));
    }
    return runs;
  }

  // Returns false if no node that satisfies `is_acceptable` has space.
  template <typename Predicate>
  bool MoveHome(const RunReference& run, DiskId source, Predicate is_acceptable,
                const char* reason) {
    const VolumeRecord& volume = run.volume->record;
    std::vector<DiskId> other_homes = run.disks();
    std::erase(other_homes, source);
    const HomeRequest request = {.volume = volume.id,
                                 .is_archive = volume.volume_class == VolumeClass::kArchive,
                                 .is_first_gear = source == run.disks().front(),
                                 .min_size = run.size(),
                                 .other_homes = other_homes};
    const std::optional<DiskId> target = space_.FindDisk(request, is_acceptable);
    if (!target || !moved_runs_.emplace(volume.id, run.index).second) return false;
    space_.Reserve(request, *target, run.size());
    moves_.push_back({volume.id, run.index, source, target, reason});
    return true;
  }

  std::map<DiskId, DiskContents> ListDiskContents() const {
    std::map<DiskId, DiskContents> disks;
    for (const auto& [id, volume] : model_.volumes) {
      for (const auto& [disk, footprint] : volume.layout.footprints) {
        disks[disk].expected_free_size += footprint.departing_bytes;
        disks[disk].has_first_gear |= footprint.first_gear_bytes > 0;
      }
      for (uint32_t index = 0; index < volume.observation->record->runs.size(); ++index) {
        const RunReference run{volume.observation, index};
        if (run.FindCopyTarget()) continue;
        for (const DiskId disk : run.disks()) disks[disk].runs.push_back(run);
      }
    }
    std::erase_if(disks, [&](const auto& entry) { return !space_.AcceptsHomes(entry.first); });
    for (auto& [disk, contents] : disks) contents.expected_free_size += space_.GetFreeSize(disk);
    return disks;
  }

  void FreeSpace(std::vector<RunReference>& blocked_runs) {
    std::map<DiskId, DiskContents> disks = ListDiskContents();
    // After the first failure for a rack, its larger runs would fail too.
    std::ranges::stable_sort(blocked_runs, {}, &RunReference::size);
    std::set<FailureDomain> failed_racks;
    size_t run_count = 0;
    for (const RunReference& run : blocked_runs) {
      const FailureDomain rack = model_.domains.GetDomain(run.disks().front().node);
      if (failed_racks.contains(rack)) continue;
      if (!FreeSpaceFor(run, disks)) failed_racks.insert(rack);
      if (++run_count == kMaxRunCount) break;
    }
  }

  // Prefers space that pending moves free anyway, and then the disks without first homes.
  bool FreeSpaceFor(const RunReference& run, std::map<DiskId, DiskContents>& disks) {
    const NodeId node = run.disks().front().node;
    const auto is_evictable = [&](const RunReference& other) {
      return space_.IsSeparate(node, other.disks()) &&
             !moved_runs_.contains({other.volume->record->id, other.index});
    };
    std::vector<std::tuple<bool, bool, DiskId>> candidates;
    for (const auto& [disk, contents] : disks) {
      if (!model_.domains.AreSeparate(node, disk.node)) continue;
      candidates.emplace_back(contents.expected_free_size < run.size(), contents.has_first_gear,
                              disk);
    }
    std::ranges::sort(candidates);
    for (const auto& [needs_eviction, has_first_gear, disk] : candidates) {
      DiskContents& contents = disks.at(disk);
      uint64_t max_free_size = contents.expected_free_size;
      for (const RunReference& other : contents.runs) {
        if (is_evictable(other)) max_free_size += other.size();
      }
      if (max_free_size < run.size()) continue;
      const auto is_same_rack = [&](NodeId target) {
        return !model_.domains.AreSeparate(node, target);
      };
      for (const RunReference& other : contents.runs) {
        if (contents.expected_free_size < run.size() && is_evictable(other) &&
            MoveHome(other, disk, is_same_rack,
                     "it frees space for a run whose homes share a rack")) {
          contents.expected_free_size += other.size();
        }
      }
      if (contents.expected_free_size < run.size()) return false;
      contents.expected_free_size -= run.size();
      return true;
    }
    return false;
  }

  const ClusterModel& model_;
  SpaceMap& space_;
  std::set<std::pair<VolumeId, uint32_t>> moved_runs_;
  std::vector<HomeMove> moves_;
};

}  // namespace

std::vector<HomeMove> PlanRackSeparation(const ClusterModel& model, SpaceMap& space) {
  if (!model.domains.has_racks()) return {};
  return SeparationPlanner(model, space).PlanMoves();
}

}  // namespace spindown

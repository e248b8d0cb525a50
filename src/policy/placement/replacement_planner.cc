#include "policy/placement/replacement_planner.h"

#include <algorithm>
#include <set>

#include "policy/placement/placement.h"

namespace spindown {
namespace {

constexpr size_t kMaxReplacementCount = 1024;

// What a pass over all runs may do, in the order of preference.
enum class Remedy : uint8_t { kSeparateRacks, kSeparateNodes, kFewerHomes };

class ReplacementPlanner {
 public:
  ReplacementPlanner(const ClusterModel& model, std::span<const DiskId> lost_disks, SpaceMap& space)
      : model_(model), lost_disks_(lost_disks.begin(), lost_disks.end()), space_(space) {}

  std::vector<HomeMove> PlanMoves() && {
    for (const auto& [id, volume] : model_.volumes) RevertRepairs(*volume.observation);
    std::vector<PendingRun> runs = ListPendingRuns();
    max_incoming_size_ = ComputeMaxIncomingSize(runs);
    for (const Remedy remedy :
         {Remedy::kSeparateRacks, Remedy::kSeparateNodes, Remedy::kFewerHomes}) {
      for (PendingRun& run : runs) {
        if (moves_.size() >= kMaxReplacementCount) break;
        if (remedy == Remedy::kFewerHomes) {
          RemoveDestroyedHomes(run);
        } else {
          ReplaceHomes(run, remedy);
        }
      }
    }
    return std::move(moves_);
  }

 private:
  struct PendingRun {
    const VolumeObservation* volume = nullptr;
    uint32_t index = 0;
    std::vector<DiskId> disks;  // After the moves so far.
  };

  bool MustLeave(DiskId disk) const {
    return lost_disks_.contains(disk) || model_.nodes[disk.node].is_evacuating;
  }

  bool IsPending(const VolumeRecord& record, std::span<const DiskId> disks) const {
    return disks.size() < record.replica_count ||
           std::ranges::any_of(disks, [&](DiskId disk) { return MustLeave(disk); });
  }

  bool HasUsableDisksInTwoRacks(std::vector<DiskId> disks) const {
    std::erase_if(disks, [&](DiskId disk) {
      return !model_.GetDisk(disk).is_usable || model_.GetDisk(disk).is_destroyed;
    });
    return model_.domains.SpansTwoDomains(disks, &DiskId::node);
  }

  // `metadata restore` can lose the rack label of a node until it registers again, so an unusable
  // node without a label may be in the rack of `target`.
  bool MayMergeRacks(NodeId source, NodeId target, std::span<const DiskId> other_homes) const {
    const FailureDomainMap& domains = model_.domains;
    const auto has_unknown_rack = [&](DiskId home) {
      return !domains.IsInRack(home.node) && !model_.nodes[home.node].is_usable;
    };
    return domains.IsInRack(source) && domains.AreSeparate(source, target) &&
           std::ranges::any_of(other_homes, has_unknown_rack) &&
           std::ranges::all_of(other_homes, [&](DiskId home) {
             return has_unknown_rack(home) || !domains.AreSeparate(home.node, target);
           });
  }

  std::vector<PendingRun> ListPendingRuns() const {
    std::vector<PendingRun> runs;
    for (const auto& [id, volume] : model_.volumes) {
      const VolumeRecord& record = volume.observation->record;
      for (uint32_t index = 0; index < record.runs.size(); ++index) {
        const std::vector<DiskId>& disks = record.runs[index].disks;
        if (IsPending(record, disks)) runs.push_back({volume.observation, index, disks});
      }
    }
    return runs;
  }

  // Divides the copies among as many targets as a server has partners to read from. More targets
  // would not be faster, and each one with first homes stays powered.
  uint64_t ComputeMaxIncomingSize(std::span<const PendingRun> runs) const {
    const size_t partner_count = GetPartnerCount(model_);
    if (partner_count == 1) return UINT64_MAX;
    uint64_t size = space_.SumIncomingSizes();
    for (const PendingRun& run : runs) {
      size += run.volume->record->runs[run.index].GetReservedSize();
    }
    return std::max(size / partner_count,
                    static_cast<uint64_t>(model_.disk_costs.mean_capacity / 2));
  }

  // Leaves the pending runs to ReplaceHomes.
  void RevertRepairs(const VolumeObservation& volume) {
    const size_t run_count = std::min(volume.record->runs.size(), volume.state.runs.size());
    for (uint32_t index = 0; index < run_count && moves_.size() < kMaxReplacementCount; ++index) {
      const std::vector<DiskId>& disks = volume.record->runs[index].disks;
      const std::vector<HomeRecord>& homes = volume.state.runs[index].homes;
      const auto replacement = std::ranges::find_if(homes, [&](const HomeRecord& home) {
        return home.is_repair_target && std::ranges::count(disks, home.disk) > 0;
      });
      if (replacement == homes.end() || IsPending(volume.record, disks)) continue;
      std::vector<DiskId> other_homes = disks;
      std::erase(other_homes, replacement->disk);
      const auto original = std::ranges::find_if(homes, [&](const HomeRecord& home) {
        return home.is_readable && space_.AcceptsHomes(home.disk) &&
               model_.nodes[home.disk.node].is_running() &&
               std::ranges::count(disks, home.disk.node, &DiskId::node) == 0 &&
               SpansTwoRacksWith(other_homes, home.disk);
      });
      if (original == homes.end()) continue;
      moves_.push_back({volume.record->id, index, replacement->disk, original->disk,
                        "the lost home has returned"});
    }
  }

  bool SpansTwoRacksWith(std::vector<DiskId> disks, DiskId target) const {
    disks.push_back(target);
    return model_.domains.SpansTwoDomains(disks, &DiskId::node);
  }

  void ReplaceHomes(PendingRun& run, Remedy remedy) {
    for (size_t gear = 0; gear < run.volume->record->replica_count; ++gear) {
      if (gear == run.disks.size() || (gear < run.disks.size() && MustLeave(run.disks[gear]))) {
        PlaceHome(run, gear, remedy);
      }
    }
  }

  // Returns the source of an unfinished move of `run`, which needs neither space nor a copy. If it
  // is the only home in a second rack, the manager never drops it, so its space never becomes free.
  std::optional<DiskId> FindReusableHome(const PendingRun& run, std::span<const DiskId> other_homes,
                                         Remedy remedy) const {
    if (run.index >= run.volume->state.runs.size()) return std::nullopt;
    for (const HomeRecord& home : run.volume->state.runs[run.index].homes) {
      if (home.is_readable && space_.AcceptsHomes(home.disk) &&
          std::ranges::count(other_homes, home.disk.node, &DiskId::node) == 0 &&
          (remedy != Remedy::kSeparateRacks || space_.IsSeparate(home.disk.node, other_homes))) {
        return home.disk;
      }
    }
    return std::nullopt;
  }

  // Appends a disk if `gear` is the run's disk count.
  void PlaceHome(PendingRun& run, size_t gear, Remedy remedy) {
    const VolumeRecord& volume = run.volume->record;
    std::vector<DiskId> other_homes = run.disks;
    std::optional<DiskId> source;
    if (gear < run.disks.size()) source = run.disks[gear];
    std::erase(other_homes, source);
    const bool is_repair =
        !source || !model_.GetDisk(*source).is_usable || model_.GetDisk(*source).is_destroyed;
    const HomeRequest request = {.volume = volume.id,
                                 .is_archive = volume.volume_class == VolumeClass::kArchive,
                                 .is_first_gear = gear == 0,
                                 .is_striped = gear > 0 && ShouldStripeLaterHomes(model_, volume),
                                 .is_repair = is_repair,
                                 .volume_size = volume.size,
                                 .min_size = volume.runs[run.index].GetReservedSize(),
                                 .other_homes = other_homes,
                                 .max_incoming_size = is_repair ? max_incoming_size_ : UINT64_MAX,
                                 .ignores_overcommit_ratio = true};
    const auto is_eligible = [&](NodeId node) {
      return is_repair || !MayMergeRacks(source->node, node, other_homes);
    };
    std::optional<DiskId> reused_home = FindReusableHome(run, other_homes, remedy);
    if (reused_home && !is_eligible(reused_home->node)) reused_home.reset();
    const std::optional<DiskId> target =
        reused_home ? reused_home : space_.FindDisk(request, is_eligible);
    if (!target) return;
    std::vector<DiskId> disks = other_homes;
    disks.insert(disks.begin() + static_cast<ptrdiff_t>(gear), *target);
    // A drain never leaves a run in one rack that was in two.
    const bool needs_two_racks =
        remedy == Remedy::kSeparateRacks ||
        (!is_repair && model_.domains.SpansTwoDomains(run.disks, &DiskId::node));
    if ((needs_two_racks && !model_.domains.SpansTwoDomains(disks, &DiskId::node)) ||
        (HasUsableDisksInTwoRacks(run.disks) && !HasUsableDisksInTwoRacks(disks))) {
      return;
    }
    if (!reused_home) space_.Reserve(request, *target, request.min_size);
    const char* reason = "its run has fewer homes than replicas";
    if (source) {
      reason = lost_disks_.contains(*source) ? "its disk is lost" : "its node is being drained";
    }
    moves_.push_back({volume.id, run.index, source, target, reason});
    run.disks = std::move(disks);
  }

  void RemoveDestroyedHomes(PendingRun& run) {
    const PackedVector<RunState>& states = run.volume->state.runs;
    if (run.index >= states.size()) return;
    // The manager keeps only as many homes as the run has disks.
    const size_t copy_count = CountCopies(states[run.index].homes, [&](const HomeRecord& home) {
      return home.is_readable && !model_.GetDisk(home.disk).is_destroyed;
    });
    for (const DiskId disk : std::vector(run.disks)) {
      if (!model_.GetDisk(disk).is_destroyed ||
          run.disks.size() <= std::max<size_t>(1, copy_count)) {
        continue;
      }
      std::erase(run.disks, disk);
      moves_.push_back({run.volume->record->id, run.index, disk, std::nullopt,
                        "its disk is destroyed, and no other disk has space"});
    }
  }

  const ClusterModel& model_;
  std::set<DiskId> lost_disks_;
  SpaceMap& space_;
  uint64_t max_incoming_size_ = UINT64_MAX;
  std::vector<HomeMove> moves_;
};

}  // namespace

std::vector<HomeMove> PlanReplacements(const ClusterModel& model,
                                       std::span<const DiskId> lost_disks, SpaceMap& space) {
  return ReplacementPlanner(model, lost_disks, space).PlanMoves();
}

}  // namespace spindown

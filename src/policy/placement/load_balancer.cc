#include "policy/placement/load_balancer.h"

#include <algorithm>
#include <ranges>

namespace spindown {
namespace {

// Spreading starts above kOverloadFraction. Moves prefer to leave a target below
// kModerateLoadFraction.
constexpr double kOverloadFraction = 1.1;
constexpr double kModerateLoadFraction = 0.85;
// Spreading must leave a target at most this share of the load that the source keeps.
constexpr double kMaxTargetShare = 0.8;
// Of a disk that depends on second homes. Their stripe supplies the copies, over one link.
constexpr size_t kMaxUrgentMoveCount = 8;

// Prefers the tier of the source. Of the targets that stay at a moderate load, a resident run
// prefers the core, and there a disk that spins all night anyway. Next comes the same server, which
// keeps it mirrored to one partner, and then a disk that already holds the volume.
DiskLoad* FindSpreadingTarget(const ClusterModel& model, const DiskTiers& tiers,
                              const DiskLoad& source, const RunLoad& run, ClusterLoad& cluster,
                              absl::FunctionRef<bool(const DiskLoad&)> is_eligible) {
  DiskLoad* target = nullptr;
  std::tuple<bool, double, bool, bool, bool, bool, bool, double> best_rank;
  for (DiskLoad& disk : cluster | std::views::join) {
    const double load = disk.load + run.load;
    const bool is_remote = disk.id.node != source.id.node;
    if (!disk.can_start_move || load > kMaxTargetShare * (source.load - run.load) ||
        (is_remote && !model.HasLastHomes(model.nodes[disk.id.node])) || !is_eligible(disk)) {
      continue;
    }
    const std::tuple rank(tiers[disk.id] != tiers[source.id], std::max(load, kModerateLoadFraction),
                          run.volume->is_resident() && !model.IsCore(model.nodes[disk.id.node]),
                          run.volume->is_resident() && disk.resident_size == 0, is_remote,
                          std::ranges::count(disk.runs, run.volume, &RunLoad::volume) == 0,
                          disk.runs.empty(), load);
    if (target != nullptr && rank >= best_rank) continue;
    target = &disk;
    best_rank = rank;
  }
  return target;
}

// Returns the next step of moving `run` from `source` to `target`: that move, or, if `target` is
// full, the opposite move of its least loaded run.
std::optional<HomeMove> FindNextMove(const ClusterModel& model, const SpaceMap& space,
                                     const RunLoad& run, DiskId source, const DiskLoad& target) {
  if (space.GetFreeSize(target.id) >= run.size()) {
    return HomeMove{run.record().id, run.index, source, target.id, "its disk is overloaded"};
  }
  const RunLoad* evicted = nullptr;
  for (const RunLoad& other : target.runs) {
    if (other.volume != run.volume && other.size() <= space.GetFreeSize(source) &&
        KeepsSeparation(model, other.other_homes(), target.id, source) &&
        (evicted == nullptr || other.GetDensity() < evicted->GetDensity())) {
      evicted = &other;
    }
  }
  if (evicted == nullptr) return std::nullopt;
  return HomeMove{evicted->record().id, evicted->index, target.id, source,
                  "it frees space for another run"};
}

// A disk beyond the overload factor would collapse after the loss of its second homes, so several
// runs leave it at once. They take the headroom of other disks, because each exchange would wait
// for a write to this one.
void PlanUrgentMoves(const ClusterModel& model, const SpaceMap& space, const DiskTiers& tiers,
                     DiskLoad& source, ClusterLoad& cluster, std::vector<HomeMove>& moves) {
  const auto can_supply_copy = [&](DiskId home) {
    return CanMoveHomes(model.nodes[home.node]) && IsSpinning(model.GetDisk(home).report.state);
  };
  std::ranges::stable_sort(source.runs, std::greater(), &RunLoad::load);
  for (const RunLoad& run : source.runs) {
    if (source.move_count >= kMaxUrgentMoveCount || source.load <= kOverloadFraction) return;
    if (IsMoving(*run.volume->observation, run.index) ||
        !std::ranges::all_of(run.other_homes(), can_supply_copy)) {
      continue;
    }
    DiskLoad* const target =
        FindSpreadingTarget(model, tiers, source, run, cluster, [&](const DiskLoad& disk) {
          return space.GetFreeSize(disk.id) >= run.size() &&
                 KeepsSeparation(model, run.other_homes(), source.id, disk.id);
        });
    if (target == nullptr) return;
    moves.push_back({run.record().id, run.index, source.id, target->id,
                     "its disk could not serve it without its second home"});
    source.load -= run.load;
    source.AddMove();
    target->AddMove();
  }
}

}  // namespace

bool PlanSpreadingMoves(const ClusterModel& model, const SpaceMap& space, const DiskTiers& tiers,
                        ClusterLoad& cluster, std::vector<HomeMove>& moves) {
  for (DiskLoad& source : cluster | std::views::join) {
    if (source.load > kParameters.volumes.overload_factor && CanCopy(model, space, source.id)) {
      PlanUrgentMoves(model, space, tiers, source, cluster, moves);
    }
    if (!source.can_start_move || source.load <= kOverloadFraction) continue;
    const RunLoad busiest = std::ranges::max(source.runs, {}, &RunLoad::load);
    DiskLoad* const target = FindSpreadingTarget(model, tiers, source, busiest, cluster,
                                                 [](const DiskLoad&) { return true; });
    if (target == nullptr ||
        !KeepsSeparation(model, busiest.other_homes(), source.id, target->id)) {
      continue;
    }
    if (auto move = FindNextMove(model, space, busiest, source.id, *target)) {
      moves.push_back(*std::move(move));
      source.AddMove();
      target->AddMove();
    }
  }
  return std::ranges::any_of(cluster | std::views::join, [](const DiskLoad& disk) {
    return disk.move_count > 0 && disk.load > kOverloadFraction;
  });
}

}  // namespace spindown

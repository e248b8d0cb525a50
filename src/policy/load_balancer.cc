#include "policy/load_balancer.h"

#include <algorithm>
#include <ranges>

namespace spindown {
namespace {

// Spreading starts above kOverload. Moves prefer to leave a target below kModerateLoad.
constexpr double kOverload = 0.9;
constexpr double kModerateLoad = 0.7;
// Spreading must leave a target at most this share of the load that the source keeps.
constexpr double kMaxTargetShare = 0.8;
// Consolidation waits until the daily peak of a volume is likely to be known.
constexpr Duration kMinObservedTime = 20h;

// Prefers a target that already holds the volume, then one that spins whenever the run is read.
DiskLoad* FindSpreadingTarget(const DiskLoad& source, const RunLoad& run,
                              std::vector<DiskLoad>& node) {
  const auto get_rank = [&](const DiskLoad& disk) {
    const double load = disk.load + run.load;
    return std::tuple(std::max(load, kModerateLoad),
                      std::ranges::count(disk.runs, run.volume, &RunLoad::volume) == 0,
                      run.is_continuous != (disk.continuous_size > 0), disk.runs.empty(), load);
  };
  DiskLoad* target = nullptr;
  for (DiskLoad& disk : node) {
    if (!disk.can_start_move || disk.load + run.load > kMaxTargetShare * (source.load - run.load))
      continue;
    if (target == nullptr || get_rank(disk) < get_rank(*target)) target = &disk;
  }
  return target;
}

std::optional<HomeMove> ConsolidateRun(const SpaceMap& space, const RunLoad& run, DiskLoad& source,
                                       std::span<DiskLoad* const> targets) {
  for (DiskLoad* target : targets) {
    if (target == &source) break;
    if (!target->can_start_move || target->load + run.load > kModerateLoad) continue;
    if (auto move = StartMove(
            space, run, source, *target, [](const RunLoad& other) { return !other.is_continuous; },
            "its volume is read around the clock")) {
      return move;
    }
  }
  return std::nullopt;
}

bool IsMostlyIdle(const ClusterModel& model) {
  const auto used_count = std::ranges::count_if(
      model.volumes, [](const auto& entry) { return entry.second.history.is_in_use(); });
  return 2 * static_cast<size_t>(used_count) < model.volumes.size();
}

}  // namespace

void PlanSpreadingMoves(const SpaceMap& space, ClusterLoad& cluster, std::vector<HomeMove>& moves) {
  for (std::vector<DiskLoad>& node : cluster) {
    for (DiskLoad& source : node) {
      if (!source.can_start_move || source.load <= kOverload) continue;
      const RunLoad busiest = std::ranges::max(source.runs, {}, &RunLoad::load);
      DiskLoad* const target = FindSpreadingTarget(source, busiest, node);
      if (target == nullptr) continue;
      if (auto move = StartMove(
              space, busiest, source, *target, [](const RunLoad& /*run*/) { return true; },
              "its disk is overloaded")) {
        moves.push_back(*std::move(move));
      }
    }
  }
}

// Runs move only toward the front of one order of the disks, so the moves end.
void PlanConsolidatingMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                            std::vector<HomeMove>& moves) {
  if (model.kind != PolicyKind::kAdaptive || !model.config.policy.can_sleep_volumes || model.cap ||
      !IsMostlyIdle(model))
    return;
  std::vector<DiskLoad*> disks;
  for (DiskLoad& disk : cluster | std::views::join) disks.push_back(&disk);
  const auto is_core = [&](const DiskLoad* disk) { return model.nodes[disk->id.node].is_core; };
  std::ranges::stable_sort(disks, std::greater(), [&](const DiskLoad* disk) {
    return std::pair(is_core(disk), disk->continuous_size);
  });
  const auto targets = std::span(disks).first(std::ranges::count_if(disks, is_core));

  for (DiskLoad* source : disks | std::views::reverse) {
    if (!source->can_start_move) continue;
    const auto run = std::ranges::find_if(source->runs, [&](const RunLoad& candidate) {
      return candidate.is_continuous &&
             model.volumes.at(candidate.volume).history.schedule().observed_time() >=
                 kMinObservedTime;
    });
    if (run == source->runs.end()) continue;
    if (auto move = ConsolidateRun(space, *run, *source, targets))
      moves.push_back(*std::move(move));
  }
}

}  // namespace spindown

#include "policy/placement/load_balancer.h"

#include <algorithm>
#include <ranges>

#include "policy/placement/migration_batch.h"

namespace spindown {
namespace {

// Spreading starts above kOverloadFraction. Moves prefer to leave a target below
// kModerateLoadFraction.
constexpr double kOverloadFraction = 1.1;
constexpr double kModerateLoadFraction = 0.85;
// Spreading must leave a target at most this share of the load that the source keeps.
constexpr double kMaxTargetShare = 0.8;

// Of the targets that stay at a moderate load, a resident run prefers the core, and there a disk
// that spins all night anyway. Next comes the same server, which keeps it mirrored to one partner,
// and then a disk that already holds the volume.
DiskLoad* FindSpreadingTarget(const ClusterModel& model, const DiskLoad& source, const RunLoad& run,
                              ClusterLoad& cluster) {
  DiskLoad* target = nullptr;
  std::tuple<double, bool, bool, bool, bool, bool, double> best_rank;
  for (DiskLoad& disk : cluster | std::views::join) {
    const double load = disk.load + run.load;
    const bool is_remote = disk.id.node != source.id.node;
    if (!disk.can_start_move || load > kMaxTargetShare * (source.load - run.load) ||
        (is_remote && !model.HasLastHomes(model.nodes[disk.id.node]))) {
      continue;
    }
    const std::tuple rank(std::max(load, kModerateLoadFraction),
                          run.volume->is_resident && !model.IsCore(model.nodes[disk.id.node]),
                          run.volume->is_resident && disk.resident_size == 0, is_remote,
                          std::ranges::count(disk.runs, run.volume, &RunLoad::volume) == 0,
                          disk.runs.empty(), load);
    if (target != nullptr && rank >= best_rank) continue;
    target = &disk;
    best_rank = rank;
  }
  return target;
}

// Returns the nodes of the homes that stay in `run`, and in the run of `move` if that evicts one.
std::vector<NodeId> ListOtherHomeNodes(const ClusterModel& model, const RunLoad& run,
                                       const HomeMove& move) {
  std::vector<NodeId> nodes;
  for (const RunLoad& moved : {run, RunLoad{&model.volumes.at(move.volume), move.run_index}}) {
    for (const DiskId disk : std::span(moved.placement().disks).subspan(1)) {
      nodes.push_back(disk.node);
    }
  }
  return nodes;
}

std::optional<HomeMove> ConsolidateRun(ClusterModel& model, const SpaceMap& space,
                                       const RunLoad& run, DiskLoad& source,
                                       std::span<DiskLoad* const> targets) {
  const auto can_evict = [&](const RunLoad& other) {
    return !other.volume->needs_core &&
           (run.volume->is_resident || other.record().size > 2 * run.record().size);
  };
  for (DiskLoad* target : targets) {
    if (target == &source) break;
    if (!target->can_start_move || target->load + run.load > kModerateLoadFraction) continue;
    if (auto move = StartMove(model, space, run, source, *target, can_evict,
                              run.volume->is_resident ? "its volume is awake around the clock"
                                                      : "its volume is often awake off-peak")) {
      if (AddToMigrationBatch(model, ListOtherHomeNodes(model, run, *move))) return move;
      // The run waits for a later batch, because from a worse target it would move again.
      target->can_start_move = true;
      break;
    }
  }
  return std::nullopt;
}

}  // namespace

void PlanSpreadingMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                        std::vector<HomeMove>& moves) {
  for (DiskLoad& source : cluster | std::views::join) {
    if (!source.can_start_move || source.load <= kOverloadFraction) continue;
    const RunLoad busiest = std::ranges::max(source.runs, {}, &RunLoad::load);
    DiskLoad* const target = FindSpreadingTarget(model, source, busiest, cluster);
    if (target == nullptr) continue;
    if (auto move = StartMove(
            model, space, busiest, source, *target, [](const RunLoad& /*run*/) { return true; },
            "its disk is overloaded")) {
      moves.push_back(*std::move(move));
    }
  }
}

// Runs move only toward the front of one order of the disks, so the moves end.
void PlanConsolidatingMoves(ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                            std::vector<HomeMove>& moves) {
  if (model.kind != PolicyKind::kAdaptive || !model.config.policy.can_sleep_volumes || model.cap ||
      !model.IsMostlyIdle()) {
    return;
  }
  std::vector<DiskLoad*> disks;
  for (DiskLoad& disk : cluster | std::views::join) disks.push_back(&disk);
  const auto is_core = [&](const DiskLoad* disk) {
    return model.IsCore(model.nodes[disk->id.node]);
  };
  std::ranges::stable_sort(disks, std::greater(), [&](const DiskLoad* disk) {
    return std::pair(is_core(disk), disk->resident_size);
  });
  const auto targets = std::span(disks).first(std::ranges::count_if(disks, is_core));

  for (DiskLoad* source : disks | std::views::reverse) {
    if (!source->can_start_move) continue;
    const auto run = std::ranges::find_if(source->runs, [&](const RunLoad& candidate) {
      return (is_core(source) ? candidate.volume->is_resident : candidate.volume->needs_core) &&
             candidate.volume->history.schedule().is_day_known();
    });
    if (run == source->runs.end()) continue;
    if (auto move = ConsolidateRun(model, space, *run, *source, targets)) {
      moves.push_back(*std::move(move));
    }
  }
}

}  // namespace spindown

#include "policy/placement/consolidation_planner.h"

#include <algorithm>
#include <set>

#include "policy/placement/consolidation_search.h"
#include "policy/placement/migration_batch.h"

namespace spindown {
namespace {

std::span<const DiskId> GetHomes(const ClusterModel& model, const HomeMove& move) {
  return model.volumes.at(move.volume).observation->record.runs[move.run_index].disks;
}

// The source's space is free only once its home has been dropped.
bool HasEnded(const ClusterModel& model, const HomeMove& move) {
  const std::vector<RunState>& runs = model.volumes.at(move.volume).observation->state.runs;
  return GetHomes(model, move).front() != move.target || move.run_index >= runs.size() ||
         std::ranges::count(runs[move.run_index].homes, *move.source, &HomeRecord::disk) == 0;
}

bool IsPossible(const ClusterModel& model, const SpaceMap& space, const HomeMove& move) {
  const VolumeRecord& record = model.volumes.at(move.volume).observation->record;
  const RunPlacement& run = record.runs[move.run_index];
  const auto other_homes = std::span(run.disks).subspan(1);
  // A log that has come to either disk since the search leaves it again.
  const auto is_available = [&](DiskId disk) {
    return model.nodes[disk.node].is_running() && !model.nodes[disk.node].is_in_maintenance &&
           space.AcceptsHomes(disk);
  };
  return run.disks.front() == move.source && run.disks.size() == record.replica_count &&
         is_available(*move.source) && is_available(*move.target) &&
         space.GetFreeSize(*move.target) >= run.range.length &&
         KeepsSeparation(model, other_homes, *move.source, *move.target) &&
         std::ranges::all_of(other_homes, [&](DiskId home) { return space.AcceptsHomes(home); });
}

// Returns a bounded number of core nodes and of others. `offset` rotates through a large cluster.
std::vector<NodeId> SelectTargetNodes(const ClusterModel& model, NodeId source, size_t offset) {
  std::vector<NodeId> targets;
  for (const bool is_core : {true, false}) {
    std::vector<NodeId> nodes;
    for (const NodeModel& node : model.nodes) {
      if (node.id != source && node.is_running() && model.HasLastHomes(node) &&
          model.IsCore(node) == is_core) {
        nodes.push_back(node.id);
      }
    }
    const size_t count = std::min(nodes.size(), kParameters.migration.target_node_count);
    for (size_t index = 0; index < count; ++index) {
      targets.push_back(nodes[((offset * count) + index) % nodes.size()]);
    }
  }
  return targets;
}

}  // namespace

void ConsolidationPlanner::PlanMoves(ClusterModel& model, const SpaceMap& space, ClusterLoad& load,
                                     std::vector<HomeMove>& moves) {
  const bool is_enabled =
      model.kind == PolicyKind::kAdaptive && model.config.policy.can_sleep_volumes && !model.cap;
  std::erase_if(queue_, [&](const QueuedMove& queued) {
    return !model.volumes.contains(queued.move.volume) ||
           !model.IsWithin(queued.queue_time, kParameters.migration.max_queue_time) ||
           (queued.is_started ? HasEnded(model, queued.move) : !is_enabled);
  });
  // The queue outlasts a peak, because the moves of a search may gain nothing until the last one.
  if (is_enabled && model.IsMostlyIdle()) {
    SearchDueNodes(model, space, load);
    StartMoves(model, space, load, moves);
  }
  ReleaseBatchNodes(model);
}

void ConsolidationPlanner::SearchDueNodes(const ClusterModel& model, const SpaceMap& space,
                                          ClusterLoad& load) {
  const auto& parameters = kParameters.migration;
  const Duration age = model.placement_prices.age;
  if (age < parameters.min_learning_time) return;
  const Duration horizon = std::min(parameters.max_horizon, parameters.horizon_factor * age);

  std::set<NodeId> moving_nodes;
  const auto lock_disks = [&](const HomeMove& move) {
    for (const DiskId disk : {*move.source, *move.target}) {
      load[disk.node][disk.index].can_start_move = false;
      moving_nodes.insert(disk.node);
    }
  };
  for (const QueuedMove& queued : queue_) lock_disks(queued.move);
  for (size_t count = 0; count < parameters.searches_per_call; ++count) {
    if (moving_nodes.size() >= std::max(parameters.min_moving_node_count,
                                        model.nodes.size() / parameters.nodes_per_moving_node)) {
      return;
    }
    NodeId id = 0;
    for (const NodeModel& node : model.nodes) {
      const std::optional<TimePoint> time = search_times_[node.id];
      if (node.is_running() && model.HasLastHomes(node) && !moving_nodes.contains(node.id) &&
          !model.IsWithin(time, parameters.search_interval) &&
          (id == 0 || time < search_times_[id])) {
        id = node.id;
      }
    }
    if (id == 0) return;
    search_times_[id] = model.time;
    for (HomeMove& move : SearchConsolidation(
             model, space, load, id, SelectTargetNodes(model, id, target_offset_++), horizon)) {
      lock_disks(move);
      queue_.push_back({std::move(move), model.time});
    }
  }
}

void ConsolidationPlanner::StartMoves(ClusterModel& model, const SpaceMap& space,
                                      const ClusterLoad& load, std::vector<HomeMove>& moves) {
  std::set<DiskId> reserved_disks;
  const auto is_busy = [&](DiskId disk) {
    return reserved_disks.contains(disk) || load[disk.node][disk.index].has_move;
  };
  for (QueuedMove& queued : std::exchange(queue_, {})) {
    const HomeMove& move = queued.move;
    if (!queued.is_started && !is_busy(*move.source) && !is_busy(*move.target)) {
      if (!IsPossible(model, space, move)) continue;
      queued.is_started = AddToMigrationBatch(model, GetHomes(model, move).subspan(1));
      if (queued.is_started) moves.push_back(move);
    }
    reserved_disks.insert({*move.source, *move.target});
    queue_.push_back(std::move(queued));
  }
}

void ConsolidationPlanner::ReleaseBatchNodes(ClusterModel& model) const {
  NodeTable<bool> is_needed;
  for (const QueuedMove& queued : queue_) {
    for (const DiskId home : GetHomes(model, queued.move)) is_needed[home.node] = true;
  }
  for (const NodeModel& node : model.nodes) {
    if (!is_needed[node.id]) model.decisions.migration.last_move_times[node.id].reset();
  }
}

}  // namespace spindown

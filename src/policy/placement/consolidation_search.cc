#include "policy/placement/consolidation_search.h"

#include <algorithm>
#include <ranges>

#include "policy/placement/layout_draft.h"
#include "policy/placement/migration_batch.h"

namespace spindown {
namespace {

using Run = LayoutDraft::Run;
using Disk = LayoutDraft::Disk;
using Node = LayoutDraft::Node;
using Runs = std::vector<Run*>;

double SumSizes(std::span<Run* const> runs) {
  double size = 0;
  for (const Run* run : runs) size += static_cast<double>(run->size);
  return size;
}

// A run moves at most once in a search.
Runs ListUnmovedRuns(const Disk& disk) {
  Runs runs = disk.initial_runs;
  std::erase_if(runs, [&](const Run* run) { return run->disk != &disk || run->is_detached; });
  return runs;
}

std::vector<Runs> GroupByVolume(Runs runs) {
  std::ranges::stable_sort(runs, {}, &Run::volume);
  std::vector<Runs> groups;
  for (Run* run : runs) {
    if (groups.empty() || groups.back().front()->volume != run->volume) groups.emplace_back();
    groups.back().push_back(run);
  }
  return groups;
}

// Returns groups of similar heat, the hottest first.
std::vector<Runs> GroupByHeat(Runs runs) {
  std::ranges::stable_sort(runs, std::greater(), &Run::watts_per_byte);
  std::vector<Runs> groups;
  for (Run* run : runs) {
    if (groups.empty() || groups.back().front()->watts_per_byte >
                              kParameters.migration.heat_group_ratio * run->watts_per_byte) {
      groups.emplace_back();
    }
    groups.back().push_back(run);
  }
  return groups;
}

// A disk or server sleeps only once its last hot run has left, so single groups may gain nothing.
void AppendPrefixes(std::span<const Runs> groups, std::vector<Runs>& sets) {
  const size_t stride = DivideRoundingUp(groups.size(), kParameters.migration.max_prefix_count);
  Runs prefix;
  for (size_t index = 0; index < groups.size(); ++index) {
    prefix.insert(prefix.end(), groups[index].begin(), groups[index].end());
    if ((groups.size() - 1 - index) % stride == 0) sets.push_back(prefix);
  }
}

class ConsolidationSearch {
 public:
  ConsolidationSearch(const ClusterModel& model, const SpaceMap& space, const ClusterLoad& load,
                      Duration horizon)
      : model_(model),
        space_(space),
        draft_(model, space, load),
        horizon_seconds_(ToSeconds(horizon)) {}

  bool ConsolidateVolumes(NodeId id, std::span<const NodeId> target_nodes) {
    const Node& node = draft_.GetNode(id);
    Runs runs;
    for (const Disk& disk : node.disks) {
      runs.insert(runs.end(), disk.initial_runs.begin(), disk.initial_runs.end());
    }
    // A volume on two servers keeps both busy, so only a server's own cost justifies that.
    const double max_emptied_size = kParameters.migration.max_emptied_node_fill *
                                    model_.disk_costs.mean_capacity *
                                    static_cast<double>(node.disks.size());
    if (!draft_.cost().IsReserveEverShort() && SumSizes(runs) > max_emptied_size) return false;
    std::vector<Runs> volumes = GroupByVolume(std::move(runs));
    std::erase_if(volumes, [](const Runs& volume) {
      return std::ranges::any_of(volume, [](const Run* run) { return !run->disk->can_start_move; });
    });
    std::vector<Runs> sets = volumes;
    for (const size_t period : {kOffPeak, kPeak}) {
      std::ranges::stable_sort(volumes, std::greater(), [&](const Runs& volume) {
        return volume.front()->activity.hazards[period] /
               static_cast<double>(node.occupancy.GetVolumeSize(volume.front()->volume));
      });
      AppendPrefixes(volumes, sets);
    }
    return RelocateBestSet(std::move(sets), ListDisks(target_nodes));
  }

  // Clears the coldest disks first, into the hottest ones.
  void ConsolidateRuns(NodeId id) {
    std::vector<Disk*> disks = ListDisks({&id, 1});
    while (disks.size() > 1) {
      const Runs runs = ListUnmovedRuns(*disks.back());
      disks.pop_back();
      std::vector<Runs> sets = GroupByVolume(runs);
      AppendPrefixes(GroupByHeat(runs), sets);
      RelocateBestSet(std::move(sets), disks);
      std::ranges::stable_sort(disks, std::greater(), &Disk::heat);
    }
  }

  // The energy that the steps save within the horizon, less that of their copies and boots.
  double GetProfit() const {
    double joules = GetCopyProfit(0);
    for (const NodeId id : ListOtherHomeNodes()) joules -= EstimateBatchJoules(model_, id);
    return joules;
  }

  std::vector<HomeMove> ListMoves(std::string_view reason) const {
    std::vector<HomeMove> moves;
    for (const LayoutDraft::Step& step : draft_.steps()) {
      if (step.target == nullptr) continue;
      moves.push_back({step.run->volume, step.run->index, step.source->id(), step.target->id(),
                       std::string(reason)});
    }
    return moves;
  }

 private:
  // The hottest comes first.
  std::vector<Disk*> ListDisks(std::span<const NodeId> nodes) {
    std::vector<Disk*> disks;
    for (const NodeId id : nodes) {
      for (Disk& disk : draft_.GetNode(id).disks) {
        if (disk.can_start_move) disks.push_back(&disk);
      }
    }
    std::ranges::stable_sort(disks, std::greater(), &Disk::heat);
    return disks;
  }

  std::vector<NodeId> ListOtherHomeNodes() const {
    std::vector<NodeId> nodes;
    for (const LayoutDraft::Step& step : draft_.steps()) {
      for (const DiskId home : step.run->other_homes) {
        if (std::ranges::count(nodes, home.node) == 0) nodes.push_back(home.node);
      }
    }
    return nodes;
  }

  // Like GetProfit, without boots, for the steps from `first_step`.
  double GetCopyProfit(size_t first_step) const {
    const auto steps = std::span(draft_.steps()).subspan(first_step);
    if (steps.empty()) return 0;
    double joules = (steps.front().previous_watts - draft_.added_watts()) * horizon_seconds_;
    for (const LayoutDraft::Step& step : steps) {
      if (step.target == nullptr) continue;
      const auto size = static_cast<double>(step.run->size);
      const double seconds = (size / model_.disk_costs.min_transfer_bytes_per_second) +
                             ToSeconds(kParameters.migration.move_setup_time);
      for (const Disk* disk : {step.source, step.target}) {
        const PowerCosts& power = disk->model->power;
        joules -= std::max(kParameters.migration.copy_overhead_factor * seconds *
                               (power.active_watts - power.standby_watts),
                           kParameters.migration.min_gain_share / 2 * horizon_seconds_ *
                               (power.idle_watts - power.standby_watts) * size /
                               model_.disk_costs.mean_capacity);
      }
    }
    return joules;
  }

  bool CanMove(const Run& run) const {
    return std::ranges::all_of(run.other_homes,
                               [&](DiskId home) { return CanJoinMigrationBatch(model_, home); });
  }

  // Tries the sets whose departure saves the most for each byte, and applies the most profitable.
  bool RelocateBestSet(std::vector<Runs> sets, std::span<Disk* const> targets) {
    const size_t first_step = draft_.steps().size();
    std::vector<std::pair<double, Runs>> ranked;
    for (Runs& set : sets) {
      if (!std::ranges::all_of(set, [&](const Run* run) { return CanMove(*run); })) continue;
      std::ranges::sort(set, {}, [](const Run* run) {
        return std::tuple(run->disk->id(), run->volume, run->index);
      });
      if (std::ranges::count(ranked | std::views::values, set) > 0) continue;
      for (Run* run : set) draft_.DetachRun(*run);
      const double joules_per_byte = GetCopyProfit(first_step) / SumSizes(set);
      draft_.RollBack(first_step);
      const PowerCosts& power = set.front()->disk->model->power;
      if (joules_per_byte * model_.disk_costs.min_transfer_bytes_per_second >
          2 * kParameters.migration.copy_overhead_factor *
              (power.active_watts - power.standby_watts)) {
        ranked.emplace_back(joules_per_byte / horizon_seconds_, std::move(set));
      }
    }
    std::ranges::stable_sort(ranked, std::greater(), &std::pair<double, Runs>::first);
    ranked.resize(std::min(ranked.size(), kParameters.migration.max_tried_set_count));

    const std::pair<double, Runs>* best = nullptr;
    double best_profit = kParameters.migration.min_gain_watts * horizon_seconds_;
    for (const auto& entry : ranked) {
      if (RelocateSet(entry.second, targets, entry.first) &&
          GetCopyProfit(first_step) > best_profit) {
        best = &entry;
        best_profit = GetCopyProfit(first_step);
      }
      draft_.RollBack(first_step);
    }
    return best != nullptr && RelocateSet(best->second, targets, best->first);
  }

  // `runs` are sorted by disk, and their departure saves `watts_per_byte`.
  bool RelocateSet(std::span<Run* const> runs, std::span<Disk* const> targets,
                   double watts_per_byte) {
    for (Run* run : runs) draft_.DetachRun(*run);
    // A hotter target is less likely to be cleared later.
    const double margin =
        kParameters.migration.colder_target_margin * watts_per_byte * horizon_seconds_;
    while (!runs.empty()) {
      const auto disk_runs = runs.first(std::ranges::count(runs, runs.front()->disk, &Run::disk));
      const size_t first_step = draft_.steps().size();
      const std::vector<NodeId> batch = ListOtherHomeNodes();
      Disk* best = nullptr;
      double best_score = 0;
      for (Disk* target : targets) {
        const size_t count = ExchangeRuns(disk_runs, *target, watts_per_byte, batch);
        if (count == 0) continue;
        double joules = GetCopyProfit(first_step);
        const std::vector<NodeId> extended_batch = ListOtherHomeNodes();
        for (const NodeId id : std::span(extended_batch).subspan(batch.size())) {
          joules -= EstimateBatchJoules(model_, id);
        }
        draft_.RollBack(first_step);
        const double score = joules / SumSizes(runs.first(count));
        if (best != nullptr && score <= best_score + margin) continue;
        best = target;
        best_score = score;
      }
      if (best == nullptr) return false;
      const size_t count = ExchangeRuns(disk_runs, *best, watts_per_byte, batch);
      // A roll-back leaves rounding errors, so the repetition of a trial can fail.
      if (count == 0) return false;
      runs = runs.subspan(count);
    }
    return true;
  }

  // Moves a prefix of `runs`, which share a disk, to `target`, and cold runs back to make room.
  // Returns the length of that prefix.
  size_t ExchangeRuns(std::span<Run* const> runs, Disk& target, double watts_per_byte,
                      std::span<const NodeId> batch) {
    Disk& source = *runs.front()->disk;
    if (!KeepsSeparation(model_, runs.front()->other_homes, source.id(), target.id())) return 0;
    const double max_load = kParameters.migration.max_target_load;
    const uint64_t headroom = space_.max_run_size() / 2;
    Runs evictions = RankEvictions(target, source, SumSizes(runs), watts_per_byte, batch);
    size_t count = 0;
    for (Run* run : runs) {
      if (!KeepsSeparation(model_, run->other_homes, source.id(), target.id())) break;
      const size_t first_step = draft_.steps().size();
      while (target.free_size < run->size + headroom) {
        const auto evicted = std::ranges::find_if(evictions, [&](const Run* other) {
          return other->size <= source.free_size &&
                 source.occupancy.load() + other->load <= max_load;
        });
        // A better eviction may fit once `run` has left.
        if (evicted == evictions.end() ||
            (evicted != evictions.begin() && target.free_size >= run->size)) {
          break;
        }
        draft_.MoveRun(**evicted, source);
        evictions.erase(evicted);
      }
      if (target.free_size < run->size + (evictions.empty() ? headroom : 0) ||
          target.occupancy.load() + run->load > max_load) {
        draft_.RollBack(first_step);
        break;
      }
      draft_.MoveRun(*run, target);
      ++count;
    }
    return count;
  }

  // Returns the runs of `disk` that cost little on `destination` compared to `watts_per_byte`, the
  // cheapest first, if about `needed_size` bytes go there.
  Runs RankEvictions(const Disk& disk, const Disk& destination, double needed_size,
                     double watts_per_byte, std::span<const NodeId> batch) const {
    const LayoutCost& cost = draft_.cost();
    const Occupancy& present = destination.occupancy;
    const Node& node = *destination.node;
    const double disk_watts =
        cost.EstimateDiskWatts(*destination.model, present.activity(), present.stall_rate());
    const double node_watts = cost.EstimateNodeWatts(*node.model, node.occupancy.activity());
    const auto get_volume_cost = [&](const Run& run) {
      const auto disk_size = static_cast<double>(disk.occupancy.GetVolumeSize(run.volume));
      const auto node_size = static_cast<double>(disk.node->occupancy.GetVolumeSize(run.volume));
      double watts = cost.EstimateDiskWatts(*destination.model, present.GetActivityWith(run),
                                            present.stall_rate()) -
                     disk_watts;
      for (const DiskId home : run.other_homes) {
        if (std::ranges::count(batch, home.node) > 0) continue;
        watts += EstimateBatchJoules(model_, home.node) / horizon_seconds_;
      }
      return (watts / std::min(disk_size, needed_size)) +
             ((cost.EstimateNodeWatts(*node.model, node.occupancy.GetActivityWith(run)) -
               node_watts) /
              node_size);
    };

    std::vector<std::pair<double, Run*>> ranked;
    std::pair<VolumeId, double> volume_cost;
    for (Run* run : ListUnmovedRuns(disk)) {
      if (volume_cost.first != run->volume) volume_cost = {run->volume, get_volume_cost(*run)};
      const double max_cost = kParameters.migration.max_eviction_cost_share * watts_per_byte;
      if (volume_cost.second > max_cost) continue;
      const double stall_watts = cost.EstimateDiskWatts(*destination.model, present.activity(),
                                                        present.stall_rate() + run->stall_rate) -
                                 disk_watts;
      const double run_cost = volume_cost.second + (stall_watts / static_cast<double>(run->size));
      if (run_cost > max_cost || !CanMove(*run) ||
          !KeepsSeparation(model_, run->other_homes, disk.id(), destination.id())) {
        continue;
      }
      ranked.emplace_back(
          run_cost + (kParameters.migration.eviction_heat_weight * run->watts_per_byte), run);
    }
    std::ranges::stable_sort(ranked, {}, &std::pair<double, Run*>::first);
    const auto runs = ranked | std::views::values;
    return {runs.begin(), runs.end()};
  }

  const ClusterModel& model_;
  const SpaceMap& space_;
  LayoutDraft draft_;
  double horizon_seconds_;
};

}  // namespace

std::vector<HomeMove> SearchConsolidation(const ClusterModel& model, const SpaceMap& space,
                                          const ClusterLoad& load, NodeId node,
                                          std::span<const NodeId> target_nodes, Duration horizon) {
  ConsolidationSearch local(model, space, load, horizon);
  local.ConsolidateRuns(node);
  ConsolidationSearch remote(model, space, load, horizon);
  if (!model.IsCore(model.nodes[node]) &&
      model.placement_prices.age >= kParameters.migration.min_volume_learning_time) {
    remote.ConsolidateVolumes(node, target_nodes);
  }
  if (std::max(local.GetProfit(), remote.GetProfit()) <= 0) return {};
  return remote.GetProfit() > local.GetProfit()
             ? remote.ListMoves("it separates busy volumes from the idle volumes of a server")
             : local.ListMoves("it separates hot runs from the cold runs of a disk");
}

}  // namespace spindown

#include "policy/placement/consolidation_planner.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <map>
#include <set>

#include "policy/placement/disk_load.h"
#include "policy/placement/migration_batch.h"
#include "policy/placement/tier_assignment.h"

namespace spindown {
namespace {

// A plan that stalls again and again would keep the servers of the other homes powered all night.
constexpr int kStallBackoffFactor = 8;

// Consecutive IDs often alternate between first and later homes, so a cell takes them by a hash.
size_t GetCellIndex(NodeId node, size_t cell_count) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return ((node * kGoldenRatio) >> 32) * cell_count >> 32;
}

double EstimateCopyJoules(const ClusterModel& model, uint64_t size, DiskId source, DiskId target) {
  const double seconds = static_cast<double>(size) / model.disk_costs.min_transfer_bytes_per_second;
  double joules = 0;
  for (const DiskId disk : {source, target}) {
    const PowerCosts& power = model.GetDisk(disk).power;
    joules += std::max(kParameters.migration.copy_overhead_factor * seconds *
                           (power.active_watts - power.standby_watts),
                       kParameters.migration.min_gain_share / 2 *
                           ToSeconds(kParameters.migration.horizon) *
                           (power.idle_watts - power.standby_watts) * static_cast<double>(size) /
                           model.disk_costs.mean_capacity);
  }
  return joules;
}

// The watts that `assignment` saves, less its energy divided by the horizon.
double EstimateProfit(const ClusterModel& model, const LayoutDraft& draft,
                      const TierAssignment& assignment) {
  std::vector<uint32_t> current_indexes;
  std::set<NodeId> other_nodes;
  std::vector<uint64_t> moved_sizes(draft.disks.size());
  double joules = 0;
  for (size_t index = 0; index < draft.runs.size(); ++index) {
    const LayoutDraft::Run& run = draft.runs[index];
    current_indexes.push_back(run.disk_index);
    if (assignment.disk_indexes[index] == run.disk_index) continue;
    joules += EstimateCopyJoules(model, run.size, draft.disks[run.disk_index].id,
                                 draft.disks[assignment.disk_indexes[index]].id);
    moved_sizes[run.disk_index] += run.size;
    moved_sizes[assignment.disk_indexes[index]] += run.size;
    for (const DiskId home : run.other_homes) other_nodes.insert(home.node);
  }
  if (other_nodes.empty()) return 0;
  // Those servers stay powered until the disk with the most to copy has finished.
  const double seconds = static_cast<double>(std::ranges::max(moved_sizes)) /
                         model.disk_costs.min_transfer_bytes_per_second;
  for (const NodeId node : other_nodes) {
    joules += EstimateBatchJoules(model, node) + (seconds * model.nodes[node].SumStandbyWatts());
  }
  const double saved_watts = EstimateLayoutWatts(model, draft, current_indexes) -
                             EstimateLayoutWatts(model, draft, assignment.disk_indexes);
  return saved_watts - (joules / ToSeconds(kParameters.migration.horizon));
}

std::string_view DescribeMove(Tier tier) {
  switch (tier) {
    case Tier::kHot:
      return "it joins the data whose disks always spin";
    case Tier::kQuiet:
      return "it joins the data whose servers are idle off-peak";
    case Tier::kPeriodic:
    case Tier::kWarm:
      return "it joins the data whose disks sleep off-peak";
    case Tier::kCold:
      return "it joins the data that is rarely read";
  }
}

// Disks exchange their runs through their headroom, and stall without it. If that of `nodes` is
// incomplete, returns a server of their cell that has no homes; see journal/full-size-week.md.
std::optional<NodeId> FindSpareNode(const ClusterModel& model, const SpaceMap& space,
                                    std::span<const NodeId> nodes,
                                    ClusterModel::NodePredicate is_in_cell) {
  double free_size = 0;
  double disk_count = 0;
  for (const NodeId id : nodes) {
    for (const DiskModel& disk : model.nodes[id].disks) {
      if (!space.AcceptsHomes(disk.id)) continue;
      free_size += static_cast<double>(space.GetFreeSize(disk.id));
      disk_count += 1;
    }
  }
  if (free_size >= disk_count * static_cast<double>(space.max_run_size())) {
    return std::nullopt;
  }
  std::optional<NodeId> spare;
  for (const NodeModel& node : model.nodes) {
    if (!is_in_cell(node) || node.disks.empty() || node.has_homes() || node.is_avoided ||
        !CanJoinMigrationBatch(model, node.disks.front().id)) {
      continue;
    }
    if (node.is_running()) return node.id;
    if (!spare) spare = node.id;
  }
  return spare;
}

// Copies delay the reads of their disks.
bool HasLatencyMargin(const ClusterModel& model) {
  return model.queued_slow_read_rate <= std::max(kParameters.migration.min_allowed_slow_rate,
                                                 kParameters.migration.max_queueing_share *
                                                     model.stall_budget.GetAllowedSlowRate());
}

}  // namespace

// Starts queued runs within the limits of the disks and the links.
class ConsolidationPlanner::TransferStarter {
 public:
  TransferStarter(ClusterModel& model, const SpaceMap& space, std::vector<Transfer>& started,
                  std::vector<HomeMove>& moves)
      : model_(model), space_(space), started_(started), moves_(moves) {
    for (const Transfer& transfer : started) {
      for (const uint32_t index : transfer.run_indexes) {
        CountRun(transfer, model.volumes.at(transfer.volume).observation->record->runs[index]);
      }
    }
    for (const HomeMove& move : moves) {
      disk_backlogs_[*move.source] = disk_backlogs_[*move.target] = kInfinity;
    }
  }

  void StartTransfers(std::vector<Cell>& cells) {
    for (Cell& cell : cells) {
      const size_t started_count = started_.size();
      for (Transfer& queued : cell.queue) StartRuns(queued);
      if (started_.size() > started_count) cell.progress_time = model_.time;
      std::erase_if(cell.queue, [](const Transfer& queued) { return queued.run_indexes.empty(); });
    }
  }

 private:
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  void CountRun(const Transfer& transfer, const RunPlacement& run) {
    const double size =
        static_cast<double>(run.range.length) / static_cast<double>(space_.max_run_size());
    for (const DiskId disk : {transfer.source, transfer.target}) disk_backlogs_[disk] += size;
    link_backlogs_[transfer.target.node] += size;
  }

  bool HasBandwidth(const Transfer& transfer) const {
    const auto is_available = [&](DiskId disk) {
      return disk_backlogs_[disk] < kParameters.migration.max_disk_backlog &&
             CanMoveHomes(model_.nodes[disk.node]) && !model_.GetDisk(disk).is_avoided &&
             space_.AcceptsHomes(disk);
    };
    return is_available(transfer.source) && is_available(transfer.target) &&
           link_backlogs_[transfer.target.node] < kParameters.migration.max_link_backlog;
  }

  bool IsObsolete(const Transfer& queued, const VolumeRecord& record, uint32_t index) const {
    const RunPlacement& run = record.runs[index];
    const auto other_homes = std::span(run.disks).subspan(1);
    return run.disks.front() != queued.source || run.disks.size() != record.replica_count ||
           !KeepsSeparation(model_, other_homes, queued.source, queued.target) ||
           !std::ranges::all_of(other_homes,
                                [&](DiskId home) { return space_.AcceptsHomes(home); });
  }

  // Removes the runs that start, and those that can no longer move, from `queued`.
  void StartRuns(Transfer& queued) {
    if (!model_.nodes[queued.target.node].is_running()) {
      AddToMigrationBatch(model_, {&queued.target, 1});
    }
    if (!HasBandwidth(queued)) return;
    if (!model_.volumes.contains(queued.volume)) {
      queued.run_indexes.clear();
      return;
    }
    const VolumeObservation& volume = *model_.volumes.at(queued.volume).observation;
    Transfer started{queued.volume, queued.source, queued.target, queued.tier};
    std::erase_if(queued.run_indexes, [&](uint32_t index) {
      if (IsObsolete(queued, volume.record, index)) return true;
      const RunPlacement& run = volume.record->runs[index];
      const auto other_homes = std::span(run.disks).subspan(1);
      if (reserved_sizes_[queued.target] + run.range.length > space_.GetFreeSize(queued.target) ||
          !HasBandwidth(queued) || IsMoving(volume, index) ||
          std::as_const(model_).decisions.sleep.volumes[volume.record->id].has_sustained_writes ||
          !AddToMigrationBatch(model_, other_homes)) {
        return false;
      }
      reserved_sizes_[queued.target] += run.range.length;
      for (const DiskId disk : {queued.source, queued.target}) {
        model_.decisions.migration.disk_move_times[disk] = model_.time;
      }
      CountRun(queued, run);
      started.run_indexes.push_back(index);
      moves_.push_back({queued.volume, index, queued.source, queued.target,
                        std::string(DescribeMove(queued.tier))});
      return true;
    });
    if (!started.run_indexes.empty()) started_.push_back(std::move(started));
  }

  ClusterModel& model_;
  const SpaceMap& space_;
  std::vector<Transfer>& started_;
  std::vector<HomeMove>& moves_;
  DiskTable<double> disk_backlogs_;  // See PolicyParameters::Migration.
  NodeTable<double> link_backlogs_;
  DiskTable<uint64_t> reserved_sizes_;  // By the moves of this call.
};

std::vector<VolumeId> ConsolidationPlanner::ListMovingVolumes() const {
  std::vector<VolumeId> volumes;
  volumes.reserve(started_.size());
  for (const Transfer& transfer : started_) volumes.push_back(transfer.volume);
  std::ranges::sort(volumes);
  return volumes;
}

void ConsolidationPlanner::PlanMoves(ClusterModel& model, const SpaceMap& space,
                                     std::vector<HomeMove>& moves) {
  for (Transfer& transfer : started_) {
    std::erase_if(transfer.run_indexes, [&](uint32_t index) {
      const auto volume = model.volumes.find(transfer.volume);
      return volume == model.volumes.end() || !IsMoving(*volume->second.observation, index);
    });
  }
  std::erase_if(started_, [](const Transfer& transfer) { return transfer.run_indexes.empty(); });
  const auto is_done = [](const Cell& cell) { return cell.queue.empty(); };
  if (model.kind != PolicyKind::kAdaptive || !model.config.policy.can_sleep_volumes || model.cap) {
    cells_.clear();
  } else if (model.placement_prices.age >= kParameters.migration.min_learning_time &&
             model.IsMostlyIdle()) {
    PlanDueCell(model, space);
    if (!std::ranges::all_of(cells_, is_done) && HasLatencyMargin(model)) {
      TransferStarter(model, space, started_, moves).StartTransfers(cells_);
    }
  }
}

void ConsolidationPlanner::PlanDueCell(ClusterModel& model, const SpaceMap& space) {
  const size_t cell_count = std::bit_ceil(
      DivideRoundingUp(model.nodes.size(), kParameters.migration.max_cell_node_count));
  if (cells_.size() != cell_count) cells_.assign(cell_count, {});
  const auto get_due_time = [](const Cell& cell) {
    if (!cell.progress_time) return TimePoint::min();
    if (cell.queue.empty()) return *cell.progress_time + kParameters.migration.plan_interval;
    return *cell.progress_time + cell.stall_timeout;
  };
  const auto cell = std::ranges::min_element(cells_, {}, get_due_time);
  if (model.time < get_due_time(*cell)) return;
  const auto is_in_cell = [&](const NodeModel& node) {
    return &cells_[GetCellIndex(node.id, cell_count)] == &*cell;
  };
  std::vector<NodeId> nodes;
  for (const NodeModel& node : model.nodes) {
    if (CanMoveHomes(node) && model.HasLastHomes(node) && is_in_cell(node)) {
      nodes.push_back(node.id);
    }
  }
  if (const auto spare = FindSpareNode(model, space, nodes, is_in_cell)) nodes.push_back(*spare);
  const bool is_continued = !cell->queue.empty();
  *cell = {.progress_time = model.time,
           .stall_timeout = is_continued ? std::min(kStallBackoffFactor * cell->stall_timeout,
                                                    kParameters.migration.horizon)
                                         : kParameters.migration.stall_timeout,
           .queue = PlanTransfers(model, space, nodes, is_continued)};
}

std::vector<ConsolidationPlanner::Transfer> ConsolidationPlanner::PlanTransfers(
    ClusterModel& model, const SpaceMap& space, std::span<const NodeId> nodes, bool is_continued) {
  const LayoutDraft draft = BuildLayoutDraft(model, space, nodes, tiers_);
  // A plan that misses the peak or a nightly job would soon be replaced; see
  // journal/idle-servers.md.
  const size_t known_count =
      std::ranges::count_if(draft.volumes, [&](const LayoutDraft::Volume& volume) {
        return model.volumes.at(volume.id).history.schedule().observed_time() >=
               kParameters.migration.min_history_time;
      });
  if (2 * known_count <= draft.volumes.size()) return {};
  std::optional<TierAssignment> assignment;
  double best_profit = std::max(kParameters.migration.min_gain_watts,
                                is_continued ? 0
                                             : kParameters.migration.min_gain_watts_per_disk *
                                                   static_cast<double>(draft.disks.size()));
  for (TierAssignment& candidate : ListTierAssignments(model, draft)) {
    const double profit = EstimateProfit(model, draft, candidate);
    if (profit <= best_profit) continue;
    best_profit = profit;
    assignment = std::move(candidate);
  }
  if (!assignment) return {};
  NodeTable<size_t> hot_counts;
  for (size_t index = 0; index < draft.disks.size(); ++index) {
    const DiskId disk = draft.disks[index].id;
    tiers_[disk] = assignment->disk_tiers[index].value_or(Tier::kCold);
    if (!HasIdleServers(*tiers_[disk])) ++hot_counts[disk.node];
  }
  for (const NodeId id : nodes) {
    const NodeModel& node = model.nodes[id];
    model.is_meant_for_reserve[id] = !model.IsCore(node) && 2 * hot_counts[id] < node.disks.size();
  }

  std::map<std::tuple<VolumeId, DiskId, DiskId>, Transfer> transfers;
  DiskTable<uint64_t> moved_sizes;
  for (size_t index = 0; index < draft.runs.size(); ++index) {
    const LayoutDraft::Run& run = draft.runs[index];
    const VolumeId volume = draft.volumes[run.volume_index].id;
    const DiskId source = draft.disks[run.disk_index].id;
    const DiskId target = draft.disks[assignment->disk_indexes[index]].id;
    if (source == target) continue;
    transfers.try_emplace({volume, source, target}, volume, source, target, *tiers_[target])
        .first->second.run_indexes.push_back(run.index);
    for (const DiskId disk : {source, target}) moved_sizes[disk] += run.size;
  }
  std::vector<Transfer> queue;
  queue.reserve(transfers.size());
  for (auto& [key, transfer] : transfers) queue.push_back(std::move(transfer));
  // The disks with the most to copy determine when the plan ends. Each needs the servers of the
  // other homes one after another.
  std::ranges::stable_sort(queue, std::greater(), [&](const Transfer& transfer) {
    const uint64_t size = std::max(std::as_const(moved_sizes)[transfer.source],
                                   std::as_const(moved_sizes)[transfer.target]);
    const VolumeRecord& record = model.volumes.at(transfer.volume).observation->record;
    return std::pair(std::bit_width(size),
                     record.runs[transfer.run_indexes.front()].disks.back().node);
  });
  return queue;
}

}  // namespace spindown

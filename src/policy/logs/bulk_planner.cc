#include "policy/logs/bulk_planner.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>

namespace spindown {
namespace {

// journal/wide-imports.md has the measurements behind these values.

// A sustained writer is a bulk writer from this mean size of its writes.
constexpr double kMinWriteSize = 64 * kKiB;
// The appends that one pair should take, as a share of its transfer rate. Reclaim reads as much
// again from each member, and every access needs a seek.
constexpr double kPairTransferShare = 0.2;
constexpr size_t kMinPairCount = 2;
constexpr size_t kMaxPairCount = 16;
// A home disk reclaims about as much as this many pairs take.
constexpr size_t kPairsPerHomeDisk = 2;
// The hosts need the members of each pair, and disks for the first homes.
constexpr double kDisksPerPair = 2 + (1.0 / kPairsPerHomeDisk);
// A disk takes a log only below this share of its highest read rate, and keeps it up to twice that.
constexpr double kMaxReadShare = 0.02;
// Likewise for the fill of its log, which it keeps until kThrottleThreshold.
constexpr double kMaxInitialFill = 0.5;

class BulkPlanner {
 public:
  explicit BulkPlanner(const ClusterModel& model)
      : model_(model), previous_(model.decisions.bulk) {}

  BulkPlan BuildPlan() && {
    ListWriters();
    if (result_.writers.empty() || model_.cap) return std::move(result_);
    MarkImportedDisks();
    const size_t max_pair_count = SelectHosts();
    result_.home_stripe_width =
        std::clamp<size_t>(max_pair_count / kPairsPerHomeDisk / result_.writers.size(), 2,
                           kParameters.placement.import_stripe_width);
    SelectPairs(std::min(max_pair_count, requested_pair_count_));
    if (result_.pairs.size() < kMinPairCount) {
      result_.pairs.clear();
      result_.has_log = {};
      return std::move(result_);
    }
    AssignPairs();
    AssignManagers();
    return std::move(result_);
  }

 private:
  void ListWriters() {
    const double transfer_rate = model_.disk_costs.min_transfer_bytes_per_second;
    if (std::isinf(transfer_rate) || model_.kind == PolicyKind::kIdleTimeout) return;
    for (const VolumeModel* volume : model_.updated_volumes) {
      const VolumeStates::Volume& state = model_.GetState(*volume);
      const auto previous = previous_.writers.find(volume->id);
      const bool is_new = previous == previous_.writers.end();
      const double byte_rate = volume->written_byte_rate.per_second();
      const bool has_long_writes =
          byte_rate > kMinWriteSize / (is_new ? 1 : 2) * volume->write_rate.per_second();
      if (!state.has_sustained_writes || !state.is_awake() || !has_long_writes) continue;
      // The spare pairs let a writer that the logs limit raise its rate.
      const double peak_rate = std::max(byte_rate, volume->recent_written_byte_rate.per_second());
      const size_t pair_count =
          std::max(kMinWidePairCount,
                   static_cast<size_t>(3 + (peak_rate / kPairTransferShare / transfer_rate)));
      BulkPlan::Writer& writer = result_.writers[volume->id];
      writer.requested_pair_count =
          std::min(std::clamp(is_new ? 0 : previous->second.requested_pair_count, pair_count,
                              2 * pair_count),
                   kMaxPairCount);
      requested_pair_count_ += writer.requested_pair_count;
    }
  }

  // Marks the homes that reclaim writes now or soon.
  void MarkImportedDisks() {
    const auto mark_disk = [&](DiskId disk) {
      if (!std::exchange(result_.has_active_home[disk], true)) ++imported_disk_counts_[disk.node];
    };
    for (const VolumeId id : std::views::keys(result_.writers)) {
      const VolumeObservation& volume = *model_.volumes.at(id).observation;
      for (const HomeDiskReport& home : volume.report->home_disks) {
        if (home.pending_bytes == 0) continue;
        mark_disk(home.disk);
        has_pending_data_[home.disk] = true;
      }
      const std::optional<uint32_t> index = FindImportedRun(volume);
      if (!index) continue;
      for (const RunPlacement& run :
           volume.record->runs | std::views::drop(*index) |
               std::views::take(std::max<size_t>(previous_.home_stripe_width, 1))) {
        std::ranges::for_each(run.disks, mark_disk);
      }
    }
  }

  bool IsQuiet(const DiskModel& disk) const {
    return disk.is_usable && !disk.is_retired && !disk.is_avoided && !disk.is_log_device &&
           !model_.decisions.disks[disk.id].has_sleep_command && !HasOtherClients(model_, disk);
  }

  // True if the node cannot be part of the shed reserve anyway.
  bool IsBusy(const NodeModel& node) const {
    return model_.IsLogHost(node) || (model_.HasLastHomes(node) && model_.HasBusyVolume(node));
  }

  // Returns the number of pairs for which the hosts have disks.
  size_t SelectHosts() {
    std::vector<const NodeModel*> candidates;
    size_t usable_count = 0;
    size_t busy_count = 0;
    for (const NodeModel& node : model_.nodes) {
      if (!node.is_usable) continue;
      ++usable_count;
      if (IsBusy(node)) ++busy_count;
      const bool can_run = node.is_starting_or_running() ||
                           (node.power_state == NodePowerState::kOff && node.GetBootCredit() >= 1);
      if (can_run && node.has_log_disk() && !node.is_in_maintenance && !node.is_rack_down &&
          !model_.IsSwappable(node)) {
        candidates.push_back(&node);
      }
    }
    const size_t max_busy_count = usable_count - model_.GetShedCount(usable_count);
    std::map<FailureDomain, size_t> disk_counts;
    size_t disk_count = 0;
    size_t max_rack_disk_count = 0;
    const auto count_pairs = [&] {
      return std::min<size_t>(disk_count / kDisksPerPair, disk_count - max_rack_disk_count);
    };
    while (!candidates.empty()) {
      const auto best = std::ranges::min_element(candidates, {}, [&](const NodeModel* node) {
        return std::tuple(!previous_.is_host[node->id], !IsBusy(*node),
                          imported_disk_counts_[node->id] > 0, !node->is_starting_or_running(),
                          disk_counts[model_.domains.GetDomain(node->id)], node->has_homes());
      });
      const NodeModel& node = **best;
      candidates.erase(best);
      // A host that left with a backlog would have to re-log it.
      const bool has_backlog = previous_.is_host[node.id] && node.has_streams;
      const size_t quiet_count =
          std::ranges::count_if(node.disks, [&](const DiskModel& disk) { return IsQuiet(disk); });
      if ((!has_backlog && (quiet_count == 0 || count_pairs() >= requested_pair_count_)) ||
          (!IsBusy(node) && busy_count >= max_busy_count)) {
        continue;
      }
      if (!IsBusy(node)) ++busy_count;
      result_.is_host[node.id] = true;
      result_.demands.Raise(node.id, NodeDemand::kSecondHome);
      disk_count += quiet_count;
      max_rack_disk_count = std::max(max_rack_disk_count,
                                     disk_counts[model_.domains.GetDomain(node.id)] += quiet_count);
    }
    return count_pairs();
  }

  bool CanTakeLog(const DiskModel& disk) const {
    return result_.is_host[disk.id.node] && model_.nodes[disk.id.node].is_running() &&
           IsQuiet(disk);
  }

  void AddPair(const LogPair& pair) {
    result_.pairs.push_back(pair);
    for (const DiskId id : pair) {
      result_.has_log[id] = true;
      ++log_counts_[id.node];
    }
  }

  // Spreads the logs evenly over the hosts, and leaves the servers of imports their other disks.
  std::optional<DiskId> FindLogDisk(std::optional<DiskId> partner) const {
    std::optional<DiskId> best;
    std::tuple<size_t, bool, bool> best_rank;
    for (const NodeModel& node : model_.nodes) {
      if (!result_.is_host[node.id] ||
          (partner && !model_.CanFormLogPair(partner->node, node.id))) {
        continue;
      }
      const size_t home_count =
          imported_disk_counts_[node.id] == 0
              ? 0
              : std::max(imported_disk_counts_[node.id], result_.home_stripe_width);
      for (const DiskModel& disk : std::views::reverse(node.disks)) {
        if (result_.has_log[disk.id] || result_.has_active_home[disk.id] || !CanTakeLog(disk) ||
            disk.report.log_fill_fraction > kMaxInitialFill ||
            (disk.cycle_credit < 0 && disk.report.state == DiskState::kStandby)) {
          continue;
        }
        const std::tuple rank(log_counts_[node.id] + home_count, disk.has_homes,
                              !disk.is_spinning_or_starting());
        if (best && rank >= best_rank) continue;
        best = disk.id;
        best_rank = rank;
      }
    }
    return best;
  }

  void SelectPairs(size_t pair_count) {
    for (const LogPair& pair : previous_.pairs) {
      const auto can_stay = [&](DiskId id) {
        const DiskModel& disk = model_.GetDisk(id);
        return CanTakeLog(disk) && !has_pending_data_[id] &&
               disk.report.log_fill_fraction < kThrottleThreshold;
      };
      if (result_.pairs.size() < requested_pair_count_ && std::ranges::all_of(pair, can_stay) &&
          model_.CanFormLogPair(pair[0].node, pair[1].node)) {
        AddPair(pair);
      }
    }
    while (result_.pairs.size() < pair_count) {
      const std::optional<DiskId> first = FindLogDisk(std::nullopt);
      const std::optional<DiskId> second = first ? FindLogDisk(first) : std::nullopt;
      if (!second) break;
      AddPair({std::min(*first, *second), std::max(*first, *second)});
    }
  }

  // Returns the highest limit for the pairs of a writer at which none must be shared, if there is
  // one.
  size_t FindFairShare() const {
    for (size_t share = kMaxPairCount; share > kMinPairCount; --share) {
      size_t total_count = 0;
      for (const auto& [id, writer] : result_.writers) {
        total_count += std::min(writer.requested_pair_count, share);
      }
      if (total_count <= result_.pairs.size()) return share;
    }
    return kMinPairCount;
  }

  // A writer keeps its pairs up to its share, and gains the least used ones. Writers share pairs
  // only if there are fewer than kMinPairCount for each.
  void AssignPairs() {
    std::map<LogPair, size_t> use_counts;
    for (const LogPair& pair : result_.pairs) use_counts[pair] = 0;
    const size_t max_share = FindFairShare();
    const auto get_share = [&](const BulkPlan::Writer& writer) {
      return std::min(writer.requested_pair_count, max_share);
    };
    for (auto& [id, writer] : result_.writers) {
      const BulkPlan::Writer* const previous = previous_.FindLoggedWriter(id);
      if (previous == nullptr) continue;
      for (const LogPair& pair : previous->pairs) {
        const auto use_count = use_counts.find(pair);
        if (use_count == use_counts.end() || writer.pairs.size() == get_share(writer) ||
            use_count->second * result_.pairs.size() >= kMinPairCount * result_.writers.size()) {
          continue;
        }
        writer.pairs.push_back(pair);
        ++use_count->second;
      }
    }
    for (auto& [id, writer] : result_.writers) {
      while (writer.pairs.size() < get_share(writer)) {
        const LogPair pair = std::ranges::min(result_.pairs, {}, [&](const LogPair& other) {
          return std::pair(std::ranges::count(writer.pairs, other), use_counts.at(other));
        });
        writer.pairs.push_back(pair);
        ++use_counts.at(pair);
      }
    }
  }

  // A manager sends each byte twice, so one writer can fill the link of its node.
  void AssignManagers() {
    NodeTable<size_t> writer_counts;
    std::vector<NodeId> hosts;
    for (const NodeModel& node : model_.nodes) {
      if (result_.is_host[node.id] && node.is_running()) hosts.push_back(node.id);
    }
    const size_t max_count = DivideRoundingUp(result_.writers.size(), hosts.size());
    for (auto& [id, writer] : result_.writers) {
      const BulkPlan::Writer* const previous = previous_.FindLoggedWriter(id);
      if (previous == nullptr || std::ranges::count(hosts, previous->manager) == 0) continue;
      const bool has_better_host =
          model_.IsLogHost(model_.nodes[previous->manager]) && result_.writers.size() == 1 &&
          std::ranges::any_of(hosts, [&](NodeId node) { return !IsBusy(model_.nodes[node]); });
      if (writer_counts[previous->manager] >= max_count || has_better_host) continue;
      writer.manager = previous->manager;
      ++writer_counts[writer.manager];
    }
    for (auto& [id, writer] : result_.writers) {
      if (writer.manager != 0) continue;
      const NodeId current = model_.volumes.at(id).manager;
      writer.manager = std::ranges::min(hosts, {}, [&](NodeId node) {
        return std::tuple(writer_counts[node], IsBusy(model_.nodes[node]),
                          model_.nodes[node].manager_count - (node == current ? 1 : 0),
                          node != current);
      });
      ++writer_counts[writer.manager];
    }
  }

  const ClusterModel& model_;
  const BulkPlan& previous_;
  BulkPlan result_;
  size_t requested_pair_count_ = 0;
  NodeTable<size_t> imported_disk_counts_;
  NodeTable<size_t> log_counts_;
  // Of a bulk writer. Appends to such a disk would starve its reclaim, which has background
  // priority.
  DiskTable<bool> has_pending_data_;
};

}  // namespace

BulkPlan PlanBulkWriters(const ClusterModel& model) { return BulkPlanner(model).BuildPlan(); }

bool HasOtherClients(const ClusterModel& model, const DiskModel& disk) {
  const Decisions& decisions = model.decisions;
  const double max_share = (decisions.bulk.has_log[disk.id] ? 2 : 1) * kMaxReadShare;
  return decisions.logs.disks[disk.id].is_in_use || decisions.disks[disk.id].has_latency_home ||
         decisions.sleep.disks[disk.id].read_rate > max_share * disk.max_read_rate;
}

std::optional<uint32_t> FindImportedRun(const VolumeObservation& volume) {
  const std::vector<RunPlacement>& runs = volume.record->runs;
  const auto current = std::ranges::find_if(runs, [&](const RunPlacement& run) {
    return !run.is_internal() && run.range.end() > volume.report->allocated_size;
  });
  if (current == runs.end() || volume.record->is_preallocated) return std::nullopt;
  return current - runs.begin();
}

}  // namespace spindown

#include "policy/logs/log_planner.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <ranges>
#include <set>
#include <span>

namespace spindown {
namespace {

// Of a log on a disk that spins for reads, whose bursts its appends delay.
constexpr double kHotDiskCost = 3;
// Keeps its cost below that of a full log.
constexpr double kMaxQueueingPressure = 3;

// Outweighs the traffic of a rack, but not a second member in it or a full log.
constexpr double kLogDeviceCost = -8;
// A group of log devices takes this many times the load of a group of disks, like their transfer
// rate.
constexpr double kLogDeviceLoadFactor = 6;

// Three time constants of the write rates.
constexpr Duration kRateLearningTime = 6min;

// The nodes of a lost rack are declared failed one by one. A group replaces no working member for
// this time after each, because the other members of that rack only appear to work.
constexpr Duration kFailureHoldTime = 15s;
// Of a new member that must spin up in that time. The survivors serve the reads of the volumes that
// have failed over, so writes need another pair at once. It never outweighs a shared rack.
constexpr double kSpinUpCost = 8;

// A change of a group makes each of its volumes commit. So a replacement that saves a cost of 1
// waits this long for each volume of the cluster since the group's previous change, and one that
// saves more waits less. See journal/etcd-in-the-steady-state.md.
constexpr Duration kChangeIntervalPerVolume = 40ms;
// Well below the cost of a log that must be replaced.
constexpr double kMaxChangeMargin = 20;
// With fewer volumes, the commits of all changes are negligible.
constexpr size_t kMinPacedVolumeCount = 1000;

constexpr size_t kGroupSize = 4;
constexpr size_t kPairsPerGroup = kGroupSize / 2;

// Ignores ordinary variation, but follows a steep rise before it saturates a log.
double GetPlannedRate(const RateEstimator& average, const RateEstimator& recent) {
  return std::max(average.per_second(),
                  recent.per_second() / kParameters.logs.tolerated_burst_factor);
}

double GetPlannedByteRate(const VolumeModel& volume) {
  return GetPlannedRate(volume.written_byte_rate, volume.recent_written_byte_rate);
}

double GetReplacementFill(const ClusterModel& model) {
  return kParameters.logs.full_log_share * model.config.logger.release_fill_fraction;
}

// Once the typical log is full, a replacement has little space, and more groups must share the
// writes.
double EstimateUsableLogSize(const ClusterModel& model) {
  const LogPressure logs = model.SumLogPressure(
      [&](const NodeModel& node) { return model.IsCore(node) && model.IsAvailable(node); });
  const bool are_logs_full = logs.ExceedsMeanFill(GetReplacementFill(model));
  return (are_logs_full ? kParameters.logs.min_usable_log_share : 1) *
         model.disk_costs.mean_log_capacity;
}

bool IsThrottling(const DiskModel& disk) {
  return disk.report.log_fill_fraction >= kThrottleThreshold;
}

// Full logs cost about the same until they throttle, so that a group uses their remaining space.
double GetFillCost(const ClusterModel& model, const DiskModel& disk) {
  const double fill = disk.report.log_fill_fraction;
  const double replacement_fill = GetReplacementFill(model);
  if (fill <= replacement_fill) return fill * kParameters.logs.replacement_margin / 2;
  return fill + (kParameters.logs.full_log_cost * (IsThrottling(disk) ? fill : replacement_fill)) +
         (IsSpinning(disk.report.state) ? 0 : kParameters.logs.full_standby_log_cost);
}

bool IsEligible(const ClusterModel& model, DiskId id) {
  return model.GetDisk(id).is_usable && model.IsAvailable(model.nodes[id.node]);
}

double GetCost(const ClusterModel& model, const DiskModel& disk) {
  const double host_cost = model.CanHostLog(disk) ? 0 : 2 * kParameters.logs.full_log_cost;
  if (disk.is_log_device) return kLogDeviceCost + host_cost + GetFillCost(model, disk);
  const DiskUse& use = model.decisions.disks[disk.id];
  double cost =
      disk.has_homes ? kParameters.logs.shared_disk_cost : kParameters.logs.empty_disk_cost;
  if (!disk.has_homes && !model.nodes[disk.id.node].has_homes()) {
    cost = kParameters.logs.empty_node_cost;
  }
  // Only the adaptive policy can predict that a disk keeps spinning for its homes.
  if (model.kind == PolicyKind::kAdaptive && use.has_steady_volume) cost = 0;
  const VolumeStates::Disk& state = model.decisions.sleep.disks[disk.id];
  cost += state.read_rate / (kParameters.logs.unit_cost_read_share * disk.max_read_rate);
  cost += std::min(state.queueing_pressure, kMaxQueueingPressure) *
          kParameters.logs.queueing_pressure_cost;
  if ((state.stall_decision == StallDecision::kOverBudget || state.has_busy_volume) &&
      model.kind == PolicyKind::kAdaptive && model.stall_budget.IsTargetUnreachable()) {
    cost += kHotDiskCost;
  }
  if (use.has_sleep_command ||
      (disk.cycle_credit < 1 && disk.report.state == DiskState::kStandby)) {
    cost += kParameters.logs.shared_disk_cost;
  }
  if (use.is_copying || use.takes_sustained_writes ||
      (disk.has_homes && model.config.policy.dedicates_log_disks)) {
    cost += kParameters.logs.full_log_cost / 2;
  }
  return cost + host_cost + GetFillCost(model, disk);
}

// The state of the search for the disks of all groups in one plan.
struct Selection {
  DiskTable<bool> is_member;
  NodeTable<double> min_costs;      // Of a node's disks in no group. They prune the search.
  bool has_recent_failure = false;  // Of the current group.
};

void UpdateMinCosts(const ClusterModel& model, Selection& selection) {
  for (const NodeModel& node : model.nodes) {
    double min_cost = std::numeric_limits<double>::infinity();
    for (const DiskModel& disk : node.disks) {
      if (!selection.is_member[disk.id]) min_cost = std::min(min_cost, GetCost(model, disk));
    }
    selection.min_costs[node.id] = min_cost;
  }
}

double GetSpinUpCost(const DiskModel& disk, const Selection& selection) {
  return selection.has_recent_failure && !IsSpinning(disk.report.state) ? kSpinUpCost : 0;
}

double CountLogMembers(const NodeModel& node, const Selection& selection) {
  return static_cast<double>(std::ranges::count(selection.is_member.GetNodeValues(node.id), true));
}

double GetNodeCost(const ClusterModel& model, const NodeModel& node,
                   const std::vector<DiskId>& members, const Selection& selection) {
  const auto rack_member_count = static_cast<double>(std::ranges::count_if(
      members, [&](DiskId member) { return !model.domains.AreSeparate(member.node, node.id); }));
  return (CountLogMembers(node, selection) * kParameters.logs.replacement_margin / 4) +
         (rack_member_count * kParameters.logs.shared_rack_cost);
}

// Omits the nodes that are not in a rack.
std::map<FailureDomain, double> CountLogMembersByRack(const ClusterModel& model,
                                                      const Selection& selection) {
  std::map<FailureDomain, double> counts;
  for (const NodeModel& node : model.nodes) {
    if (!model.domains.IsInRack(node.id)) continue;
    counts[model.domains.GetDomain(node.id)] += CountLogMembers(node, selection);
  }
  return counts;
}

bool ContainsPair(const ClusterModel& model, std::span<const DiskId> members) {
  return std::ranges::any_of(members, [&](DiskId member) {
    return model.CanFormLogPair(members.front().node, member.node);
  });
}

// A rack has at most one member in each of the group's pairs.
bool CanJoin(const ClusterModel& model, NodeId node, std::span<const DiskId> members) {
  if (std::ranges::count(members, node, &DiskId::node) > 0) return false;
  const size_t conflict_count = std::ranges::count_if(
      members, [&](DiskId member) { return !model.CanFormLogPair(member.node, node); });
  return conflict_count < kPairsPerGroup;
}

// Returns the cheapest disk that is in no group and can join `members`.
std::optional<DiskId> FindBestDisk(const ClusterModel& model, const std::vector<DiskId>& members,
                                   const Selection& selection) {
  std::optional<DiskId> best;
  double best_cost = std::numeric_limits<double>::infinity();
  const std::map<FailureDomain, double> rack_counts = CountLogMembersByRack(model, selection);
  const bool has_pair = ContainsPair(model, members);
  // Placement fills nodes and their disks from the first.
  for (const NodeModel& node : std::views::reverse(model.nodes)) {
    if (selection.min_costs[node.id] >= best_cost) continue;
    if (!model.IsAvailable(node) || !CanJoin(model, node.id, members)) continue;
    double node_cost = GetNodeCost(model, node, members, selection);
    if (model.domains.IsInRack(node.id)) {
      node_cost +=
          rack_counts.at(model.domains.GetDomain(node.id)) * kParameters.logs.rack_traffic_cost;
    }
    if (selection.min_costs[node.id] + node_cost >= best_cost) continue;
    for (const DiskModel& disk : std::views::reverse(node.disks)) {
      // A disk outside the core only completes a first pair.
      if (!disk.is_usable || selection.is_member[disk.id] ||
          (has_pair && !model.CanHostLog(disk))) {
        continue;
      }
      const double cost = GetCost(model, disk) + node_cost + GetSpinUpCost(disk, selection);
      if (cost >= best_cost) continue;
      best = disk.id;
      best_cost = cost;
    }
  }
  return best;
}

// `volume sleep` waits for this, so it does not depend on the other members' spin-ups.
void LeaveSleepingHomeNodes(const ClusterModel& model, std::vector<DiskId>& members) {
  const auto sleeping_members = std::ranges::stable_partition(members, [&](DiskId id) {
    return std::ranges::none_of(model.decisions.disks.GetNodeValues(id.node),
                                &DiskUse::has_sleep_command);
  });
  const size_t min_size = std::max<size_t>(2, members.size() - sleeping_members.size());
  while (members.size() > min_size && !model.CanHostLog(model.GetDisk(members.back())) &&
         ContainsPair(model, std::span(members).first(members.size() - 1))) {
    members.pop_back();
  }
}

// If only one member of the first pair of `previous` has left, the second pair becomes the first.
// Otherwise both pairs would change, and each volume would replace its working stream too.
void KeepIntactPair(const ClusterModel& model, std::span<const DiskId> previous,
                    std::vector<DiskId>& members) {
  const auto is_spinning = [&](DiskId id) { return IsSpinning(model.GetDisk(id).report.state); };
  if (previous.size() == kGroupSize && members.size() == kGroupSize - 1 &&
      std::ranges::equal(previous.last(2), std::span(members).last(2)) &&
      std::ranges::all_of(previous.last(2), is_spinning) &&
      model.CanFormLogPair(previous[2].node, previous[3].node)) {
    std::ranges::rotate(members, members.begin() + 1);
  }
}

void FillGroup(const ClusterModel& model, std::vector<DiskId>& members, Selection& selection) {
  while (members.size() < kGroupSize) {
    const std::optional<DiskId> best = FindBestDisk(model, members, selection);
    if (!best) break;
    members.push_back(*best);
    selection.is_member[*best] = true;
  }
}

// Drops the most expensive member if a disk is cheaper by `margin`. New members join at the end, so
// they spin up while they are spares.
void UpdateMembers(const ClusterModel& model, double margin, std::vector<DiskId>& members,
                   Selection& selection) {
  const auto get_cost = [&](DiskId id) { return GetCost(model, model.GetDisk(id)); };
  const auto is_spinning = [&](DiskId id) { return IsSpinning(model.GetDisk(id).report.state); };
  const auto is_throttling = [&](DiskId id) { return IsThrottling(model.GetDisk(id)); };
  if (!members.empty() &&
      (std::ranges::all_of(members, is_spinning) || std::ranges::any_of(members, is_throttling))) {
    const DiskId worst = std::ranges::max(members, {}, get_cost);
    std::vector<DiskId> others = members;
    std::erase(others, worst);
    const double min_cost = model.disk_costs.has_log_devices ? kLogDeviceCost : 0;
    // Only a full log or a disk that must be left cannot wait for a full plan.
    const double threshold =
        model.is_full_plan ? min_cost + margin : kParameters.logs.full_log_cost / 2;
    const std::optional<DiskId> best =
        get_cost(worst) > threshold ? FindBestDisk(model, others, selection) : std::nullopt;
    const bool is_surplus = ContainsPair(model, others) && !model.CanHostLog(model.GetDisk(worst));
    // The only pair stays until further members have spun up.
    const bool awaits_spare = !ContainsPair(model, others) && ContainsPair(model, members) &&
                              FindBestDisk(model, members, selection);
    if (is_surplus || (best && !awaits_spare && get_cost(*best) + margin < get_cost(worst))) {
      const std::vector<DiskId> previous = std::exchange(members, std::move(others));
      if (model.volumes.size() >= kMinPacedVolumeCount) KeepIntactPair(model, previous, members);
    }
  }
  FillGroup(model, members, selection);
  std::ranges::stable_partition(members,
                                [&](DiskId id) { return model.GetDisk(id).is_log_device; });
  // A pair is as full as its fuller member.
  std::ranges::stable_partition(members, std::not_fn(is_throttling));
}

void SeparateRacks(const ClusterModel& model, std::vector<DiskId>& disks) {
  const auto count_shared = [&](size_t first, size_t second) {
    return model.CanFormLogPair(disks[first].node, disks[second].node) ? 0 : 1;
  };
  if (disks.size() == kGroupSize &&
      count_shared(0, 2) + count_shared(1, 3) < count_shared(0, 1) + count_shared(2, 3)) {
    std::swap(disks[1], disks[2]);
  }
}

// Returns a partner for the third of three `members`, on the node of one of the others.
std::optional<DiskId> FindStripeDisk(const ClusterModel& model, std::span<const DiskId> members,
                                     std::optional<DiskId> previous, const Selection& selection) {
  std::optional<DiskId> best;
  if (members.size() != kGroupSize - 1 || model.cap ||
      model.GetDisk(members.front()).is_log_device ||
      std::isinf(model.disk_costs.min_transfer_bytes_per_second)) {
    return best;
  }
  double best_cost = kParameters.logs.full_log_cost / 2;
  for (const DiskId member : members) {
    if (!model.CanFormLogPair(member.node, members.back().node)) continue;
    for (const DiskModel& disk : std::views::reverse(model.nodes[member.node].disks)) {
      if (!disk.is_usable || selection.is_member[disk.id] ||
          model.decisions.disks[disk.id].has_sleep_command) {
        continue;
      }
      const double cost =
          GetCost(model, disk) - (disk.id == previous ? kParameters.logs.replacement_margin : 0);
      if (cost >= best_cost) continue;
      best = disk.id;
      best_cost = cost;
    }
  }
  return best;
}

// Any one failure leaves one of the pairs intact, given four disks or three racks.
std::vector<LogPair> BuildPairs(const ClusterModel& model, const std::vector<DiskId>& disks) {
  std::vector<LogPair> pairs;
  const auto add_pair = [&](size_t first, size_t second) {
    if (!model.CanFormLogPair(disks[first].node, disks[second].node)) return;
    pairs.push_back({std::min(disks[first], disks[second]), std::max(disks[first], disks[second])});
  };
  if (disks.size() >= 2) add_pair(0, 1);
  if (disks.size() == 3) {
    add_pair(1, 2);
    add_pair(0, 2);
  }
  if (disks.size() != kGroupSize) return pairs;
  add_pair(2, 3);
  // A rack with a member in both pairs needs a third pair without it.
  for (const size_t first : {0, 1}) {
    for (const size_t second : {2, 3}) {
      if (!model.CanFormLogPair(disks[first].node, disks[second].node)) {
        add_pair(first ^ 1U, second ^ 1U);
      }
    }
  }
  return pairs;
}

// Under `idle-timeout` a volume logs on its own homes, unless their logs are full.
std::vector<LogPair> BuildHomePairs(const ClusterModel& model, const VolumeModel& volume) {
  for (const HomeGroup& group : volume.layout.groups) {
    std::vector<DiskId> disks(group.readable_disks.begin(), group.readable_disks.end());
    std::erase_if(disks, [&](DiskId id) {
      const DiskModel& disk = model.GetDisk(id);
      return !IsEligible(model, id) || !model.CanHostLog(disk) ||
             disk.report.log_fill_fraction > GetReplacementFill(model);
    });
    if (std::vector<LogPair> pairs = BuildPairs(model, disks); !pairs.empty()) return pairs;
  }
  return {};
}

}  // namespace

LogAssignment LogPlanner::PlanLogPairs(const ClusterModel& model, const ManagerLookup& get_manager,
                                       bool are_all_managers_planned) {
  LogAssignment result;
  UpdateLoads(model, get_manager, are_all_managers_planned);
  if (!std::exchange(has_planned_, true) && !groups_.empty()) InheritAssignments(model);
  const bool are_loads_known = !model.IsWithin(inheritance_time_, kRateLearningTime);
  if (are_loads_known) inherited_group_counts_.clear();
  ResizeGroups(model);
  assigner_.AssignVolumes(loads_, groups_.size(), are_loads_known);
  const std::vector<std::vector<LogPair>> group_pairs = UpdateGroups(model, result);

  const bool logs_on_homes = model.kind == PolicyKind::kIdleTimeout;
  // The first group spins without volumes too, so that the first write to a new one need not wait.
  std::vector<bool> is_group_used(groups_.size());
  is_group_used[0] = !logs_on_homes;
  result.pair_lists = group_pairs;
  result.pair_list_indexes.Reserve(model.volumes.size());
  for (const auto& [id, volume] : loads_) {
    result.pair_list_indexes[id] = result.pair_lists.size();
    std::vector<LogPair> pairs;
    if (logs_on_homes) pairs = BuildHomePairs(model, model.volumes.at(id));
    if (!pairs.empty()) {
      result.pair_lists.push_back(std::move(pairs));
      continue;
    }
    const size_t assigned_index = assigner_.GetGroupIndex(id);
    const size_t first_index = group_pairs[assigned_index].empty() ? 0 : assigned_index;
    // A volume overflows into further groups if it fills logs faster than its group replaces them,
    // or if a burst would saturate both of the group's pairs.
    const double load = std::max(volume.space_load, volume.load / kPairsPerGroup);
    const auto inherited = inherited_group_counts_.find(id);
    const size_t min_count = inherited == inherited_group_counts_.end() ? 1 : inherited->second;
    const size_t group_count = std::min({std::max(min_count, 1 + static_cast<size_t>(load)),
                                         kParameters.logs.max_groups_per_volume, groups_.size()});
    if (group_count == 1) {
      result.pair_list_indexes[id] = first_index;
      is_group_used[first_index] = true;
      continue;
    }
    for (size_t offset = 0; offset < group_count; ++offset) {
      const size_t index = (first_index + offset) % groups_.size();
      pairs.insert(pairs.end(), group_pairs[index].begin(), group_pairs[index].end());
      is_group_used[index] = true;
    }
    result.pair_lists.push_back(std::move(pairs));
  }
  for (size_t index = 0; index < groups_.size(); ++index) {
    if (!is_group_used[index]) continue;
    for (const DiskId id : groups_[index].disks) result.disks[id].is_in_use = true;
    if (const auto id = groups_[index].stripe_disk) result.disks[*id].is_in_use = true;
  }
  return result;
}

std::vector<LogGroupRecord> LogPlanner::ListGroups() const {
  std::vector<LogGroupRecord> records;
  records.reserve(groups_.size());
  for (const LogGroup& group : groups_) records.push_back({group.disks, group.stripe_disk});
  return records;
}

void LogPlanner::RestoreGroups(std::span<const LogGroupRecord> groups) {
  for (const LogGroupRecord& group : groups) groups_.push_back({group.disks, group.stripe_disk});
}

void LogPlanner::InheritAssignments(const ClusterModel& model) {
  inheritance_time_ = model.time;
  std::map<DiskId, size_t> indexes_by_disk;
  for (size_t index = 0; index < groups_.size(); ++index) {
    std::erase_if(groups_[index].disks, [&](DiskId id) {
      return id.node >= model.nodes.size() || id.index >= model.nodes[id.node].disks.size();
    });
    for (const DiskId id : groups_[index].disks) indexes_by_disk[id] = index;
  }
  for (const auto& [id, volume] : model.volumes) {
    std::set<size_t> indexes;
    for (const StreamRecord& stream : volume.observation->state.streams) {
      for (const StreamMember& member : stream.members) {
        const auto found = indexes_by_disk.find(member.disk);
        if (!stream.end_index && found != indexes_by_disk.end()) indexes.insert(found->second);
      }
    }
    if (indexes.empty()) continue;
    // The groups of a volume are consecutive, and wrap around.
    const auto first = std::ranges::find_if(indexes, [&](size_t index) {
      return !indexes.contains((index + groups_.size() - 1) % groups_.size());
    });
    assigner_.RestoreAssignment(id, first == indexes.end() ? 0 : *first);
    if (indexes.size() > 1) inherited_group_counts_[id] = indexes.size();
  }
}

void LogPlanner::RecordFailures(const ClusterModel& model) {
  for (const NodeModel& node : model.nodes) {
    if (node.power_state != NodePowerState::kFailed) {
      failed_nodes_.erase(node.id);
      continue;
    }
    if (!failed_nodes_.insert(node.id).second) continue;
    const auto shares_domain = [&](DiskId id) {
      return !model.domains.AreSeparate(id.node, node.id);
    };
    for (LogGroup& group : groups_) {
      if (std::ranges::any_of(group.disks, shares_domain)) group.failure_time = model.time;
    }
  }
}

bool LogPlanner::MustKeepMembers(const ClusterModel& model, const LogGroup& group) {
  const auto is_throttling = [&](DiskId id) { return IsThrottling(model.GetDisk(id)); };
  return model.IsWithin(group.change_time, kParameters.logs.min_change_interval) ||
         (model.IsWithin(group.failure_time, kFailureHoldTime) &&
          std::ranges::none_of(group.disks, is_throttling));
}

double LogPlanner::GetChangeMargin(const ClusterModel& model, const LogGroup& group) const {
  const std::optional<TimePoint> change_time = std::max(group.change_time, inheritance_time_);
  const auto is_full = [&](DiskId id) {
    return model.GetDisk(id).report.log_fill_fraction > GetReplacementFill(model);
  };
  if (!change_time || model.volumes.size() < kMinPacedVolumeCount ||
      std::ranges::any_of(group.disks, is_full)) {
    return 0;
  }
  const double interval_seconds = ToSeconds(kChangeIntervalPerVolume * std::ssize(model.volumes));
  return std::min(kMaxChangeMargin, interval_seconds / ToSeconds(model.time - *change_time + 1ms));
}

std::vector<std::vector<LogPair>> LogPlanner::UpdateGroups(const ClusterModel& model,
                                                           LogAssignment& result) {
  RecordFailures(model);
  Selection selection;
  for (LogGroup& group : groups_) {
    const std::vector<DiskId> previous_disks = std::exchange(group.disks, {});
    for (const DiskId id : previous_disks) {
      if (!IsEligible(model, id) || !CanJoin(model, id.node, group.disks)) continue;
      group.disks.push_back(id);
      selection.is_member[id] = true;
    }
    KeepIntactPair(model, previous_disks, group.disks);
  }
  UpdateMinCosts(model, selection);
  double margin = kParameters.logs.replacement_margin;
  if (model.IsWithin(inheritance_time_, kParameters.disks.steady_age + 1min)) {
    margin += kParameters.logs.shared_disk_cost;
  }
  std::vector<std::vector<LogPair>> group_pairs;
  for (LogGroup& group : groups_) {
    LeaveSleepingHomeNodes(model, group.disks);
    selection.has_recent_failure = model.IsWithin(group.failure_time, kFailureHoldTime);
    if (MustKeepMembers(model, group)) {
      FillGroup(model, group.disks, selection);
    } else {
      const std::vector<DiskId> previous_disks = group.disks;
      UpdateMembers(model, std::max(margin, GetChangeMargin(model, group)), group.disks, selection);
      if (group.disks != previous_disks) group.change_time = model.time;
    }
    SeparateRacks(model, group.disks);
    group_pairs.push_back(BuildPairs(model, group.disks));
  }
  for (size_t index = 0; index < groups_.size(); ++index) {
    LogGroup& group = groups_[index];
    group.stripe_disk = FindStripeDisk(model, group.disks, group.stripe_disk, selection);
    if (!group.stripe_disk) continue;
    selection.is_member[*group.stripe_disk] = true;
    const auto [first, second] = std::minmax(*group.stripe_disk, group.disks.back());
    group_pairs[index].insert(group_pairs[index].begin() + 1, {first, second});
  }
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      const bool is_member = selection.is_member[disk.id];
      result.disks[disk.id] = {
          .is_member = is_member,
          .last_member_time =
              is_member ? model.time : model.decisions.logs.disks[disk.id].last_member_time};
    }
  }
  return group_pairs;
}

void LogPlanner::UpdateLoads(const ClusterModel& model, const ManagerLookup& get_manager,
                             bool updates_all) {
  const auto update_load = [&](const VolumeModel& volume) {
    loads_[volume.id] = {GetVolumeLoad(model, volume), GetSpaceLoad(volume), get_manager(volume)};
    if (model.decisions.bulk.FindLoggedWriter(volume.id) != nullptr) {
      loads_[volume.id] = {kParameters.logs.min_volume_load, 0, get_manager(volume)};
    }
  };
  const double log_size = EstimateUsableLogSize(model);
  if (std::exchange(usable_log_size_, log_size) != log_size || updates_all || model.is_full_plan ||
      !model.uses_summaries) {
    loads_.clear();
    for (const auto& [id, volume] : model.volumes) update_load(volume);
  } else {
    for (const VolumeModel* volume : model.updated_volumes) update_load(*volume);
  }
}

double LogPlanner::GetSpaceLoad(const VolumeModel& volume) const {
  return GetPlannedByteRate(volume) * ToSeconds(kParameters.logs.min_fill_time) / usable_log_size_;
}

double LogPlanner::GetVolumeLoad(const ClusterModel& model, const VolumeModel& volume) const {
  const double transfer_load =
      GetPlannedByteRate(volume) /
      (kParameters.logs.group_transfer_share * model.disk_costs.min_transfer_bytes_per_second);
  return std::max({kParameters.logs.min_volume_load, transfer_load, GetSpaceLoad(volume),
                   GetPlannedRate(volume.write_rate, volume.recent_write_rate) /
                       kParameters.logs.group_writes_per_second});
}

void LogPlanner::ResizeGroups(const ClusterModel& model) {
  double load = 0;
  for (const auto& [id, volume] : loads_) load += volume.load;
  size_t disk_count = 0;
  size_t log_device_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (!model.IsLogHost(node) || !model.IsAvailable(node)) continue;
    disk_count += node.disks.size();
    log_device_count += std::ranges::count_if(node.disks, [](const DiskModel& disk) {
      return disk.is_log_device && disk.is_usable && !IsThrottling(disk);
    });
  }
  // While the log devices can take all writes, there are no further groups for the disks.
  const size_t flash_group_count = std::max<size_t>(1, log_device_count / kGroupSize);
  if (log_device_count >= 2 && load <= kLogDeviceLoadFactor * flash_group_count) {
    disk_count = std::min(disk_count, 2 * kGroupSize * flash_group_count);
  }
  const auto minimum = static_cast<size_t>(std::ceil(load));
  const auto maximum = model.IsWithin(inheritance_time_, kRateLearningTime)
                           ? SIZE_MAX
                           : static_cast<size_t>(std::ceil(load / kParameters.logs.shrink_load));
  const size_t count =
      std::min(std::clamp(groups_.size(), minimum, maximum), disk_count / (2 * kGroupSize));
  groups_.resize(std::max<size_t>(1, count));
}

}  // namespace spindown

#include "policy/logs/core_planner.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <tuple>

namespace spindown {
namespace {

// Orders `nodes` so that each prefix has about the same share of every rack, and keeps the order
// within a rack. The nodes outside racks are spread like one rack.
void InterleaveRacks(const FailureDomainMap& domains, const NodeTable<bool>& was_core,
                     std::span<const NodeModel*> nodes) {
  std::map<FailureDomain, std::vector<const NodeModel*>> racks;
  for (const NodeModel* node : nodes) {
    racks[domains.IsInRack(node->id) ? domains.GetDomain(node->id) : FailureDomain{}].push_back(
        node);
  }
  std::vector<std::tuple<double, bool, NodeId, const NodeModel*>> ranks;
  for (const auto& [domain, members] : racks) {
    for (size_t index = 0; index < members.size(); ++index) {
      const NodeModel* const node = members[index];
      ranks.emplace_back((static_cast<double>(index) + 0.5) / static_cast<double>(members.size()),
                         !was_core[node->id], node->id, node);
    }
  }
  std::ranges::sort(ranks);
  std::ranges::copy(ranks | std::views::elements<3>, nodes.begin());
}

// The best candidate comes first.
void SortCoreCandidates(const ClusterModel& model, const NodeTable<bool>& was_core,
                        std::vector<const NodeModel*>& candidates) {
  const double hysteresis = kParameters.core.core_hysteresis * model.disk_costs.mean_capacity;
  // A single server with homes is left out, so that all its disks can sleep. Ties go to the last
  // nodes, since placement fills the first.
  const bool prefers_homes = model.kind == PolicyKind::kAlwaysOn ||
                             std::ranges::count_if(candidates, [&](const NodeModel* node) {
                               return model.HasLastHomes(*node);
                             }) > 1;
  if (!prefers_homes) std::ranges::reverse(candidates);
  const auto get_tier = [&](const NodeModel* node) {
    return std::tuple(std::ranges::any_of(node->disks, &DiskModel::is_usable), !node->is_rack_down,
                      !model.cap || node->is_running(),
                      model.cap && model.IsServingVolumes(*node) && prefers_homes,
                      prefers_homes ? model.HasLastHomes(*node) : !node->has_homes(),
                      model.IsPermanent(*node), node->is_running(),
                      model.cap || !model.is_meant_for_reserve[node->id],
                      std::ranges::any_of(node->disks, &DiskModel::is_log_device));
  };
  std::ranges::stable_sort(candidates, std::greater(), [&](const NodeModel* node) {
    return std::pair(get_tier(node), model.decisions.homes.nodes[node->id].resident_size +
                                         (was_core[node->id] ? hysteresis : 0));
  });
  if (!model.domains.has_racks()) return;
  for (auto first = candidates.begin(); first != candidates.end();) {
    const auto end = std::ranges::upper_bound(first, candidates.end(), get_tier(*first),
                                              std::greater(), get_tier);
    InterleaveRacks(model.domains, was_core, {first, end});
    first = end;
  }
}

// Returns the best candidates that leave a log pair after any one failure: one node in each of
// three racks, or else two in each of two.
std::vector<const NodeModel*> SelectMinimalCore(const ClusterModel& model,
                                                const std::vector<const NodeModel*>& candidates) {
  std::vector<const NodeModel*> selected;
  std::map<FailureDomain, size_t> rack_counts;
  for (const size_t max_per_rack : {1, 2}) {
    for (const NodeModel* node : candidates) {
      if (rack_counts.size() == kParameters.core.min_core_count) break;
      if (model.IsSwappable(*node) || !node->has_log_disk()) continue;
      const bool is_boot_costly = node->is_rack_down || (model.cap && !node->is_running());
      if (is_boot_costly && selected.size() >= kMinLoggerCount) continue;
      size_t& count = rack_counts[model.domains.GetDomain(node->id)];
      if (count == max_per_rack || std::ranges::count(selected, node) > 0) continue;
      ++count;
      selected.push_back(node);
    }
  }
  return selected;
}

// While the running core is in one rack, writes need any running node of another. If none runs and
// every other rack is down, all their nodes boot: RackMonitor needs the failure of each.
void DemandSecondRack(const ClusterModel& model, CoreSelection& result) {
  if (!model.domains.has_racks()) return;
  std::vector<NodeId> loggers;
  for (const NodeModel& node : model.nodes) {
    if (result.is_core[node.id] && node.is_running() && node.has_log_disk()) {
      loggers.push_back(node.id);
    }
  }
  const auto adds_rack = [&](const NodeModel& node) {
    return (loggers.empty() || model.domains.AreSeparate(node.id, loggers.front())) &&
           node.has_log_disk();
  };
  if (model.domains.SpansTwoDomains(loggers)) return;
  for (const NodeModel& node : model.nodes) {
    if (!node.is_running_or_draining() || !adds_rack(node)) continue;
    result.demands.Raise(node.id, NodeDemand::kCore);
    if (!loggers.empty()) return;
    loggers.push_back(node.id);
  }
  if (std::ranges::any_of(model.nodes, [&](const NodeModel& node) {
        return result.is_core[node.id] && !node.is_rack_down && adds_rack(node);
      })) {
    return;
  }
  for (const NodeModel& node : model.nodes) {
    if (adds_rack(node)) result.demands.Raise(node.id, NodeDemand::kCore);
  }
}

size_t CountReserveCandidates(const ClusterModel& model, size_t permanent_count) {
  if (model.cap) return 0;
  const size_t shed_count = model.GetShedCount(permanent_count);
  if (model.kind != PolicyKind::kAdaptive) return shed_count;
  const auto core_count =
      static_cast<size_t>(std::lround(kParameters.core.core_share * permanent_count));
  return std::max(shed_count + 1, permanent_count - core_count);
}

// The core is the part of the permanently powered nodes that is needed around the clock. The
// others are free of logs and managers, so they join the shed reserve when their volumes sleep.
void SelectCoreNodes(const ClusterModel& model, CoreSelection& result) {
  std::vector<const NodeModel*> candidates;
  size_t permanent_count = 0;
  const bool has_core = std::ranges::any_of(model.decisions.core.is_core, std::identity());
  NodeTable<bool> was_core;
  for (const NodeModel& node : model.nodes) {
    const bool is_eligible = node.is_usable && !node.is_evacuating && !node.is_avoided;
    // A new controller infers the core from the managers.
    was_core[node.id] = is_eligible && (has_core ? model.IsCore(node) : node.manager_count > 0);
    if (!is_eligible) continue;
    candidates.push_back(&node);
    if (model.IsPermanent(node) && (!model.cap || node.is_running())) ++permanent_count;
  }
  SortCoreCandidates(model, was_core, candidates);
  size_t min_core_count = kParameters.core.min_core_count;
  if (model.domains.has_racks()) {
    const std::vector<const NodeModel*> required = SelectMinimalCore(model, candidates);
    std::ranges::stable_partition(
        candidates, [&](const NodeModel* node) { return std::ranges::count(required, node) > 0; });
    min_core_count = std::max(min_core_count, required.size());
  }
  const size_t core_count = std::max(
      min_core_count,
      permanent_count - std::min(permanent_count, CountReserveCandidates(model, permanent_count)));
  for (size_t index = 0; index < candidates.size(); ++index) {
    const NodeModel& node = *candidates[index];
    // Under a cap the core does not grow, so that the reserve is intact when the cap ends.
    result.is_core[node.id] = index < core_count &&
                              (!model.cap || was_core[node.id] || index < min_core_count) &&
                              !model.IsSwappable(node);
    if (result.is_core[node.id]) result.demands.Raise(node.id, NodeDemand::kCore);
  }
}

// The fill of the emptiest log of the core. With racks, a pair also needs a log of another rack.
double GetMinCoreFill(const ClusterModel& model, const CoreSelection& result) {
  double min_fill = 1;
  double other_rack_fill = 1;
  NodeId emptiest_node = 0;
  for (const NodeModel& node : model.nodes) {
    if (!result.is_core[node.id]) continue;
    const double fill = node.log_pressure.min_fill;
    if (model.domains.AreSeparate(node.id, emptiest_node)) {
      other_rack_fill = std::min(other_rack_fill, std::max(fill, min_fill));
    }
    if (fill < min_fill) emptiest_node = node.id;
    min_fill = std::min(min_fill, fill);
  }
  const bool needs_other_rack =
      model.domains.has_racks() && !model.nodes[emptiest_node].allows_same_rack_logs;
  return needs_other_rack ? other_rack_fill : min_fill;
}

// Appends and reads delay each other, so logs belong on quiet disks. A server that volumes keep out
// of the shed reserve anyway offers its quiet disks too, and is drained when they go to sleep.
void SelectLogHosts(const ClusterModel& model, CoreSelection& result) {
  const double min_core_fill = GetMinCoreFill(model, result);
  const LogPressure logs =
      model.SumLogPressure([&](const NodeModel& node) { return result.is_core[node.id]; });
  const bool outgrows_core = model.CountFilledLogs(model.config.policy.reclaim_interval) >
                             kParameters.core.quiet_disk_share * logs.log_count;
  const bool should_start_overflow =
      min_core_fill > kParameters.core.overflow_start_fill ||
      logs.ExceedsMeanFill(kParameters.core.overflow_start_mean_fill);
  const bool can_end_overflow = min_core_fill <= kParameters.core.overflow_end_fill &&
                                !logs.ExceedsMeanFill(kParameters.core.overflow_start_fill);
  for (const NodeModel& node : model.nodes) {
    const bool is_busy = model.GetDemand(node) >= NodeDemand::kServing && model.HasBusyVolume(node);
    // A refused write is worse than a slow shed, so full logs overflow into the reserve.
    const bool has_overflow = model.IsLogHost(node) ? !can_end_overflow : should_start_overflow;
    const bool takes_overflow =
        node.is_running() && !model.IsSwappable(node) &&
        (has_overflow || model.decisions.swaps.are_logs_filling ||
         (model.decisions.swaps.keeps_log_hosts && model.IsLogHost(node) && node.has_streams));
    result.is_log_host[node.id] =
        result.is_core[node.id] || takes_overflow ||
        (model.HasLastHomes(node) && is_busy && !model.IsSwappable(node) &&
         (outgrows_core || model.IsLogHost(node)));
    if (takes_overflow) result.demands.Raise(node.id, NodeDemand::kReclaim);
  }
}

// Adds permanently powered nodes, current hosts first, until the logs can take the sustained
// writes.
void AddLogHostsForSustainedWrites(const ClusterModel& model, CoreSelection& result) {
  double byte_rate = 0;
  for (const VolumeModel* volume : model.updated_volumes) {
    if (model.GetState(*volume).has_sustained_writes &&
        model.decisions.bulk.FindLoggedWriter(volume->id) == nullptr) {
      byte_rate += volume->written_byte_rate.per_second();
    }
  }
  const double needed_disk_count = byte_rate / (kParameters.core.sustained_transfer_share *
                                                model.disk_costs.min_transfer_bytes_per_second);
  double disk_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (result.is_log_host[node.id]) disk_count += static_cast<double>(node.disks.size());
  }
  for (const bool was_host : {true, false}) {
    const double max_count = needed_disk_count / (was_host ? kParameters.logs.shrink_load : 1);
    for (const NodeModel& node : model.nodes) {
      if (disk_count >= max_count) break;
      if (result.is_log_host[node.id] || model.IsLogHost(node) != was_host ||
          !model.IsPermanent(node) || !node.is_running() || !node.has_log_disk()) {
        continue;
      }
      result.is_log_host[node.id] = true;
      disk_count += static_cast<double>(node.disks.size());
    }
  }
}

}  // namespace

CoreSelection PlanCoreNodes(const ClusterModel& model) {
  CoreSelection result;
  SelectCoreNodes(model, result);
  DemandSecondRack(model, result);
  SelectLogHosts(model, result);
  AddLogHostsForSustainedWrites(model, result);
  return result;
}

}  // namespace spindown

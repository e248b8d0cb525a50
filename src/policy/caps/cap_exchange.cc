#include "policy/caps/cap_exchange.h"

#include <algorithm>
#include <set>
#include <vector>

#include "policy/caps/cap_planner.h"

namespace spindown {
namespace {

Duration GetExchangeTime(const ClusterModel& model) {
  const NodeConfig& server = model.config.node;
  return kParameters.exchanges.drain_time + server.shutdown_time + server.boot_time +
         model.disk_costs.max_spin_up_time + kParameters.exchanges.service_time;
}

// The displaced reads wait for two exchanges. A few reads of an archive do not justify that for
// many thousands, until the cap has lasted long enough to keep its latency target regardless.
double GetMaxDisplacedReadRate(const ClusterModel& model, const NodeModel& starved,
                               const ExchangePlan& result) {
  const double budget = kParameters.exchanges.stall_budget_share *
                        model.stall_budget.GetAllowedSlowRate() *
                        ToSeconds(model.time - result.credit_start.value_or(model.time));
  return std::max(
             {kParameters.exchanges.min_allowed_stall_count, budget,
              kParameters.exchanges.stalls_per_waiting_request * starved.waiting_request_count}) /
         ToSeconds(2 * GetExchangeTime(model));
}

void TrackWait(const ClusterModel& model, const NodeModel& node, ExchangePlan& result) {
  const bool can_boot = model.cap && node.is_usable && !node.is_running_or_draining();
  if (can_boot && model.GetDemand(node) == NodeDemand::kRequest) {
    result.waits[node.id].last_time = model.time;
  }
  const bool is_awaited = can_boot && model.IsWithin(result.waits[node.id].last_time,
                                                     kParameters.exchanges.max_report_gap);
  if (is_awaited) result.demands.Raise(node.id, NodeDemand::kRequest);
  model.TrackStartTime(is_awaited, result.waits[node.id].start_time);
}

// The stored state decides while a new manager has not reported the disk.
bool AwaitsVerification(const ClusterModel& model, const VolumeReport& report,
                        const HomeRecord& home) {
  const BootId boot_id = model.nodes[home.disk.node].unplanned_boot_id;
  if (home.verified_boot_id >= boot_id || !home.is_readable ||
      !model.GetDisk(home.disk).is_usable ||
      std::ranges::binary_search(report.outdated_homes, home.id)) {
    return false;
  }
  const auto disk = std::ranges::find(report.home_disks, home.disk, &HomeDiskReport::disk);
  return disk == report.home_disks.end() ? home.watermark > Version()
                                         : disk->verified_boot_id < boot_id;
}

// Returns the nodes with a home that counts as a copy only once its manager has verified it. The
// result outlasts the handover that an exchange causes.
std::set<NodeId> FindUnverifiedNodes(const ClusterModel& model) {
  std::set<NodeId> nodes;
  const auto is_verified = [&](const HomeDiskReport& disk) {
    return disk.verified_boot_id >= model.nodes[disk.disk.node].unplanned_boot_id;
  };
  for (const auto& [id, volume] : model.volumes) {
    const VolumeReport& report = volume.observation->report;
    const bool is_blocked = report.phase == ManagerPhase::kRecovering &&
                            (!report.needed_nodes.empty() || !report.lost_streams.empty());
    if (is_blocked ||
        (!report.home_disks.empty() && std::ranges::all_of(report.home_disks, is_verified))) {
      continue;
    }
    for (const RunState& run : volume.observation->state.runs) {
      for (const HomeRecord& home : run.homes) {
        if (AwaitsVerification(model, report, home)) nodes.insert(home.disk.node);
      }
    }
  }
  return nodes;
}

// Lists the nodes of each copy that a repair or a drain needs, and of each verification.
std::vector<std::vector<NodeId>> ListNeededCopies(const ClusterModel& model) {
  std::vector<std::vector<NodeId>> copies;
  const auto is_lasting = [&](DiskId id) {
    const DiskModel& disk = model.GetDisk(id);
    return disk.is_usable && !disk.is_retired && !model.nodes[id.node].is_evacuating;
  };
  for (const auto& [id, volume] : model.volumes) {
    if (volume.has_regular_homes) continue;
    const uint32_t replica_count = volume.observation->record->replica_count;
    for (const HomeGroup& group : volume.layout.groups) {
      if (group.copy_targets.empty()) continue;
      const std::optional<DiskId> source = model.FindServingDisk(group);
      const bool is_optional =
          std::ranges::count_if(group.readable_disks, is_lasting) >= replica_count &&
          volume.observation->report->intact_home_count >= replica_count;
      if (!source || is_optional) continue;
      std::vector<NodeId>& nodes = copies.emplace_back(1, source->node);
      for (const DiskId target : group.copy_targets) {
        if (model.GetDisk(target).is_usable) nodes.push_back(target.node);
      }
    }
  }
  for (const NodeId node : FindUnverifiedNodes(model)) copies.push_back({node});
  return copies;
}

bool AreRunning(const ClusterModel& model, const std::vector<NodeId>& nodes) {
  return std::ranges::all_of(nodes, [&](NodeId id) { return model.nodes[id].is_running(); });
}

// Returns the copy that lacks the fewest servers, unless a slot already serves some copy.
std::vector<NodeId> FindBlockedCopy(const ClusterModel& model) {
  const auto count_boots = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::count_if(nodes, [&](NodeId id) { return !model.nodes[id].is_running(); });
  };
  const auto runs_for_copy = [&](NodeId id) {
    return model.GetDemand(model.nodes[id]) == NodeDemand::kRepair;
  };
  std::vector<NodeId> blocked;
  for (std::vector<NodeId>& nodes : ListNeededCopies(model)) {
    if (AreRunning(model, nodes)) {
      if (std::ranges::any_of(nodes, runs_for_copy)) return {};
    } else if (blocked.empty() || count_boots(nodes) < count_boots(blocked)) {
      blocked = std::move(nodes);
    }
  }
  return blocked;
}

std::optional<CapExchange> SelectCopyExchange(const ClusterModel& model, std::vector<NodeId> nodes,
                                              const ExchangePlan& result) {
  if (nodes.empty() ||
      model.IsWithin(result.copy_wait_start, kParameters.exchanges.min_copy_wait_time)) {
    return std::nullopt;
  }
  const NodeId node =
      *std::ranges::find_if(nodes, [&](NodeId id) { return !model.nodes[id].is_running(); });
  CapExchange exchange{.node = node, .copy_nodes = std::move(nodes)};
  if (model.IsWithin(result.copy_wait_start, kParameters.exchanges.max_copy_wait_time)) {
    exchange.max_displaced_read_rate =
        GetMaxDisplacedReadRate(model, model.nodes[node], result) / 2;
  }
  return exchange;
}

bool IsCopyExchangeFinished(const ClusterModel& model, const CapExchange& exchange) {
  const auto is_served = [&](const std::vector<NodeId>& nodes) {
    return exchange.rejoin_time
               ? AreRunning(model, nodes) && std::ranges::count(nodes, exchange.node) > 0
               : nodes == exchange.copy_nodes;
  };
  return std::ranges::none_of(ListNeededCopies(model), is_served) ||
         (exchange.rejoin_time &&
          !model.IsWithin(exchange.rejoin_time, kParameters.exchanges.max_copy_time));
}

// Managers do not report the reads that are queued for a spinning disk.
void TrackReadBacklog(const ClusterModel& model, CapExchange& exchange) {
  if (model.IsWithin(exchange.sample_time, kParameters.exchanges.backlog_sample_interval)) return;
  const std::vector<DiskModel>& disks = model.nodes[exchange.node].disks;
  exchange.read_busy_times.resize(disks.size());
  Duration max_busy_time{};
  for (const DiskModel& disk : disks) {
    Duration& previous = exchange.read_busy_times[disk.id.index];
    max_busy_time = std::max(max_busy_time, disk.report.client_read_busy_time - previous);
    previous = disk.report.client_read_busy_time;
  }
  exchange.has_read_backlog =
      exchange.sample_time && max_busy_time >= kParameters.exchanges.min_backlog_utilization *
                                                   (model.time - *exchange.sample_time);
  exchange.sample_time = model.time;
}

bool IsFinished(const ClusterModel& model, const CapExchange& exchange,
                const NodeDemands& wait_demands) {
  if (!exchange.copy_nodes.empty()) return IsCopyExchangeFinished(model, exchange);
  const NodeModel& node = model.nodes[exchange.node];
  const NodeDemand demand = std::max(model.GetDemand(node), wait_demands[node.id]);
  if (!exchange.rejoin_time) return !node.is_usable || demand < NodeDemand::kUrgentReclaim;
  const bool needs_catch_up = exchange.is_for_reclaim && !node.has_caught_up();
  return !node.is_running() ||
         !model.IsWithin(exchange.rejoin_time, needs_catch_up || exchange.has_read_backlog
                                                   ? kParameters.exchanges.max_catch_up_time
                                                   : model.disk_costs.max_spin_up_time +
                                                         kParameters.exchanges.service_time);
}

// Returns the node that reads have waited for longest, once exchanges for all awaited nodes and for
// the busy one only just fit in the request timeout. Until then the cap may end or a slot free up.
const NodeModel* FindStarvedNode(const ClusterModel& model, const ExchangePlan& result) {
  std::vector<const NodeModel*> awaited;
  for (const NodeModel& node : model.nodes) {
    if (result.waits[node.id].start_time && !node.is_starting_or_running()) {
      awaited.push_back(&node);
    }
  }
  if (awaited.empty()) return nullptr;
  const Duration max_wait_time =
      model.config.manager.request_timeout - ((std::ssize(awaited) + 1) * GetExchangeTime(model));
  const NodeModel* const oldest = std::ranges::min(
      awaited, {}, [&](const NodeModel* node) { return result.waits[node->id].start_time; });
  return model.IsWithin(result.waits[oldest->id].start_time, max_wait_time) ? nullptr : oldest;
}

// Returns the node with the oldest backlog among those that delayed writes wait for.
const NodeModel* FindNodeDelayingWrites(const ClusterModel& model) {
  const NodeModel* oldest = nullptr;
  for (const auto& [id, volume] : model.volumes) {
    const VolumeReport& report = volume.observation->report;
    if (!report.are_writes_delayed) continue;
    for (const NodeId node_id : report.needed_nodes) {
      const NodeModel& node = model.nodes[node_id];
      if (!node.is_usable || node.is_running()) continue;
      if (oldest == nullptr || node.GetBacklogAge() > oldest->GetBacklogAge()) oldest = &node;
    }
  }
  return oldest;
}

// True if `node` holds a slot that the nodes that must reclaim already share.
bool HoldsFreeSlot(const NodeModel& node, NodeDemand demand) {
  return node.is_starting_or_running() && !node.has_streams &&
         (demand == NodeDemand::kForcedReclaim || demand < NodeDemand::kCore);
}

std::optional<CapExchange> SelectExchange(const ClusterModel& model, const ExchangePlan& result) {
  const bool has_free_slot = std::ranges::any_of(model.nodes, [&](const NodeModel& node) {
    return HoldsFreeSlot(node, std::max(model.GetDemand(node), result.demands[node.id]));
  });
  const NodeModel* const pinning = has_free_slot ? nullptr : FindNodeDelayingWrites(model);
  if (const NodeModel* const starved = FindStarvedNode(model, result)) {
    CapExchange exchange{.node = starved->id};
    if (pinning == nullptr) {
      exchange.max_displaced_read_rate = GetMaxDisplacedReadRate(model, *starved, result);
    }
    return exchange;
  }
  if (pinning == nullptr) return std::nullopt;
  return CapExchange{.node = pinning->id, .is_for_reclaim = true};
}

}  // namespace

ExchangePlan PlanCapExchange(const ClusterModel& model) {
  ExchangePlan result = model.decisions.exchange;
  result.demands = {};
  model.TrackStartTime(IsHardCapExceeded(model), result.excess_start);
  for (const NodeModel& node : model.nodes) TrackWait(model, node, result);
  std::optional<CapExchange>& exchange = result.current;
  model.TrackStartTime(model.cap && !(exchange && exchange->rejoin_time), result.credit_start);
  if (!model.cap || model.cap->is_soft) {
    exchange.reset();
    result.copy_wait_start.reset();
    return result;
  }
  std::vector<NodeId> blocked_copy = FindBlockedCopy(model);
  const bool is_copying = exchange && exchange->rejoin_time && !exchange->copy_nodes.empty();
  model.TrackStartTime(!blocked_copy.empty() && !is_copying, result.copy_wait_start);
  if (exchange) {
    if (!exchange->rejoin_time && model.nodes[exchange->node].is_running() &&
        AreRunning(model, exchange->copy_nodes)) {
      exchange->rejoin_time = model.time;
    }
    if (exchange->rejoin_time) TrackReadBacklog(model, *exchange);
    if (!IsFinished(model, *exchange, result.demands)) return result;
  }
  // A further drain would delay a shed.
  exchange = result.excess_start ? std::nullopt : SelectExchange(model, result);
  // A read whose exchange would stall too many others must not block a repair forever.
  const bool is_copy_overdue =
      !model.IsWithin(result.copy_wait_start, kParameters.exchanges.max_copy_wait_time) &&
      result.was_read_exchange_refused;
  if (result.copy_wait_start && !result.excess_start && (!exchange || is_copy_overdue)) {
    exchange = SelectCopyExchange(model, std::move(blocked_copy), result);
  }
  return result;
}

}  // namespace spindown

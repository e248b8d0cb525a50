#include "policy/caps/cap_exchange.h"

#include <algorithm>
#include <vector>

namespace spindown {
namespace {

constexpr Duration kDrainTime = 20s;
// A node serves the reads that waited for it within this time after its spin-up.
constexpr Duration kServiceTime = 15s;
// Leaves the busy node time to return before its own reads time out.
constexpr Duration kMaxTurnTime = 3min;
// A new manager reports no waiting request until the gateway has resent it.
constexpr Duration kMaxReportGap = 15s;
// The reads that an exchange may stall in any case, and for each waiting request.
constexpr double kMinAllowedStallCount = 5000;
constexpr double kStallsPerWaitingRequest = 100;
// The share of the slow reads that the latency target allows during a cap that exchanges may use.
constexpr double kStallBudgetShare = 0.5;

Duration GetExchangeTime(const ClusterModel& model) {
  const NodeConfig& server = model.config.node;
  return kDrainTime + server.shutdown_time + server.boot_time + model.profile.spin_up_time +
         kServiceTime;
}

// The displaced reads wait for two exchanges. A few reads of an archive do not justify that for
// many thousands, until the cap has lasted long enough to keep its latency target regardless.
double GetMaxDisplacedReadRate(const ClusterModel& model, const NodeModel& starved) {
  const double budget = kStallBudgetShare * model.stall_budget.GetAllowedSlowRate() *
                        ToSeconds(model.time - model.cap_state.credit_start.value_or(model.time));
  return std::max({kMinAllowedStallCount, budget,
                   kStallsPerWaitingRequest * starved.waiting_request_count}) /
         ToSeconds(2 * GetExchangeTime(model));
}

void TrackWait(const ClusterModel& model, NodeModel& node) {
  const bool can_boot = model.cap && node.is_usable && !node.is_running_or_draining();
  if (can_boot && node.demand == NodeDemand::kRequest) node.last_wait_time = model.time;
  const bool is_awaited = can_boot && model.IsWithin(node.last_wait_time, kMaxReportGap);
  if (is_awaited) node.RaiseDemand(NodeDemand::kRequest);
  model.TrackStartTime(is_awaited, node.wait_start);
}

bool IsFinished(const ClusterModel& model, const CapExchange& exchange) {
  const NodeModel& node = model.nodes[exchange.node];
  if (!exchange.rejoin_time) return !node.is_usable || node.demand < NodeDemand::kUrgentReclaim;
  const bool needs_turn = exchange.is_for_reclaim && !node.has_caught_up();
  return !node.is_running() ||
         !model.IsWithin(exchange.rejoin_time,
                         needs_turn ? kMaxTurnTime : model.profile.spin_up_time + kServiceTime);
}

// Returns the node that reads have waited for longest, once exchanges for all awaited nodes and for
// the busy one only just fit in the request timeout. Until then the cap may end or a slot free up.
const NodeModel* FindStarvedNode(const ClusterModel& model) {
  std::vector<const NodeModel*> awaited;
  for (const NodeModel& node : model.nodes) {
    if (node.wait_start && !node.is_starting_or_running()) awaited.push_back(&node);
  }
  if (awaited.empty()) return nullptr;
  const Duration max_wait_time =
      model.config.manager.request_timeout - ((std::ssize(awaited) + 1) * GetExchangeTime(model));
  const NodeModel* const oldest = std::ranges::min(awaited, {}, &NodeModel::wait_start);
  return model.IsWithin(oldest->wait_start, max_wait_time) ? nullptr : oldest;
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

// True if `node` holds a slot in which the nodes that must reclaim already take turns.
bool HoldsFreeSlot(const NodeModel& node) {
  return node.is_starting_or_running() && !node.has_streams &&
         (node.demand == NodeDemand::kForcedReclaim || node.demand < NodeDemand::kCore);
}

std::optional<CapExchange> SelectExchange(const ClusterModel& model) {
  const NodeModel* const pinning =
      std::ranges::any_of(model.nodes, HoldsFreeSlot) ? nullptr : FindNodeDelayingWrites(model);
  if (const NodeModel* const starved = FindStarvedNode(model)) {
    CapExchange exchange{.node = starved->id};
    if (pinning == nullptr) {
      exchange.max_displaced_read_rate = GetMaxDisplacedReadRate(model, *starved);
    }
    return exchange;
  }
  if (pinning == nullptr) return std::nullopt;
  return CapExchange{.node = pinning->id, .is_for_reclaim = true};
}

}  // namespace

void UpdateCapExchange(ClusterModel& model) {
  for (NodeModel& node : model.nodes) TrackWait(model, node);
  std::optional<CapExchange>& exchange = model.cap_state.exchange;
  model.TrackStartTime(model.cap && !(exchange && exchange->rejoin_time),
                       model.cap_state.credit_start);
  if (!model.cap || model.cap->is_soft) return exchange.reset();
  if (exchange) {
    if (!exchange->rejoin_time && model.nodes[exchange->node].is_running()) {
      exchange->rejoin_time = model.time;
    }
    if (!IsFinished(model, *exchange)) return;
  }
  // A further drain would delay a shed.
  exchange = model.cap_state.excess_start ? std::nullopt : SelectExchange(model);
}

}  // namespace spindown

#include "policy/cap_exchange.h"

#include <algorithm>
#include <vector>

namespace spindown {
namespace {

constexpr Duration kDrainTime = 20s;
// A node serves the reads that waited for it within this time after its spin-up.
constexpr Duration kServiceTime = 15s;
// Leaves the busy node time to return before its own reads time out.
constexpr Duration kMaxTurnTime = 3min;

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
  const NodeConfig& server = model.config.node;
  const Duration exchange_time = kDrainTime + server.shutdown_time + server.boot_time +
                                 model.profile.spin_up_time + kServiceTime;
  const Duration max_wait_time =
      model.config.manager.request_timeout - ((std::ssize(awaited) + 1) * exchange_time);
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

}  // namespace

void UpdateCapExchange(ClusterModel& model) {
  for (NodeModel& node : model.nodes) {
    const bool is_awaited =
        node.is_usable && node.demand == NodeDemand::kRequest && !node.is_running_or_draining();
    model.TrackStartTime(is_awaited, node.wait_start);
  }
  std::optional<CapExchange>& exchange = model.cap_exchange;
  if (!model.cap || model.cap->is_soft) return exchange.reset();
  if (exchange) {
    if (!exchange->rejoin_time && model.nodes[exchange->node].is_running()) {
      exchange->rejoin_time = model.time;
    }
    if (!IsFinished(model, *exchange)) return;
    exchange.reset();
  }
  if (model.cap_excess_start) return;  // A further drain would delay the shed.
  if (const NodeModel* const starved = FindStarvedNode(model)) {
    exchange = {.node = starved->id};
  } else if (std::ranges::none_of(model.nodes, HoldsFreeSlot)) {
    if (const NodeModel* const node = FindNodeDelayingWrites(model)) {
      exchange = {.node = node->id, .is_for_reclaim = true};
    }
  }
}

}  // namespace spindown

#include "fault_simulation/rack_checker.h"

#include <algorithm>
#include <utility>

#include "metadata/copy_rule.h"

namespace spindown::fault_simulation {
namespace {

// A relaxation is committed within this time after its cause has ended.
constexpr Duration kMaxDecisionAge = 1min;
// A longer time between two commits counts as an outage of the store.
constexpr Duration kMaxCommitInterval = 250ms;

// `elements` have a member `disk`.
std::vector<NodeId> ListDiskNodes(const auto& elements) {
  std::vector<NodeId> nodes;
  nodes.reserve(elements.size());
  for (const auto& element : elements) nodes.push_back(element.disk.node);
  return nodes;
}

// Returns the label that all of at least two `nodes` have.
std::optional<std::string> FindSharedRack(SimulationContext& context,
                                          std::span<const NodeId> nodes) {
  if (nodes.size() < 2) return std::nullopt;
  const std::string& rack = context.cluster.GetServer(nodes.front()).rack();
  const auto is_in_rack = [&](NodeId node) {
    return context.cluster.GetServer(node).rack() == rack;
  };
  if (rack.empty() || !std::ranges::all_of(nodes, is_in_rack)) return std::nullopt;
  return rack;
}

}  // namespace

void RackChecker::CheckChanges() {
  ObserveLeader();
  const Revision revision = context_.cluster.metadata().revision();
  was_store_replaced_ |= revision < checked_revision_;
  if (std::exchange(checked_revision_, revision) == revision) return;
  const TimePoint now = context_.clock.GetTime();
  active_time_ += std::min(now - std::exchange(checked_time_, now), kMaxCommitInterval);
  const std::vector<VolumeRecord> volumes = context_.ListMetadata<VolumeRecord>();
  if (volumes.empty()) return;  // Not every node has joined yet.
  CheckNodes();
  for (const VolumeRecord& volume : volumes) CheckPlacement(volume);
  for (const VolumeState& state : context_.ListMetadata<VolumeState>()) CheckState(state);
}

void RackChecker::ObserveLeader() {
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr ||
      leader->observation().nodes.size() < context_.scenario.cluster.node_count) {
    return;
  }
  joined_nodes_.clear();
  for (const auto& [id, node] : leader->observation().nodes) {
    ObserveNodeRecord(node.record);
    if (node.power_state == NodePowerState::kFailed ||
        (node.power_state == NodePowerState::kOff && !node.has_power_control()) ||
        std::ranges::count(node.disks, DiskState::kFailed, &DiskReport::state) > 0) {
      histories_[id].failure_time = active_time_;
    }
    if (!node.record.is_removed) joined_nodes_.push_back(id);
  }
  if (const std::optional<std::string> rack = FindSharedRack(context_, joined_nodes_)) {
    sole_racks_.insert(*rack);
    context_.relaxed_racks.insert(*rack);
  }
}

void RackChecker::ObserveNodeRecord(const NodeRecord& node) {
  const bool is_destroyed =
      context_.IsDamaged(node.id) && (node.is_removed || !node.destroyed_disks.empty());
  has_destroyed_disk_ |= is_destroyed;
  if (is_destroyed || node.off_state.is_lost) histories_[node.id].failure_time = active_time_;
  if (node.is_removed || node.is_evacuating || !node.retired_disks.empty()) {
    histories_[node.id].drain_time = active_time_;
  }
}

bool RackChecker::IsRecent(std::optional<Duration> time) const {
  return time && active_time_ - *time <= kMaxDecisionAge;
}

bool RackChecker::WasRecentlyUnusable(NodeId node) {
  return IsRecent(histories_[node].failure_time) || IsRecent(histories_[node].drain_time);
}

void RackChecker::CheckNodes() {
  const std::vector<NodeRecord> nodes = context_.ListMetadata<NodeRecord>();
  for (const NodeRecord& node : nodes) ObserveNodeRecord(node);
  for (const NodeRecord& node : nodes) {
    const bool was_relaxed = std::exchange(is_node_relaxed_[node.id], node.allows_same_rack_logs);
    if (node.allows_same_rack_logs && !was_relaxed) {
      CheckRelaxation(node.rack, /*is_for_homes=*/false);
    }
  }
}

// The volumes are small, so another rack has space unless its nodes have failed or are drained.
void RackChecker::CheckRelaxation(const std::string& rack, bool is_for_homes) {
  const bool is_first = context_.relaxed_racks.insert(rack).second;
  if (sole_racks_.contains(rack) || (was_store_replaced_ && !is_first)) return;
  bool has_failure = false;
  for (const SimulatedServer& server : context_.cluster.servers()) {
    if (server.rack() == rack) continue;
    has_failure |= IsRecent(histories_[server.id()].failure_time);
    // The leader may not have heard from an added node yet.
    if (server.id() > context_.scenario.cluster.node_count || WasRecentlyUnusable(server.id())) {
      continue;
    }
    context_.ReportViolation("P1: rack {} may hold all copies although {} is usable", rack,
                             FormatNodeName(server.id()));
  }
  if (is_for_homes && !has_failure) {
    context_.ReportViolation("P1: a run is placed within rack {} without a failure elsewhere",
                             rack);
  }
}

void RackChecker::CheckPlacement(const VolumeRecord& volume) {
  for (const RunPlacement& run : volume.runs) {
    std::vector<NodeId> nodes(run.disks.size());
    std::ranges::transform(run.disks, nodes.begin(), &DiskId::node);
    const std::optional<std::string> rack = FindSharedRack(context_, nodes);
    const bool has_single_home = nodes.size() == 1;
    const bool was_relaxed =
        std::exchange(is_run_relaxed_[{volume.id, run.range.offset}], rack || has_single_home);
    if (has_single_home) CheckSingleHome(volume.id, nodes.front());
    if (!rack) continue;
    if (!was_relaxed) CheckRelaxation(*rack, /*is_for_homes=*/true);
    context_.relaxed_racks.insert(*rack);
  }
}

// Requires a declared destruction, and that no other node has space.
void RackChecker::CheckSingleHome(VolumeId volume, NodeId home_node) {
  if (!context_.single_home_volumes.insert(volume).second) return;
  for (NodeId node = 1; node <= context_.scenario.cluster.node_count; ++node) {
    if (has_destroyed_disk_ && (node == home_node || WasRecentlyUnusable(node))) continue;
    context_.ReportViolation("P1: a run of volume {} is reduced to one home without cause", volume);
  }
}

void RackChecker::CheckState(const VolumeState& state) {
  const std::vector<StreamRecord> previous_streams =
      std::exchange(streams_[state.id], state.streams);
  const auto allows_pair = [&](NodeId node) {
    return context_.GetMetadata<NodeRecord>(node).allows_same_rack_logs;
  };
  for (const StreamRecord& stream : state.streams) {
    if (std::ranges::count(previous_streams, stream.id, &StreamRecord::id) > 0) continue;
    const std::vector<NodeId> nodes = ListDiskNodes(stream.members);
    const std::optional<std::string> rack = FindSharedRack(context_, nodes);
    if (!rack || sole_racks_.contains(*rack) || std::ranges::all_of(nodes, allows_pair)) continue;
    context_.ReportViolation("P1: stream {} of volume {} opens within rack {}", stream.id, state.id,
                             *rack);
  }
  for (const RunState& run : state.runs) {
    if (MeetsRackConstraint(context_, ListDiskNodes(run.homes))) continue;
    context_.ReportViolation("P1: the homes of a run of volume {} are in one rack", state.id);
  }
}

bool MeetsRackConstraint(SimulationContext& context, std::span<const NodeId> nodes) {
  const std::optional<std::string> rack = FindSharedRack(context, nodes);
  return !rack || context.relaxed_racks.contains(*rack);
}

std::string FindSingleRackData(SimulationContext& context) {
  std::vector<NodeId> usable_nodes;
  for (const auto& [id, node] : context.cluster.FindLeader()->observation().nodes) {
    for (uint32_t index = 0; index < node.disks.size(); ++index) {
      if (node.disks[index].state == DiskState::kFailed || IsDestroyed(node.record, index)) {
        continue;
      }
      usable_nodes.push_back(id);
    }
  }
  if (FindSharedRack(context, usable_nodes)) return {};
  for (const VolumeState& state : context.ListMetadata<VolumeState>()) {
    for (const RunState& run : state.runs) {
      if (const auto rack = FindSharedRack(context, ListDiskNodes(run.homes))) {
        return fmt::format("volume {}: the homes of a run are in rack {}", state.id, *rack);
      }
    }
    for (const StreamRecord& stream : state.streams) {
      if (const auto rack = FindSharedRack(context, ListDiskNodes(stream.members))) {
        return fmt::format("volume {}: stream {} is in rack {}", state.id, stream.id, *rack);
      }
    }
  }
  return {};
}

}  // namespace spindown::fault_simulation

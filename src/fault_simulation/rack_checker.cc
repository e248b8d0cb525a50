#include "fault_simulation/rack_checker.h"

#include <algorithm>
#include <optional>

namespace spindown::fault_simulation {
namespace {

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
  if (context_.scenario.cluster.racks.empty()) return;
  ObserveLeader();
  const Revision revision = context_.cluster.metadata().revision();
  if (std::exchange(checked_revision_, revision) == revision) return;
  const std::vector<VolumeRecord> volumes = context_.ListMetadata<VolumeRecord>();
  if (volumes.empty()) return;  // Not every node has joined yet.
  CheckNodes();
  for (const VolumeRecord& volume : volumes) CheckPlacement(volume);
  for (const VolumeState& state : context_.ListMetadata<VolumeState>()) CheckState(state);
}

void RackChecker::ObserveLeader() {
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr || leader->observation().volumes.empty()) return;
  joined_nodes_.clear();
  for (const auto& [id, node] : leader->observation().nodes) {
    if (node.power_state == NodePowerState::kFailed ||
        std::ranges::count(node.disks, DiskState::kFailed, &DiskReport::state) > 0) {
      unusable_nodes_.insert(id);
    }
    if (!node.record.is_removed) joined_nodes_.push_back(id);
  }
  if (const std::optional<std::string> rack = FindSharedRack(context_, joined_nodes_)) {
    sole_racks_.insert(*rack);
    context_.relaxed_racks.insert(*rack);
  }
}

void RackChecker::CheckNodes() {
  const std::vector<NodeRecord> nodes = context_.ListMetadata<NodeRecord>();
  for (const NodeRecord& node : nodes) {
    has_destroyed_disk_ |= context_.IsDamaged(node.id) && (node.is_removed || !node.destroyed_disks.empty());
    if (node.is_removed || node.is_evacuating || !node.retired_disks.empty())
      unusable_nodes_.insert(node.id);
  }
  for (const NodeRecord& node : nodes) {
    if (node.allows_same_rack_logs) CheckRelaxation(node.rack, "members of a log pair");
  }
}

// The volumes are small, so another rack has space unless its nodes have failed or are drained.
void RackChecker::CheckRelaxation(const std::string& rack, std::string_view subject) {
  if (!context_.relaxed_racks.insert(rack).second) return;
  // The leader may not have heard from an added node yet.
  for (NodeId node = 1; node <= context_.scenario.cluster.node_count; ++node) {
    if (context_.cluster.GetServer(node).rack() == rack || unusable_nodes_.contains(node)) continue;
    context_.ReportViolation("P1: rack {} may hold all {} although {} has always been usable", rack,
                             subject, FormatNodeName(node));
  }
}

void RackChecker::CheckPlacement(const VolumeRecord& volume) {
  for (const RunPlacement& run : volume.runs) {
    std::vector<NodeId> nodes(run.disks.size());
    std::ranges::transform(run.disks, nodes.begin(), &DiskId::node);
    if (const auto rack = FindSharedRack(context_, nodes)) CheckRelaxation(*rack, "homes of a run");
    if (nodes.size() == 1) CheckSingleHome(volume.id, nodes.front());
  }
}

// Requires a declared destruction, and that no other node has always had space.
void RackChecker::CheckSingleHome(VolumeId volume, NodeId home_node) {
  if (!context_.single_home_volumes.insert(volume).second) return;
  for (NodeId node = 1; node <= context_.scenario.cluster.node_count; ++node) {
    if (has_destroyed_disk_ && (node == home_node || unusable_nodes_.contains(node))) continue;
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
    const size_t failed_count =
        std::ranges::count(node.disks, DiskState::kFailed, &DiskReport::state);
    if (!node.record.is_removed && failed_count < node.disks.size()) usable_nodes.push_back(id);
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

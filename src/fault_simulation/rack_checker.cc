#include "fault_simulation/rack_checker.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "metadata/copy_rule.h"

namespace spindown::fault_simulation {
namespace {

// A relaxation is committed within this time after its cause has ended.
constexpr Duration kMaxDecisionAge = 1min;
// A longer time between two commits counts as an outage of the store.
constexpr Duration kMaxCommitInterval = 250ms;
// The stored VolumeState, and one whose commit is in flight, can predate an applied VolumeRecord.
constexpr size_t kMaxOutdatedStateCount = 2;

template <typename Record>
Revision GetRevision(SimulationContext& context, VolumeId volume) {
  return context.cluster.metadata().Get(MakeKey<Record>(volume)).revision;
}

// `elements` have a member `disk`.
std::vector<NodeId> ListDiskNodes(const auto& elements) {
  std::vector<NodeId> nodes;
  nodes.reserve(elements.size());
  for (const auto& element : elements) nodes.push_back(element.disk.node);
  return nodes;
}

bool SpansTwoMachines(const std::vector<HomeRecord>& homes) {
  return CountCopies(homes, [](const HomeRecord&) { return true; }) >= 2;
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
  if (revision < checked_revision_) {
    context_.was_store_replaced = true;
    for (const auto& [exemption, progress] : exemption_progress_) {
      context_.run_exemptions.insert(exemption);
    }
  }
  if (std::exchange(checked_revision_, revision) == revision) return;
  const TimePoint now = context_.clock.GetTime();
  active_time_ += std::min(now - std::exchange(checked_time_, now), kMaxCommitInterval);
  const std::vector<VolumeRecord> volumes = context_.ListMetadata<VolumeRecord>();
  if (volumes.empty()) return;  // Not every node has joined yet.
  CheckNodes();
  for (const VolumeRecord& volume : volumes) CheckPlacement(volume);
  for (const VolumeState& state : context_.ListMetadata<VolumeState>()) CheckState(state);
  if (context_.was_store_replaced) return;
  std::erase_if(context_.run_exemptions, std::bind_front(&RackChecker::HasExemptionEnded, this));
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
  if (sole_racks_.contains(rack) || (context_.was_store_replaced && !is_first)) return;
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
  for (size_t index = 0; index < volume.runs.size(); ++index) {
    const std::vector<DiskId>& disks = volume.runs[index].disks;
    std::vector<NodeId> nodes(disks.size());
    std::ranges::transform(disks, nodes.begin(), &DiskId::node);
    const bool has_single_home = nodes.size() == 1;
    const std::optional<std::string> rack = has_single_home ? "" : FindSharedRack(context_, nodes);
    const bool is_new = std::exchange(placement_racks_[{volume.id, index}], rack) != rack;
    if (!rack) continue;
    const RunExemption exemption{volume.id, index, *rack};
    if (has_single_home) {
      const bool is_restored =
          context_.was_store_replaced && exemption_progress_.contains(exemption);
      if (is_new && !is_restored) CheckSingleHome(volume.id, nodes.front());
      GrantExemption({volume.id, index, context_.cluster.GetServer(nodes.front()).rack()});
    } else if (is_new) {
      CheckRelaxation(*rack, /*is_for_homes=*/true);
    }
    GrantExemption(exemption);
  }
}

// Requires a declared destruction, and that no other node has space.
void RackChecker::CheckSingleHome(VolumeId volume, NodeId home_node) {
  for (NodeId node = 1; node <= context_.scenario.cluster.node_count; ++node) {
    if (has_destroyed_disk_ && (node == home_node || WasRecentlyUnusable(node))) continue;
    context_.ReportViolation("P1: a run of volume {} is reduced to one home without cause", volume);
  }
}

void RackChecker::CheckState(const VolumeState& state) {
  const auto allows_pair = [&](NodeId node) {
    return context_.GetMetadata<NodeRecord>(node).allows_same_rack_logs;
  };
  for (const StreamRecord& stream : state.streams) {
    if (!opened_streams_.emplace(state.id, stream.epoch, stream.id).second) continue;
    const std::vector<NodeId> nodes = ListDiskNodes(stream.members);
    const std::optional<std::string> rack = FindSharedRack(context_, nodes);
    if (!rack || sole_racks_.contains(*rack) || std::ranges::all_of(nodes, allows_pair)) continue;
    context_.ReportViolation("P1: stream {} of volume {} opens within rack {}", stream.id, state.id,
                             *rack);
  }
  for (size_t index = 0; index < state.runs.size(); ++index) {
    const std::vector<HomeRecord>& homes = state.runs[index].homes;
    if (!SpansTwoMachines(homes) && !context_.run_exemptions.contains({state.id, index, ""})) {
      context_.ReportViolation("P1: the homes of run {} of volume {} are all on one machine", index,
                               state.id);
    }
    const std::optional<std::string> rack = FindSharedRack(context_, ListDiskNodes(homes));
    if (!rack || context_.run_exemptions.contains({state.id, index, *rack})) continue;
    if (sole_racks_.contains(*rack)) {
      GrantExemption({state.id, index, *rack});
    } else {
      context_.ReportViolation("P1: the homes of run {} of volume {} are all in rack {}", index,
                               state.id, *rack);
    }
  }
}

void RackChecker::GrantExemption(const RunExemption& exemption) {
  context_.run_exemptions.insert(exemption);
  exemption_progress_[exemption] = {GetRevision<VolumeRecord>(context_, exemption.volume)};
}

bool RackChecker::HasExemptionEnded(const RunExemption& exemption) {
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr) return false;
  ExemptionProgress& progress = exemption_progress_.at(exemption);
  const auto volume = leader->observation().volumes.find(exemption.volume);
  if (volume == leader->observation().volumes.end() ||
      volume->second.report->record_revision <= progress.record_revision) {
    return false;
  }
  progress.state_revisions.insert(GetRevision<VolumeState>(context_, exemption.volume));
  if (progress.state_revisions.size() <= kMaxOutdatedStateCount) return false;
  std::vector<RunState> runs = context_.GetMetadata<VolumeState>(exemption.volume).runs;
  if (exemption.run_index >= runs.size()) return false;
  std::vector<HomeRecord>& homes = runs[exemption.run_index].homes;
  std::erase_if(homes, [](const HomeRecord& home) { return !home.is_readable; });
  return SpansTwoMachines(homes) &&
         FindSharedRack(context_, ListDiskNodes(homes)) != exemption.rack;
}

bool MeetsRackConstraint(SimulationContext& context, VolumeId volume, uint64_t offset,
                         std::span<const NodeId> nodes) {
  const std::optional<std::string> rack = FindSharedRack(context, nodes);
  if (!rack) return true;
  // The stored records then need not describe the disks.
  if (context.was_store_replaced && context.relaxed_racks.contains(*rack)) return true;
  const std::vector<RunPlacement> runs = context.GetMetadata<VolumeRecord>(volume).runs;
  const size_t run_index = std::ranges::count_if(
      runs, [&](const RunPlacement& run) { return run.range.end() <= offset; });
  return context.run_exemptions.contains({volume, run_index, *rack}) ||
         std::ranges::any_of(
             context.GetMetadata<VolumeState>(volume).streams, [&](const StreamRecord& stream) {
               return FindSharedRack(context, ListDiskNodes(stream.members)) == rack;
             });
}

UsableNodes ListUsableNodes(const ClusterObservation& cluster) {
  UsableNodes nodes;
  for (const auto& [id, node] : cluster.nodes) {
    for (uint32_t index = 0; index < node.disks.size(); ++index) {
      if (node.disks[index].state == DiskState::kFailed || IsDestroyed(node.record, index)) {
        continue;
      }
      nodes.for_streams.push_back(id);
      if (!IsLogDevice(node.record, index)) nodes.for_homes.push_back(id);
    }
  }
  return nodes;
}

std::string FindSingleRackData(SimulationContext& context) {
  const UsableNodes usable_nodes = ListUsableNodes(context.cluster.FindLeader()->observation());
  if (FindSharedRack(context, usable_nodes.for_streams)) return {};
  const bool can_separate_homes = !FindSharedRack(context, usable_nodes.for_homes);
  for (const VolumeState& state : context.ListMetadata<VolumeState>()) {
    for (const RunState& run : state.runs) {
      const auto rack = FindSharedRack(context, ListDiskNodes(run.homes));
      if (rack && can_separate_homes) {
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

#include "simulator/volume_footprint.h"

#include <algorithm>

#include "metadata/schema.h"

namespace spindown {
namespace {

VolumeFootprint BuildFootprint(const VolumeState& state) {
  VolumeFootprint footprint;
  for (const StreamRecord& stream : state.streams) {
    if (stream.end_index && *stream.end_index <= stream.start_index) continue;
    for (const StreamMember& member : stream.members) {
      footprint.logger_nodes.insert(member.disk.node);
    }
  }
  std::vector<NodeId> nodes;
  for (const RunState& run : state.runs) {
    nodes.clear();
    for (const HomeRecord& home : run.homes) {
      if (home.is_readable) nodes.push_back(home.disk.node);
    }
    footprint.home_node_sets.insert(nodes);
  }
  return footprint;
}

}  // namespace

bool VolumeFootprint::HasLastPoweredHomeOn(SimulatedCluster& cluster, NodeId node) const {
  return std::ranges::any_of(home_node_sets, [&](const std::vector<NodeId>& nodes) {
    return std::ranges::count(nodes, node) > 0 && std::ranges::none_of(nodes, [&](NodeId other) {
             return other != node && cluster.GetServer(other).IsPowered();
           });
  });
}

std::map<VolumeId, VolumeFootprint> ReadVolumeFootprints(SimulatedCluster& cluster) {
  std::map<VolumeId, VolumeFootprint> footprints;
  for (const VolumeState& state : ReadRecords<VolumeState>(cluster.metadata())) {
    footprints[state.id] = BuildFootprint(state);
  }
  for (const VolumeRecord& record : ReadRecords<VolumeRecord>(cluster.metadata())) {
    footprints[record.id].is_archive = record.volume_class == VolumeClass::kArchive;
  }
  for (const EpochRecord& epoch : ReadRecords<EpochRecord>(cluster.metadata())) {
    footprints[epoch.id].manager = epoch.manager;
  }
  if (const Leader* leader = cluster.FindLeader()) {
    for (const auto& [id, plan] : leader->plan().volumes) {
      footprints[id].is_awake = plan.power_state != VolumePowerState::kSleeping;
    }
  }
  return footprints;
}

}  // namespace spindown

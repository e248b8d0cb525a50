#include "simulator/flow/flow_cluster.h"

#include <ranges>

#include "simulator/flow/flow_parameters.h"

namespace spindown::flow {

void FlowCluster::SetNodeDevices(NodeId node, SimulatedDisks* disks) {
  for (FlowDisk& disk : GetDisks(node)) disk.SetDevice(disks);
}

void FlowCluster::ApplyViews(const HeartbeatResponse& response) {
  const ControlVersion version = response.view_cursor.value_or(response.version);
  for (const NodeView& view : response.changed_nodes) {
    if (version <= view_versions_.at(view.id)) continue;
    view_versions_[view.id] = version;
    for (FlowDisk& disk : GetDisks(view.id)) disk.ApplyView(view);
  }
}

FlowVolume& FlowCluster::GetVolume(VolumeId id) {
  if (id >= volumes_.size()) volumes_.resize(id + 1);
  if (!volumes_[id]) volumes_[id] = std::make_unique<FlowVolume>(context_, *metadata_, id);
  return *volumes_[id];
}

void FlowCluster::RunStep(Duration duration,
                          const std::function<void(VolumeId, FlowVolume&)>& run_volume) {
  const double seconds = ToSeconds(duration);
  context_.step_time = context_.clock.GetTime();
  for (FlowHost& host : context_.hosts) host.paced_relog_size = kPacedRelogBytesPerSecond * seconds;
  for (FlowDisk& disk : context_.disks) disk.BeginStep(seconds);
  // The first volumes get the free time of the disks, so each step starts elsewhere.
  const size_t first_id = context_.random.DrawBelow(volumes_.size());
  for (const auto ids :
       {std::views::iota(first_id, volumes_.size()), std::views::iota(0UL, first_id)}) {
    for (const size_t id : ids) {
      if (volumes_[id]) run_volume(id, *volumes_[id]);
    }
  }
  const WallTime now = context_.clock.GetWallTime();
  for (FlowDisk& disk : context_.disks) disk.EndStep(seconds, now);
  step_ended_.NotifyAll();
}

uint64_t FlowCluster::SumScrubbedSizes() const {
  double size = 0;
  for (const FlowDisk& disk : context_.disks) size += disk.scrubbed_size();
  return static_cast<uint64_t>(size);
}

}  // namespace spindown::flow

#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "simulator/flow/flow_volume.h"

namespace spindown::flow {

// The disks and volumes of all flow-level nodes. It must outlive those nodes.
class FlowCluster {
 public:
  // `config` and `clock` must outlive the cluster.
  FlowCluster(const Config& config, uint32_t node_count, Clock& clock, uint64_t seed)
      : context_(config, node_count, clock, seed), view_versions_(node_count + 1) {}

  // Call it before a node runs. `metadata` must outlive every later call.
  void SetMetadata(MemoryMetadataServer& metadata) { metadata_ = &metadata; }

  // A node calls these. `disks` is null when it stops.
  void SetNodeDevices(NodeId node, SimulatedDisks* disks);
  void ApplyViews(const HeartbeatResponse& response);
  FlowVolume& GetVolume(VolumeId id);
  std::span<FlowDisk> GetDisks(NodeId node) {
    return {&context_.GetDisk({node, 0}), context_.config.node.disk_count};
  }
  // Notified after each step.
  WaitQueue& step_ended() { return step_ended_; }

  // Advances every volume and disk over the `duration` that ends now. `run_volume` must call
  // FlowVolume::RunStep once.
  void RunStep(Duration duration, const std::function<void(VolumeId, FlowVolume&)>& run_volume);
  uint64_t SumScrubbedSizes() const;

 private:
  FlowContext context_;
  MemoryMetadataServer* metadata_ = nullptr;
  std::vector<ControlVersion> view_versions_;  // By node ID.
  std::vector<std::unique_ptr<FlowVolume>>
      volumes_;  // By volume ID; null before its first manager.
  WaitQueue step_ended_;
};

}  // namespace spindown::flow

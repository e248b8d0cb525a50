#pragma once

#include <memory>
#include <span>
#include <vector>

#include "simulator/flow/flow_volume.h"
#include "simulator/flow/thread_team.h"

namespace spindown::flow {

// The disks and volumes of all flow-level nodes. It must outlive those nodes.
class FlowCluster {
 public:
  // `config` and `clock` must outlive the cluster. No result depends on `max_thread_count`.
  FlowCluster(const Config& config, uint32_t node_count, Clock& clock, uint64_t seed,
              size_t max_thread_count);

  // Lets stream changes and the reports of quiet volumes wait; see FlowVolume. Requires a step of
  // `step_duration` between any two plans.
  void DeferMinorChanges(Duration step_duration);
  // Call it before a node runs. `metadata` must outlive every later call.
  void SetMetadata(MemoryMetadataServer& metadata) { metadata_ = &metadata; }

  // A node calls these. `disks` is null when it stops.
  void SetNodeDevices(NodeId node, SimulatedDisks* disks);
  void ApplyViews(const HeartbeatResponse& response);
  FlowVolume& GetVolume(VolumeId id);
  std::span<FlowDisk> GetDisks(NodeId node) {
    return {&context_.GetDisk({node, 0}), context_.config.node.disk_count};
  }
  std::span<const FlowDisk> disks() const { return context_.disks; }
  // Notified after each step.
  WaitQueue& step_ended() { return step_ended_; }

  // Advances every volume and disk over the `duration` that ends now. Several threads call
  // `get_requests`.
  void RunStep(Duration duration, uint32_t max_queue_depth,
               absl::FunctionRef<RequestCounts(VolumeId)> get_requests);
  uint64_t SumScrubbedSizes() const;

 private:
  // Calls `run_parallel_phase` for every volume, and then `run_serial_phase` for those for which it
  // has returned true.
  void RunPhases(absl::FunctionRef<bool(VolumeId, FlowVolume&, LoadTally&)> run_parallel_phase,
                 absl::FunctionRef<void(FlowVolume&, LoadTally&)> run_serial_phase);
  // Moves the contents of the tallies to the disks and the hosts.
  void ApplyTallies();

  FlowContext context_;
  MemoryMetadataServer* metadata_ = nullptr;
  std::vector<ControlVersion> view_versions_;  // By node ID.
  std::vector<std::unique_ptr<FlowVolume>>
      volumes_;  // By volume ID; null before its first manager.
  ThreadTeam threads_;
  std::vector<LoadTally> tallies_;  // By thread index.
  WaitQueue step_ended_;
};

}  // namespace spindown::flow

#pragma once

#include <span>
#include <vector>

#include "base/random.h"
#include "runtime/clock.h"
#include "simulator/flow/flow_disk.h"

namespace spindown::flow {

// What the managers of one node share.
struct FlowHost {
  // The bytes that have entered its read cache, in multiples of the cache's size.
  double cache_turnover = 0;
  double paced_relog_size = 0;  // What planned drains may still re-log in this step.
  bool is_draining = false;
};

// What one thread's volumes have added to the disks and the hosts.
class LoadTally {
 public:
  LoadTally(std::span<const FlowDisk> disks, size_t host_count)
      : first_disk_(disks.data()), disk_loads_(disks.size()), miss_counts_(host_count) {}

  DiskLoad& GetLoad(const FlowDisk& disk) { return disk_loads_[&disk - first_disk_]; }
  uint64_t& GetMissCount(NodeId node) { return miss_counts_[node]; }

 private:
  const FlowDisk* first_disk_;
  std::vector<DiskLoad> disk_loads_;
  std::vector<uint64_t> miss_counts_;
};

// The state that all volumes of a flow model share. Every manager sees the newest view that any
// node has received. It is constant during a parallel phase.
struct FlowContext {
  FlowContext(const Config& config, uint32_t node_count, Clock& clock, uint64_t seed)
      : config(config), model(config), clock(clock), random(seed), hosts(node_count + 1) {
    disks.reserve(size_t{node_count} * config.node.disk_count);
    for (NodeId node = 1; node <= node_count; ++node) {
      for (uint32_t index = 0; index < config.node.disk_count; ++index) {
        disks.emplace_back(DiskId{node, index}, model);
      }
    }
  }
  FlowContext(const FlowContext&) = delete;
  FlowContext& operator=(const FlowContext&) = delete;

  FlowDisk& GetDisk(DiskId id) {
    return disks[((id.node - 1) * config.node.disk_count) + id.index];
  }

  const Config& config;
  const DiskModel model;
  Clock& clock;
  Random random;
  uint64_t step_count = 0;
  // A change of only the streams of a volume is stored within this many steps.
  uint32_t stream_store_period = 1;
  // Likewise for the report of a volume that only has a few writes.
  uint32_t quiet_report_period = 1;
  TimePoint step_time;          // The end of the current step, at which all its requests happen.
  std::vector<FlowDisk> disks;  // Never resized.
  std::vector<FlowHost> hosts;  // By node ID. A volume without a manager uses the first.
};

}  // namespace spindown::flow

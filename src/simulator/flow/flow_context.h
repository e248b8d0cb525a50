#pragma once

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
};

// The state that all volumes of a flow model share. Every manager sees the newest view that any
// node has received.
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
  TimePoint step_time;          // The end of the current step, at which all its requests happen.
  std::vector<FlowDisk> disks;  // Never resized.
  std::vector<FlowHost> hosts;  // By node ID. A volume without a manager uses the first.
};

}  // namespace spindown::flow

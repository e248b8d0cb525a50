#pragma once

#include <nlohmann/json_fwd.hpp>

#include <span>
#include <vector>

#include "base/random.h"
#include "simulator/flow/flow_disk.h"
#include "simulator/flow/latency_window.h"

namespace spindown::flow {

// Estimates the latency percentiles of the reads of a flow run.
//
// In each hour it samples LatencyWindows in proportion to their reads, so each stands for an equal
// share of that hour's disk reads. Stalled reads are counted, and the rest are cache hits.
class LatencySampler {
 public:
  // `config` must outlive the sampler. `window_count` is for each hour.
  LatencySampler(const Config& config, uint32_t window_count, uint64_t seed)
      : config_(config), window_count_(window_count), random_(seed) {}

  // Adds the step that has just ended. It started at `start_time` of the run.
  void AddStep(Duration start_time, std::span<const FlowDisk> disks, uint64_t read_count,
               uint64_t stalled_count);
  // Runs the windows on all CPUs, and returns the fields of `simulate --json`. Never call it from a
  // coroutine.
  nlohmann::ordered_json BuildReport();

 private:
  struct Hour {
    uint64_t read_count = 0;
    uint64_t stalled_count = 0;
    uint64_t disk_read_count = 0;
    std::vector<LatencyWindow> windows;  // Empty without a disk read.
  };

  const Config& config_;
  uint32_t window_count_;
  Random random_;
  std::vector<Hour> hours_;
};

}  // namespace spindown::flow

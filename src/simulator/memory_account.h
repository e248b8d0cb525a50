#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// The highest memory use of any node process of `cluster`, including those that have ended.
class MemoryAccount {
 public:
  explicit MemoryAccount(SimulatedCluster& cluster);

  nlohmann::ordered_json BuildReport();

 private:
  void AddProcess(SimulatedServer& server);

  SimulatedCluster& cluster_;
  uint64_t peak_size_ = 0;
  MemoryBudget::Sizes peak_sizes_{};
};

}  // namespace spindown

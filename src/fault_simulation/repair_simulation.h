#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown::fault_simulation {

// A server with a home fails for good, and so does the target of its repair during the copy. No
// operator intervenes. Writes of more than all logs hold must succeed meanwhile, and the volume
// must have two homes again within a bound, with the right contents.
class RepairSimulation {
 public:
  explicit RepairSimulation(uint64_t seed);

  VirtualWorld& world() { return world_; }
  // Returns the first violation, or an empty string.
  std::string Run();

 private:
  // Does nothing after a violation.
  void RunPhase(std::string_view phase, Duration timeout, Task<> task);
  VolumeState ReadState();
  Task<> CreateVolume();
  // Writes the blocks from the end of the volume, which the copies reach last.
  Task<> WriteBlocks(size_t block_count, char value);
  Task<> VerifyBlocks();
  Task<> ReclaimAll();
  Task<> FailHomeAndTarget();
  Task<> WaitForRepair();
  void FailServer(NodeId node);
  void ReportViolation(std::string message);

  VirtualWorld world_;
  Random random_{world_.random()()};
  SimulatedCluster cluster_;
  SimulatedGateway gateway_{cluster_, "gateway1:1"};
  std::unique_ptr<VolumeConnection> connection_;
  std::vector<char> expected_values_;  // Of every byte of each block.
  std::set<NodeId> failed_nodes_;
  std::string violation_;
};

}  // namespace spindown::fault_simulation

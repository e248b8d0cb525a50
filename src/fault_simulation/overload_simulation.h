#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown::fault_simulation {

// A cluster with hundreds of volumes, whose metadata store has a finite rate, and whose processes
// become short of CPU time. Neither is a fault, so nothing may fail over. Afterwards one node falls
// silent, and exactly its volumes must fail over quickly.
class OverloadSimulation {
 public:
  explicit OverloadSimulation(uint64_t seed);

  VirtualWorld& world() { return world_; }
  // Returns the first violation, or an empty string.
  std::string Run();

 private:
  struct Client {
    std::string volume_name;
    std::unique_ptr<VolumeConnection> connection;
    char expected_byte = 0;  // Of the whole first sector.
  };

  // Runs `operation` for all clients at once. Does nothing after a violation.
  void RunClients(std::string_view phase, Duration timeout,
                  Task<> (OverloadSimulation::*operation)(Client&));
  Task<> AttachClient(Client& client);
  Task<> VerifyAndOverwrite(Client& client);
  Task<> SendRequests(Client& client);
  Task<> StarveProcess(VirtualProcess& process, Duration max_pause);
  void RunWithCpuShortage();
  void SilenceBusiestNode();
  void CheckEventCounts(std::string_view phase, uint64_t failed_node_count,
                        uint64_t failover_count);
  void ReportViolation(std::string message);

  VirtualWorld world_;
  Random random_{world_.random()()};
  SimulatedCluster cluster_;
  std::deque<SimulatedGateway> gateways_;
  std::deque<Client> clients_;
  uint64_t term_ = 0;
  TimePoint load_end_time_;
  std::string violation_;
};

}  // namespace spindown::fault_simulation

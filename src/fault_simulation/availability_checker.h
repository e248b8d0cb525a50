#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "fault_simulation/client_workload.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Breaks random links of a healthy cluster. While they are broken, each volume must accept a
// connection, a write and a full read within a bound, if some node reaches all that it needs.
class AvailabilityChecker {
 public:
  AvailabilityChecker(SimulationContext& context, ClientWorkload& workload)
      : context_(context), workload_(workload) {}

  Task<> CheckVolumesDuringFault();

 private:
  using Addresses = std::vector<std::string>;

  Addresses DrawServers();
  Addresses ListControllers();
  Addresses ListGateways();
  void BreakLinks(const Addresses& sources, const Addresses& targets);
  void BreakRandomLinks();
  Duration GetServiceTimeout() const;
  Task<> VerifyVolume(VolumeId volume);

  bool CanReach(NodeId node, const Addresses& targets) const;
  // True if `node` reaches etcd and the controllers.
  bool CanJoin(NodeId node);
  // True if `node` can join, and has been on since the links broke.
  bool IsStable(NodeId node);
  bool IsSpinUpStuck(DiskId disk) const;
  bool IsAnyDiskStarting() const;
  bool HasWritableLog(const NodeRecord& node) const;
  bool CanServe(NodeId node, const VolumeState& volume);

  SimulationContext& context_;
  ClientWorkload& workload_;
  std::set<std::pair<std::string, std::string>> broken_links_;  // In both directions.
  std::map<NodeId, BootId> initial_boot_ids_;                   // Of the nodes that were on.
  std::set<VolumeId> pending_volumes_;
};

}  // namespace spindown::fault_simulation

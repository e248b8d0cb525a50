#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "fault_simulation/client_workload.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Injects a random subset of the fault model, with overlapping faults of random durations.
class FaultInjector {
 public:
  FaultInjector(SimulationContext& context, ClientWorkload& workload);

  void Start() { schedule_.Spawn(RunSchedule()); }
  // Ends every fault except the permanent ones of the damaged machine.
  Task<> Stop();

 private:
  struct FaultType {
    std::string_view probe_name;
    Task<> (FaultInjector::*inject)();
  };

  Task<> RunSchedule();
  Task<> WaitForMetadataChange();
  Task<> WaitForFaultEnd();
  VirtualProcess* DrawProcess();
  std::string DrawAddress();
  SimulatedServer& GetDamagedServer();
  void PowerOn(SimulatedServer& server);
  // Calls `change` with the storage of the damaged machine while that is off.
  void ChangeStorage(const std::function<void(VirtualStorage&)>& change);

  Task<> KillNode();
  Task<> CutNodePower();
  Task<> CutMainsPower();
  Task<> KillController();
  Task<> KillGateway();
  Task<> PauseProcess();
  Task<> JumpClock();
  Task<> IsolateHost();
  Task<> PartitionLinks();
  Task<> PartitionManager();
  Task<> DelayHost();
  Task<> DisturbMessages();
  Task<> DisturbMetadata();
  Task<> SilenceBmc();
  Task<> FlipBits();
  Task<> ZeroFileRange();
  Task<> RollBackDisks();
  Task<> RollBackSectors();
  Task<> EraseDisks();
  Task<> EraseMachinesInTurn();
  Task<> InsertForeignDisk();
  Task<> FailDisk();
  Task<> FailHostStorage();
  Task<> DestroyMachine();

  SimulationContext& context_;
  SimulatedCluster& cluster_;
  VirtualFabric& fabric_;
  Random& random_;
  ClientWorkload& workload_;
  std::vector<FaultType> fault_types_;  // Each as often as its weight.
  bool is_stopped_ = false;
  bool has_mains_power_ = true;
  uint64_t damage_count_ = 0;  // Calls of GetDamagedServer.
  WaitQueue stopped_;
  TaskScope faults_;
  TaskScope schedule_;
};

}  // namespace spindown::fault_simulation

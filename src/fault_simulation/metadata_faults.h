#pragma once

#include <optional>
#include <vector>

#include "fault_simulation/client_workload.h"
#include "fault_simulation/fault_injector.h"
#include "fault_simulation/tenant_volumes.h"
#include "metadata/journal/metadata_restore.h"

namespace spindown::fault_simulation {

// Loses or rolls back the metadata store under load, and recovers as `metadata restore` does.
class MetadataFaultInjector {
 public:
  MetadataFaultInjector(SimulationContext& context, ClientWorkload& workload)
      : context_(context), workload_(workload) {}

  // Recreates volumes and takes backups at random times. Never completes.
  Task<> RunTenantsAndBackups();
  // Requires a converged cluster, and leaves one that serves.
  Task<> InjectFaultAndRestore();
  // Loses the store while `faults` and `commands` are in progress, ends both, and restores it
  // before the cluster has recovered from them.
  Task<> LoseStoreDuringFaults(FaultInjector& faults, TaskScope& commands);

 private:
  Task<> TakeBackup();
  Task<> StopCluster();
  void StopProcesses();
  void StartCluster();
  Task<> ExpectRefusal(MemoryMetadataServer::Contents old_contents);
  MergeOptions DrawMissingJournals(const std::vector<NodeRecord>& nodes, NodeId manager);
  Task<> Restore(std::vector<NodeRecord> nodes, MergeOptions options, VolumeId omitted_volume);

  SimulationContext& context_;
  ClientWorkload& workload_;
  MemoryMetadataServer& server_ = context_.cluster.metadata();
  VirtualProcess process_{context_.world, "operator:1"};
  MemoryMetadataStore store_{server_, process_};
  TenantVolumes tenants_{context_};
  std::optional<MetadataSnapshot> backup_;
};

}  // namespace spindown::fault_simulation

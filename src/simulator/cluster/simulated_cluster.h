#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "gateway/volume_client.h"
#include "metadata/batching_store.h"
#include "simulator/cluster/simulated_server.h"

namespace spindown {

struct SimulatedClusterOptions {
  Config config;
  uint32_t node_count = 0;
  uint32_t controller_count = 1;
  VirtualStorageOptions storage;
  std::function<std::unique_ptr<PowerPolicy>(const Config&)> make_policy = MakePowerPolicy;
  // The rack label of each server. The list repeats for further servers.
  std::vector<std::string> racks;
  std::optional<Duration> bmc_state_lag;  // See SimulatedServerOptions.
  NodeFactory make_node;                  // Likewise.
  Duration plan_duration{};               // Of each call of the policy.
};

// Servers, controllers and a metadata store in one VirtualWorld, which must outlive the cluster.
// Every process starts during construction, without the boot delay.
class SimulatedCluster {
 public:
  SimulatedCluster(VirtualWorld& world, SimulatedClusterOptions options);
  ~SimulatedCluster();

  VirtualWorld& world() { return world_; }
  const Config& config() const { return options_.config; }
  // A change reaches the running processes that read the setting on each use.
  Config& mutable_config() { return options_.config; }
  MemoryMetadataServer& metadata() { return metadata_; }

  // In the order of their node IDs, which start at 1.
  std::deque<SimulatedServer>& servers() { return servers_; }
  SimulatedServer& GetServer(NodeId node) { return servers_[node - 1]; }
  // Starts a server with the next node ID. `rack` overrides SimulatedClusterOptions::racks.
  SimulatedServer& AddServer(std::optional<std::string> rack = std::nullopt);
  // Partitions the servers of `rack` from all other hosts, but not from each other.
  void SetRackConnected(std::string_view rack, bool is_connected);
  void AddProcessEndObserver(ProcessEndObserver observer);

  // Returns null while the controller is not running.
  VirtualProcess* FindControllerProcess(uint32_t index);
  void KillController(uint32_t index);
  // No effect on a running controller.
  void StartController(uint32_t index);
  // Returns the leader that the metadata store names, or null. Valid until the next event.
  Leader* FindLeader();
  VirtualProcess* FindLeaderProcess();
  // Includes the deposed leaders that have not noticed their successor.
  std::vector<const Leader*> ListLeaders();
  // Counts the reset requests of the leader with that LeaderRecord::term_id.
  uint64_t CountBmcResets(uint64_t term_id) { return reset_counts_[term_id]; }
  // The result is valid until the caller's next suspension.
  Task<Leader*> WaitForLeader();
  // Runs a task that is cancelled if its controller is killed. Requires a leader.
  void SpawnOnLeader(const std::function<Task<>(Controller&)>& make_task);

  // Waits until the leader knows every server, creates `volumes` in order and waits until they
  // serve. Call it before any fault is injected.
  Task<Result<>> CreateVolumes(std::vector<VolumeSpecification> volumes);

  // Cuts or restores the power of the servers, the controllers and the metadata store. After a
  // restore, all of them start in node.boot_seconds.
  void SetMainsPower(bool has_mains_power);

 private:
  struct ControllerProcess;

  ControllerProcess* FindElectedProcess();
  Task<> BootControlPlane();

  VirtualWorld& world_;
  SimulatedClusterOptions options_;
  MemoryMetadataServer metadata_;
  std::vector<ProcessEndObserver> process_end_observers_;
  std::deque<SimulatedServer> servers_;
  std::map<std::string, SimulatedServer*> servers_by_bmc_url_;
  std::map<uint64_t, uint64_t> reset_counts_;  // By term ID.
  std::vector<std::unique_ptr<ControllerProcess>> controllers_;
  TaskScope control_plane_boot_;
};

// A gateway process without its NBD server. To kill it, destroy its connections and then it.
struct SimulatedGateway {
  SimulatedGateway(SimulatedCluster& cluster, std::string address)
      : process(cluster.world(), std::move(address)),
        store(cluster.metadata(), process),
        metadata(store, process.runtime()),
        client(MakeVolumeClient(process.runtime(), metadata)) {}

  VirtualProcess process;
  MemoryMetadataStore store;
  BatchingStore metadata;
  std::unique_ptr<VolumeClient> client;
};

}  // namespace spindown

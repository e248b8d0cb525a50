#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/memory/memory_metadata_store.h"
#include "node/node.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/hardware/server_power_model.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {

class SimulatedServer;

enum class ProcessEndCause : uint8_t {
  kPowerOff,  // The node swapped its state to kOff.
  kBmcReset,  // The controller forced a shutdown or a restart through the BMC.
  kRefusal,   // Node::Run failed.
  kInjectedFault,
};

// Called before a node process is destroyed. It must not start or stop a process.
using ProcessEndObserver = std::function<void(SimulatedServer&, ProcessEndCause)>;

// `disks` is `options.disks`.
using NodeFactory =
    std::function<std::unique_ptr<Node>(const NodeOptions& options, SimulatedDisks& disks)>;

// The referenced objects must outlive the SimulatedServer.
struct SimulatedServerOptions {
  VirtualWorld& world;
  MemoryMetadataServer& metadata;
  const Config& config;
  NodeId id = 0;
  std::string rack;
  VirtualStorageOptions storage;
  // Set for a standard BMC: it reports a commanded power-on only after this time, and the host
  // stays on when its node exits.
  std::optional<Duration> bmc_state_lag;
  ProcessEndObserver observe_process_end;
  NodeFactory make_node;  // Empty for the real node.
};

// A storage server on virtual time: its power model, its data directory, and the real Node with its
// disks while the process runs. It starts powered off. Its BMC URL is its address.
class SimulatedServer final : private ServerProcess {
 public:
  explicit SimulatedServer(SimulatedServerOptions options);
  ~SimulatedServer() override;

  NodeId id() const { return options_.id; }
  const std::string& address() const { return address_; }
  const std::string& rack() const { return options_.rack; }
  VirtualStorage& storage() { return storage_; }
  // Its resets and mains failures count as injected faults. Reset(kForceOff) is a power cut.
  ServerPowerModel& power() { return power_; }
  // True while the server is on or booting.
  bool IsPowered() const;

  bool is_running() const { return instance_ != nullptr; }
  uint32_t start_count() const { return start_count_; }  // Also the process ID.
  // Both require is_running().
  VirtualProcess& GetProcess();
  SimulatedDisks& GetDisks();
  // The last error of Node::Run.
  const std::optional<Error>& refusal() const { return refusal_; }

  // As SIGKILL: the server stays on. No effect unless the process is running.
  void KillProcess();
  // Kills the process if it is running, and starts a new one without the boot delay.
  void RestartProcess();
  // Unlike SimulatedDisks::InjectFault, the fault survives restarts. A failed disk whose fault is
  // replaced by an empty one recovers at the next restart.
  void SetDiskFault(uint32_t disk_index, const DiskFault& fault);
  bool HasHadDiskFault(uint32_t disk_index) const { return disk_faults_.contains(disk_index); }
  DiskFault GetDiskFault(uint32_t disk_index) const {
    return disk_faults_.contains(disk_index) ? disk_faults_.at(disk_index) : DiskFault();
  }

  void SetBmcResponsive(bool is_responsive) { is_bmc_responsive_ = is_responsive; }
  bool is_bmc_responsive() const { return is_bmc_responsive_; }
  BmcReading ReadBmc();
  // Applies a reset on behalf of the controller.
  void ApplyBmcReset(ResetType type);
  // How often something other than ApplyBmcReset has powered the server on.
  uint64_t external_boot_count() const { return power_.power_on_count() - commanded_boot_count_; }

 private:
  struct Instance;

  uint32_t Start() override;
  void RequestShutdown() override;
  void CutPower() override;
  std::vector<DiskMeterReading> ReadDiskMeters() override;

  Task<> SuperviseNode();
  void DestroyProcess(ProcessEndCause cause);

  SimulatedServerOptions options_;
  std::string address_;
  VirtualStorage storage_;
  std::map<uint32_t, DiskFault> disk_faults_;
  bool is_bmc_responsive_ = true;
  TimePoint off_report_end_time_ = TimePoint::min();
  ProcessEndCause reset_cause_ = ProcessEndCause::kInjectedFault;
  uint64_t commanded_boot_count_ = 0;
  uint32_t start_count_ = 0;
  std::optional<Error> refusal_;
  std::unique_ptr<Instance> instance_;
  ServerPowerModel power_;
  TaskScope supervisor_;
};

}  // namespace spindown

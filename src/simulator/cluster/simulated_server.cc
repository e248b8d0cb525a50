#include "simulator/cluster/simulated_server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "node/journaled_node.h"

namespace spindown {

namespace {

// The long simulations, which store tags, never lose their metadata and save the journal's cost.
std::unique_ptr<Node> MakeSimulatedNode(const SimulatedServerOptions& server, SimulatedDisks& disks,
                                        const NodeOptions& options) {
  if (server.make_node) return server.make_node(options, disks);
  return server.storage.holds_tags ? MakeNode(options) : MakeJournaledNode(options);
}

}  // namespace

struct SimulatedServer::Instance {
  explicit Instance(SimulatedServer& server)
      : process(server.options_.world, server.address_, &server.storage_),
        metadata(server.options_.metadata, process),
        disks(std::make_unique<SimulatedDisks>(process.runtime(), server.options_.config, nullptr,
                                               server.power_.GetOffSlots())),
        node(MakeSimulatedNode(server.options_, *disks,
                               {.runtime = process.runtime(),
                                .metadata = metadata,
                                .config = server.options_.config,
                                .disks = *disks,
                                .id = server.id(),
                                .rack = server.rack(),
                                .bmc_url = server.address_,
                                .process_id = server.start_count_,
                                // An operator moves the node back from any clone.
                                .should_take_over = true})) {}

  VirtualProcess process;
  MemoryMetadataStore metadata;
  std::unique_ptr<SimulatedDisks> disks;
  std::unique_ptr<Node> node;
};

SimulatedServer::SimulatedServer(SimulatedServerOptions options)
    : options_(std::move(options)),
      address_(FormatNodeName(options_.id) + ":7000"),
      storage_(options_.world, options_.storage),
      power_(options_.world.clock(), options_.config, *this) {}

SimulatedServer::~SimulatedServer() = default;

bool SimulatedServer::IsPowered() const {
  return power_.power_state() == BmcPowerState::kOn ||
         power_.power_state() == BmcPowerState::kPoweringOn;
}

VirtualProcess& SimulatedServer::GetProcess() { return instance_->process; }

SimulatedDisks& SimulatedServer::GetDisks() { return *instance_->disks; }

void SimulatedServer::KillProcess() {
  if (!is_running()) return;
  power_.HandleCrash();
  supervisor_.CancelAll();
  DestroyProcess(ProcessEndCause::kInjectedFault);
}

void SimulatedServer::RestartProcess() {
  KillProcess();
  power_.Reset(ResetType::kForceOff);
  power_.PowerOnImmediately();
}

void SimulatedServer::SetDiskFault(uint32_t disk_index, const DiskFault& fault) {
  disk_faults_[disk_index] = fault;
  if (is_running()) GetDisks().InjectFault(disk_index, fault);
}

BmcReading SimulatedServer::ReadBmc() {
  BmcReading reading = power_.ReadSensors();
  if (!options_.bmc_state_lag) return reading;
  const bool is_lagging = options_.world.clock().GetTime() < off_report_end_time_;
  return {.power_state = is_lagging ? BmcPowerState::kOff : reading.power_state,
          .watts = reading.watts,
          .has_watts = reading.has_watts,
          .has_joules = false,
          .system_uuid = reading.system_uuid};
}

void SimulatedServer::ApplyBmcReset(ResetType type) {
  if (options_.bmc_state_lag && type == ResetType::kOn &&
      power_.power_state() == BmcPowerState::kOff) {
    off_report_end_time_ = options_.world.clock().GetTime() + *options_.bmc_state_lag;
  }
  reset_cause_ = ProcessEndCause::kBmcReset;
  const uint64_t power_on_count = power_.power_on_count();
  power_.Reset(type);
  commanded_boot_count_ += power_.power_on_count() - power_on_count;
  reset_cause_ = ProcessEndCause::kInjectedFault;
}

uint32_t SimulatedServer::Start() {
  ++start_count_;
  instance_ = std::make_unique<Instance>(*this);
  for (const auto& [index, fault] : disk_faults_) GetDisks().InjectFault(index, fault);
  supervisor_.Spawn(SuperviseNode());
  return start_count_;
}

void SimulatedServer::RequestShutdown() {
  power_.HandleShutdown();
  supervisor_.CancelAll();
  DestroyProcess(reset_cause_);
}

void SimulatedServer::CutPower() {
  options_.world.fabric().SetPowered(address_, false);
  if (!is_running()) return;
  storage_.CutPower();
  // Otherwise the writes that the storage has already applied survive their interruption.
  if (GetProcess().runtime().random.DrawBernoulli(0.75)) GetDisks().CutPowerImmediately();
  supervisor_.CancelAll();
  DestroyProcess(reset_cause_);
}

std::vector<DiskMeterReading> SimulatedServer::ReadDiskMeters() { return GetDisks().ReadMeters(); }

Task<> SimulatedServer::SuperviseNode() {
  // The power model must have the process ID from Start before the process can end.
  co_await Yield();
  const Result<> outcome = co_await instance_->node->Run();
  if (outcome) {
    if (options_.bmc_state_lag) {
      power_.HandleCrash();
    } else {
      power_.HandleShutdown();
    }
    DestroyProcess(ProcessEndCause::kPowerOff);
  } else {
    spdlog::error("{} exits: {}", address_, outcome.error().message);
    refusal_ = outcome.error();
    power_.HandleCrash();
    DestroyProcess(ProcessEndCause::kRefusal);
  }
}

void SimulatedServer::DestroyProcess(ProcessEndCause cause) {
  options_.observe_process_end(*this, cause);
  instance_.reset();
  options_.world.fabric().SetPowered(address_, IsPowered());
}

}  // namespace spindown

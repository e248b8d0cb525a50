#include "simulator/cluster/simulated_cluster.h"

#include <algorithm>
#include <utility>

#include "metadata/leader_record.h"
#include "metadata/records.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 100ms;

// The client of one controller process. BMCs have their own network, which has no partitions.
class SimulatedBmcClient final : public BmcClient {
 public:
  SimulatedBmcClient(Clock& clock, const std::map<std::string, SimulatedServer*>& servers_by_url,
                     std::function<void()> record_reset)
      : clock_(clock), servers_by_url_(servers_by_url), record_reset_(std::move(record_reset)) {}

  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    const Result<SimulatedServer*> server = co_await ReachServer(std::move(bmc_url));
    if (!server) co_return ForwardError(server);
    BmcReading reading = (*server)->ReadBmc();
    co_await clock_.SleepFor(kOneWayLatency);
    co_return reading;
  }

  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override {
    record_reset_();
    const Result<SimulatedServer*> server = co_await ReachServer(std::move(bmc_url));
    if (!server) co_return ForwardError(server);
    (*server)->ApplyBmcReset(type);
    co_await clock_.SleepFor(kOneWayLatency);
    co_return {};
  }

 private:
  static constexpr Duration kOneWayLatency = 1ms;
  static constexpr Duration kTimeout = 2s;

  Task<Result<SimulatedServer*>> ReachServer(std::string bmc_url) {
    co_await clock_.SleepFor(kOneWayLatency);
    SimulatedServer* const server = servers_by_url_.at(bmc_url);
    if (server->is_bmc_responsive()) co_return server;
    co_await clock_.SleepFor(kTimeout);
    co_return MakeError(ErrorCode::kTimeout, "the BMC at {} did not respond", bmc_url);
  }

  Clock& clock_;
  const std::map<std::string, SimulatedServer*>& servers_by_url_;
  std::function<void()> record_reset_;
};

}  // namespace

struct SimulatedCluster::ControllerProcess {
  ControllerProcess(SimulatedCluster& cluster, uint32_t index)
      : process(cluster.world_, fmt::format("controller{}:7000", index + 1)),
        metadata(cluster.metadata_, process),
        bmc(process.clock(), cluster.servers_by_bmc_url_,
            [this, &cluster] {
              if (const Leader* const leader = controller.leader()) {
                ++cluster.reset_counts_[leader->store().leader().term_id];
              }
            }),
        controller({.runtime = process.runtime(),
                    .metadata = metadata,
                    .bmc = bmc,
                    .config = cluster.config(),
                    .make_policy = cluster.options_.make_policy,
                    .run_job = [this, &cluster](std::function<void()> job) {
                      return RunJobWithDelay(process.clock(), cluster.options_.plan_duration,
                                             std::move(job));
                    }}) {}

  VirtualProcess process;
  MemoryMetadataStore metadata;
  SimulatedBmcClient bmc;
  Controller controller;
  TaskScope tasks;
};

SimulatedCluster::SimulatedCluster(VirtualWorld& world, SimulatedClusterOptions options)
    : world_(world),
      options_(std::move(options)),
      metadata_(world),
      controllers_(options_.controller_count) {
  for (uint32_t index = 0; index < options_.controller_count; ++index) StartController(index);
  while (servers_.size() < options_.node_count) AddServer();
}

SimulatedCluster::~SimulatedCluster() = default;

SimulatedServer& SimulatedCluster::AddServer(std::optional<std::string> rack) {
  if (!rack && !options_.racks.empty()) {
    rack = options_.racks[servers_.size() % options_.racks.size()];
  }
  SimulatedServer& server = servers_.emplace_back(
      SimulatedServerOptions{.world = world_,
                             .metadata = metadata_,
                             .config = options_.config,
                             .id = static_cast<NodeId>(servers_.size() + 1),
                             .rack = rack.value_or(""),
                             .storage = options_.storage,
                             .bmc_state_lag = options_.bmc_state_lag,
                             .observe_process_end =
                                 [this](SimulatedServer& ending_server, ProcessEndCause cause) {
                                   for (const auto& observer : process_end_observers_) {
                                     observer(ending_server, cause);
                                   }
                                 },
                             .make_node = options_.make_node});
  servers_by_bmc_url_[server.address()] = &server;
  server.power().PowerOnImmediately();
  return server;
}

void SimulatedCluster::SetRackConnected(std::string_view rack, bool is_connected) {
  uint32_t segment = 0;
  for (const SimulatedServer& server : servers_) {
    if (server.rack() != rack) continue;
    if (!is_connected && segment == 0) segment = server.id();
    world_.fabric().SetSegment(server.address(), segment);
  }
}

void SimulatedCluster::AddProcessEndObserver(ProcessEndObserver observer) {
  process_end_observers_.push_back(std::move(observer));
}

VirtualProcess* SimulatedCluster::FindControllerProcess(uint32_t index) {
  return controllers_[index] ? &controllers_[index]->process : nullptr;
}

void SimulatedCluster::KillController(uint32_t index) { controllers_[index].reset(); }

void SimulatedCluster::StartController(uint32_t index) {
  if (!controllers_[index]) controllers_[index] = std::make_unique<ControllerProcess>(*this, index);
}

SimulatedCluster::ControllerProcess* SimulatedCluster::FindElectedProcess() {
  const auto elected = DecodeRecord<LeaderRecord>(metadata_.Get(MakeKey<LeaderRecord>("")));
  if (!elected) return nullptr;
  for (const std::unique_ptr<ControllerProcess>& candidate : controllers_) {
    if (candidate && candidate->process.network().GetLocalAddress() == elected->record.address) {
      return candidate.get();
    }
  }
  return nullptr;
}

VirtualProcess* SimulatedCluster::FindLeaderProcess() {
  ControllerProcess* const elected = FindElectedProcess();
  return elected == nullptr ? nullptr : &elected->process;
}

Leader* SimulatedCluster::FindLeader() {
  ControllerProcess* const elected = FindElectedProcess();
  return elected == nullptr ? nullptr : elected->controller.leader();
}

std::vector<const Leader*> SimulatedCluster::ListLeaders() {
  std::vector<const Leader*> leaders;
  for (const auto& process : controllers_) {
    const Leader* const leader = process == nullptr ? nullptr : process->controller.leader();
    if (leader != nullptr) leaders.push_back(leader);
  }
  return leaders;
}

void SimulatedCluster::SpawnOnLeader(const std::function<Task<>(Controller&)>& make_task) {
  ControllerProcess* const elected = FindElectedProcess();
  SPINDOWN_CHECK(elected != nullptr);
  elected->tasks.Spawn(make_task(elected->controller));
}

Task<Leader*> SimulatedCluster::WaitForLeader() {
  while (FindLeader() == nullptr) co_await world_.clock().SleepFor(kPollInterval);
  co_return FindLeader();
}

Task<Result<>> SimulatedCluster::CreateVolumes(std::vector<VolumeSpecification> volumes) {
  const auto is_on = [](const auto& entry) {
    return entry.second.power_state == NodePowerState::kOn;
  };
  Leader* leader = co_await WaitForLeader();
  while (std::ranges::count_if(leader->observation().nodes, is_on) < std::ssize(servers_)) {
    co_await world_.clock().SleepFor(kPollInterval);
    leader = co_await WaitForLeader();
  }

  std::vector<Future<Result<VolumeId>>> creations;
  creations.reserve(volumes.size());
  for (const VolumeSpecification& volume : volumes) {
    creations.push_back(leader->CreateVolume(volume));
  }
  for (const Future<Result<VolumeId>>& creation : creations) {
    if (const Result<VolumeId> volume = co_await creation; !volume) co_return ForwardError(volume);
  }
  co_return {};
}

void SimulatedCluster::SetMainsPower(bool has_mains_power) {
  control_plane_boot_.CancelAll();
  for (SimulatedServer& server : servers_) server.power().SetMainsPower(has_mains_power);
  if (has_mains_power) {
    control_plane_boot_.Spawn(BootControlPlane());
    return;
  }
  world_.fabric().SetPowered(MemoryMetadataServer::kAddress, false);
  for (std::unique_ptr<ControllerProcess>& controller : controllers_) {
    if (controller) controller->process.CutPower();
    controller.reset();
  }
}

Task<> SimulatedCluster::BootControlPlane() {
  co_await world_.clock().SleepFor(config().node.boot_time);
  world_.fabric().SetPowered(MemoryMetadataServer::kAddress, true);
  for (uint32_t index = 0; index < controllers_.size(); ++index) StartController(index);
}

}  // namespace spindown

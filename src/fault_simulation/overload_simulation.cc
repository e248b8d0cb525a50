#include "fault_simulation/overload_simulation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/disk_layout.h"
#include "fault_simulation/scenario.h"
#include "metadata/failure_domain.h"

namespace spindown::fault_simulation {
namespace {

constexpr uint32_t kRackCount = 3;
constexpr uint32_t kControllerCount = 2;
constexpr uint64_t kVolumeSize = 64 * kKiB;
constexpr Duration kCreationTimeout = 10min;
constexpr Duration kAttachTimeout = 10s;
constexpr Duration kShortageDuration = 60s;
constexpr Duration kMaxRequestInterval = 20s;
// Of a request that is pending when the shortage ends.
constexpr Duration kDrainTimeout = 30s;
// After this time, the leader has forgotten the late heartbeats.
constexpr Duration kRecoveryDuration = 40s;
constexpr Duration kFailoverTimeout = 8s;
// A shortage builds up: the longest pause of a process grows by this factor with each pause.
constexpr Duration kFirstPause = 200ms;
constexpr double kPauseGrowthFactor = 1.15;
// A standby replaces a leader that is silent for a second, as it should.
constexpr Duration kMaxControllerPause = 300ms;

SimulatedClusterOptions DrawClusterOptions(Random& random) {
  Config config;
  config.policy.name = "always-on";
  config.disk.profile = "passthrough";
  config.disk.extent_size = kVolumeSize;
  config.disk.log_capacity = 64 * kMiB;
  config.disk.capacity = config.disk.log_capacity + DiskLayout::kReservedSize + (64 * kMiB);
  config.node.disk_count = 2;
  const uint32_t node_count = kRackCount * DrawChoice(random, {2, 3, 4});
  return {.config = config,
          .node_count = node_count,
          .controller_count = kControllerCount,
          .racks = MakeEqualRackLabels(node_count, kRackCount).value()};
}

}  // namespace

OverloadSimulation::OverloadSimulation(uint64_t seed)
    : world_(seed), cluster_(world_, DrawClusterOptions(random_)) {}

std::string OverloadSimulation::Run() {
  std::vector<VolumeSpecification> volumes(DrawChoice(random_, {100, 200, 400}));
  for (VolumeSpecification& volume : volumes) {
    volume = {.name = fmt::format("volume{}", clients_.size() + 1), .size = kVolumeSize};
    clients_.push_back({.volume_name = volume.name});
  }
  const Duration request_time = DrawDuration(random_, 1ms, 10ms);
  spdlog::info("overload: nodes={} volumes={} metadata_request_time={}s", cluster_.servers().size(),
               volumes.size(), ToSeconds(request_time));
  cluster_.metadata().SetServiceTimes({.request_time = request_time, .key_time = 20us});
  for (const char* address : {"gateway1:1", "gateway2:1"}) {
    gateways_.emplace_back(cluster_, address);
  }
  if (const Result<> created =
          world_.RunToCompletion(cluster_.CreateVolumes(volumes), kCreationTimeout);
      !created) {
    ReportViolation("cannot create a volume: " + created.error().message);
    return violation_;
  }
  term_ = cluster_.FindLeader()->store().term();

  RunClients("the attachment of all clients", kAttachTimeout, &OverloadSimulation::AttachClient);
  CheckEventCounts("the attachment of all clients", 0, 0);
  RunWithCpuShortage();
  CheckEventCounts("the shortage of CPU time", 0, 0);
  if (violation_.empty()) SilenceBusiestNode();
  return violation_;
}

void OverloadSimulation::RunClients(std::string_view phase, Duration timeout,
                                    Task<> (OverloadSimulation::*operation)(Client&)) {
  if (!violation_.empty()) return;
  spdlog::info("start of {}", phase);
  TaskScope tasks;
  for (Client& client : clients_) tasks.Spawn((this->*operation)(client));
  if (!world_.RunUntil([&] { return tasks.empty(); }, timeout)) {
    ReportViolation(fmt::format("{} took longer than {} s", phase, ToSeconds(timeout)));
  }
}

Task<> OverloadSimulation::AttachClient(Client& client) {
  VolumeClient& gateway = *gateways_[random_.DrawBelow(gateways_.size())].client;
  auto connection = co_await gateway.Open(client.volume_name);
  if (!connection) co_return ReportViolation("a client was refused: " + connection.error().message);
  client.connection = *std::move(connection);
  co_await VerifyAndOverwrite(client);
}

Task<> OverloadSimulation::VerifyAndOverwrite(Client& client) {
  const Result<Payload> data = co_await client.connection->Read({0, kSectorSize});
  if (!data || data->ToString() != std::string(kSectorSize, client.expected_byte)) {
    ReportViolation(fmt::format("a read of {} failed or was stale", client.volume_name));
  }
  const Payload sector = Payload::FromBytes(std::string(kSectorSize, ++client.expected_byte));
  if (!co_await client.connection->Write(0, sector)) {
    ReportViolation(fmt::format("a write to {} failed", client.volume_name));
  }
}

Task<> OverloadSimulation::SendRequests(Client& client) {
  while (true) {
    const TimePoint request_time =
        world_.clock().GetTime() + Duration(random_.DrawBelow(kMaxRequestInterval.count()));
    if (request_time >= load_end_time_) co_return;
    co_await world_.clock().SleepUntil(request_time);
    co_await VerifyAndOverwrite(client);
  }
}

Task<> OverloadSimulation::StarveProcess(VirtualProcess& process, Duration max_pause) {
  Clock& clock = world_.clock();
  for (double limit_seconds = ToSeconds(kFirstPause); clock.GetTime() < load_end_time_;
       limit_seconds = std::min(limit_seconds * kPauseGrowthFactor, ToSeconds(max_pause))) {
    process.Pause();
    co_await clock.SleepFor(
        DrawDuration(random_, FromSeconds(0.75 * limit_seconds), FromSeconds(limit_seconds)));
    process.Resume();
    co_await clock.SleepFor(DrawDuration(random_, 20ms, 200ms));
  }
}

void OverloadSimulation::RunWithCpuShortage() {
  load_end_time_ = world_.clock().GetTime() + kShortageDuration;
  const double starved_fraction = DrawChoice(random_, {0.2, 0.5, 1.0});
  const Duration max_pause = DrawDuration(random_, 1s, 4s);
  TaskScope shortages;
  const auto draw_shortage = [&](VirtualProcess& process, Duration pause) {
    if (random_.DrawBernoulli(starved_fraction)) shortages.Spawn(StarveProcess(process, pause));
  };
  for (SimulatedServer& server : cluster_.servers()) draw_shortage(server.GetProcess(), max_pause);
  for (SimulatedGateway& gateway : gateways_) draw_shortage(gateway.process, max_pause);
  for (uint32_t index = 0; index < kControllerCount; ++index) {
    draw_shortage(*cluster_.FindControllerProcess(index), kMaxControllerPause);
  }
  RunClients("the shortage of CPU time", kShortageDuration + kDrainTimeout,
             &OverloadSimulation::SendRequests);
  world_.RunToCompletion(shortages.Join());
  world_.RunFor(kRecoveryDuration);
}

void OverloadSimulation::SilenceBusiestNode() {
  const auto& nodes = cluster_.FindLeader()->cluster().nodes();
  const NodeEntry& node = std::ranges::max_element(nodes, {}, [](const auto& entry) {
                            return entry.second.manager_count;
                          })->second;
  const uint64_t manager_count = node.manager_count;
  cluster_.GetServer(node.id()).GetProcess().Pause();
  const TimePoint end_time = world_.clock().GetTime() + kFailoverTimeout;
  RunClients("the failover of a silent node", kFailoverTimeout,
             &OverloadSimulation::VerifyAndOverwrite);
  world_.RunFor(end_time - world_.clock().GetTime());
  CheckEventCounts("the failover of a silent node", 1, manager_count);
}

void OverloadSimulation::CheckEventCounts(std::string_view phase, uint64_t failed_node_count,
                                          uint64_t failover_count) {
  Leader* const leader = cluster_.FindLeader();
  if (leader == nullptr || leader->store().term() != term_) {
    return ReportViolation(fmt::format("{} caused an election", phase));
  }
  auto counts = leader->event_log().event_counts();
  for (const auto& [type, expected_count] : {std::pair("node_failed", failed_node_count),
                                             {"link_failed", 0},
                                             {"manager_failover", failover_count}}) {
    if (counts[type] == expected_count) continue;
    ReportViolation(fmt::format("{} caused {} events of type {}, expected {}", phase, counts[type],
                                type, expected_count));
  }
}

void OverloadSimulation::ReportViolation(std::string message) {
  if (violation_.empty()) violation_ = "overload: " + std::move(message);
}

}  // namespace spindown::fault_simulation

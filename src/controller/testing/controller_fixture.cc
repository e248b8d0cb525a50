#include "controller/testing/controller_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spindown {

ControllerFixture::ControllerProcess::ControllerProcess(ControllerFixture& fixture,
                                                        const std::string& address)
    : process(fixture.world, address),
      metadata(fixture.metadata, process),
      controller({.runtime = process.runtime(),
                  .metadata = metadata,
                  .bmc = fixture,
                  .config = fixture.config,
                  .api_url = "http://" + address,
                  .make_policy =
                      [&fixture](const Config& /*config*/) {
                        return std::make_unique<ScriptedPolicy>(fixture.script);
                      },
                  .host_boot_time = fixture.host_boot_time,
                  .make_placer =
                      [](const Config& /*config*/) { return std::make_unique<ScriptedPlacer>(); },
                  .run_job =
                      [this, &fixture](std::function<void()> job) {
                        return RunJobWithDelay(process.clock(), fixture.job_duration,
                                               std::move(job));
                      }}) {}

ControllerFixture::ControllerFixture() {
  spdlog::set_level(spdlog::level::err);
  config.node.disk_count = 2;
  for (NodeId id = 1; id <= kNodeCount; ++id) {
    servers.emplace_back(world, metadata, config, id).power().PowerOnImmediately();
  }
  StartController();
  StartController();
  world.RunFor(2s);
}

Task<Result<FakeServer*>> ControllerFixture::ReachBmc(std::string bmc_url) {
  FakeServer& server = GetServer(std::stoi(bmc_url));
  co_await world.clock().SleepFor(server.is_bmc_silent ? 2s : 1ms);
  if (server.is_bmc_silent) co_return MakeError(ErrorCode::kTimeout, "the BMC does not answer");
  co_return &server;
}

Task<Result<BmcReading>> ControllerFixture::GetReading(std::string bmc_url) {
  const Result<FakeServer*> server = co_await ReachBmc(bmc_url);
  if (!server) co_return ForwardError(server);
  co_return (*server)->power().ReadSensors();
}

Task<Result<>> ControllerFixture::ResetSystem(std::string bmc_url, ResetType type) {
  const Result<FakeServer*> server = co_await ReachBmc(bmc_url);
  if (!server) co_return ForwardError(server);
  (*server)->power().Reset(type);
  co_return {};
}

void ControllerFixture::StartController() {
  controllers.push_back(std::make_unique<ControllerProcess>(
      *this, fmt::format("controller{}:1", ++started_controller_count_)));
}

void ControllerFixture::ReplaceLeader() {
  const ControllerProcess* const leader = &GetLeaderProcess();
  std::erase_if(controllers, [&](const auto& process) { return process.get() == leader; });
  StartController();
  GetLeaderProcess();
}

void ControllerFixture::RestartLeaderProcess() {
  ControllerProcess* const leader = &GetLeaderProcess();
  const std::string address = leader->process.network().GetLocalAddress();
  std::erase_if(controllers, [&](const auto& process) { return process.get() == leader; });
  controllers.push_back(std::make_unique<ControllerProcess>(*this, address));
}

ControllerFixture::ControllerProcess& ControllerFixture::GetLeaderProcess() {
  const auto is_leading = [&](const std::unique_ptr<ControllerProcess>& process) {
    const Leader* const leader = process->controller.leader();
    return leader != nullptr &&
           leader->store().term() == PeekRecord<LeaderRecord>(metadata, "").record.term;
  };
  SPINDOWN_CHECK(
      world.RunUntil([&] { return std::ranges::any_of(controllers, is_leading); }, 1min));
  return **std::ranges::find_if(controllers, is_leading);
}

VolumeId ControllerFixture::CreateVolume(const std::string& name) {
  return Await(GetLeader().CreateVolume({.name = name, .size = kGiB})).value();
}

void ControllerFixture::AddStream(VolumeId volume, NodeId first, NodeId second) {
  VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  const auto make_member = [&](NodeId node) {
    return StreamMember{{node, 0}, PeekRecord<NodeRecord>(metadata, node).record.boot_id};
  };
  state.streams.push_back({.id = 1, .members = {make_member(first), make_member(second)}});
  PutRecord(metadata, state);
}

void ControllerFixture::RemoveStreams(VolumeId volume) {
  VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  state.streams.clear();
  GetServer(GetEpoch(volume).manager).reports[volume].layout_revision = PutRecord(metadata, state);
}

NodePowerState ControllerFixture::GetNodeState(NodeId id) {
  return GetLeader().observation().nodes.at(id).power_state;
}

bool ControllerFixture::WaitForNodeState(NodeId id, NodePowerState state, Duration timeout) {
  const NodeObservation& node = GetLeader().observation().nodes.at(id);
  return world.RunUntil([&] { return node.power_state == state; }, timeout);
}

uint32_t ControllerFixture::CountPoweredServers() const {
  return std::ranges::count_if(servers, &FakeServer::is_powered);
}

size_t ControllerFixture::CountEvents(std::string_view type) {
  return std::ranges::count(GetLeader().events(), type, &Event::type);
}

}  // namespace spindown

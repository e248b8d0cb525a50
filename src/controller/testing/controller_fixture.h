#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "controller/controller.h"
#include "controller/testing/fake_server.h"
#include "controller/testing/scripted_policy.h"

namespace spindown {

// Two real controllers with a scripted policy, and ten fake servers, on virtual time.
class ControllerFixture : public testing::Test, public BmcClient {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override;
  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override;

 protected:
  static constexpr NodeId kNodeCount = 10;

  struct ControllerProcess {
    ControllerProcess(ControllerFixture& fixture, const std::string& address);

    VirtualProcess process;
    MemoryMetadataStore metadata;
    Controller controller;
  };

  ControllerFixture();

  void StartController();
  // Kills the leader, starts a new standby, and waits for the next leader.
  void ReplaceLeader();
  // Kills the leader, and starts a new process with its address.
  void RestartLeaderProcess();
  // Both wait for a leader of the current term.
  ControllerProcess& GetLeaderProcess();
  Leader& GetLeader() { return *GetLeaderProcess().controller.leader(); }

  template <typename Awaitable>
  auto Await(Awaitable awaitable) {
    return world.RunToCompletion(std::move(awaitable));
  }
  VolumeId CreateVolume(const std::string& name = "share");
  // Commits an open stream without a report, as a manager that races with the controller does.
  void AddStream(VolumeId volume, NodeId first, NodeId second);
  void RemoveStreams(VolumeId volume);

  FakeServer& GetServer(NodeId id) { return servers.at(id - 1); }
  NodePowerState GetNodeState(NodeId id);
  [[nodiscard]] bool WaitForNodeState(NodeId id, NodePowerState state, Duration timeout);
  EpochRecord GetEpoch(VolumeId id) const { return PeekRecord<EpochRecord>(metadata, id).record; }
  uint32_t CountPoweredServers() const;
  size_t CountEvents(std::string_view type);

  Config config;
  std::optional<WallTime> host_boot_time;  // Of the controllers that start later.
  Duration job_duration{};                 // Of each call of the policy.
  PolicyScript script;
  VirtualWorld world;
  MemoryMetadataServer metadata{world};
  std::deque<FakeServer> servers;
  std::vector<std::unique_ptr<ControllerProcess>> controllers;

 private:
  Task<Result<FakeServer*>> ReachBmc(std::string bmc_url);

  int started_controller_count_ = 0;
};

}  // namespace spindown

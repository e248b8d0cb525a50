#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "manager/manager_host.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/schema.h"
#include "node/node.h"
#include "rpc/volume_messages.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown::manager {

// One volume on real storage nodes of one disk each, in virtual time. The test takes the roles of
// the controller and the gateway. Each manager runs in a process of its own.
//
// The volume has two runs, both on the nodes 1 and 2. Its log pairs are the nodes 3 and 4, and 5
// and 6. Homes start in standby with ReclaimMode::kNone.
class ManagerFixture : public testing::Test {
 protected:
  static constexpr VolumeId kVolume = 1;
  static constexpr NodeId kNodeCount = 7;
  static constexpr uint64_t kRunSize = 8 * kMiB;
  static constexpr ByteRange kBlock{0, 4 * kKiB};

  ManagerFixture();

  // Starts the nodes and the first manager. Adjust `config_` and `record_` before.
  void StartCluster();

  void StartNode(NodeId node);
  // The node's view becomes `published_state`. With kOn, the controller has not noticed.
  void KillNode(NodeId node, NodePowerState published_state = NodePowerState::kFailed);
  void RemoveNode(NodeId node);
  VirtualProcess& GetProcess(NodeId node) { return servers_.at(node).boot->process; }
  VirtualStorage& GetStorage(NodeId node) { return *servers_.at(node).storage; }
  Disk& GetDisk(NodeId node) { return servers_.at(node).boot->disks->GetDisk(0); }
  void SetDiskFault(NodeId node, const DiskFault& fault) {
    servers_.at(node).boot->disks->InjectFault(0, fault);
  }
  // Changes reach the manager within 50 ms, as do those of `directive_`.
  DiskView& GetView(NodeId node, uint32_t disk_index = 0) {
    return servers_.at(node).view.disks[disk_index];
  }
  uint64_t CountAccesses(NodeId node, IoPriority priority);
  // True if the home file of `node` has a sector that is filled with `byte`.
  bool HasStoredSector(NodeId node, char byte);
  // Flips a bit in the `sector_index`th stored sector of `node` that is filled with `byte`.
  void CorruptSector(NodeId node, char byte, size_t sector_index = 0);

  // Starts a manager in the next epoch. The previous one keeps running, but gets no more views.
  void StartManager(std::vector<StreamProgress> open_streams = {});
  void KillManager() { managers_.back().reset(); }
  // Kills the manager, starts another one and waits until it serves.
  void FailOver();
  VolumeReport GetReport() { return managers_.back()->host->BuildReports().at(0); }
  VirtualProcess& GetManagerProcess() { return managers_.back()->process; }
  MemoryBudget& GetManagerMemory() { return managers_.back()->process.runtime().memory; }
  VolumeState GetStoredState();
  // Returns the first home of the first run on `node`, or an unreadable one with ID 0.
  HomeRecord GetStoredHome(NodeId node);
  void StoreRecord();

  [[nodiscard]] bool WaitUntil(const std::function<bool()>& condition, Duration timeout = 2min);
  void WaitUntilServing();
  // Reclaims to both homes, waits for the truncation, and restores ReclaimMode::kNone.
  void ReclaimEverything();
  bool HasStreamOn(NodeId node);
  uint64_t CountProbeHits(std::string_view name);
  TimePoint GetTime() { return world_.clock().GetTime(); }

  // Sends `request` to the manager of `request.epoch`, or to the newest one if that is 0.
  template <typename Request>
  auto Send(Request request) {
    request.volume = record_.id;
    if (request.epoch == 0) request.epoch = directive_.epoch;
    Network& network = gateway_.network();
    const PeerId peer = network.ResolvePeer(GetManagerAddress(request.epoch));
    return CallPeer(network, peer, std::move(request), 30min);
  }
  template <typename Request>
  auto Call(Request request) {
    return world_.RunToCompletion(Send(std::move(request)));
  }
  // A write that fills `range` with `byte`, or zeroes it without data if `byte` is 0.
  WriteVolumeRequest MakeWrite(ByteRange range, char byte);
  void Write(ByteRange range, char byte);
  // Returns the first byte of each sector, with '0' for a zero byte, or the error message.
  std::string Read(ByteRange range);

  static std::string GetManagerAddress(Epoch epoch) { return fmt::format("manager:{}", epoch); }
  static std::string GetNodeAddress(NodeId node) { return fmt::format("node:{}", node); }

  Config config_;
  NodeId manager_node_ = 100;            // The node that each manager takes for its own.
  std::map<NodeId, std::string> racks_;  // Labels. Set them before StartCluster.
  decltype(ManagerHostOptions::replicate_volume_record) replicate_volume_record_;
  decltype(ManagerHostOptions::replicate_volume_state) replicate_volume_state_;
  VolumeRecord record_;
  VolumeDirective directive_;
  VirtualWorld world_;
  MemoryMetadataServer metadata_{world_};

 private:
  struct NodeBoot {
    VirtualProcess process;
    MemoryMetadataStore metadata;
    std::unique_ptr<SimulatedDisks> disks;
    std::unique_ptr<Node> node;
    TaskScope tasks;
    NodeBoot(ManagerFixture& fixture, NodeId id);
  };
  struct Server {
    std::unique_ptr<VirtualStorage> storage;
    NodeView view;
    std::unique_ptr<NodeBoot> boot;
  };
  struct ManagerProcess {
    VirtualProcess process;
    MemoryMetadataStore metadata;
    RpcServer server;
    std::unique_ptr<ManagerHost> host;
    std::vector<NodeView> known_views;
    ManagerProcess(ManagerFixture& fixture, Epoch epoch);
  };

  void PublishViews();
  Task<> RunController();

  VirtualProcess gateway_{world_, "gateway:1"};
  std::map<NodeId, Server> servers_;
  std::vector<std::unique_ptr<ManagerProcess>> managers_;
  uint64_t next_write_id_ = 0;
  TaskScope tasks_;
};

}  // namespace spindown::manager

#include "fault_simulation/fault_injector.h"

#include <algorithm>
#include <array>

#include "controller/volume_status.h"

namespace spindown::fault_simulation {
namespace {

// Returns either a suffix of `ranges`, or scattered blocks of them.
std::vector<ByteRange> DrawFileParts(Random& random, const std::vector<ByteRange>& ranges) {
  if (random.DrawBernoulli(0.3)) {
    return {ranges.begin() + random.DrawBelow(ranges.size()), ranges.end()};
  }
  const uint64_t block_size = DrawChoice(random, {kSectorSize, 4 * kKiB, 64 * kKiB});
  const double probability = DrawChoice(random, {0.05, 0.3, 0.7});
  std::vector<ByteRange> blocks;
  uint64_t offset = 0;
  for (const ByteRange range : ranges) {
    offset = std::max(offset, AlignDown(range.offset, block_size));
    for (; offset < range.end(); offset += block_size) {
      if (random.DrawBernoulli(probability)) blocks.push_back({offset, block_size});
    }
  }
  return blocks;
}

// True if `node` has rejoined after its boot `damaged_boot_id`, and no volume lacks a copy.
bool ReportsAllCopies(const Leader* leader, NodeId node, BootId damaged_boot_id) {
  if (leader == nullptr) return false;
  const ClusterState& cluster = leader->context().cluster;
  const auto entry = cluster.nodes().find(node);
  if (entry == cluster.nodes().end() || entry->second.heartbeat_boot_id <= damaged_boot_id) {
    return false;
  }
  return std::ranges::all_of(cluster.volumes(), [&](const auto& volume) {
    const VolumeStatus status = GetVolumeStatus(leader->context(), volume.second);
    return status.condition != VolumeCondition::kRecovering &&
           status.redundancy == volume.second.record().replica_count;
  });
}

}  // namespace

FaultInjector::FaultInjector(SimulationContext& context, ClientWorkload& workload)
    : context_(context),
      cluster_(context.cluster),
      fabric_(context.world.fabric()),
      random_(context.random),
      workload_(workload) {
  constexpr auto kFaultTypes = std::to_array<FaultType>({
      {"fault.kill_node", &FaultInjector::KillNode},
      {"fault.cut_node_power", &FaultInjector::CutNodePower},
      {"fault.cut_mains_power", &FaultInjector::CutMainsPower},
      {"fault.kill_controller", &FaultInjector::KillController},
      {"fault.kill_gateway", &FaultInjector::KillGateway},
      {"fault.pause_process", &FaultInjector::PauseProcess},
      {"fault.jump_clock", &FaultInjector::JumpClock},
      {"fault.isolate_host", &FaultInjector::IsolateHost},
      {"fault.partition_links", &FaultInjector::PartitionLinks},
      {"fault.partition_manager", &FaultInjector::PartitionManager},
      {"fault.delay_host", &FaultInjector::DelayHost},
      {"fault.disturb_messages", &FaultInjector::DisturbMessages},
      {"fault.disturb_metadata", &FaultInjector::DisturbMetadata},
      {"fault.silence_bmc", &FaultInjector::SilenceBmc},
      {"fault.flip_bits", &FaultInjector::FlipBits},
      {"fault.zero_file_range", &FaultInjector::ZeroFileRange},
      {"fault.roll_back_disks", &FaultInjector::RollBackDisks},
      {"fault.roll_back_sectors", &FaultInjector::RollBackSectors},
      {"fault.erase_disks", &FaultInjector::EraseDisks},
      {"fault.erase_machines_in_turn", &FaultInjector::EraseMachinesInTurn},
      {"fault.insert_foreign_disk", &FaultInjector::InsertForeignDisk},
      {"fault.fail_disk", &FaultInjector::FailDisk},
      {"fault.fail_host_storage", &FaultInjector::FailHostStorage},
      {"fault.destroy_machine", &FaultInjector::DestroyMachine},
  });
  const double enabled_fraction = DrawChoice(random_, {0.15, 0.4, 1.0});
  while (fault_types_.empty()) {
    for (const FaultType& type : kFaultTypes) {
      if (!random_.DrawBernoulli(enabled_fraction)) continue;
      fault_types_.insert(fault_types_.end(), DrawChoice(random_, {1, 2, 6}), type);
    }
  }
}

Task<> FaultInjector::Stop() {
  schedule_.CancelAll();
  is_stopped_ = true;
  stopped_.NotifyAll();
  co_await faults_.Join();
}

Task<> FaultInjector::RunSchedule() {
  while (true) {
    const Duration max_interval = context_.scenario.max_fault_interval;
    co_await context_.clock.SleepFor(DrawDuration(random_, max_interval / 20, max_interval));
    do {
      if (random_.DrawBernoulli(0.7)) workload_.TriggerBursts();
      // A change of the metadata marks a recovery, a truncation, a migration or a power-off.
      if (random_.DrawBernoulli(0.3)) co_await WaitForMetadataChange();
      co_await context_.clock.SleepFor(DrawDuration(random_, 50us, 100ms));
      const FaultType& type = fault_types_[random_.DrawBelow(fault_types_.size())];
      context_.world.probes().RecordHit(type.probe_name);
      faults_.Spawn((this->*type.inject)());
    } while (random_.DrawBernoulli(0.4));
  }
}

Task<> FaultInjector::WaitForMetadataChange() {
  const Revision revision = cluster_.metadata().revision();
  const TimePoint deadline = context_.clock.GetTime() + 3s;
  while (cluster_.metadata().revision() == revision && context_.clock.GetTime() < deadline) {
    co_await context_.clock.SleepFor(1ms);
  }
}

Task<> FaultInjector::WaitForFaultEnd() {
  if (!is_stopped_) co_await context_.clock.WaitFor(stopped_, DrawDuration(random_, 50ms, 90s));
}

// Returns null if the drawn process is not running.
VirtualProcess* FaultInjector::DrawProcess() {
  if (random_.DrawBernoulli(0.6)) {
    SimulatedServer& server = context_.DrawServer();
    return server.is_running() ? &server.GetProcess() : nullptr;
  }
  if (random_.DrawBernoulli(0.5)) {
    return workload_.gateways()[random_.DrawBelow(workload_.gateways().size())].FindProcess();
  }
  return cluster_.FindControllerProcess(
      random_.DrawBelow(context_.scenario.cluster.controller_count));
}

std::string FaultInjector::DrawAddress() {
  if (random_.DrawBernoulli(0.1)) return std::string(MemoryMetadataServer::kAddress);
  VirtualProcess* process = DrawProcess();
  return process != nullptr ? process->network().GetLocalAddress()
                            : context_.DrawServer().address();
}

SimulatedServer& FaultInjector::GetDamagedServer() {
  ++damage_count_;
  if (context_.damaged_node == 0) context_.damaged_node = context_.DrawServer().id();
  spdlog::info("the damaged machine is {}", FormatNodeName(context_.damaged_node));
  return cluster_.GetServer(context_.damaged_node);
}

void FaultInjector::PowerOn(SimulatedServer& server) {
  const bool is_destroyed = context_.is_machine_destroyed && server.id() == context_.damaged_node;
  if (server.power().power_state() != BmcPowerState::kOff || !has_mains_power_ || is_destroyed) {
    return;
  }
  spdlog::info("power on {}", server.address());
  if (random_.DrawBernoulli(0.5)) {
    server.power().PowerOnImmediately();
  } else {
    server.power().Reset(ResetType::kOn);
  }
}

void FaultInjector::ChangeStorage(const std::function<void(VirtualStorage&)>& change) {
  SimulatedServer& server = GetDamagedServer();
  const bool was_powered = server.IsPowered();
  if (was_powered) server.power().Reset(ResetType::kForceOff);
  change(server.storage());
  if (was_powered) PowerOn(server);
}

Task<> FaultInjector::KillNode() {
  SimulatedServer& server = context_.DrawServer();
  spdlog::info("kill {}", server.address());
  server.KillProcess();
  co_await WaitForFaultEnd();
  if (server.is_running() || server.power().power_state() != BmcPowerState::kOn) co_return;
  spdlog::info("restart {}", server.address());
  server.RestartProcess();
}

Task<> FaultInjector::CutNodePower() {
  SimulatedServer& server = context_.DrawServer();
  spdlog::info("cut the power of {}", server.address());
  server.power().Reset(ResetType::kForceOff);
  co_await WaitForFaultEnd();
  PowerOn(server);
}

Task<> FaultInjector::CutMainsPower() {
  if (!std::exchange(has_mains_power_, false)) co_return;
  cluster_.SetMainsPower(false);
  co_await WaitForFaultEnd();
  spdlog::info("restore the mains power");
  has_mains_power_ = true;
  cluster_.SetMainsPower(true);
  if (context_.is_machine_destroyed) GetDamagedServer().power().SetMainsPower(false);
}

Task<> FaultInjector::KillController() {
  const uint32_t index = random_.DrawBelow(context_.scenario.cluster.controller_count);
  cluster_.KillController(index);
  co_await WaitForFaultEnd();
  if (has_mains_power_) cluster_.StartController(index);
}

Task<> FaultInjector::KillGateway() {
  GatewayHost& gateway = workload_.gateways()[random_.DrawBelow(workload_.gateways().size())];
  spdlog::info("kill {}", gateway.address());
  gateway.Kill();
  co_await WaitForFaultEnd();
  gateway.Start();
}

Task<> FaultInjector::PauseProcess() {
  VirtualProcess* process = DrawProcess();
  if (process == nullptr) co_return;
  const std::string address = process->network().GetLocalAddress();
  const TimerGroupId group = process->network().GetTimerGroup();
  spdlog::info("pause {}", address);
  process->Pause();
  co_await WaitForFaultEnd();
  spdlog::info("resume {}", address);
  // The process may have been destroyed meanwhile.
  context_.world.scheduler().ResumeGroup(group);
}

Task<> FaultInjector::JumpClock() {
  if (VirtualProcess* process = DrawProcess()) {
    const Duration offset = DrawDuration(random_, 1s, 1000h);
    process->clock().JumpWallTime(DrawChoice(random_, {offset, -offset}));
  }
  co_return;
}

Task<> FaultInjector::IsolateHost() {
  const std::string address = DrawAddress();
  spdlog::info("isolate {}", address);
  fabric_.Isolate(address);
  co_await WaitForFaultEnd();
  spdlog::info("reconnect {}", address);
  fabric_.Reconnect(address);
}

Task<> FaultInjector::PartitionLinks() {
  const std::string address = DrawAddress();
  for (int count = DrawChoice(random_, {1, 3, 10}); count > 0; --count) {
    std::array<std::string, 2> link = {address, DrawAddress()};
    if (random_.DrawBernoulli(0.5)) std::swap(link[0], link[1]);
    spdlog::info("drop messages from {} to {}", link[0], link[1]);
    fabric_.PartitionOneWay(link[0], link[1]);
  }
  co_await WaitForFaultEnd();
  spdlog::info("reconnect {}", address);
  fabric_.Reconnect(address);
}

// The manager is replaced without noticing, and one gateway keeps using it.
Task<> FaultInjector::PartitionManager() {
  const VolumeId volume = 1 + random_.DrawBelow(context_.scenario.volumes.size());
  const std::array addresses = {context_.GetMetadata<EpochRecord>(volume).manager_address,
                                workload_.gateways().back().address()};
  spdlog::info("partition {} from the control plane", fmt::join(addresses, " and "));
  for (const std::string& address : addresses) {
    fabric_.Partition(address, MemoryMetadataServer::kAddress);
    for (uint32_t index = 0; index < context_.scenario.cluster.controller_count; ++index) {
      VirtualProcess* controller = cluster_.FindControllerProcess(index);
      if (controller != nullptr) {
        fabric_.Partition(address, controller->network().GetLocalAddress());
      }
    }
  }
  co_await context_.clock.SleepFor(2 * cluster_.config().controller.failure_timeout);
  workload_.TriggerBursts();
  co_await WaitForFaultEnd();
  spdlog::info("reconnect {}", fmt::join(addresses, " and "));
  for (const std::string& address : addresses) fabric_.Reconnect(address);
}

Task<> FaultInjector::DelayHost() {
  const std::string address = DrawAddress();
  const Duration delay = DrawDuration(random_, 1ms, 10s);
  spdlog::info("delay the messages of {} by {} s", address, ToSeconds(delay));
  fabric_.SetSendDelay(address, delay);
  co_await WaitForFaultEnd();
  fabric_.SetSendDelay(address, {});
}

Task<> FaultInjector::DisturbMessages() {
  fabric_.SetFaults({.loss_probability = DrawChoice(random_, {0.0, 0.01, 0.1}),
                     .duplication_probability = DrawChoice(random_, {0.0, 0.02, 0.3}),
                     .delay_probability = DrawChoice(random_, {0.0, 0.02, 0.3}),
                     .max_delay = DrawDuration(random_, 1ms, 1min)});
  co_await WaitForFaultEnd();
  fabric_.SetFaults({});
}

Task<> FaultInjector::DisturbMetadata() {
  cluster_.metadata().SetFaults({.is_unavailable = random_.DrawBernoulli(0.4),
                                 .unknown_outcome_probability = DrawChoice(random_, {0.1, 0.6}),
                                 .max_extra_latency = DrawDuration(random_, 1ms, 3s)});
  co_await WaitForFaultEnd();
  cluster_.metadata().SetFaults({});
}

Task<> FaultInjector::SilenceBmc() {
  SimulatedServer& server = context_.DrawServer();
  server.SetBmcResponsive(false);
  co_await WaitForFaultEnd();
  server.SetBmcResponsive(true);
}

Task<> FaultInjector::FlipBits() {
  VirtualStorage& storage = GetDamagedServer().storage();
  const std::vector<std::string> names = storage.ListFiles();
  for (int count = DrawChoice(random_, {1, 10, 100}); count > 0 && !names.empty(); --count) {
    storage.FlipRandomBit(names[random_.DrawBelow(names.size())]);
  }
  co_return;
}

Task<> FaultInjector::ZeroFileRange() {
  VirtualStorage& storage = GetDamagedServer().storage();
  VirtualStorage::Snapshot snapshot = storage.TakeSnapshot();
  for (auto& [name, contents] : snapshot) {
    const std::vector<ByteRange> ranges = contents.ListStoredRanges();
    if (ranges.empty()) continue;
    contents.Write(AlignDown(ranges[random_.DrawBelow(ranges.size())].offset, 4 * kKiB),
                   Payload::FromZeros(DrawChoice(random_, {4 * kKiB, 64 * kKiB, kMiB})));
  }
  storage.RestoreSnapshot(snapshot);
  co_return;
}

Task<> FaultInjector::RollBackDisks() {
  VirtualStorage::Snapshot snapshot = GetDamagedServer().storage().TakeSnapshot();
  const double spared_fraction = DrawChoice(random_, {0.0, 0.5});
  std::erase_if(snapshot, [&](const auto&) { return random_.DrawBernoulli(spared_fraction); });
  co_await WaitForFaultEnd();
  co_await WaitForFaultEnd();
  spdlog::info("roll back {} files", snapshot.size());
  ChangeStorage([&](VirtualStorage& storage) { storage.RestoreSnapshot(snapshot); });
}

// Lost writes, or a partial restore.
Task<> FaultInjector::RollBackSectors() {
  const VirtualStorage::Snapshot snapshot = GetDamagedServer().storage().TakeSnapshot();
  co_await WaitForFaultEnd();
  co_await WaitForFaultEnd();
  spdlog::info("roll back sectors");
  const auto roll_back = [&](VirtualStorage& storage) {
    for (const auto& [name, old_contents] : snapshot) {
      SparseContents& contents = storage.GetContents(name);
      for (const ByteRange range : DrawFileParts(random_, contents.ListStoredRanges())) {
        contents.Write(range.offset, old_contents.Read(range));
      }
    }
  };
  if (random_.DrawBernoulli(0.5)) {
    ChangeStorage(roll_back);
  } else {
    roll_back(GetDamagedServer().storage());
  }
}

Task<> FaultInjector::EraseDisks() {
  const double spared_fraction = DrawChoice(random_, {0.0, 0.5});
  ChangeStorage([&](VirtualStorage& storage) {
    for (const std::string& name : storage.ListFiles()) {
      if (!random_.DrawBernoulli(spared_fraction)) storage.EraseFile(name);
    }
  });
  co_return;
}

// The fault model lets another machine follow as soon as `status` shows all copies again.
Task<> FaultInjector::EraseMachinesInTurn() {
  while (context_.damaged_node == 0) {
    const NodeId node = GetDamagedServer().id();
    co_await EraseDisks();
    const uint64_t damage_count = damage_count_;
    const BootId boot_id = context_.GetMetadata<NodeRecord>(node).boot_id;
    do {
      co_await context_.clock.SleepFor(100ms);
      // The damage of another fault can be latent, or still to come.
      if (is_stopped_ || damage_count_ != damage_count) co_return;
    } while (!ReportsAllCopies(cluster_.FindLeader(), node, boot_id));
    context_.world.probes().RecordHit("fault.damaged_machine_recovered");
    context_.damaged_node = 0;
  }
}

Task<> FaultInjector::InsertForeignDisk() {
  VirtualStorage::Snapshot snapshot = context_.DrawServer().storage().TakeSnapshot();
  std::erase_if(snapshot, [](const auto& file) { return !file.first.starts_with("disk00."); });
  ChangeStorage([&](VirtualStorage& storage) {
    const std::vector<std::string> names = storage.ListFiles();
    std::erase_if(snapshot,
                  [&](const auto& file) { return std::ranges::count(names, file.first) == 0; });
    storage.RestoreSnapshot(snapshot);
  });
  co_return;
}

Task<> FaultInjector::FailDisk() {
  SimulatedServer& server = GetDamagedServer();
  const uint32_t index = random_.DrawBelow(cluster_.config().node.disk_count);
  const auto fault =
      DrawChoice<DiskFault>(random_, {{.is_failed = true},
                                      {.is_spin_up_stuck = true},
                                      {.access_delay = DrawDuration(random_, 20ms, 5s)}});
  server.SetDiskFault(index, fault);
  if (fault.access_delay == Duration::zero() && random_.DrawBernoulli(0.5)) co_return;
  co_await WaitForFaultEnd();
  server.SetDiskFault(index, {});
}

Task<> FaultInjector::FailHostStorage() {
  VirtualStorage& storage = GetDamagedServer().storage();
  storage.SetFull(random_.DrawBernoulli(0.3));
  for (const std::string& name : storage.ListFiles()) {
    storage.SetFaults(name, {.should_fail_reads = random_.DrawBernoulli(0.2),
                             .should_fail_syncs = random_.DrawBernoulli(0.3)});
  }
  co_await WaitForFaultEnd();
  storage.SetFull(false);
  for (const std::string& name : storage.ListFiles()) storage.SetFaults(name, {});
  // A node that booted meanwhile may have refused to run.
  if (!GetDamagedServer().is_running() || random_.DrawBernoulli(0.5)) {
    ChangeStorage([](VirtualStorage& /*storage*/) {});
  }
}

Task<> FaultInjector::DestroyMachine() {
  context_.is_machine_destroyed = true;
  GetDamagedServer().power().SetMainsPower(false);
  co_return;
}

}  // namespace spindown::fault_simulation

#include "simulator/event_executor.h"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

// Much shorter than a boot, so that no excess over a cap goes unseen.
constexpr Duration kPollInterval = 100ms;
constexpr Duration kSlowDiskDelay = 100ms;
constexpr Duration kSlowNodeDelay = 20ms;

// Returns the key with the highest value, or 0 for an empty map.
NodeId FindTopNode(const std::map<NodeId, uint64_t>& values) {
  const auto top = std::ranges::max_element(values, {}, [](auto entry) { return entry.second; });
  return top == values.end() ? 0 : top->first;
}

// Block status passes the read barrier and wakes no disk.
Task<> WaitUntilServing(VolumeConnection& volume, Clock& clock) {
  while (!co_await volume.GetAllocation({0, kSectorSize})) co_await clock.SleepFor(kPollInterval);
}

}  // namespace

EventExecutor::EventExecutor(SimulatedCluster& cluster, LoadDriver& driver)
    : cluster_(cluster),
      driver_(driver),
      clock_(cluster.world().clock()),
      start_time_(clock_.GetTime()) {}

template <typename T, typename Operation>
Task<Result<T>> EventExecutor::CallLeader(Operation operation) {
  while (true) {
    Leader* const leader = co_await cluster_.WaitForLeader();
    Result<T> result = co_await operation(*leader);
    if (!HasError(result, ErrorCode::kNotLeader) && !IsTransportError(result)) {
      co_return result;
    }
    co_await clock_.SleepFor(kPollInterval);
  }
}

template <typename T, typename Operation>
Task<> EventExecutor::SendToLeader(Operation operation) {
  const Result<T> result = co_await CallLeader<T>(operation);
  if (!result) spdlog::critical("the controller refused an event: {}", result.error().message);
}

void EventExecutor::RestorePower() {
  EndCurrentShed();
  tasks_.Spawn(SendToLeader([](Leader& leader) { return leader.RestorePower(); }));
}

void EventExecutor::MarkAffectedVolumes(StorageUnit unit) {
  const auto has_home = [&](const RunPlacement& run) {
    return std::ranges::any_of(run.disks, [&](DiskId disk) { return unit.Contains(disk); });
  };
  for (const VolumeRecord& volume : ReadRecords<VolumeRecord>(cluster_.metadata())) {
    if (std::ranges::any_of(volume.runs, has_home)) driver_.MarkAffected(volume.id);
  }
}

void EventExecutor::KillNode(uint64_t index) {
  MarkAffectedVolumes({GetServer(index).id()});
  GetServer(index).KillProcess();
}

void EventExecutor::CutNodePower(uint64_t index) {
  MarkAffectedVolumes({GetServer(index).id()});
  GetServer(index).power().Reset(ResetType::kForceOff);
}

void EventExecutor::RestartNode(uint64_t index) {
  SimulatedServer& server = GetServer(index);
  if (destroyed_nodes_.contains(server.id())) return;
  Leader* const leader = cluster_.FindLeader();
  if (!server.IsPowered() && leader != nullptr && leader->observation().cap) {
    leader->ApplyNodeAction(server.id(), NodeAction::kRestart);
  } else {
    server.power().Reset(ResetType::kForceRestart);
  }
}

void EventExecutor::FailDisk(uint64_t index) {
  const DiskId disk = GetDisk(index);
  cluster_.GetServer(disk.node).SetDiskFault(disk.index, {.is_failed = true});
  repair_timer_.ExcludeUnit({disk.node, disk.index});
  MarkAffectedVolumes({disk.node, disk.index});
  failed_disks_.insert(disk);
}

void EventExecutor::DelayDisk(uint64_t index) {
  const DiskId disk = GetDisk(index);
  if (failed_disks_.contains(disk)) return;
  cluster_.GetServer(disk.node).SetDiskFault(disk.index, {.access_delay = kSlowDiskDelay});
}

void EventExecutor::DelayNode(uint64_t index) {
  cluster_.world().fabric().SetSendDelay(GetServer(index).address(), kSlowNodeDelay);
}

void EventExecutor::DestroyAndRemoveNode(uint64_t index) {
  DestroyServer(GetServer(index).id());
  DeclareDestroyed(GetServer(index).id());
}

std::vector<NodeId> EventExecutor::ListRackNodes(uint64_t index) {
  std::vector<std::string> racks;
  for (const SimulatedServer& server : cluster_.servers()) {
    if (std::ranges::count(racks, server.rack()) == 0) racks.push_back(server.rack());
  }
  const std::string& rack = racks[index % racks.size()];
  // A server without a label is a rack by itself.
  if (rack.empty()) return {GetServer(index).id()};
  std::vector<NodeId> nodes;
  for (const SimulatedServer& server : cluster_.servers()) {
    if (server.rack() == rack) nodes.push_back(server.id());
  }
  return nodes;
}

void EventExecutor::DestroyAndRemoveRack(uint64_t index) {
  for (const NodeId node : ListRackNodes(index)) DestroyAndRemoveNode(node - 1);
}

void EventExecutor::LoseRack(uint64_t index) {
  for (const NodeId node : ListRackNodes(index)) DestroyServer(node);
}

void EventExecutor::AddRack(uint64_t server_count) {
  const bool has_labels = !cluster_.servers().front().rack().empty();
  const std::string rack = has_labels ? fmt::format("added{}", cluster_.servers().size()) : "";
  for (uint64_t count = 0; count < server_count; ++count) cluster_.AddServer(rack);
}

void EventExecutor::DrainNode(uint64_t index) {
  const StorageUnit unit{GetServer(index).id()};
  tasks_.Spawn(
      SendToLeader([unit](Leader& leader) { return leader.StartEvacuation({.unit = unit}); }));
  repair_timer_.ExcludeUnit(unit);
  repair_timer_.RecordFault();
}

void EventExecutor::KillServingNode() {
  std::set<NodeId> nodes;
  for (const auto& [id, volume] : ReadVolumeFootprints(cluster_)) {
    nodes.insert(volume.manager);
    nodes.insert(volume.logger_nodes.begin(), volume.logger_nodes.end());
  }
  const NodeId node = *std::next(nodes.begin(), cluster_.world().random().DrawBelow(nodes.size()));
  cluster_.GetServer(node).KillProcess();
}

void EventExecutor::DestroyLastHomeServer() {
  const std::map<VolumeId, VolumeFootprint> volumes = ReadVolumeFootprints(cluster_);
  std::map<NodeId, uint64_t> volume_counts;
  for (const SimulatedServer& server : cluster_.servers()) {
    if (!server.is_running()) continue;
    volume_counts[server.id()] = std::ranges::count_if(volumes, [&](const auto& entry) {
      return entry.second.is_awake && entry.second.HasLastPoweredHomeOn(cluster_, server.id());
    });
  }
  DestroyServer(FindTopNode(volume_counts));
}

EventExecutor::RackLogs EventExecutor::FindRackWithMostLogs() {
  RackLogs top{cluster_.servers().front().rack()};
  const Leader* const leader = cluster_.FindLeader();
  if (leader == nullptr) return top;
  std::map<std::string, uint64_t> live_log_bytes;
  for (const auto& [id, node] : leader->observation().nodes) {
    uint64_t& size = live_log_bytes[node.record.rack];
    for (const DiskReport& disk : node.disks) size += disk.live_log_bytes;
    if (size > top.live_log_bytes) top = {node.record.rack, size};
  }
  return top;
}

void EventExecutor::DisconnectRack() {
  disconnected_rack_ = FindRackWithMostLogs().rack;
  cluster_.SetRackConnected(disconnected_rack_, false);
}

void EventExecutor::DestroyRack() {
  const RackLogs& destroyed = destroyed_rack_.emplace(FindRackWithMostLogs());
  for (const SimulatedServer& server : cluster_.servers()) {
    if (server.rack() == destroyed.rack) DestroyServer(server.id());
  }
}

void EventExecutor::StartEmergency(Duration deadline) {
  is_in_emergency_ = true;
  if (Leader* leader = cluster_.FindLeader()) leader->StartEmergency(deadline);
}

void EventExecutor::CutMainsPower() {
  std::map<NodeId, uint64_t> live_log_bytes;
  if (const Leader* leader = cluster_.FindLeader()) {
    for (const auto& [id, node] : leader->observation().nodes) {
      for (const DiskReport& disk : node.disks) live_log_bytes[id] += disk.live_log_bytes;
    }
  }
  const NodeId node = FindTopNode(live_log_bytes);
  mains_failure_ = {.running_server_count = static_cast<uint32_t>(
                        std::ranges::count_if(cluster_.servers(), &SimulatedServer::is_running)),
                    .destroyed_live_log_bytes = live_log_bytes[node]};
  cluster_.SetMainsPower(false);
  DestroyServer(node);
  is_in_emergency_ = false;
}

void EventExecutor::RestoreMainsPower() {
  cluster_.SetMainsPower(true);
  for (const NodeId node : destroyed_nodes_) cluster_.GetServer(node).power().SetMainsPower(false);
  tasks_.Spawn(MeasureRecoveryTime());
}

void EventExecutor::RemoveDestroyedServers() {
  for (const NodeId node : destroyed_nodes_) DeclareDestroyed(node);
}

void EventExecutor::DeclareDestroyed(NodeId node) {
  tasks_.Spawn(SendToLeader<std::vector<VolumeLoss>>([node](Leader& leader) {
    return leader.DeclareDestroyed({node}, /*allows_single_copy=*/true);
  }));
}

nlohmann::ordered_json EventExecutor::BuildReport(const LatencyRecorder& recorder) const {
  nlohmann::ordered_json report = {{"sheds", nlohmann::ordered_json::array()}};
  for (const Shed& shed : sheds_) {
    const nlohmann::ordered_json requests =
        ConvertToJson(recorder.SummarizeInterval(shed.start_time, shed.restore_time));
    report["sheds"].push_back({{"start_hours", ToSeconds(shed.start_time) / ToSeconds(1h)},
                               {"powered_before", shed.powered_before},
                               {"powered_after", shed.powered_after},
                               {"watts_before", shed.watts_before},
                               {"watts_after", shed.watts_after},
                               {"seconds", ToSeconds(shed.elapsed)},
                               {"machine_limit", shed.machine_limit},
                               {"max_powered_under_cap", shed.max_powered_under_cap},
                               {"read_p99_ms", requests["read_p99_ms"]},
                               {"read_max_ms", requests["read_max_ms"]},
                               {"obstacle", shed.obstacle}});
  }
  if (destroyed_rack_) {
    report["rack_loss"] = {{"rack", destroyed_rack_->rack},
                           {"destroyed_server_count", destroyed_nodes_.size()},
                           {"destroyed_live_log_bytes", destroyed_rack_->live_log_bytes}};
  }
  if (mains_failure_) {
    nlohmann::ordered_json& power_cut = report["power_cut"];
    power_cut = {{"running_server_count", mains_failure_->running_server_count},
                 {"destroyed_live_log_bytes", mains_failure_->destroyed_live_log_bytes},
                 {"recovery_seconds", nullptr}};
    if (const auto time = mains_failure_->recovery_time) {
      power_cut["recovery_seconds"] = ToSeconds(*time);
    }
  }
  repair_timer_.AddToReport(report);
  return report;
}

SimulatedServer& EventExecutor::GetServer(uint64_t index) {
  return cluster_.servers()[index % cluster_.servers().size()];
}

DiskId EventExecutor::GetDisk(uint64_t index) {
  const uint32_t disk_count = cluster_.config().node.disk_count;
  return {GetServer(index / disk_count).id(), static_cast<uint32_t>(index % disk_count)};
}

uint32_t EventExecutor::CountPoweredServers() {
  return std::ranges::count_if(cluster_.servers(), [](SimulatedServer& server) {
    return server.power().power_state() != BmcPowerState::kOff;
  });
}

double EventExecutor::SumWatts() {
  double watts = 0;
  for (SimulatedServer& server : cluster_.servers()) watts += server.power().GetReading().watts;
  return watts;
}

void EventExecutor::DestroyServer(NodeId node) {
  if (node == 0) return;
  destroyed_nodes_.insert(node);
  MarkAffectedVolumes({node});
  repair_timer_.ExcludeUnit({node});
  cluster_.GetServer(node).power().SetMainsPower(false);
  cluster_.GetServer(node).storage().EraseAllFiles();
}

Task<> EventExecutor::RunShed(double percent) {
  EndCurrentShed();
  Shed& shed = sheds_.emplace_back(Shed{.start_time = GetElapsedTime(),
                                        .powered_before = CountPoweredServers(),
                                        .watts_before = SumWatts()});
  const Result<CapOutcome> outcome = co_await CallLeader<CapOutcome>(
      [percent](Leader& leader) { return leader.SetCap({.shed_percent = percent}); });
  shed.obstacle = outcome ? outcome->obstacle : outcome.error().message;
  shed.machine_limit = outcome ? outcome->cap.max_machine_count.value_or(0) : 0;

  const auto is_shutting_down = [](SimulatedServer& server) {
    return server.power().power_state() == BmcPowerState::kPoweringOff;
  };
  while (CountPoweredServers() > shed.machine_limit &&
         std::ranges::any_of(cluster_.servers(), is_shutting_down)) {
    co_await clock_.SleepFor(kPollInterval);
  }
  shed.elapsed = GetElapsedTime() - shed.start_time;
  shed.powered_after = CountPoweredServers();
  shed.watts_after = SumWatts();
  tasks_.Spawn(MonitorCap(shed));
}

void EventExecutor::EndCurrentShed() {
  if (sheds_.empty()) return;
  sheds_.back().restore_time = std::min(sheds_.back().restore_time, GetElapsedTime());
}

Task<> EventExecutor::MonitorCap(Shed& shed) {
  while (GetElapsedTime() < shed.restore_time) {
    shed.max_powered_under_cap = std::max(shed.max_powered_under_cap, CountPoweredServers());
    co_await clock_.SleepFor(kPollInterval);
  }
}

Task<> EventExecutor::MeasureRecoveryTime() {
  const TimePoint restore_time = clock_.GetTime();
  TaskScope probes;
  for (uint32_t index = 0; index < driver_.volume_count(); ++index) {
    if (!driver_.IsAttached(index)) continue;
    probes.Spawn(WaitUntilServing(driver_.GetConnection(index), clock_));
  }
  co_await probes.Join();
  mains_failure_->recovery_time = clock_.GetTime() - restore_time;
}

}  // namespace spindown

#include "controller/testing/fake_server.h"

#include <utility>
#include "rpc/control_delta.h"

#include "metadata/leader_record.h"
#include "rpc/restore_messages.h"
#include "rpc/term_messages.h"

namespace spindown {

FakeServer::FakeServer(VirtualWorld& world, MemoryMetadataServer& metadata, const Config& config,
                       NodeId id)
    : bmc_url(std::to_string(id)),
      system_uuid(fmt::format("uuid-{}", id)),
      world_(world),
      metadata_(metadata),
      config_(config),
      id_(id),
      address_(FormatNodeName(id) + ":1"),
      power_(world.clock(), config, *this) {
  power_.SetSystemUuid(system_uuid);
}

uint32_t FakeServer::Start() {
  if (!can_start) return 0;
  NodeRecord record = PeekRecord<NodeRecord>(metadata_, id_).record;
  record.id = id_;
  record.address = address_;
  record.bmc_url = bmc_url;
  record.feature_level = feature_level;
  record.system_uuid = system_uuid;
  record.disk_count = config_.node.disk_count;
  record.boot_id = ++start_count;
  record.power_state = NodePowerState::kOn;
  PutRecord(metadata_, record);

  process_ = std::make_unique<VirtualProcess>(world_, address_);
  server_ = std::make_unique<RpcServer>(process_->network());
  server_->RegisterCallback<RequestHeartbeatRequest>([this](auto request, auto reply) {
    if (fails_tls_handshakes) {
      return reply.Send(MakeError(ErrorCode::kUnavailable, "TLS handshake failed"));
    }
    heartbeat_requests.push_back(request);
    leader_time_ = std::max(leader_time_, request.send_time);
    heartbeat_requested_.Set();
    reply.Send(EmptyResponse{});
  });
  server_->RegisterCallback<GetLeaderTermRequest>([this](auto /*request*/, auto reply) {
    reply.Send(GetLeaderTermResponse{PeekRecord<LeaderRecord>(metadata_, "").record.term});
  });
  server_->RegisterCallback<VerifyHomeRequest>([this](auto request, auto reply) {
    if (has_damaged_homes && request.offset > 0) {
      return reply.Send(MakeError(ErrorCode::kCorrupt, "checksum mismatch"));
    }
    reply.Send(VerifyHomeResponse{request.offset + (256 * kMiB)});
  });
  heartbeats_.Spawn(SendHeartbeats(record.boot_id));
  return id_;
}

void FakeServer::RequestShutdown() {
  StopProcess();
  power_.HandleShutdown();
}

void FakeServer::CutPower() {
  ++power_cut_count;
  if (process_) process_->CutPower();
  StopProcess();
}

std::vector<DiskMeterReading> FakeServer::ReadDiskMeters() {
  return {config_.node.disk_count,
          {.state = DiskState::kStandby, .watts = ResolveDiskProfile(config_.disk).standby_watts}};
}

void FakeServer::Crash() {
  StopProcess();
  power_.HandleCrash();
}

void FakeServer::StopProcess() {
  heartbeats_.CancelAll();
  server_.reset();
  process_.reset();
  directive = {};
  reports.clear();
}

Task<> FakeServer::ShutDownSoon() {
  co_await Yield();
  if (has_standard_bmc) co_return Crash();
  RequestShutdown();
}

Task<> FakeServer::SendHeartbeats(BootId boot_id) {
  Clock& clock = process_->clock();
  ControlDeltaDecoder deltas;
  for (ControlVersion version; !TryCommitPowerOff();) {
    co_await heartbeat_requested_.WaitUntil(clock,
                                            clock.GetTime() + config_.node.heartbeat_interval);
    const Stored<LeaderRecord> leader = PeekRecord<LeaderRecord>(metadata_, "");
    if (leader.revision == 0 || fails_tls_handshakes) continue;
    Network& network = process_->network();
    HeartbeatRequest request{id_, boot_id, id_, version, BuildReport()};
    if (omits_reports) request.report.reset();
    request.report_time = delayed_report_time.value_or(leader_time_);
    request.restore_generation = restore_generation;
    request.unlisted_revision = unlisted_revision;
    request.previous_delay = heartbeat_delay;
    auto response = co_await CallPeer(network, network.ResolvePeer(leader.record.address),
                                      std::move(request), 500ms);
    if (!response || response->version < version) continue;
    version = response->version;
    leader_time_ = std::max(leader_time_, response->send_time);
    deltas.ExpandResponse(*response);
    received_view_count += response->changed_nodes.size();
    for (const NodeView& view : response->changed_nodes) views[view.id] = view;
    if (!response->directive) continue;
    directive = *response->directive;
    ApplyVolumeDirectives(boot_id);
    heartbeat_requested_.Set();
  }
  shutdown_.Spawn(ShutDownSoon());
}

NodeReport FakeServer::BuildReport() const {
  NodeReport report{.is_unknown_to_peers = is_unknown_to_peers};
  report.disks.resize(config_.node.disk_count);
  for (size_t index = 0; index < directive.disks.size(); ++index) {
    if (!directive.disks[index].idle_timeout) report.disks[index].state = DiskState::kIdle;
  }
  for (const auto& [index, lateness] : disk_lateness) {
    report.disks[index].access_lateness = lateness;
  }
  if (has_failed_disk) report.disks[0].state = DiskState::kFailed;
  for (const auto& [id, volume] : reports) {
    report.volumes.push_back(
        omits_loaded_reports ? VolumeReport{id, volume.epoch, ManagerPhase::kRecovering} : volume);
  }
  return report;
}

void FakeServer::ApplyVolumeDirectives(BootId boot_id) {
  std::map<VolumeId, VolumeReport> previous = std::exchange(reports, {});
  for (const VolumeDirective& volume : directive.volumes) {
    const EpochRecord epoch = PeekRecord<EpochRecord>(metadata_, volume.volume).record;
    if (epoch.epoch != volume.epoch) continue;
    SPINDOWN_CHECK(epoch.manager == id_ && epoch.manager_boot_id == boot_id);
    VolumeReport& report = reports[volume.volume] = previous[volume.volume];
    if (report.epoch != volume.epoch) {
      report = {volume.volume, volume.epoch, ManagerPhase::kServing};
    }
    report.record_revision = volume.record_revision;
    report.layout_revision = ConvergeState(volume);
  }
}

Revision FakeServer::ConvergeState(const VolumeDirective& volume) {
  VolumeState state = PeekRecord<VolumeState>(metadata_, volume.volume).record;
  state.id = volume.volume;
  state.runs.clear();
  const VolumeRecord record = PeekRecord<VolumeRecord>(metadata_, volume.volume).record;
  for (const RunPlacement& run : record.runs) {
    RunState& homes = state.runs.emplace_back();
    for (const DiskId disk : run.disks) {
      homes.homes.push_back({.id = disk.node,
                             .disk = disk,
                             .is_leaving = disk.node == leaving_home_node,
                             .is_damaged = disk.node == damaged_home_node});
    }
  }
  for (StreamRecord& stream : state.streams) {
    if (volume.should_quiesce) stream.end_index = 1;
  }
  return PutRecord(metadata_, state);
}

bool FakeServer::TryCommitPowerOff() {
  Stored<NodeRecord> stored = PeekRecord<NodeRecord>(metadata_, id_);
  if (!should_obey_power_off || stored.revision != directive.power_off_revision) return false;
  SPINDOWN_CHECK(stored.record.power_state == NodePowerState::kDraining);
  stored.record.power_state = NodePowerState::kOff;
  PutRecord(metadata_, stored.record);
  return true;
}

}  // namespace spindown

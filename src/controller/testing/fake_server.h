#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "controller/state/trigger.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"
#include "simulator/hardware/server_power_model.h"

namespace spindown {

// Returns a default record with revision 0 for a missing key.
template <typename Record, typename Id>
Stored<Record> PeekRecord(const MemoryMetadataServer& metadata, const Id& id) {
  return DecodeRecord<Record>(metadata.Get(MakeKey<Record>(id))).value_or(Stored<Record>{});
}

template <typename Record>
Revision PutRecord(MemoryMetadataServer& metadata, const Record& record) {
  return *metadata.Commit({.puts = {{MakeKey<Record>(record.id), EncodeRecord(record)}}});
}

// A server with the real power model, and a node that implements only the control protocol. Its
// disks and managers follow directives immediately. It never removes a stream.
class FakeServer final : public ServerProcess {
 public:
  FakeServer(VirtualWorld& world, MemoryMetadataServer& metadata, const Config& config, NodeId id);

  uint32_t Start() override;
  void RequestShutdown() override;
  void CutPower() override;
  std::vector<DiskMeterReading> ReadDiskMeters() override;
  void Crash();

  const std::string& address() const { return address_; }
  ServerPowerModel& power() { return power_; }
  bool is_powered() const { return power_.power_state() != BmcPowerState::kOff; }
  VirtualProcess& process() { return *process_; }

  // Set by tests.
  std::string bmc_url;  // Starts with the ID of the server that it reaches.
  uint32_t feature_level = 1;
  std::string system_uuid;  // As the node publishes it.
  bool can_start = true;
  bool is_bmc_silent = false;
  bool has_standard_bmc = false;  // The host then stays on when its node exits.
  bool should_obey_power_off = true;
  bool fails_tls_handshakes = false;  // Of heartbeats and of requests for them.
  bool omits_loaded_reports = false;  // As managers that have not loaded their volumes.
  bool omits_reports = false;
  std::optional<LeaderTime> delayed_report_time;  // As if each report had been built then.
  NodeId damaged_home_node = 0;
  bool has_failed_disk = false;
  bool is_unknown_to_peers = false;
  bool has_damaged_homes = false;
  uint64_t restore_generation = 0;
  Revision unlisted_revision = 0;
  std::optional<Duration> heartbeat_delay;
  std::map<uint32_t, LatenessHistory> disk_lateness;  // By disk index.
  NodeId leaving_home_node = 0;

  // The state of the node, which tests inspect and modify.
  NodeDirective directive;
  std::map<NodeId, NodeView> views;
  std::map<VolumeId, VolumeReport> reports;
  uint32_t start_count = 0;
  uint32_t power_cut_count = 0;
  uint32_t received_view_count = 0;
  std::vector<RequestHeartbeatRequest> heartbeat_requests;

 private:
  void StopProcess();
  Task<> ShutDownSoon();
  Task<> SendHeartbeats(BootId boot_id);
  NodeReport BuildReport() const;
  void ApplyVolumeDirectives(BootId boot_id);
  Revision ConvergeState(const VolumeDirective& volume);
  bool TryCommitPowerOff();

  VirtualWorld& world_;
  MemoryMetadataServer& metadata_;
  const Config& config_;
  NodeId id_;
  std::string address_;
  ServerPowerModel power_;
  std::unique_ptr<VirtualProcess> process_;
  std::unique_ptr<RpcServer> server_;
  Trigger heartbeat_requested_;
  LeaderTime leader_time_;
  TaskScope heartbeats_;
  TaskScope shutdown_;
};

}  // namespace spindown

#include "target/exporter.h"

#include <algorithm>

#include "base/result_macros.h"
#include "deployment/api_requests.h"
#include "deployment/volume_connections.h"
#include "target/kernel_target.h"
#include "target/mapped_device.h"

namespace spindown::target {
namespace {

struct VolumeUri {
  bool requires_tls = false;
  std::string gateway_address;
  uint64_t fence_token = 0;
};

Result<VolumeUri> ParseVolumeUri(const ApiJson& volume) {
  if (volume.at("nbd_uri").is_null()) {
    return MakeError(ErrorCode::kUnavailable, "the cluster has no gateway");
  }
  const std::string uri = volume.at("nbd_uri");
  const size_t address_index = uri.find("//") + 2;
  const size_t separator_index = uri.rfind('/');
  return VolumeUri{uri.starts_with("nbds:"),
                   uri.substr(address_index, separator_index - address_index),
                   ExportName::Parse(uri.substr(separator_index + 1)).token};
}

Result<NbdSource> MakeSource(const ExportRecord& record, const VolumeUri& uri, uint64_t token) {
  const bool has_gateway = !record.gateway_address.empty();
  if (uri.requires_tls && !has_gateway && record.tls_directory.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "gateway {} requires --tls-certificates",
                     uri.gateway_address);
  }
  SPINDOWN_ASSIGN_OR_RETURN(
      const HostPort gateway,
      ParseHostPort(has_gateway ? record.gateway_address : uri.gateway_address));
  return NbdSource{gateway, ExportName{record.volume_name, token}.Format(), record.tls_directory};
}

std::unique_ptr<KernelTarget> MakeTarget(const ExportRecord& record) {
  return record.protocol == Protocol::kNvmeTcp ? MakeNvmeTarget(record) : MakeIscsiTarget(record);
}

// An NVMe initiator would pass the errors of the pending requests to its applications, so it must
// lose its connection first.
Result<> DisconnectDevice(const ExportRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(MakeTarget(record)->Interrupt());
  return MappedDevice(record.serial).Disconnect();
}

Result<> ConfigureStandby(const ExportRecord& record) {
  const MappedDevice device(record.serial);
  if (device.IsConnected()) SPINDOWN_RETURN_IF_ERROR(DisconnectDevice(record));
  SPINDOWN_RETURN_IF_ERROR(device.MapToErrors(record.size));
  return MakeTarget(record)->Configure(device.FindPath());
}

Result<> ConfigureExport(const ExportRecord& record, const VolumeUri& uri) {
  if (!record.is_active()) return ConfigureStandby(record);
  const MappedDevice device(record.serial);
  SPINDOWN_ASSIGN_OR_RETURN(const NbdSource source, MakeSource(record, uri, record.fence_token));
  SPINDOWN_RETURN_IF_ERROR(device.Connect(source, record.size));
  return MakeTarget(record)->Configure(device.FindPath());
}

// A lower token or size comes from a deposed leader, and changes nothing.
void UpdateRecord(const ApiJson& volume, const VolumeUri& uri, ExportRecord& record) {
  record.size = std::max(record.size, volume.at("size_bytes").get<uint64_t>());
  if (uri.fence_token > record.fence_token) record.fence_token = 0;
}

Result<> CheckSerial(const ExportRecord& record, const ApiJson& volume) {
  if (volume.at("serial") == record.serial) return {};
  return MakeError(ErrorCode::kNotFound,
                   "another volume has taken the name {0}; run `spindown volume unexport {0}`",
                   record.volume_name);
}

// An export that is fenced or a standby has no connection that counts.
Result<> CheckNoClient(const ApiJson& volume) {
  if (volume.at("connections").empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "volume {} is in use by client {}; --take-over fences it, and --standby adds a "
                   "passive path",
                   volume.at("name").get<std::string>(),
                   volume.at("connections").back().at("client_address").get<std::string>());
}

// Everything that can fail for a wrong option precedes the fence, which cannot be undone.
Result<> PrepareFence(const ExportRecord& record, const VolumeUri& uri) {
  SPINDOWN_ASSIGN_OR_RETURN(const NbdSource source, MakeSource(record, uri, uri.fence_token));
  SPINDOWN_RETURN_IF_ERROR(ProbeSource(source));
  return ConfigureStandby(record);
}

bool ChangesSource(const ExportRecord& stored, const ExportRecord& record) {
  return stored.gateway_address != record.gateway_address ||
         stored.tls_directory != record.tls_directory;
}

bool RemovesInitiator(const ExportRecord& stored, const ExportRecord& record) {
  return std::ranges::any_of(stored.initiators, [&](const std::string& name) {
    return std::ranges::count(record.initiators, name) == 0;
  });
}

// Two records with one serial would share their kernel objects.
Result<> CheckNotRenamed(const ExportStore& store, const ExportRecord& record) {
  for (const std::string& name : store.ListNames()) {
    const Result<ExportRecord> other = store.LoadRecord(name);
    if (!other || other->serial != record.serial) continue;
    return MakeError(ErrorCode::kConflict,
                     "this host exports volume {0} under its earlier name {1}; run `spindown "
                     "volume unexport {1}`",
                     record.volume_name, name);
  }
  return {};
}

}  // namespace

Result<ExportRecord> ExportVolume(const ExportStore& store, ApiClient& api, ExportRequest request) {
  ExportRecord& record = request.record;
  const Result<ExportRecord> stored = store.LoadRecord(record.volume_name);
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume,
                            GetVolumeWithConnections(api, record.volume_name));
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeUri uri, ParseVolumeUri(volume));
  if (!stored) {
    record.serial = volume.at("serial");
    SPINDOWN_RETURN_IF_ERROR(CheckNotRenamed(store, record));
  }
  SPINDOWN_RETURN_IF_ERROR(CheckSerial(record, volume));
  UpdateRecord(volume, uri, record);
  if (record.is_active() && request.role != Role::kStandby && ChangesSource(*stored, record)) {
    // The old connection can have pending writes, which only a fence resolves.
    request.role = Role::kTakeOver;
    record.fence_token = 0;
  }
  if (request.role == Role::kStandby) record.fence_token = 0;

  const bool needs_fence = request.role != Role::kStandby && !record.is_active();
  if (needs_fence && request.role == Role::kActive) SPINDOWN_RETURN_IF_ERROR(CheckNoClient(volume));
  // After an interruption, `volume unexport` needs the record to find the kernel objects.
  if (!stored) SPINDOWN_RETURN_IF_ERROR(store.SaveRecord(record));
  const Result<> configured =
      needs_fence ? PrepareFence(record, uri) : ConfigureExport(record, uri);
  if (!configured) {
    if (!stored) std::ignore = RemoveExport(store, record);
    return ForwardError(configured);
  }
  if (stored && RemovesInitiator(*stored, record) && !request.should_keep_connections &&
      record.protocol == Protocol::kNvmeTcp) {
    SPINDOWN_RETURN_IF_ERROR(MakeTarget(record)->Interrupt());
    SPINDOWN_RETURN_IF_ERROR(ConfigureExport(record, uri));
  }
  SPINDOWN_RETURN_IF_ERROR(store.SaveRecord(record));
  if (!needs_fence) return record;

  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson fenced, api.Call(MakeFenceRequest(record.volume_name)));
  SPINDOWN_RETURN_IF_ERROR(CheckSerial(record, fenced));
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeUri fenced_uri, ParseVolumeUri(fenced));
  record.fence_token = fenced_uri.fence_token;
  SPINDOWN_RETURN_IF_ERROR(store.SaveRecord(record));
  SPINDOWN_RETURN_IF_ERROR(ConfigureExport(record, fenced_uri));
  return record;
}

Result<ExportRecord> SyncExport(const ExportStore& store, ApiClient& api, ExportRecord record) {
  const ExportRecord stored = record;
  Result<ApiJson> volume =
      api.Call({.target = GetVolumeTarget(record.volume_name) + "?cached=true"});
  if (const Result<> same = volume ? CheckSerial(record, *volume) : Result<>(); !same) {
    volume = ForwardError(same);
  }
  if (HasError(volume, ErrorCode::kNotFound)) {
    // The record keeps its token, in case the answer came from a deposed leader or another cluster.
    record.fence_token = 0;
    SPINDOWN_RETURN_IF_ERROR(ConfigureStandby(record));
  }
  if (!volume) return ForwardError(volume);
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeUri uri, ParseVolumeUri(*volume));
  UpdateRecord(*volume, uri, record);
  if (record != stored) SPINDOWN_RETURN_IF_ERROR(store.SaveRecord(record));
  SPINDOWN_RETURN_IF_ERROR(ConfigureExport(record, uri));
  return record;
}

Result<> RemoveExport(const ExportStore& store, const ExportRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(DisconnectDevice(record));
  SPINDOWN_RETURN_IF_ERROR(MakeTarget(record)->Remove());
  SPINDOWN_RETURN_IF_ERROR(MappedDevice(record.serial).Remove());
  return store.DeleteRecord(record.volume_name);
}

}  // namespace spindown::target

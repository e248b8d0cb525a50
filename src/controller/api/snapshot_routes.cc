#include "base/result_macros.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"
#include "controller/api/volume_scan.h"
#include "controller/volumes/snapshot_checks.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {
namespace {

SnapshotName GetSnapshotName(const ApiCall& call) {
  return {call.parameters[0], call.parameters[1]};
}

ApiJson DescribeSnapshot(const Leader& leader, const SnapshotEntry& entry) {
  const auto& [volume, snapshot] = entry;
  const std::optional<std::string> uri = leader.gateways().MakeNbdUri(
      {volume.record().name, GetIdentityToken(volume.record(), snapshot), snapshot.name});
  return {
      {"volume", volume.record().name},
      {"name", snapshot.name},
      {"size_bytes", snapshot.size},
      {"creation_time", FormatApiTime(snapshot.creation_time)},
      {"schedule", snapshot.schedule_name.empty() ? ApiJson() : ApiJson(snapshot.schedule_name)},
      {"is_lost", IsSnapshotLost(volume, snapshot)},
      {"nbd_uri", uri ? ApiJson(*uri) : ApiJson()}};
}

Task<Result<HttpResponse>> ListAllSnapshots(const ApiCall& call) {
  return ServePage(call, "snapshots",
                   [](const Leader& leader, const VolumeEntry& volume, JsonArrayText& page) {
                     for (const Snapshot& snapshot : volume.record().snapshots) {
                       page.Append(DescribeSnapshot(leader, {volume, snapshot}));
                     }
                   });
}

Result<ApiJson> ViewSnapshots(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume,
                            FindVolumeByName(leader.cluster(), call.parameters[0]));
  ApiJson snapshots = ApiJson::array();
  for (const Snapshot& snapshot : volume->record().snapshots) {
    snapshots.push_back(DescribeSnapshot(leader, {*volume, snapshot}));
  }
  return ApiJson{{"snapshots", std::move(snapshots)}};
}

struct CutRequest {
  std::vector<SnapshotName> names;
  std::optional<Duration> copy_timeout;  // For each volume.
};

Result<CutRequest> ReadCutRequest(const ApiCall& call) {
  CutRequest request;
  std::vector<std::string> texts;
  BodyReader reader(call.body);
  reader.ReadRequired("snapshots", texts);
  reader.ReadOptional("wait_seconds", request.copy_timeout);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  for (const std::string& text : texts) {
    SPINDOWN_ASSIGN_OR_RETURN(request.names.emplace_back(), SnapshotName::Parse(text));
  }
  return request;
}

Result<ApiJson> ViewCreatedSnapshots(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const CutRequest request, ReadCutRequest(call));
  ApiJson snapshots = ApiJson::array();
  for (const SnapshotName& name : request.names) {
    SPINDOWN_ASSIGN_OR_RETURN(const SnapshotEntry entry, FindSnapshot(leader.cluster(), name));
    snapshots.push_back(DescribeSnapshot(leader, entry));
  }
  return ApiJson{{"snapshots", std::move(snapshots)}};
}

Task<Result<>> WaitForCopies(const ApiCall& call, const CutRequest& request) {
  if (!request.copy_timeout) co_return {};
  for (const SnapshotName& name : request.names) {
    const Result<Leader*> leader = call.GetLeader();
    if (!leader) co_return ForwardError(leader);
    const auto volume = FindVolumeByName((*leader)->cluster(), name.volume_name);
    if (!volume) co_return ForwardError(volume);
    const Result<> copied = co_await (*leader)->WaitForCopy((*volume)->id(), *request.copy_timeout);
    if (!copied) co_return copied;
    if (call.is_cancelled()) {
      co_return MakeError(ErrorCode::kConflict, "the client has closed its connection");
    }
  }
  co_return {};
}

Task<Result<HttpResponse>> CreateSnapshots(const ApiCall& call) {
  const Result<CutRequest> request = ReadCutRequest(call);
  if (!request) co_return ForwardError(request);
  const Result<> copied = co_await WaitForCopies(call, *request);
  if (!copied) co_return ForwardError(copied);
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  const Result<> created = co_await (*leader)->CreateSnapshots(request->names);
  if (!created) co_return ForwardError(created);
  co_return RenderView(call, ViewCreatedSnapshots);
}

Result<Future<Result<>>> DeleteSnapshot(Leader& leader, const ApiCall& call) {
  return leader.DeleteSnapshot(GetSnapshotName(call));
}

Result<Future<Result<>>> StartRevert(Leader& leader, const ApiCall& call) {
  return leader.StartRevert(GetSnapshotName(call));
}

Task<Result<HttpResponse>> CloneSnapshot(const ApiCall& call) {
  std::string clone_name;
  CloneOptions options;
  BodyReader reader(call.body);
  reader.ReadRequired("name", clone_name);
  reader.ReadOptional("class", options.volume_class);
  reader.ReadOptional("replicas", options.replica_count);
  reader.ReadOptional("labels", options.labels);
  reader.ReadOptional("idempotency_key", options.idempotency_key);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  const Result<VolumeId> id =
      co_await call.controller.leader()->CloneSnapshot(GetSnapshotName(call), clone_name, options);
  if (!id) co_return ForwardError(id);
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  const Result<const VolumeEntry*> clone = FindVolumeByName((*leader)->cluster(), clone_name);
  if (!clone) co_return ForwardError(clone);
  co_return MakeApiResponse(DescribeVolume(**leader, **clone));
}

// A backup orders its reads by these disks.
Result<ApiJson> ViewRuns(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume,
                            FindVolumeByName(leader.cluster(), call.parameters[0]));
  ApiJson runs = ApiJson::array();
  for (const RunPlacement& run : volume->record().runs) {
    if (run.is_internal()) continue;
    ApiJson disks = ApiJson::array();
    for (const DiskId disk : run.disks) {
      disks.push_back({{"node", FormatNodeName(disk.node)}, {"index", disk.index}});
    }
    runs.push_back({{"offset_bytes", run.range.offset},
                    {"size_bytes", run.range.length},
                    {"disks", std::move(disks)}});
  }
  return ApiJson{{"runs", std::move(runs)}};
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/snapshots", kReadOnly, ListAllSnapshots},
    AcceptBody({"POST", "/v1/snapshots", kAdministrator, CreateSnapshots}),
    {"GET", "/v1/volumes/{name}/runs", kReadOnly, ServeView<ViewRuns>},
    {"GET", "/v1/volumes/{name}/snapshots", kReadOnly, ServeView<ViewSnapshots>},
    {"DELETE", "/v1/volumes/{name}/snapshots/{snapshot}", kAdministrator,
     ServeCommand<DeleteSnapshot>},
    {"POST", "/v1/volumes/{name}/snapshots/{snapshot}/revert", kAdministrator,
     ServeCommand<StartRevert>},
    AcceptBody(
        {"POST", "/v1/volumes/{name}/snapshots/{snapshot}/clone", kAdministrator, CloneSnapshot}),
});

}  // namespace

std::span<const Route> GetSnapshotRoutes() { return kRoutes; }

}  // namespace spindown

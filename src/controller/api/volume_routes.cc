#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>
#include <utility>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"
#include "controller/api/volume_scan.h"
#include "controller/state/disk_power.h"
#include "controller/volumes/volume_labels.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {
namespace {

constexpr size_t kExplanationEventCount = 10;

Result<const VolumeEntry*> GetVolume(const Leader& leader, const ApiCall& call) {
  return FindVolumeByName(leader.cluster(), call.parameters[0]);
}

Task<Result<HttpResponse>> ListVolumes(const ApiCall& call) {
  if (const Result<> refreshed = co_await AwaitReports(call); !refreshed) {
    co_return ForwardError(refreshed);
  }
  const auto filter = call.target.query.find("name_contains");
  const std::string part =
      filter == call.target.query.end() ? "" : absl::AsciiStrToLower(filter->second);
  const auto label_filter = call.target.query.find("labels");
  const std::string selector = label_filter == call.target.query.end() ? "" : label_filter->second;
  co_return co_await ServePage(
      call, "volumes", [&](const Leader& leader, const VolumeEntry& volume, JsonArrayText& page) {
        if (absl::StrContains(absl::AsciiStrToLower(volume.record().name), part) &&
            MatchesLabelSelector(volume.record().labels, selector)) {
          page.Append(DescribeVolume(leader, volume));
        }
      });
}

Result<ApiJson> ViewVolume(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  return DescribeVolume(leader, *volume);
}

// For a name that is not in the path of `call`.
Result<HttpResponse> RenderNamedVolume(const ApiCall& call, const std::string& name) {
  return RenderView({.controller = call.controller,
                     .etcd_health = call.etcd_health,
                     .summarizer = call.summarizer,
                     .parameters = {name}},
                    ViewVolume);
}

ApiJson DescribeConnections(const GatewayRegistry& gateways, const VolumeConnectionList& list) {
  ApiJson connections = ApiJson::array();
  for (const ClientConnection& connection : list.connections) {
    connections.push_back({{"client_address", connection.client_address},
                           {"client_name", connection.client_name},
                           {"gateway", connection.gateway_name},
                           {"is_gateway_up", gateways.IsRunning(connection.gateway_name)},
                           {"open_time", FormatApiTime(connection.open_time)},
                           {"is_writer", connection.number == list.writer_number}});
  }
  return connections;
}

// Unlike the other responses with a volume, this one lists the connections.
Task<Result<HttpResponse>> ShowVolume(const ApiCall& call) {
  const Result<const VolumeEntry*> volume = GetVolume(*call.controller.leader(), call);
  if (!volume) co_return ForwardError(volume);
  const auto pending_list = call.controller.leader()->ListConnections((*volume)->id());
  if (const Result<> refreshed = co_await AwaitReports(call); !refreshed) {
    co_return ForwardError(refreshed);
  }
  const Result<VolumeConnectionList> list = co_await pending_list;

  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  Result<ApiJson> body = ViewVolume(**leader, call);
  if (!body) co_return ForwardError(body);
  (*body)["connections"] = list ? DescribeConnections((*leader)->gateways(), *list) : ApiJson();
  co_return MakeApiResponse(*body);
}

bool IsSlotOff(const ClusterState& cluster, DiskId disk) {
  return cluster.IsDiskReachable(disk) &&
         cluster.nodes().at(disk.node).observation.disks[disk.index].is_slot_off;
}

// Lists the volume's disks, each with the other awake volumes that have a home on it.
ApiJson ExplainDisks(const LeaderView& view, const VolumeEntry& volume) {
  std::map<DiskId, ApiJson> disks;
  for (const DiskId disk : GetVolumeStatus(view, volume).home_disks) {
    const DiskState state = view.cluster.GetDiskState(disk);
    const NodeStatus node = GetNodeStatus(view, view.cluster.nodes().at(disk.node));
    disks[disk] = {
        {"node", FormatNodeName(disk.node)},
        {"index", disk.index},
        {"state",
         FormatEnum(disk.index < node.disks.size() ? node.disks[disk.index].state : state)},
        {"cause", nullptr},
        {"cause_description", nullptr},
        {"pending_bytes", 0},
        {"awake_volumes", ApiJson::array()}};
    if (!IsSpinning(state) && state != DiskState::kSpinningUp) continue;
    const EnergyCause cause = GetEnergyCause(view.planner.plan(), disk, state);
    disks[disk]["cause"] = FormatEnum(cause);
    disks[disk]["cause_description"] = DescribeCause(cause);
  }
  for (const HomeDiskReport& report : volume.observation.report->home_disks) {
    if (disks.contains(report.disk)) disks[report.disk]["pending_bytes"] = report.pending_bytes;
  }
  std::set<VolumeId> other_ids;
  for (const auto& [disk, description] : disks) {
    const std::set<VolumeId>& ids = view.cluster.nodes().at(disk.node).home_volumes;
    other_ids.insert(ids.begin(), ids.end());
  }
  for (const VolumeId id : other_ids) {
    const VolumeEntry& other = view.cluster.volumes().at(id);
    const VolumeStatus status = GetVolumeStatus(view, other);
    if (id == volume.id() || status.condition == VolumeCondition::kSleeping) continue;
    for (const DiskId disk : status.home_disks) {
      if (disks.contains(disk)) disks[disk]["awake_volumes"].push_back(other.record().name);
    }
  }
  ApiJson list = ApiJson::array();
  for (auto& [disk, description] : disks) list.push_back(std::move(description));
  return list;
}

ApiJson DescribeRecentEvents(const Leader& leader, const std::string& subject) {
  ApiJson events = ApiJson::array();
  for (auto event = leader.events().rbegin();
       event != leader.events().rend() && events.size() < kExplanationEventCount; ++event) {
    if (event->subject == subject) events.insert(events.begin(), DescribeEvent(*event));
  }
  return events;
}

Result<ApiJson> ViewExplanation(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  const LeaderView& view = leader.view();
  double watts = 0;
  double always_on_watts = 0;
  for (const auto& [disk, share] : GetDiskShares(view.cluster, volume->record())) {
    const DiskState state = view.cluster.GetDiskState(disk);
    const auto node = view.cluster.nodes().find(disk.node);
    if (node == view.cluster.nodes().end()) continue;
    const PowerCosts power = GetDiskPower(view.environment, node->second.record(), disk.index);
    watts += share * GetDiskWatts(power, state, IsSlotOff(view.cluster, disk));
    always_on_watts += share * GetDiskWatts(power, IsSpinning(state) ? state : DiskState::kIdle);
  }
  const VolumeStatus status = GetVolumeStatus(view, *volume);
  const VolumeReport& report = volume->observation.report;
  const bool has_dropped_events = !leader.events().empty() && leader.events().front().sequence > 1;
  const VolumePlan* const plan = view.planner.FindVolumePlan(volume->id());
  return ApiJson{
      {"name", volume->record().name},
      {"state", FormatEnum(status.condition)},
      {"reason", plan != nullptr ? plan->reason : "the volume is new"},
      {"last_wake_reason", report.last_wake_reason},
      {"blocked_reason", status.blocked_reason},
      {"watts", watts},
      {"always_on_watts", always_on_watts},
      {"read_count", report.counters.read_count},
      {"stalled_read_count", report.counters.stalled_read_count},
      {"slow_read_count", report.counters.slow_read_count},
      {"disks", ExplainDisks(view, *volume)},
      {"events", DescribeRecentEvents(leader, volume->record().name)},
      {"events_start",
       has_dropped_events ? ApiJson(FormatApiTime(leader.events().front().time)) : ApiJson()}};
}

Task<Result<HttpResponse>> CreateVolume(const ApiCall& call) {
  VolumeSpecification specification{.should_wait_until_awake = true};
  BodyReader reader(call.body);
  reader.ReadRequired("name", specification.name);
  reader.ReadRequired("size_bytes", specification.size);
  reader.ReadOptional("class", specification.volume_class);
  reader.ReadOptional("replicas", specification.replica_count);
  reader.ReadOptional("preallocate", specification.is_preallocated);
  reader.ReadOptional("is_restoring", specification.is_restoring);
  reader.ReadOptional("labels", specification.labels);
  reader.ReadOptional("idempotency_key", specification.idempotency_key);
  reader.ReadOptional("wait_until_awake", specification.should_wait_until_awake);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  const Result<VolumeId> id = co_await call.controller.leader()->CreateVolume(specification);
  if (!id) co_return ForwardError(id);
  co_return RenderNamedVolume(call, specification.name);
}

Result<Future<Result<>>> UpdateVolume(Leader& leader, const ApiCall& call, VolumeUpdate update) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  return leader.UpdateVolume(volume->id(), std::move(update));
}

Result<Future<Result<>>> PatchVolume(Leader& leader, const ApiCall& call) {
  VolumeUpdate update;
  BodyReader reader(call.body);
  reader.ReadOptional("size_bytes", update.size);
  reader.ReadOptional("class", update.volume_class);
  reader.ReadOptional("is_restoring", update.is_restoring);
  reader.ReadOptional("labels", update.labels);
  reader.ReadOptional("replicas", update.replica_count);
  reader.ReadOptional("iops_limit", update.iops_limit);
  reader.ReadOptional("bandwidth_limit_bytes", update.bandwidth_limit);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  return UpdateVolume(leader, call, update);
}

Result<Future<Result<>>> GrantAccess(Leader& leader, const ApiCall& call) {
  return UpdateVolume(leader, call, {.granted_client = call.parameters[1]});
}

Result<Future<Result<>>> RevokeAccess(Leader& leader, const ApiCall& call) {
  return UpdateVolume(leader, call, {.revoked_client = call.parameters[1]});
}

Result<Future<Result<>>> DeleteVolume(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  SPINDOWN_ASSIGN_OR_RETURN(const bool is_forced,
                            ReadQuerySwitch(call.target, "force", "false", "true"));
  SPINDOWN_ASSIGN_OR_RETURN(
      const uint64_t expected_id,
      ReadQueryParameter<uint64_t>(call.target, "id", volume->id(), ParseUnsigned));
  if (expected_id != volume->id()) {
    return MakeError(ErrorCode::kConflict, "volume {} has id={}, not id={}", volume->record().name,
                     volume->id(), expected_id);
  }
  return leader.DeleteVolume(volume->id(), is_forced);
}

Result<Future<Result<>>> FenceVolume(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  return leader.FenceVolume(volume->id());
}

Task<Result<HttpResponse>> RenameVolume(const ApiCall& call) {
  std::string name;
  BodyReader reader(call.body);
  reader.ReadRequired("name", name);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  const Result<const VolumeEntry*> volume = GetVolume(*call.controller.leader(), call);
  if (!volume) co_return ForwardError(volume);
  const Result<> renamed = co_await call.controller.leader()->RenameVolume((*volume)->id(), name);
  if (!renamed) co_return ForwardError(renamed);
  co_return RenderNamedVolume(call, name);
}

Result<Future<Result<>>> AcceptLoss(Leader& leader, const ApiCall& call) {
  bool allows_stale_reads = false;
  bool discards_snapshots = false;
  BodyReader reader(call.body);
  reader.ReadRequired("allow_stale_reads", allows_stale_reads);
  reader.ReadOptional("discard_snapshots", discards_snapshots);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  if (!allows_stale_reads) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "allow_stale_reads must be true: the ranges of the lost writes are unknown");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  return leader.AcceptVolumeLoss(volume->id(), call.is_cancelled, discards_snapshots);
}

template <bool kShouldSleep>
Result<Future<Result<>>> SetSleeping(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume, GetVolume(leader, call));
  return leader.SetVolumeSleeping(volume->id(), kShouldSleep);
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/volumes", kReadOnly, ListVolumes},
    AcceptBody({"POST", "/v1/volumes", kAdministrator, CreateVolume}),
    {"GET", "/v1/volumes/{name}", kReadOnly, ShowVolume},
    AcceptBody(
        {"PATCH", "/v1/volumes/{name}", kAdministrator, ServeCommand<PatchVolume, ViewVolume>}),
    {"DELETE", "/v1/volumes/{name}", kAdministrator, ServeCommand<DeleteVolume>},
    {"POST", "/v1/volumes/{name}/fence", kAdministrator, ServeCommand<FenceVolume, ViewVolume>},
    AcceptBody({"POST", "/v1/volumes/{name}/rename", kAdministrator, RenameVolume}),
    {"POST", "/v1/volumes/{name}/sleep", kAdministrator,
     ServeCommand<SetSleeping<true>, ViewVolume>},
    {"POST", "/v1/volumes/{name}/wake", kAdministrator,
     ServeCommand<SetSleeping<false>, ViewVolume>},
    AcceptBody({"POST", "/v1/volumes/{name}/accept-loss", kAdministrator,
                ServeCommand<AcceptLoss, ViewVolume>}),
    {"GET", "/v1/volumes/{name}/explanation", kReadOnly,
     ServeCommand<RefreshReports, ViewExplanation>},
    {"PUT", "/v1/volumes/{name}/clients/{client}", kAdministrator,
     ServeCommand<GrantAccess, ViewVolume>},
    {"DELETE", "/v1/volumes/{name}/clients/{client}", kAdministrator,
     ServeCommand<RevokeAccess, ViewVolume>},
});

}  // namespace

std::span<const Route> GetVolumeRoutes() { return kRoutes; }

}  // namespace spindown

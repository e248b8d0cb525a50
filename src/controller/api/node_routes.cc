#include "base/result_macros.h"
#include "base/text.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

Result<const NodeEntry*> GetNode(const Leader& leader, const ApiCall& call,
                                 bool may_be_removed = false) {
  const auto& nodes = leader.cluster().nodes();
  const auto found = nodes.find(ParseNodeName(call.parameters[0]).value_or(0));
  if (found != nodes.end() && (may_be_removed || !found->second.record().is_removed)) {
    return &found->second;
  }
  return MakeError(ErrorCode::kNotFound, "node {:?} does not exist", call.parameters[0]);
}

Result<DiskId> GetDisk(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node, GetNode(leader, call));
  const Result<uint64_t> index = ParseUnsigned(call.parameters[1]);
  if (!index || *index >= node->record().disk_count) {
    return MakeError(ErrorCode::kNotFound, "node {} has no disk {:?}; its indexes are 0 to {}",
                     call.parameters[0], call.parameters[1], node->record().disk_count - 1);
  }
  return DiskId{node->id(), static_cast<uint32_t>(*index)};
}

// Accepts a removed node, so that a removal can be repeated and awaited.
Result<StorageUnit> GetUnit(const Leader& leader, const ApiCall& call) {
  if (call.parameters.size() > 1) {
    SPINDOWN_ASSIGN_OR_RETURN(const DiskId disk, GetDisk(leader, call));
    return StorageUnit{disk.node, disk.index};
  }
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node,
                            GetNode(leader, call, /*may_be_removed=*/true));
  return StorageUnit{node->id()};
}

Result<ApiJson> ViewNodes(const Leader& leader, const ApiCall& /*call*/) {
  return ApiJson{{"nodes", DescribeNodes(leader)}};
}

Result<ApiJson> ViewNode(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node, GetNode(leader, call));
  return DescribeNode(leader, *node);
}

Result<ApiJson> ViewDisks(const Leader& leader, const ApiCall& /*call*/) {
  ApiJson disks = ApiJson::array();
  for (const auto& [id, node] : leader.cluster().nodes()) {
    if (node.record().is_removed) continue;
    const NodeStatus status = GetNodeStatus(leader.view(), node);
    for (uint32_t index = 0; index < node.record().disk_count; ++index) {
      disks.push_back(DescribeDisk(leader, node, status, index));
    }
  }
  return ApiJson{{"disks", std::move(disks)}};
}

Result<ApiJson> ViewDisk(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const DiskId disk, GetDisk(leader, call));
  const NodeEntry& node = leader.cluster().nodes().at(disk.node);
  return DescribeDisk(leader, node, GetNodeStatus(leader.view(), node), disk.index);
}

template <NodeAction kAction>
Result<Future<Result<>>> ApplyAction(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node, GetNode(leader, call));
  return leader.ApplyNodeAction(node->id(), kAction, call.is_cancelled);
}

Result<Future<Result<>>> RemoveNode(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const StorageUnit unit, GetUnit(leader, call));
  SPINDOWN_ASSIGN_OR_RETURN(const bool should_return_immediately,
                            ReadQuerySwitch(call.target, "wait", "true", "false"));
  return should_return_immediately ? leader.StartEvacuation({unit, /*should_remove=*/true})
                                   : leader.ApplyNodeAction(unit.node, NodeAction::kRemove);
}

Result<Future<Result<>>> RestartNode(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const bool is_graceful,
                            ReadQuerySwitch(call.target, "graceful", "false", "true"));
  return is_graceful ? ApplyAction<NodeAction::kRestartGracefully>(leader, call)
                     : ApplyAction<NodeAction::kRestart>(leader, call);
}

template <bool kIsRetired>
Result<Future<Result<>>> SetRetired(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const StorageUnit unit, GetUnit(leader, call));
  return kIsRetired ? leader.StartEvacuation({unit}) : leader.CancelEvacuation(unit);
}

Task<Result<HttpResponse>> ServeProgress(const ApiCall& call) {
  Leader& leader = *call.controller.leader();
  const Result<StorageUnit> unit = GetUnit(leader, call);
  if (!unit) co_return ForwardError(unit);
  const Result<bool> is_removal = ReadQuerySwitch(call.target, "removal", "false", "true");
  if (!is_removal) co_return ForwardError(is_removal);
  const Result<EvacuationProgress> progress =
      co_await leader.GetEvacuationProgress({*unit, *is_removal && !unit->disk_index});
  if (!progress) co_return ForwardError(progress);
  co_return MakeApiResponse(ApiJson{{"is_complete", progress->is_complete},
                                    {"home_count", progress->home_count},
                                    {"stream_count", progress->stream_count},
                                    {"blocked_reason", progress->blocked_reason}});
}

Task<Result<HttpResponse>> ServeDestruction(const ApiCall& call) {
  Leader& leader = *call.controller.leader();
  const Result<StorageUnit> unit = GetUnit(leader, call);
  if (!unit) co_return ForwardError(unit);
  const auto allows_single_copy =
      ReadQuerySwitch(call.target, "allow_single_copy", "false", "true");
  if (!allows_single_copy) co_return ForwardError(allows_single_copy);
  const auto losses = co_await leader.DeclareDestroyed(*unit, *allows_single_copy);
  if (!losses) co_return ForwardError(losses);
  ApiJson volumes = ApiJson::array();
  for (const VolumeLoss& loss : *losses) {
    volumes.push_back({{"name", loss.volume_name},
                       {"remaining_copies", loss.remaining_copy_count},
                       {"working_copies", loss.working_copy_count},
                       {"single_copy_bytes", loss.single_copy_bytes}});
  }
  co_return MakeApiResponse(ApiJson{{"volumes", std::move(volumes)}});
}

using enum ApiRole;
using enum NodeAction;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/nodes", kReadOnly, ServeCommand<RefreshReports, ViewNodes>},
    {"GET", "/v1/nodes/{name}", kReadOnly, ServeCommand<RefreshReports, ViewNode>},
    {"DELETE", "/v1/nodes/{name}", kAdministrator, ServeCommand<RemoveNode>},
    {"POST", "/v1/nodes/{name}/destroyed", kAdministrator, ServeDestruction},
    {"GET", "/v1/nodes/{name}/drain", kReadOnly, ServeProgress},
    {"POST", "/v1/nodes/{name}/drain", kAdministrator, ServeCommand<ApplyAction<kDrain>, ViewNode>},
    {"POST", "/v1/nodes/{name}/undrain", kAdministrator,
     ServeCommand<ApplyAction<kUndrain>, ViewNode>},
    {"POST", "/v1/nodes/{name}/restart", kAdministrator, ServeCommand<RestartNode, ViewNode>},
    {"PUT", "/v1/nodes/{name}/restart-preparation", kAdministrator,
     ServeCommand<ApplyAction<kPrepareRestart>, ViewNode>},
    {"DELETE", "/v1/nodes/{name}/restart-preparation", kAdministrator,
     ServeCommand<ApplyAction<kCancelRestart>, ViewNode>},
    {"PUT", "/v1/nodes/{name}/maintenance", kAdministrator,
     ServeCommand<ApplyAction<kStartMaintenance>, ViewNode>},
    {"DELETE", "/v1/nodes/{name}/maintenance", kAdministrator,
     ServeCommand<ApplyAction<kEndMaintenance>, ViewNode>},
    {"POST", "/v1/nodes/{name}/power-cut", kAdministrator,
     ServeCommand<ApplyAction<kPowerCut>, ViewNode>},
    {"GET", "/v1/disks", kReadOnly, ServeCommand<RefreshReports, ViewDisks>},
    {"GET", "/v1/nodes/{name}/disks/{index}", kReadOnly, ServeCommand<RefreshReports, ViewDisk>},
    {"POST", "/v1/nodes/{name}/disks/{index}/destroyed", kAdministrator, ServeDestruction},
    {"GET", "/v1/nodes/{name}/disks/{index}/replacement", kReadOnly, ServeProgress},
    {"PUT", "/v1/nodes/{name}/disks/{index}/replacement", kAdministrator,
     ServeCommand<SetRetired<true>, ViewDisk>},
    {"DELETE", "/v1/nodes/{name}/disks/{index}/replacement", kAdministrator,
     ServeCommand<SetRetired<false>, ViewDisk>},
});

}  // namespace

std::span<const Route> GetNodeRoutes() { return kRoutes; }

}  // namespace spindown

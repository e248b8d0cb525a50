#include "base/result_macros.h"
#include "base/text.h"
#include "controller/api/representations.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

Result<const NodeEntry*> GetNode(const Leader& leader, const ApiCall& call) {
  const auto& nodes = leader.context().cluster.nodes();
  const auto found = nodes.find(ParseNodeName(call.parameters[0]).value_or(0));
  if (found != nodes.end() && !found->second.record().is_removed) return &found->second;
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

Result<ApiJson> ViewNodes(const Leader& leader, const ApiCall& /*call*/) {
  return ApiJson{{"nodes", DescribeNodes(leader)}};
}

Result<ApiJson> ViewNode(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node, GetNode(leader, call));
  return DescribeNode(leader, *node);
}

Result<ApiJson> ViewDisks(const Leader& leader, const ApiCall& /*call*/) {
  ApiJson disks = ApiJson::array();
  for (const auto& [id, node] : leader.context().cluster.nodes()) {
    if (node.record().is_removed) continue;
    const NodeStatus status = GetNodeStatus(leader.context(), node);
    for (uint32_t index = 0; index < node.record().disk_count; ++index) {
      disks.push_back(DescribeDisk(node, status, index));
    }
  }
  return ApiJson{{"disks", std::move(disks)}};
}

Result<ApiJson> ViewDisk(const Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const DiskId disk, GetDisk(leader, call));
  const NodeEntry& node = leader.context().cluster.nodes().at(disk.node);
  return DescribeDisk(node, GetNodeStatus(leader.context(), node), disk.index);
}

template <NodeAction kAction>
Result<Future<Result<>>> ApplyAction(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const NodeEntry* const node, GetNode(leader, call));
  return leader.ApplyNodeAction(node->id(), kAction);
}

template <bool kIsRetired>
Result<Future<Result<>>> SetRetired(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const DiskId disk, GetDisk(leader, call));
  return leader.SetDiskRetired(disk, kIsRetired);
}

using enum ApiRole;
using enum NodeAction;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/nodes", kReadOnly, ServeCommand<RefreshReports, ViewNodes>},
    {"GET", "/v1/nodes/{name}", kReadOnly, ServeCommand<RefreshReports, ViewNode>},
    {"DELETE", "/v1/nodes/{name}", kAdministrator, ServeCommand<ApplyAction<kRemove>>},
    {"POST", "/v1/nodes/{name}/drain", kAdministrator, ServeCommand<ApplyAction<kDrain>, ViewNode>},
    {"POST", "/v1/nodes/{name}/undrain", kAdministrator,
     ServeCommand<ApplyAction<kUndrain>, ViewNode>},
    {"POST", "/v1/nodes/{name}/restart", kAdministrator,
     ServeCommand<ApplyAction<kRestart>, ViewNode>},
    {"POST", "/v1/nodes/{name}/power-cut", kAdministrator,
     ServeCommand<ApplyAction<kPowerCut>, ViewNode>},
    {"GET", "/v1/disks", kReadOnly, ServeCommand<RefreshReports, ViewDisks>},
    {"PUT", "/v1/nodes/{name}/disks/{index}/replacement", kAdministrator,
     ServeCommand<SetRetired<true>, ViewDisk>},
    {"DELETE", "/v1/nodes/{name}/disks/{index}/replacement", kAdministrator,
     ServeCommand<SetRetired<false>, ViewDisk>},
});

}  // namespace

std::span<const Route> GetNodeRoutes() { return kRoutes; }

}  // namespace spindown

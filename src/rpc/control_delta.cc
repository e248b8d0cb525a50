#include "rpc/control_delta.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

namespace spindown {

void ControlDeltaDecoder::ExpandResponse(HeartbeatResponse& response) {
  ExpandViews(response);
  if (!response.directive) return;
  std::vector<VolumeDirective>& volumes = response.directive->volumes;
  if (std::exchange(response.omits_unchanged_volumes, false)) {
    const std::vector<VolumeDirective> changed_volumes = std::exchange(volumes, {});
    // Of two directives for one volume, the union has that of the first range.
    std::ranges::set_union(changed_volumes, volumes_, std::back_inserter(volumes), {},
                           &VolumeDirective::volume, &VolumeDirective::volume);
  }
  volumes_ = volumes;
}

void ControlDeltaDecoder::ExpandViews(HeartbeatResponse& response) {
  for (const NodeView& view : response.changed_nodes) views_[view.id] = view;
  std::set<NodeId> changed_ids;
  for (const auto& [id, disk] : std::exchange(response.changed_disks, {})) {
    const auto view = views_.find(id.node);
    if (view == views_.end() || id.index >= view->second.disks.size()) continue;
    view->second.disks[id.index] = disk;
    changed_ids.insert(id.node);
  }
  for (const NodeId id : changed_ids) response.changed_nodes.push_back(views_.at(id));
}

}  // namespace spindown

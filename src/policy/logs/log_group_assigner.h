#pragma once

#include <optional>
#include <vector>

#include "policy/tables.h"

namespace spindown {

// Assigns each volume to a log group. The volumes of a node with a low load share one
// group, so that their appends and replies share connections, packets and wakeups. The volumes of
// any other node are balanced one by one. See journal/log-groups-by-manager.md.
//
// A change of a group's disks then also costs requests to the metadata store from only a few nodes.
// A move to another group costs commits, so the volumes of a node without a writer leave their
// group only if that is overloaded.
class LogGroupAssigner {
 public:
  // The loads are shares of what one group should take.
  struct Volume {
    double load = 0;
    double space_load = 0;
    NodeId manager = 0;  // As planned, or 0.
  };

  // Precedes the first call of AssignVolumes.
  void RestoreAssignment(VolumeId volume, size_t group_index) { indexes_[volume] = group_index; }
  // Unless `are_loads_known`, restored assignments change only if a group is overloaded.
  void AssignVolumes(const VolumeMap<Volume>& volumes, size_t group_count, bool are_loads_known);
  size_t GetGroupIndex(VolumeId volume) const { return indexes_.at(volume); }

 private:
  struct Node {
    double load = 0;
    bool has_writer = false;
    std::optional<size_t> group_index;  // Unset if its volumes are balanced one by one.
  };

  void AssignNodes(const VolumeMap<Volume>& volumes, size_t group_count);
  void InferNodeGroups(const VolumeMap<Volume>& volumes);

  VolumeMap<size_t> indexes_;
  std::vector<Node> nodes_;  // By NodeId.
};

}  // namespace spindown

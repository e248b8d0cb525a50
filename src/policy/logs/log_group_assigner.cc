#include "policy/logs/log_group_assigner.h"

#include <algorithm>
#include <map>

#include "policy/parameters.h"

namespace spindown {
namespace {

// Above this load, a group's volumes also leave for the groups of nodes without a writer.
constexpr double kMaxLoadWithIdleVolumes = 1.1;
constexpr double kIdleWeight = 1e-4;

// A node with a higher load would unbalance the groups, and its connections are busy anyway. More
// groups can pack larger loads.
double GetMaxNodeLoad(size_t group_count) {
  return std::clamp(0.05 * static_cast<double>(group_count), 0.2, 0.5);
}

size_t FindLightestGroup(const std::vector<double>& group_loads) {
  return std::ranges::min_element(group_loads) - group_loads.begin();
}

// Returns the group for `load`, which `group_loads` includes in `current_index` if that is set.
size_t SelectGroup(const std::vector<double>& group_loads, std::optional<size_t> current_index,
                   double load) {
  if (current_index && group_loads[*current_index] <= 1) return *current_index;
  const size_t lightest_index = FindLightestGroup(group_loads);
  // Compares the load of the others, so that two busy volumes are separated too.
  const bool should_stay =
      current_index && group_loads[lightest_index] >=
                           (group_loads[*current_index] - load) * kParameters.logs.shrink_load;
  return should_stay ? *current_index : lightest_index;
}

void MoveLoad(std::vector<double>& group_loads, std::optional<size_t> source_index,
              size_t target_index, double load) {
  if (source_index) group_loads[*source_index] -= load;
  group_loads[target_index] += load;
}

}  // namespace

void LogGroupAssigner::AssignVolumes(const VolumeMap<Volume>& volumes, size_t group_count,
                                     bool are_loads_known) {
  indexes_.EraseIf([&](const auto& entry) {
    return !volumes.contains(entry.first) || entry.second >= group_count;
  });
  if (!are_loads_known || group_count == 1) nodes_.clear();
  if (group_count > 1) AssignNodes(volumes, group_count);
  std::vector<double> group_loads(group_count);
  for (const auto& [id, index] : indexes_) group_loads[index] += volumes.at(id).load;

  for (const auto& [id, volume] : volumes) {
    const auto entry = indexes_.find(id);
    const auto current_index =
        entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
    std::optional<size_t> index =
        volume.manager < nodes_.size() ? nodes_[volume.manager].group_index : std::nullopt;
    if (!index) {
      index = SelectGroup(group_loads, current_index, volume.load);
    } else if (!are_loads_known || !nodes_[volume.manager].has_writer) {
      if (current_index && group_loads[*current_index] <= kMaxLoadWithIdleVolumes) continue;
      if (!current_index && group_loads[*index] + volume.load > 1) {
        index = FindLightestGroup(group_loads);
      }
    }
    if (index == current_index) continue;
    MoveLoad(group_loads, current_index, *index, volume.load);
    indexes_[id] = *index;
  }
}

// Balances the loads that the groups would have with every volume in the group of its node.
void LogGroupAssigner::AssignNodes(const VolumeMap<Volume>& volumes, size_t group_count) {
  for (Node& node : nodes_) node = {.group_index = node.group_index};
  for (const auto& [id, volume] : volumes) {
    if (volume.manager == 0) continue;
    if (volume.manager >= nodes_.size()) nodes_.resize(volume.manager + 1);
    nodes_[volume.manager].load += volume.load;
    nodes_[volume.manager].has_writer |= volume.load > kParameters.logs.min_volume_load;
  }
  const auto needs_group = [max_load = GetMaxNodeLoad(group_count)](const Node& node) {
    return node.load > 0 && node.load <= max_load;
  };
  for (Node& node : nodes_) {
    if (node.group_index >= group_count) node.group_index.reset();
  }
  if (std::ranges::any_of(
          nodes_, [&](const Node& node) { return needs_group(node) && !node.group_index; })) {
    InferNodeGroups(volumes);
  }

  std::vector<double> group_loads(group_count);
  for (Node& node : nodes_) {
    if (!needs_group(node)) node.group_index.reset();
    if (node.group_index) group_loads[*node.group_index] += node.load;
  }
  for (const auto& [id, index] : indexes_) {
    const Volume& volume = volumes.at(id);
    if (volume.manager == 0 || !needs_group(nodes_[volume.manager])) {
      group_loads[index] += volume.load;
    }
  }
  for (Node& node : nodes_) {
    if (!needs_group(node)) continue;
    const size_t index = SelectGroup(group_loads, node.group_index, node.load);
    MoveLoad(group_loads, node.group_index, index, node.load);
    node.group_index = index;
  }
}

// Gives each node without a group the one that has most of its writes, or of its volumes.
void LogGroupAssigner::InferNodeGroups(const VolumeMap<Volume>& volumes) {
  std::map<NodeId, std::map<size_t, double>> loads_by_node;
  for (const auto& [id, index] : indexes_) {
    const Volume& volume = volumes.at(id);
    if (volume.manager == 0 || nodes_[volume.manager].group_index) continue;
    const bool is_idle = volume.load <= kParameters.logs.min_volume_load;
    loads_by_node[volume.manager][index] += is_idle ? kIdleWeight * volume.load : volume.load;
  }
  for (const auto& [node, loads] : loads_by_node) {
    nodes_[node].group_index =
        std::ranges::max_element(loads, {}, &std::pair<const size_t, double>::second)->first;
  }
}

}  // namespace spindown

#include "metadata/journal/restored_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/result_macros.h"
#include "metadata/history_records.h"
#include "metadata/journal/boot_intent.h"
#include "metadata/journal/known_nodes.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Exceeds the boots that only a missing journal knew. A recovery would trust a reused boot ID.
constexpr BootId kSkippedBootCount = 65536;

// Lower bounds from the records of volumes, which can be newer than every copy of the NodeRecord.
struct NodeBounds {
  uint32_t disk_count = 0;
  BootId boot_id = 0;
};

// Returns each node that is known to have existed.
Result<std::map<NodeId, NodeBounds>> FindMentionedNodes(const MetadataSnapshot& merged,
                                                        const MergeOptions& options) {
  std::map<NodeId, NodeBounds> node_bounds;
  const auto add_disk = [&](DiskId disk, BootId boot_id = 0) {
    if (disk.node == 0) return;
    NodeBounds& bounds = node_bounds[disk.node];
    bounds.disk_count = std::max(bounds.disk_count, disk.index + 1);
    bounds.boot_id = std::max(bounds.boot_id, boot_id);
  };
  for (const auto& nodes :
       {options.expected_nodes, options.removed_nodes, options.nodes_without_journal}) {
    for (const NodeId node : nodes) add_disk({node});
  }
  const auto checkpoint = merged.FindRecord<CheckpointRecord>("").value_or(CheckpointRecord());
  for (const auto [first, last] : checkpoint.nodes.ranges) {
    for (uint64_t node = first; node <= last; ++node) add_disk({static_cast<NodeId>(node)});
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto nodes, merged.ListRecords<NodeRecord>());
  for (const NodeRecord& node : nodes) add_disk({node.id});
  SPINDOWN_ASSIGN_OR_RETURN(const auto epochs, merged.ListRecords<EpochRecord>());
  for (const EpochRecord& epoch : epochs) add_disk({epoch.manager}, epoch.manager_boot_id);
  SPINDOWN_ASSIGN_OR_RETURN(const auto volumes, merged.ListRecords<VolumeRecord>());
  for (const VolumeRecord& volume : volumes) {
    for (const RunPlacement& run : volume.runs) std::ranges::for_each(run.disks, add_disk);
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto states, merged.ListRecords<VolumeState>());
  for (const VolumeState& state : states) {
    for (const StreamRecord& stream : state.streams) {
      for (const StreamMember& member : stream.members) add_disk(member.disk, member.boot_id);
    }
    for (const RunState& run : state.runs) {
      for (const HomeRecord& home : run.homes) add_disk(home.disk, home.verified_boot_id);
    }
  }
  return node_bounds;
}

// Returns the record of `node` in its own journal.
template <typename Record>
Result<Record> FindOwnRecord(std::span<const SnapshotFrame> sources, NodeId node) {
  MetadataSnapshot journals;
  for (const SnapshotFrame& source : sources) {
    if (source.source_node == node) journals.MergeKey(source.snapshot, MakeKey<Record>(node));
  }
  return journals.FindRecord<Record>(node);
}

// Returns the label of a node whose NodeRecord is in no source, or an empty string.
std::string FindKnownRack(std::span<const SnapshotFrame> sources, NodeId node) {
  std::set<std::string> racks;
  for (const SnapshotFrame& source : sources) {
    const auto known =
        source.snapshot.FindRecord<KnownNodesRecord>("").value_or(KnownNodesRecord());
    for (const RackMembers& members : known.racks) {
      if (members.ids.Contains(node)) racks.insert(members.rack);
    }
  }
  return racks.size() == 1 ? *racks.begin() : std::string();
}

}  // namespace

Result<std::set<NodeId>> ReconcileNodes(MetadataSnapshot& merged,
                                        std::span<const SnapshotFrame> sources,
                                        const MergeOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto node_bounds, FindMentionedNodes(merged, options));
  const auto checkpoint = merged.FindRecord<CheckpointRecord>("").value_or(CheckpointRecord());
  std::set<NodeId> exempted_nodes;
  std::vector<std::string> missing_names;
  for (const auto [id, bounds] : node_bounds) {
    const Result<NodeRecord> merged_record = merged.FindRecord<NodeRecord>(id);
    NodeRecord node = merged_record.value_or(NodeRecord{.id = id});
    if (!merged_record) node.rack = FindKnownRack(sources, id);
    node.is_removed |= checkpoint.removed_nodes.Contains(id);
    const Result<NodeRecord> own_record = FindOwnRecord<NodeRecord>(sources, id);
    const auto intent = FindOwnRecord<BootIntentRecord>(sources, id).value_or(BootIntentRecord());
    // A journal that lacks the latest boot of its node was rolled back.
    const BootId latest_boot_id = std::max(node.boot_id, bounds.boot_id);
    const bool is_journal_current =
        own_record && std::max(own_record->boot_id, intent.boot_id) >= latest_boot_id;
    // A boot on a rolled-back store can have a lower revision than the boot before it.
    if (is_journal_current && own_record->boot_id > node.boot_id && !node.is_removed) {
      node = *own_record;
    }
    node.disk_count = std::max(node.disk_count, bounds.disk_count);
    node.log_reset_boot_ids.resize(node.disk_count);
    // A rolled-back journal appears current if no other source has a later boot.
    if (options.removed_nodes.contains(id) || options.nodes_without_journal.contains(id)) {
      exempted_nodes.insert(id);
      node.boot_id = std::max(latest_boot_id, intent.boot_id) + kSkippedBootCount;
      node.unplanned_boot_id = node.boot_id;
      // The journal may have held the only record of a log reset, or of the disk generations.
      std::ranges::fill(node.log_reset_boot_ids, node.boot_id);
      // The record can precede a boot, in which the node took log records.
      node.power_state = NodePowerState::kOn;
    } else if (!is_journal_current && !node.is_removed) {
      missing_names.push_back(FormatNodeName(id));
    }
    // No source has the NodeRecord of that boot, but streams can name its ID or an earlier one.
    if (intent.boot_id > node.boot_id) {
      node.boot_id = node.unplanned_boot_id = intent.boot_id;
      node.power_state = NodePowerState::kOn;
    }
    node.is_removed |= options.removed_nodes.contains(id);
    // No journal records a cancellation, and the node or disk can hold new copies since then.
    node.is_removal_pending = false;
    node.destroyed_disks.clear();
    merged.ReplaceRecord(id, node);
  }
  if (missing_names.empty()) return exempted_nodes;
  return MakeError(
      ErrorCode::kConflict,
      "the metadata journal of node {0} is missing, damaged or outdated, and may hold "
      "the only record of the latest writes; to accept that, pass `--removed-node {1}` "
      "if the node is destroyed, or `--missing-journal {1}` to keep its data",
      fmt::join(missing_names, ", "), missing_names.front());
}

}  // namespace spindown

#include "metadata/copy_rule.h"

#include <algorithm>
#include <set>

#include "metadata/failure_domain.h"
#include "metadata/held_ranges.h"

namespace spindown {
namespace {

// Returns why `remaining` is no copy, or an empty string.
std::string_view FindDefect(const RemainingHome& remaining) {
  if (!remaining.home.is_readable) return "is not readable";
  if (remaining.home.is_damaged) return "is damaged";
  if (remaining.home.is_leaving || IsLeaving(remaining.node, remaining.home.disk.index)) {
    return "has a leaving mark";
  }
  if (remaining.confirmed_boot_id == 0 || remaining.confirmed_boot_id != remaining.node.boot_id) {
    return "is not verified in the last boot of its node";
  }
  return {};
}

// True if the legacy `homes` that satisfy `is_counted` have every write that the bypassed `home`
// lacks. Together they are one copy.
bool HasLaterWrites(std::span<const HomeRecord> homes, const HomeRecord& home, auto is_counted) {
  for (const HomeRecord* last = &home;;) {
    const auto next = std::ranges::find_if(homes, [&](const HomeRecord& other) {
      return FollowsBypassedHome(other, *last) && is_counted(other);
    });
    if (next == homes.end() || !next->bypassed_watermark) return next != homes.end();
    last = &*next;
  }
}

// Counts the copies among the `holders` of one sector.
uint32_t CountHolders(std::span<const HomeRecord> holders, auto is_counted,
                      const CopyFilter& filter) {
  const auto is_accepted = [&](const HomeRecord& home) {
    const auto& accepts_home =
        home.is_readable ? filter.accepts_readable_home : filter.accepts_incomplete_home;
    return home.HasData() && is_counted(home.disk) && (!accepts_home || accepts_home(home));
  };
  return CountCopies(holders, [&](const HomeRecord& home) {
    return is_accepted(home) && !home.replacement &&
           (!home.bypassed_watermark || HasLaterWrites(holders, home, is_accepted));
  });
}

}  // namespace

std::string FormatStorageUnit(StorageUnit unit) {
  const std::string name = FormatNodeName(unit.node);
  return unit.disk_index ? fmt::format("disk {} of {}", *unit.disk_index, name) : "node " + name;
}

bool IsLeaving(const NodeRecord& node, uint32_t disk_index) {
  return node.is_removed || node.is_evacuating ||
         std::ranges::count(node.retired_disks, disk_index) > 0;
}

bool IsLogDevice(const NodeRecord& node, uint32_t disk_index) {
  return disk_index < node.devices.size() && node.devices[disk_index].is_log_device();
}

bool IsDestroyed(const NodeRecord& node, uint32_t disk_index) {
  return node.is_removed || std::ranges::count(node.destroyed_disks, disk_index) > 0;
}

bool IsRestartPending(const NodeRecord& node) {
  return node.restart_boot_id != 0 && node.restart_boot_id == node.boot_id &&
         node.power_state != NodePowerState::kOff;
}

bool IsStopExpected(const NodeRecord& node) {
  return node.is_in_maintenance || IsRestartPending(node);
}

bool AcceptsStreams(const NodeRecord& node, uint32_t disk_index) {
  return node.power_state == NodePowerState::kOn && !IsLeaving(node, disk_index) &&
         !IsRestartPending(node);
}

Result<> CheckHomeDrop(const HomeDrop& drop) {
  FailureDomainMap domains;
  domains.SetNode(drop.source_node);
  std::set<NodeId> nodes;
  for (const RemainingHome& remaining : drop.remaining_homes) {
    if (const std::string_view defect = FindDefect(remaining); !defect.empty()) {
      return MakeError(ErrorCode::kConflict, "home {} on {} {}", remaining.home.id,
                       FormatNodeName(remaining.home.disk.node), defect);
    }
    nodes.insert(remaining.home.disk.node);
    domains.SetNode(remaining.node);
  }
  if (nodes.size() < drop.replica_count) {
    return MakeError(ErrorCode::kConflict, "{} copies would remain, but replica_count={}",
                     nodes.size(), drop.replica_count);
  }
  if (drop.is_source_lost || domains.SpansTwoDomains(nodes)) return {};
  nodes.insert(drop.source_node.id);
  if (!domains.SpansTwoDomains(nodes)) return {};
  return MakeError(ErrorCode::kConflict, "the remaining homes are all in one rack");
}

void UnitReferences::AddVolume(const VolumeRecord& record, const VolumeState& state,
                               StorageUnit unit) {
  const auto is_in_unit = [&](DiskId disk) { return unit.Contains(disk); };
  if (state.runs.size() < record.runs.size()) unknown_volume_name = record.name;
  for (const RunPlacement& run : record.runs) {
    placement_count += std::ranges::count_if(run.disks, is_in_unit);
  }
  for (const RunState& run : state.runs) {
    home_count += std::ranges::count_if(run.homes, is_in_unit, &HomeRecord::disk);
  }
  for (const StreamRecord& stream : state.streams) {
    stream_count += std::ranges::count_if(stream.members, is_in_unit, &StreamMember::disk);
  }
}

Result<> CheckDisksSearched(const UnlistedDataRecord& record, const NodeRecord& node,
                            StorageUnit unit) {
  for (const uint32_t index : record.unsearched_disks) {
    if (!unit.Contains({node.id, index}) || IsDestroyed(node, index)) continue;
    return MakeError(ErrorCode::kConflict,
                     "disk {} of {} failed before the search for unlisted data, and can hold the "
                     "newest home of a volume; restart the node once the disk works, or give it up "
                     "with `disk replace --destroyed`",
                     index, FormatNodeName(node.id));
  }
  return {};
}

Result<> CheckNoUnlistedData(const UnlistedDataRecord& record, uint64_t restore_generation,
                             StorageUnit unit) {
  if (record.scanned_generation < restore_generation) {
    return MakeError(ErrorCode::kConflict,
                     "{} must run to search its disks for unlisted data after the restore",
                     FormatNodeName(unit.node));
  }
  for (const UnlistedData& data : record.entries) {
    if (data.is_discarded || !unit.Contains({unit.node, data.disk_index})) continue;
    return MakeError(ErrorCode::kConflict,
                     "it holds unlisted data of the former volume {}; adopt or discard that first, "
                     "see `unlisted list`",
                     data.key.volume);
  }
  return {};
}

std::optional<uint32_t> CountOtherCopies(const VolumeState& state, StorageUnit unit,
                                         const std::function<bool(DiskId)>& is_counted,
                                         const CopyFilter& filter) {
  const auto is_in_unit = [&](DiskId disk) { return unit.Contains(disk); };
  const auto is_other = [&](DiskId disk) { return !unit.Contains(disk) && is_counted(disk); };
  std::optional<uint32_t> min_count;
  const auto add_count = [&](uint32_t count) {
    min_count = std::min(min_count.value_or(count), count);
  };
  for (const RunState& run : state.runs) {
    if (std::ranges::none_of(run.homes, is_in_unit, &HomeRecord::disk)) continue;
    for (const std::vector<HomeRecord>& holders : ListHolderSets(run)) {
      const auto has_data_in_unit = [&](const HomeRecord& home) {
        return is_in_unit(home.disk) && home.HasData();
      };
      if (std::ranges::any_of(holders, has_data_in_unit)) {
        add_count(CountHolders(holders, is_other, filter));
      }
    }
  }
  for (const StreamRecord& stream : state.streams) {
    if (std::ranges::none_of(stream.members, is_in_unit, &StreamMember::disk)) continue;
    add_count(std::ranges::count_if(stream.members, [&](const StreamMember& member) {
      return is_other(member.disk) &&
             (!filter.accepts_member || filter.accepts_member(stream, member));
    }));
  }
  return min_count;
}

std::map<HomeKey, uint32_t> CountOtherUnlistedCopies(
    std::span<const Stored<UnlistedDataRecord>> records, StorageUnit unit,
    const std::function<bool(DiskId)>& is_counted) {
  std::map<std::pair<HomeKey, uint64_t>, RunState> runs;  // By volume and offset.
  for (const auto& [record, revision] : records) {
    for (const UnlistedData& data : record.entries) {
      if (data.is_discarded || !data.is_home()) continue;
      HomeKey volume = data.key;
      volume.id = 0;
      runs[{volume, data.run.offset}].homes.push_back(
          {.disk = {record.id, data.disk_index}, .watermark = data.watermark});
    }
  }
  std::map<HomeKey, uint32_t> counts;
  const auto may_be_unfinished = [](const HomeRecord& home) { return home.watermark == Version(); };
  for (const auto& [key, run] : runs) {
    CopyFilter filter;
    if (!std::ranges::all_of(run.homes, may_be_unfinished)) {
      filter.accepts_readable_home = std::not_fn(may_be_unfinished);
    }
    if (const auto count = CountOtherCopies({.runs = {run}}, unit, is_counted, filter)) {
      uint32_t& min_count = counts.try_emplace(key.first, *count).first->second;
      min_count = std::min(min_count, *count);
    }
  }
  return counts;
}

}  // namespace spindown

#include "metadata/journal/discarded_volumes.h"

#include <algorithm>

#include "base/result_macros.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Returns each disk that can hold a home or a log record of `volume`.
std::set<DiskId> ListDataDisks(const VolumeRecord& volume, const VolumeState& state) {
  std::set<DiskId> disks;
  for (const RunPlacement& run : volume.runs) disks.insert(run.disks.begin(), run.disks.end());
  for (const RunState& run : state.runs) {
    for (const HomeRecord& home : run.homes) disks.insert(home.disk);
  }
  for (const StreamRecord& stream : state.streams) {
    for (const StreamMember& member : stream.members) disks.insert(member.disk);
  }
  return disks;
}

// True if the unlisted data of `volume` was discarded after the restore with `generation`.
bool IsDiscarded(const MetadataSnapshot& merged, const std::vector<UnlistedDataRecord>& records,
                 const VolumeRecord& volume, uint64_t generation) {
  std::set<NodeId> scanned_nodes;
  std::set<DiskId> unsearched_disks;
  bool has_discarded_entry = false;
  bool has_log_records = false;
  for (const UnlistedDataRecord& record : records) {
    if (record.scanned_generation >= generation) scanned_nodes.insert(record.id);
    for (const uint32_t index : record.unsearched_disks) {
      unsearched_disks.insert({record.id, index});
    }
    for (const UnlistedData& data : record.entries) {
      if (data.key.volume != volume.id) continue;
      if (data.is_home() && !data.is_discarded) return false;
      (data.is_discarded ? has_discarded_entry : has_log_records) = true;
    }
  }
  if (has_discarded_entry || has_log_records) return has_discarded_entry;
  // A later boot removes the discarded entries.
  const auto is_searched = [&](DiskId disk) {
    return (scanned_nodes.contains(disk.node) && !unsearched_disks.contains(disk)) ||
           merged.FindRecord<NodeRecord>(disk.node).value_or(NodeRecord()).is_removed;
  };
  const auto state = merged.FindRecord<VolumeState>(volume.id).value_or(VolumeState());
  return std::ranges::all_of(ListDataDisks(volume, state), is_searched);
}

}  // namespace

Result<> OmitDiscardedVolumes(RestoredMetadata& restored) {
  auto& [merged, warnings] = restored;
  const auto previous = merged.FindRecord<RestoredVolumesRecord>("");
  if (!previous) return {};
  SPINDOWN_ASSIGN_OR_RETURN(const auto unlisted, merged.ListRecords<UnlistedDataRecord>());
  SPINDOWN_ASSIGN_OR_RETURN(const auto volumes, merged.ListRecords<VolumeRecord>());
  for (const VolumeRecord& volume : volumes) {
    const uint64_t generation = merged.values().at(MakeKey<VolumeRecord>(volume.id)).generation;
    if (generation >= previous->generation || previous->ids.Contains(volume.id) ||
        !IsDiscarded(merged, unlisted, volume, previous->generation)) {
      continue;
    }
    for (const std::string& key : ListVolumeKeys(volume.id)) merged.Erase(key);
    const auto counter = merged.FindRecord<VolumeCounterRecord>("").value_or(VolumeCounterRecord());
    merged.ReplaceRecord("", VolumeCounterRecord{std::max(counter.last_id, volume.id)});
    warnings.push_back(fmt::format(
        "the former volume {} is omitted, because its data was discarded", volume.name));
  }
  return {};
}

void RecordRestoredVolumes(MetadataSnapshot& merged, uint64_t generation) {
  RestoredVolumesRecord record{.generation = generation};
  for (const auto& [key, value] : merged.values()) {
    if (const VolumeId id = ParseVolumeKey(key); id != 0) record.ids.Insert({id, id});
  }
  merged.ReplaceRecord("", record);
}

}  // namespace spindown

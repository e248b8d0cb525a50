#include "metadata/journal/restored_volumes.h"

#include <algorithm>
#include <map>

#include "base/result_macros.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Exceeds the limit of volumes, all of which may have been created without a manager.
constexpr VolumeId kSkippedVolumeCount = 131072;
constexpr uint32_t kSkippedIdCount = 65536;  // Of homes, and of streams.
constexpr Epoch kSkippedEpochCount = 256;
constexpr size_t kMaxSkippedRangeCount = 16;

// Only controllers use the counter, and they have no journal.
void RaiseVolumeCounter(MetadataSnapshot& merged, const IdRanges& deleted_ids) {
  auto counter = merged.FindRecord<VolumeCounterRecord>("").value_or(VolumeCounterRecord());
  for (const auto& [key, value] : merged.values()) {
    counter.last_id = std::max(counter.last_id, ParseVolumeKey(key));
  }
  for (const IdRanges::Range range : deleted_ids.ranges) {
    counter.last_id = std::max(counter.last_id, range.last);
  }
  counter.last_id += kSkippedVolumeCount;
  merged.ReplaceRecord("", counter);
}

void SkipIds(uint32_t& next_id, IdRanges& skipped_ids) {
  skipped_ids.Insert({next_id, next_id + kSkippedIdCount - 1});
  next_id += kSkippedIdCount;
  // A larger set only keeps more data.
  const auto& ranges = skipped_ids.ranges;
  if (ranges.size() > kMaxSkippedRangeCount) skipped_ids.Insert({ranges[0].first, ranges[1].last});
}

// A missing record yields `fallback`.
template <typename Record>
Result<Record> FindRecordOr(const MetadataSnapshot& merged, Record fallback) {
  const Result<Record> record = merged.FindRecord<Record>(fallback.id);
  return HasError(record, ErrorCode::kNotFound) ? fallback : record;
}

struct RestoredVolume {
  VolumeRecord record;
  EpochRecord epoch;
  VolumeState state;
  bool is_resize_lost = false;
};

// Removes the runs of a resize whose VolumeRecord no source has. Their homes become unlisted data.
void RemoveUnknownRuns(VolumeRecord& record, VolumeState& state) {
  for (; state.runs.size() > record.runs.size(); state.runs.pop_back()) {
    for (const HomeRecord& home : state.runs.back().homes) {
      record.skipped_home_ids.Insert({home.id, state.next_home_id});
    }
  }
  std::erase_if(state.lost_ranges, [&](ByteRange range) { return range.offset >= record.size; });
  for (ByteRange& range : state.lost_ranges) {
    range.length = std::min(range.length, record.size - range.offset);
  }
}

// Fails with kNotFound if the VolumeRecord is missing.
Result<RestoredVolume> ExtractVolume(MetadataSnapshot& merged, VolumeId id) {
  Result<VolumeRecord> record = merged.FindRecord<VolumeRecord>(id);
  SPINDOWN_ASSIGN_OR_RETURN(auto epoch, FindRecordOr(merged, EpochRecord{.id = id}));
  SPINDOWN_ASSIGN_OR_RETURN(auto state, FindRecordOr(merged, VolumeState{.id = id}));
  for (const std::string& key : ListVolumeKeys(id)) merged.Erase(key);
  if (!record) return ForwardError(record);
  const bool is_resize_lost = record->runs.size() < state.runs.size();
  if (is_resize_lost) RemoveUnknownRuns(*record, state);

  SkipIds(state.next_home_id, record->skipped_home_ids);
  SkipIds(state.next_stream_id, record->skipped_stream_ids);
  epoch.epoch = std::max(epoch.epoch, state.decided_version.epoch()) + kSkippedEpochCount;
  return RestoredVolume{*std::move(record), std::move(epoch), std::move(state), is_resize_lost};
}

// A missing journal may have held the only record that a copy has finished. If no other home of the
// run is known to survive, that copy becomes unlisted data when a manager replaces it.
void RetainUnreadableHomes(RestoredVolume& volume, const std::set<NodeId>& nodes_without_journal) {
  const auto is_surviving = [&](const HomeRecord& home) {
    return home.is_readable && !nodes_without_journal.contains(home.disk.node);
  };
  for (const RunState& run : volume.state.runs) {
    if (std::ranges::any_of(run.homes, is_surviving)) continue;
    for (const HomeRecord& home : run.homes) {
      if (!home.is_readable) volume.record.skipped_home_ids.Insert({home.id, home.id});
    }
  }
}

void InsertVolume(MetadataSnapshot& merged, const RestoredVolume& volume) {
  const VolumeId id = volume.record.id;
  merged.ReplaceRecord(id, volume.record);
  merged.ReplaceRecord(id, volume.epoch);
  merged.ReplaceRecord(id, volume.state);
  merged.ReplaceRecord(volume.record.name, VolumeNameRecord{volume.record.name, id});
  const uint32_t page_id = id / EpochPageRecord::kVolumeCount;
  auto page = merged.FindRecord<EpochPageRecord>(page_id).value_or(EpochPageRecord{page_id});
  page.epochs.resize(EpochPageRecord::kVolumeCount);
  page.epochs[id % EpochPageRecord::kVolumeCount] = volume.epoch.epoch;
  merged.ReplaceRecord(page_id, page);
}

}  // namespace

Result<> ReconcileVolumes(RestoredMetadata& restored,
                          const std::set<NodeId>& nodes_without_journal) {
  auto& [merged, warnings] = restored;
  const IdRanges deleted_ids = merged.DropDeletedVolumes();
  merged.EraseIf([](const std::string& key, const SnapshotValue& value) {
    return value.value.empty() || key.starts_with(VolumeNameRecord::kKeyPrefix) ||
           key.starts_with(EpochPageRecord::kKeyPrefix);
  });
  auto deleted = merged.FindRecord<DeletedVolumesRecord>("").value_or(DeletedVolumesRecord());
  deleted.ids = deleted_ids;
  merged.ReplaceRecord("", deleted);
  RaiseVolumeCounter(merged, deleted_ids);

  std::set<VolumeId, std::greater<>> ids;
  for (const auto& [key, value] : merged.values()) ids.insert(ParseVolumeKey(key));
  ids.erase(0);
  for (const VolumeId id : ids) {
    Result<RestoredVolume> volume = ExtractVolume(merged, id);
    if (HasError(volume, ErrorCode::kNotFound)) {
      warnings.push_back(fmt::format(
          "the metadata of volume ID {} is incomplete; `spindown unlisted list` shows its homes",
          id));
      continue;
    }
    if (!volume) return ForwardError(volume);
    std::string& name = volume->record.name;
    // A newer volume has the name, but no source records the deletion of this one.
    while (merged.FindRecord<VolumeNameRecord>(name)) {
      const std::string new_name = fmt::format("restored-{}-{}", id, warnings.size());
      warnings.push_back(fmt::format("an earlier volume {} is restored as {}", name, new_name));
      name = new_name;
    }
    if (nodes_without_journal.contains(volume->epoch.manager)) {
      RetainUnreadableHomes(*volume, nodes_without_journal);
      warnings.push_back(
          fmt::format("volume {} can lack its latest writes, because its manager {} has no journal",
                      name, FormatNodeName(volume->epoch.manager)));
    }
    if (volume->is_resize_lost) {
      warnings.push_back(
          fmt::format("volume {} has size={} again, because no source records its last resize",
                      name, volume->record.size));
    }
    InsertVolume(merged, *volume);
  }
  return {};
}

}  // namespace spindown

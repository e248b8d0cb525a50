#include "simulator/log_pruner.h"

#include <algorithm>

#include "device/superblock.h"
#include "simulator/power_checks.h"
#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

ByteRange ToFileRange(ByteRange log_range) {
  return {Superblock::kAreaSize + log_range.offset, log_range.length};
}

}  // namespace

LogPruner::LogPruner(SimulatedCluster& cluster)
    : cluster_(cluster),
      disk_geometry_(ResolveDiskProfile(cluster.config().disk).log_capacity),
      flash_geometry_(
          ResolveDeviceProfile(cluster.config(), cluster.config().node.GetDeviceCount() - 1)
              .log_capacity) {
  cluster.AddProcessEndObserver([this](SimulatedServer& server, ProcessEndCause cause) {
    if (cause != ProcessEndCause::kPowerOff || HoldsNeededCopy(cluster_, server.id())) {
      interrupted_nodes_.insert(server.id());
    }
  });
}

void LogPruner::PruneLogs(std::vector<VolumeId> volume_ids, bool may_fault_follow) {
  volume_ids_ = std::move(volume_ids);
  start_indexes_.clear();
  for (const VolumeState& volume : ReadRecords<VolumeState>(cluster_.metadata())) {
    for (const StreamRecord& stream : volume.streams) {
      start_indexes_[{volume.id, stream.id}] = stream.start_index;
    }
  }
  auto previous_segments = std::exchange(pruned_segments_, {});
  for (SimulatedServer& server : cluster_.servers()) {
    for (const std::string& name : server.storage().ListFiles()) {
      if (!name.ends_with(".log")) continue;
      PruneLog(server.storage().GetContents(name),
               name.starts_with(SimulatedDisks::kLogDeviceName) ? flash_geometry_ : disk_geometry_,
               may_fault_follow || interrupted_nodes_.contains(server.id()), previous_segments);
    }
  }
}

std::vector<SegmentDescriptor> LogPruner::ReadSealedSegments(const SparseContents& file,
                                                             const LogGeometry& geometry) {
  SegmentTable newest;
  for (uint32_t slot = 0; slot < LogGeometry::kTableSlotCount; ++slot) {
    const std::string bytes = file.Read(ToFileRange(geometry.GetTableRange(slot, 0))).ToString();
    if (const std::optional<LogFrame> frame = ParseFrame(bytes, kSegmentTableNonce)) {
      SegmentTable table = DecodeFromString<SegmentTable>(frame->body).value();
      if (table.sequence > newest.sequence) newest = std::move(table);
    }
  }
  if (!newest.segments.empty()) newest.segments.pop_back();
  return std::move(newest.segments);
}

std::optional<LogPruner::PrunedSegment> LogPruner::ReadSummary(const SparseContents& file,
                                                               const SegmentDescriptor& segment) {
  const std::string summary = file.Read(ToFileRange(segment.summary)).ToString();
  std::string_view remaining = summary;
  StreamIndexes end_indexes;
  PrunedSegment result;
  while (const std::optional<LogFrame> frame = ParseFrame(remaining, segment.nonce)) {
    const GroupTrailer group = DecodeFromString<GroupTrailer>(frame->body).value();
    for (const RecordDescriptor& record : group.records) {
      end_indexes[{record.key.volume, record.key.stream}] = record.index + 1;
      if (record.range.offset < kSnapshotStoreOffset || record.data_sector == 0) continue;
      const ByteRange range = ToFileRange({record.data_sector * kSectorSize, record.range.length});
      if (file.Read({range.offset, kSectorSize}).segments().front().buffer) {
        result.table_records.emplace_back(record.key.volume, range);
      }
    }
    remaining.remove_prefix(frame->size);
  }
  if (!remaining.empty()) return std::nullopt;
  result.live_streams.assign(end_indexes.begin(), end_indexes.end());
  return result;
}

void LogPruner::PruneLog(SparseContents& file, const LogGeometry& geometry,
                         bool should_keep_summaries,
                         std::map<uint64_t, PrunedSegment>& previous_segments) {
  std::vector<SegmentDescriptor> segments = ReadSealedSegments(file, geometry);
  // A power cut can still tear the newest summary, and recovery then needs the trailers.
  if (should_keep_summaries && !segments.empty()) segments.pop_back();
  for (const SegmentDescriptor& segment : segments) {
    if (auto previous = previous_segments.extract(segment.nonce)) {
      pruned_segments_.insert(std::move(previous));
    } else if (std::optional<PrunedSegment> summary = ReadSummary(file, segment)) {
      pruned_segments_[segment.nonce] = *std::move(summary);
    } else {
      continue;
    }
    ByteRange range = geometry.GetSegmentRange(segment.index);
    if (should_keep_summaries) range.length = segment.summary.offset - range.offset;
    PruneSegment(file, range, pruned_segments_.at(segment.nonce));
  }
}

void LogPruner::PruneSegment(SparseContents& file, ByteRange range, PrunedSegment& segment) const {
  const size_t truncated_count = std::erase_if(segment.live_streams, [&](const auto& end) {
    const auto start = start_indexes_.find(end.first);
    return start == start_indexes_.end() || start->second >= end.second;
  });
  if (truncated_count == 0 && range.length <= segment.pruned_size) return;
  segment.pruned_size = range.length;
  segment.live_streams.shrink_to_fit();

  std::vector<bool> has_live_record(std::ranges::max(volume_ids_) + 1);
  for (const auto& [key, end_index] : segment.live_streams) has_live_record[key.volume] = true;
  std::erase_if(segment.table_records,
                [&](const auto& record) { return !has_live_record[record.first]; });
  std::map<uint64_t, std::string> saved_records;
  for (const auto& [volume, record_range] : segment.table_records) {
    saved_records[record_range.offset] = file.Read(record_range).ToString();
  }
  file.RetainTags(ToFileRange(range), [&](uint64_t tag) -> bool {
    return has_live_record[volume_ids_[tag >> kTagSuffixBits]];
  });
  for (const auto& [offset, bytes] : saved_records) file.Write(offset, Payload::FromBytes(bytes));
}

}  // namespace spindown

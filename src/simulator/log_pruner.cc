#include "simulator/log_pruner.h"

#include <algorithm>

#include "hardware/superblock.h"
#include "simulator/power_checks.h"
#include "simulator/volume_footprint.h"

namespace spindown {
namespace {

ByteRange ToFileRange(ByteRange log_range) {
  return {Superblock::kAreaSize + log_range.offset, log_range.length};
}

}  // namespace

LogPruner::LogPruner(SimulatedCluster& cluster)
    : cluster_(cluster), geometry_(ResolveDiskProfile(cluster.config().disk).log_capacity) {
  cluster.AddProcessEndObserver([this](SimulatedServer& server, ProcessEndCause cause) {
    if (cause != ProcessEndCause::kPowerOff || HoldsNeededCopy(cluster_, server.id())) {
      interrupted_nodes_.insert(server.id());
    }
  });
}

void LogPruner::PruneLogs(std::vector<VolumeId> volume_ids) {
  volume_ids_ = std::move(volume_ids);
  StreamIndexes start_indexes;
  for (const VolumeState& volume : ReadRecords<VolumeState>(cluster_.metadata())) {
    for (const StreamRecord& stream : volume.streams) {
      start_indexes[{volume.id, stream.id}] = stream.start_index;
    }
  }
  std::map<uint64_t, StreamEnds> pruned_segments;
  for (SimulatedServer& server : cluster_.servers()) {
    if (interrupted_nodes_.contains(server.id())) continue;
    for (const std::string& name : server.storage().ListFiles()) {
      if (!name.ends_with(".log")) continue;
      SparseContents& file = server.storage().GetContents(name);
      for (const SegmentDescriptor& segment : ReadSealedSegments(file)) {
        pruned_segments[segment.nonce] = PruneSegment(file, segment, start_indexes);
      }
    }
  }
  pruned_segments_ = std::move(pruned_segments);
}

std::vector<SegmentDescriptor> LogPruner::ReadSealedSegments(const SparseContents& file) const {
  SegmentTable newest;
  for (uint32_t slot = 0; slot < LogGeometry::kTableSlotCount; ++slot) {
    const std::string bytes = file.Read(ToFileRange(geometry_.GetTableRange(slot, 0))).ToString();
    if (const std::optional<LogFrame> frame = ParseFrame(bytes, kSegmentTableNonce)) {
      SegmentTable table = DecodeFromString<SegmentTable>(frame->body).value();
      if (table.sequence > newest.sequence) newest = std::move(table);
    }
  }
  if (!newest.segments.empty()) newest.segments.pop_back();
  return std::move(newest.segments);
}

LogPruner::StreamEnds LogPruner::ReadStreamEnds(const SparseContents& file,
                                                const SegmentDescriptor& segment) {
  const std::string summary = file.Read(ToFileRange(segment.summary)).ToString();
  std::string_view remaining = summary;
  StreamIndexes end_indexes;
  while (const std::optional<LogFrame> frame = ParseFrame(remaining, segment.nonce)) {
    const GroupTrailer group = DecodeFromString<GroupTrailer>(frame->body).value();
    for (const RecordDescriptor& record : group.records) end_indexes[record.key] = record.index + 1;
    remaining.remove_prefix(frame->size);
  }
  return {end_indexes.begin(), end_indexes.end()};
}

LogPruner::StreamEnds LogPruner::PruneSegment(SparseContents& file,
                                              const SegmentDescriptor& segment,
                                              const StreamIndexes& start_indexes) {
  auto previous = pruned_segments_.extract(segment.nonce);
  StreamEnds ends = previous ? std::move(previous.mapped()) : ReadStreamEnds(file, segment);
  const size_t truncated_count = std::erase_if(ends, [&](const auto& end) {
    const auto start = start_indexes.find(end.first);
    return start == start_indexes.end() || start->second >= end.second;
  });
  if (previous && truncated_count == 0) return ends;

  std::vector<bool> has_live_record(std::ranges::max(volume_ids_) + 1);
  for (const auto& [key, end_index] : ends) has_live_record[key.volume] = true;
  file.RetainTags(ToFileRange(geometry_.GetSegmentRange(segment.index)), [&](uint64_t tag) -> bool {
    return has_live_record[volume_ids_[tag >> kTagSuffixBits]];
  });
  ends.shrink_to_fit();
  return ends;
}

}  // namespace spindown

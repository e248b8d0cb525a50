#include "manager/state/stream_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spindown::manager {

void StreamTable::LoadState(const VolumeState& state, const EpochRecord& epoch) {
  next_stream_id_ = state.next_stream_id;
  for (const StreamRecord& record : state.streams) {
    Stream& stream = InsertStream(record);
    stream.first_unapplied_index = stream.start_index;
    const auto reported = std::ranges::find(epoch.open_streams, stream.id, &StreamProgress::stream);
    if (reported != epoch.open_streams.end() && !stream.end_index) {
      stream.committed_end_index =
          std::max(stream.committed_end_index, reported->committed_end_index);
    }
  }
}

void StreamTable::AddToSnapshot(VolumeState& snapshot) const {
  snapshot.next_stream_id = next_stream_id_;
  for (const auto& [stream_id, stream] : streams_) snapshot.streams.push_back(stream);
}

Stream* StreamTable::FindStream(StreamId stream_id) {
  const auto entry = streams_.find(stream_id);
  return entry == streams_.end() ? nullptr : &entry->second;
}

bool StreamTable::UsesDisk(DiskId disk) const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    return std::ranges::count(entry.second.members, disk, &StreamMember::disk) > 0;
  });
}

Stream& StreamTable::AddStream(StreamRecord record) {
  record.id = next_stream_id_++;
  return InsertStream(record);
}

Stream& StreamTable::InsertStream(const StreamRecord& record) {
  Stream& stream = streams_.emplace(record.id, Stream{record}).first->second;
  stream.cluster = &volume_.host().cluster;
  for (size_t member = 0; member < stream.members.size(); ++member) {
    stream.disks[member] = &volume_.host().cluster.GetDisk(stream.members[member].disk);
    stream.verified_boot_ids[member] = stream.members[member].boot_id;
  }
  return stream;
}

void StreamTable::MarkDamaged(Stream& stream) {
  if (std::exchange(stream.is_damaged, true)) return;
  volume_.RecordProbe("manager.damaged_stream");
  spdlog::warn("volume {}: a member of stream {} has lost committed records", volume_.id(),
               stream.id);
  volume_.conditions_changed().Notify();
}

std::map<StreamId, uint64_t> StreamTable::ComputeStartIndexes(const RunTable& runs) const {
  std::map<StreamId, uint64_t> start_indexes;
  for (const auto& [stream_id, stream] : streams_) {
    const uint64_t first_early_index =
        stream.early_indexes.empty() ? UINT64_MAX : *stream.early_indexes.begin();
    start_indexes[stream_id] =
        std::min({stream.committed_end_index, stream.first_unapplied_index, first_early_index});
  }
  for (const Run& run : runs) {
    for (const LogLocation& pin : run.pins()) {
      uint64_t& start_index = start_indexes.at(pin.stream);
      start_index = std::min(start_index, pin.index);
    }
  }
  return start_indexes;
}

void StreamTable::TruncateStreams(const RunTable& runs) {
  record_count_ = 0;
  for (const auto [stream_id, start_index] : ComputeStartIndexes(runs)) {
    Stream& stream = streams_.at(stream_id);
    SPINDOWN_CHECK(start_index >= stream.start_index);
    stream.start_index = start_index;
    record_count_ += stream.committed_end_index - start_index;
    if (stream.end_index == start_index) streams_.erase(stream_id);
  }
}

}  // namespace spindown::manager

#pragma once

#include <cstdint>
#include <map>

#include "manager/state/run_table.h"
#include "manager/state/stream.h"

namespace spindown::manager {

// The streams of a volume, by ID. It is the source of truth, of which the VolumeState in the
// metadata store is an earlier snapshot. A sealed stream can be erased at any suspension point.
class StreamTable {
 public:
  explicit StreamTable(VolumeContext& volume) : volume_(volume) {}

  // No record of the loaded streams counts as applied. Call it once.
  void LoadState(const VolumeState& state, const EpochRecord& epoch);
  void AddToSnapshot(VolumeState& snapshot) const;

  auto begin(this auto& self) { return self.streams_.begin(); }
  auto end(this auto& self) { return self.streams_.end(); }
  size_t size() const { return streams_.size(); }
  bool Contains(StreamId stream_id) const { return streams_.contains(stream_id); }
  Stream* FindStream(StreamId stream_id);
  auto& GetStream(this auto& self, StreamId stream_id) { return self.streams_.at(stream_id); }
  bool UsesDisk(DiskId disk) const;

  // The committed records that are not truncated, which a recovery must read.
  uint64_t record_count() const { return record_count_; }
  // Call this when a committed end index has increased by `count`, except in a recovery.
  void AddCommittedRecords(uint64_t count) { record_count_ += count; }

  // Assigns `record` its ID.
  Stream& AddStream(StreamRecord record);
  template <typename Predicate>
  void EraseStreams(Predicate should_erase) {
    std::erase_if(streams_, [&](const auto& entry) { return should_erase(entry.second); });
  }
  // Has the live records of `stream` copied elsewhere.
  void MarkDamaged(Stream& stream);

  // Returns, for each stream, the index below which `runs` need none of its records.
  std::map<StreamId, uint64_t> ComputeStartIndexes(const RunTable& runs) const;
  // Applies those indexes, and erases the sealed streams that become empty.
  void TruncateStreams(const RunTable& runs);

 private:
  Stream& InsertStream(const StreamRecord& record);

  VolumeContext& volume_;
  std::map<StreamId, Stream> streams_;
  StreamId next_stream_id_ = 1;
  uint64_t record_count_ = 0;
};

}  // namespace spindown::manager

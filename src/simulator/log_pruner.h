#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "logger/log_format.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Bounds the memory of a long simulation. One live record keeps a whole log segment in use, so the
// simulated logs would otherwise hold a day of truncated records.
//
// From sealed segments, it erases the data of each volume that has no live record there, and all
// trailers. It also erases the summaries of servers that have had no fault and will have none: only
// a node that restarts with live records needs those. It can cause a failed check but never hide
// one.
class LogPruner {
 public:
  // `cluster` must outlive the pruner, and end no process after the pruner is destroyed.
  explicit LogPruner(SimulatedCluster& cluster);

  // `volume_ids` is by volume index.
  void PruneLogs(std::vector<VolumeId> volume_ids, bool may_fault_follow);

 private:
  using StreamIndexes = std::map<StreamKey, uint64_t>;  // The keys omit the volume nonce.
  // For each stream that may have live records in a segment, the index after its last one.
  using StreamEnds = std::vector<std::pair<StreamKey, uint64_t>>;
  struct PrunedSegment {
    StreamEnds live_streams;
    // The file ranges of the records of snapshot tables, which hold bytes instead of tags.
    std::vector<std::pair<VolumeId, ByteRange>> table_records;
    uint64_t pruned_size = 0;  // From the start of the segment.
  };

  static std::vector<SegmentDescriptor> ReadSealedSegments(const SparseContents& file,
                                                           const LogGeometry& geometry);
  // Returns nothing if the summary is damaged or erased.
  static std::optional<PrunedSegment> ReadSummary(const SparseContents& file,
                                                  const SegmentDescriptor& segment);
  void PruneLog(SparseContents& file, const LogGeometry& geometry, bool should_keep_summaries,
                std::map<uint64_t, PrunedSegment>& previous_segments);
  void PruneSegment(SparseContents& file, ByteRange range, PrunedSegment& segment) const;

  SimulatedCluster& cluster_;
  std::vector<VolumeId> volume_ids_;
  StreamIndexes start_indexes_;
  LogGeometry disk_geometry_;
  LogGeometry flash_geometry_;
  std::set<NodeId> interrupted_nodes_;
  std::map<uint64_t, PrunedSegment> pruned_segments_;  // By nonce.
};

}  // namespace spindown

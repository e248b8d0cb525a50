#pragma once

#include <map>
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
// trailers and summaries. Only a node that restarts with live records needs those, so it skips the
// servers that have had a fault. It can cause a failed check but never hide one.
class LogPruner {
 public:
  // `cluster` must outlive the pruner, and end no process after the pruner is destroyed.
  explicit LogPruner(SimulatedCluster& cluster);

  // Requires that no fault follows. `volume_ids` is by volume index.
  void PruneLogs(std::vector<VolumeId> volume_ids);

 private:
  using StreamIndexes = std::map<StreamKey, uint64_t>;
  // For each stream that may have live records in a segment, the index after its last one.
  using StreamEnds = std::vector<std::pair<StreamKey, uint64_t>>;

  std::vector<SegmentDescriptor> ReadSealedSegments(const SparseContents& file) const;
  static StreamEnds ReadStreamEnds(const SparseContents& file, const SegmentDescriptor& segment);
  StreamEnds PruneSegment(SparseContents& file, const SegmentDescriptor& segment,
                          const StreamIndexes& start_indexes);

  SimulatedCluster& cluster_;
  std::vector<VolumeId> volume_ids_;
  LogGeometry geometry_;
  std::set<NodeId> interrupted_nodes_;
  std::map<uint64_t, StreamEnds> pruned_segments_;  // By nonce.
};

}  // namespace spindown

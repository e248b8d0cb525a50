#pragma once

// The records that decide whether a node erases or keeps data that no volume lists.

#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "metadata/fenced_names.h"
#include "metadata/id_ranges.h"

namespace spindown {

// Under the key MakeKey<DeletedVolumesRecord>(""). The transaction that deletes a volume adds its
// ID, which stays forever: a log lists truncated streams again after a boot. Only existing volumes
// and restores leave gaps, so they bound the size.
struct DeletedVolumesRecord {
  static constexpr std::string_view kKeyPrefix = "deleted-volumes";

  IdRanges ids;
  FencedNames fenced_names;
};

// Data on one disk that no volume lists, and whose deletion was never recorded.
struct UnlistedData {
  static constexpr HomeId kLogRecordsId = 0;

  uint32_t disk_index = 0;
  HomeKey key;    // With kLogRecordsId, it names the unlisted streams of the volume.
  ByteRange run;  // Empty for log records.
  Version watermark;
  // Set by `unlisted discard`. The entry stays until a later boot finds the data absent.
  bool is_discarded = false;

  bool is_home() const { return key.id != kLogRecordsId; }
  bool operator==(const UnlistedData&) const = default;
};

// Keyed by node ID. The node and the leader write it by compare-and-swap.
struct UnlistedDataRecord {
  static constexpr std::string_view kKeyPrefix = "unlisted/";
  // Further unlisted data is kept too, and gets an entry when one becomes free.
  static constexpr size_t kMaxEntryCount = 8192;

  NodeId id = 0;
  uint64_t scanned_generation = 0;  // The last restore after which the node searched its disks.
  std::vector<UnlistedData> entries;
  // Sorted indexes of the disks that did not mount for that search. Each boot retries them.
  std::vector<uint32_t> unsearched_disks;
};

}  // namespace spindown

#pragma once

#include <string_view>

#include "metadata/journal/metadata_restore.h"

namespace spindown {

// Under the key MakeKey<RestoredVolumesRecord>(""). A node journals it before it searches its disks
// for unlisted data.
struct RestoredVolumesRecord {
  static constexpr std::string_view kKeyPrefix = "restored-volumes";

  uint64_t generation = 0;  // Of the last restore.
  IdRanges ids;             // The volumes that it wrote.
};

// The part of MergeForRestore that omits each volume that the previous restore lacked, and whose
// unlisted data has been discarded since. A journal that missed that restore still has its records.
Result<> OmitDiscardedVolumes(RestoredMetadata& restored);

// Replaces the RestoredVolumesRecord of `merged`, which must have its final volumes.
void RecordRestoredVolumes(MetadataSnapshot& merged, uint64_t generation);

}  // namespace spindown

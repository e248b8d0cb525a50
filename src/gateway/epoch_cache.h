#pragma once

#include <map>
#include <set>

#include "metadata/epoch_change_record.h"
#include "metadata/metadata_store.h"
#include "metadata/schema.h"

namespace spindown {

// A gateway's copy of some EpochPageRecords. It only prompts the reading of an EpochRecord, so an
// outdated page costs time, and never a right answer.
class EpochCache {
 public:
  // Keeps exactly the pages of `page_ids`. It reads one small key, and only the new or changed
  // pages. Calls must not overlap, and can be cancelled.
  Task<Result<>> RefreshPages(MetadataStore& metadata, std::set<uint32_t> page_ids);
  // Returns 0 if the epoch is unknown.
  Epoch GetEpoch(VolumeId volume) const;

 private:
  struct Page {
    std::pair<uint64_t, uint64_t> version;  // The term and the write count from before its read.
    std::vector<Epoch> epochs;
  };

  std::map<uint32_t, Page> pages_;
};

}  // namespace spindown

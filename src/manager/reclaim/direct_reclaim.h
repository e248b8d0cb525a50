#pragma once

// Direct reclaim: the node of a home reads long records from the logs itself. The manager's link
// would otherwise receive and send each byte once more for each home.

#include <span>
#include <vector>

#include "manager/reclaim/home_writer.h"
#include "rpc/copy_messages.h"

namespace spindown::manager {

// Collects consecutive entries of a pass that are worth one CopyHomeRequest.
class DirectBatch {
 public:
  // The arguments must outlive the batch.
  DirectBatch(const VolumeCopies& copies, const Run& run, HomeWriter& writer);

  // Requires ascending offsets. Returns false, and adds nothing, if the batch ends before `entry`.
  bool TryAddEntry(const Redirect& entry);
  // False if the entries are too few or too short, so that the manager should relay them.
  bool IsWorthSending() const;

  // Returns the first entries, which the home has written. It returns none if the request has
  // failed; the caller must then relay them, which finds and reports the cause. Fails only if the
  // `writer` has failed.
  Task<Result<std::span<const Redirect>>> Send();

 private:
  // Returns null if no member of `stream` can serve a read at once.
  const DiskStatus* SelectMember(StreamId stream) const;

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  const Run& run_;
  HomeWriter& writer_;
  bool is_permitted_;
  std::vector<Redirect> entries_;
  uint64_t data_size_ = 0;
  CopyHomeRequest request_;
};

}  // namespace spindown::manager

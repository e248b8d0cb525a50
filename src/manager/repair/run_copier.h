#pragma once

#include "manager/reclaim/reclaimer.h"
#include "manager/repair/direct_copy.h"

namespace spindown::manager {

// Makes unreadable homes readable, by copying the ranges that they lack.
class RunCopier {
 public:
  RunCopier(const VolumeCopies& copies, Reclaimer& reclaimer)
      : copies_(copies), volume_(copies.volume), runs_(copies.runs), reclaimer_(reclaimer) {}

  // Copies the run to a new home or to a replacement. A replacement keeps its valid ranges, so its
  // copy resumes after a failure, and it takes its reclaim passes meanwhile.
  Task<Result<>> FillHome(size_t run_index, HomeWriter& writer);
  // Likewise, once the current writer of the replacement has finished.
  Task<Result<>> FillReplacement(size_t run_index, HomeId home_id);

  // Returns a bypassed home that CatchUpHome can make readable now, or null.
  const Home* FindHomeToCatchUp(const Run& run) const;
  // Copies the valid ranges of its replacement, which contain every change, to a bypassed home.
  Task<Result<>> CatchUpHome(Run& run, HomeId home_id);

 private:
  // Returns null if the home has been removed. Otherwise it has no writer until the caller
  // suspends.
  Task<Home*> AwaitIdleHome(Run& run, HomeId home_id);
  // Shortens `window` if it stops early, because a replacement has waited too long for its pass.
  Task<Result<>> CopyWindow(size_t run_index, HomeWriter& writer, DirectCopy& direct,
                            ByteRange& window);
  // Between its steps, a home that is no replacement releases the records that it pins.
  Task<Result<>> CopyInSteps(Run& run, HomeWriter& writer, DirectCopy& direct, ByteRange& window,
                             std::span<const ByteRange> ranges);
  // Writes the parts of `ranges` from `offset`, and advances that.
  static Task<Result<>> CopyStep(HomeWriter& writer, DirectCopy& direct, const RangeSet& ranges,
                                 uint64_t& offset);
  static Task<Result<>> CopyChangedRanges(const Run& run, HomeWriter& writer,
                                          HomeWriter& replacement);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  Reclaimer& reclaimer_;
};

}  // namespace spindown::manager

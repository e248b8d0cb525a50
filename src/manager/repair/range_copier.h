#pragma once

#include "manager/reclaim/home_writer.h"

namespace spindown::manager {

// Returns the parts of `ranges` that are unallocated, that a reachable home can supply, or that no
// home has. A copy marks the unlogged sectors of the last kind as lost.
RangeSet FindCopyableRanges(const VolumeContext& volume, const RunTable& runs, const Run& run,
                            const RangeSet& ranges);

// Writes ranges that a partial home lacks, within one of its passes. Each copied range then has
// every write up to Home::pass_version, whatever it contained before.
//
// The home's node reads from a holder directly, so that the data passes one link instead of the
// manager's two. The entries between the watermark of that source and the pass version follow. Lost
// ranges, the data of damaged and legacy sources, and whatever a direct copy has failed to write go
// through the HomeWriter, which combines all copies.
class RangeCopier {
 public:
  RangeCopier(const VolumeCopies& copies, Run& run, HomeWriter& writer)
      : copies_(copies), volume_(copies.volume), runs_(copies.runs), run_(run), writer_(writer) {}

  // Copies the copyable parts of `ranges` that the home lacks, in offset order. It stops after the
  // model time `deadline`, or where a floor has passed the pass version. Returns that offset, or
  // the end of the run.
  Task<Result<uint64_t>> CopyRanges(const RangeSet& ranges, TimePoint deadline);
  // Copies `ranges`, which the home lacks, through the manager. For short ranges that is faster: a
  // request has several of them, and their logged data.
  Task<Result<>> RelayRanges(const RangeSet& ranges);
  // Returns the copied ranges once no batch is in flight. They are pinned, and not yet durable.
  Task<Result<RangeSet>> Finish();

 private:
  // Likewise for pinned `ranges` within ListHomeDataRequest::kMaxLength.
  Task<Result<uint64_t>> CopyWindow(const RangeSet& ranges, TimePoint deadline);
  // Returns a superset of the parts of `window` that are not zeros.
  Task<RangeSet> FindDataRanges(ByteRange window);
  // Asks a home that holds `window`. If none answers, the result is all of `window`.
  Task<RangeSet> ListWrittenRanges(ByteRange window);
  // Writes the parts of `ranges` from `offset` up to the returned offset. That is `offset` if the
  // caller must write the next part.
  Task<Result<uint64_t>> CopyDirectly(const RangeSet& ranges, uint64_t offset);
  // Returns the best home that can be the source of a direct copy of `range`, or null.
  const Home* SelectSource(ByteRange range) const;

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  Run& run_;
  HomeWriter& writer_;
  RangeSet copied_ranges_;
  RangeSet zero_ranges_;  // Of `copied_ranges_`. They have yet to be sent.
};

}  // namespace spindown::manager

#pragma once

#include "manager/reclaim/home_writer.h"

namespace spindown::manager {

// Has the node of an unreadable home read ranges from a readable home, so that the data passes
// one link instead of the manager's two.
//
// The source has every version up to its watermark. The target must have those up to its own: the
// watermark of a replacement, or the pass version of a migration. A migration gets the entries
// between the two afterwards. A unit of a replacement is valid as soon as it is written, so one
// with such an entry is not copied directly. Nor are lost and absent ranges, and the data of a
// damaged source: HomeWriter::WriteRanges handles those, and repeats each copy that has failed.
class DirectCopy {
 public:
  DirectCopy(const VolumeCopies& copies, Run& run, HomeWriter& writer)
      : copies_(copies), volume_(copies.volume), run_(run), writer_(writer) {}

  // Writes the parts of `ranges` from `offset` up to the returned offset. That is `offset` if the
  // caller must write the next part.
  Task<Result<uint64_t>> CopyPrefix(const RangeSet& ranges, uint64_t offset);

 private:
  const Home* SelectSource() const;
  // Returns the parts of `ranges` within `span` whose entries the target needs, and
  // `source_watermark` lacks.
  std::vector<ByteRange> FindNewerRanges(const RangeSet& ranges, ByteRange span,
                                         Version source_watermark) const;
  // Returns the parts of `ranges` from `offset` up to the first that cannot be copied directly.
  RangeSet::Ranges SelectParts(const RangeSet& ranges, uint64_t offset) const;

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  Run& run_;
  HomeWriter& writer_;
  TimePoint retry_time_;  // After a failure.
};

}  // namespace spindown::manager

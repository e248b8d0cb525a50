#pragma once

#include <vector>

#include "manager/read/read_planner.h"

namespace spindown::manager {

// Reads one range from the replacements and bypassed homes of its run, after the readable homes and
// the logs have failed to supply it. A replacement is current in its valid ranges. A bypassed home
// is current in its `unchanged_ranges`, and outside the valid ranges of its replacements.
class IncompleteHomeReader {
 public:
  // See ReadPiece for `version`.
  IncompleteHomeReader(const VolumeCopies& copies, ByteRange range, Version version,
                       IoPriority priority);

  // Call it once, without suspending after the constructor. Returns false if a write to `range` or
  // a change of the homes has invalidated the results.
  Task<bool> ReadRange();

  // The parts of `range` that no home has supplied. They are lost if awaited_disk() is null, unless
  // an outdated home has them.
  const RangeSet& missing_ranges() const { return missing_ranges_; }
  // An unreachable disk that may have some of missing_ranges(), or null.
  DiskStatus* awaited_disk() const { return awaited_disk_; }
  // Requires empty missing_ranges().
  Payload TakeData();

 private:
  // A range without a write between `base_watermark` and Run::min_watermark().
  struct UnchangedRange {
    ByteRange range;
    Version base_watermark;
  };

  // Returns the missing ranges that have had no write since `home` was bypassed, if it is.
  RangeSet FindCurrentRanges(const Home& home) const;
  // Returns the `ranges` that the replacement `home` has in written units. Supplies the zeroed
  // ones, and records the others as unchanged.
  Task<RangeSet> SelectWrittenRanges(const Home& home, RangeSet ranges);
  Task<> ReadIntactSectors(const Home& home, RangeSet ranges);
  void AddPiece(ByteRange range, Payload data);
  // Fails with kUnavailable once the disk of `home` is unavailable.
  template <typename Request>
  Task<Result<typename Request::Response>> CallHome(const Home& home, Request request);

  VolumeContext& volume_;
  RunTable& runs_;
  Run& run_;
  ByteRange range_;
  Version version_;
  IoPriority priority_;
  RangeSet missing_ranges_;
  std::vector<WritePiece> pieces_;
  std::vector<UnchangedRange> unchanged_ranges_;
  DiskStatus* awaited_disk_ = nullptr;
};

}  // namespace spindown::manager

#pragma once

#include <map>
#include <span>
#include <vector>

#include "manager/state/range_set.h"
#include "manager/state/volume_context.h"

namespace spindown::manager {

// The space of a thin volume; see "Thin volumes" in docs/design/protocol.md. It performs no I/O,
// and is empty for another volume.
//
// A chunk is *used* from the admission of a write to it, until every holder has zeros there and a
// commit has stored that. So the used chunks include all that a holder maps. A write is admitted
// only if the used chunks of its runs stay within their *limits*. The limit of a run is its
// reservation in the VolumeRecord, or less if this manager has offered to lower that.
class ChunkMap {
 public:
  explicit ChunkMap(VolumeContext& volume) : volume_(volume) {}

  bool is_thin() const { return volume_.record().chunk_size != 0; }
  // Notified when the used chunks or the demands change, and after a trim.
  ChangeSignal& changed() { return changed_; }

  // Adds the runs of the record that are missing. `bitmap` is VolumeState::used_chunks at the first
  // call, and empty afterwards.
  void AppendRuns(std::span<const uint64_t> bitmap);
  // The chunks of all runs in the order of the record, without those that are being released.
  std::vector<uint64_t> EncodeBitmap() const;

  // Marks the chunks of `range` as used, and returns true. If a limit forbids that, it marks none,
  // and demands a higher one for a while.
  bool TryUseChunks(ByteRange range);
  // Ignores the limits.
  void MarkUsed(ByteRange range);
  // True if `range` needs more than the limit of a run for which the leader has no space.
  bool IsRefused(ByteRange range) const;

  const RangeSet& used_ranges() const { return used_; }
  // Returns the used chunks that do not overlap `needed_ranges`.
  RangeSet FindUnneededChunks(const RangeSet& needed_ranges) const;
  // The first call precedes a commit, and the second one follows it. A chunk that is marked in
  // between stays used.
  void BeginRelease(RangeSet chunks) { releasing_ = std::move(chunks); }
  void CompleteRelease();

  // Chooses the reservation of each run. Returns true while that depends on the time.
  bool UpdateRequests();
  void AddToReport(VolumeReport& report) const;

 private:
  struct RunSpace {
    uint32_t index = 0;
    ByteRange range;
    uint64_t used_size = 0;
    uint64_t offered_size = UINT64_MAX;  // Valid for `request_revision_`.
    // These two expire after `last_growth_time`, in model time.
    uint64_t demanded_size = 0;
    uint64_t recent_size = 0;
    TimePoint last_growth_time;
  };

  // Calls `visit(run, chunks)` with the whole chunks that `range` overlaps in each run.
  void VisitRuns(this auto& self, ByteRange range, auto visit);
  uint64_t SumUnusedSize(ByteRange chunks) const;
  uint64_t GetLimit(const RunSpace& run) const;
  bool IsFull(const RunSpace& run) const;
  std::optional<SpaceRequest> UpdateRequest(RunSpace& run);

  VolumeContext& volume_;
  std::map<uint64_t, RunSpace> runs_;  // The thin ones, by their end offset.
  size_t run_count_ = 0;               // Including the others.
  RangeSet used_;
  RangeSet releasing_;
  std::vector<SpaceRequest> requests_;
  Revision request_revision_ = 0;
  ChangeSignal changed_;
};

}  // namespace spindown::manager

#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "manager/read/read_memory.h"
#include "manager/read/read_planner.h"

namespace spindown::manager {

// What a client read holds, and other reads wait for.
struct ReadResources {
  ReadMemory::Reservation memory;
  Semaphore::Permit miss_slot;
  // Results: the source with the longest handling time, and that time.
  DiskId slowest_disk;
  Duration disk_time{};
};

// One read of a volume's contents, for a client or for a background copy. Each sector of the result
// is committed, and at least as new as every version that was committed when the read began.
//
// It reads all needed sources in parallel, and resolves a range again if its source fails or is
// overdue. It reports damaged copies to their tables, which have them repaired.
class RangeReader {
 public:
  RangeReader(const VolumeCopies& copies, IoPriority priority)
      : copies_(copies),
        volume_(copies.volume),
        priority_(priority),
        planner_(copies, priority),
        start_version_(copies.runs.committed_version()) {}

  // Read reserves its memory there, and releases both resources while it waits for a node.
  void set_resources(ReadResources& resources) { resources_ = &resources; }

  // The caller must not suspend between the constructor, these calls and Read.
  // `source` is read only where no other copy is intact.
  void AvoidSource(const Source& source) { planner_.ExcludeSource(source); }
  // See ReadPlanner::PlanRange for `max_version`.
  void AddRange(ByteRange range, Version max_version = kLatestVersion) {
    planner_.PlanRange(range, plan_, max_version);
  }
  // Equivalent to AddRange for each of these current entries of `run` that has data, but faster.
  void AddEntries(Run& run, std::span<const Redirect> entries);
  // True if the read needs exactly one source, which a part of `range` needs too. With read-ahead
  // it must be a home, because each further record of a log costs a seek.
  bool NeedsOnlySourceOf(ByteRange range) const;
  bool AreSourcesSpinning() const { return FindWorstRank() <= SourceRank::kSpinningLog; }

  // Fails with kIoError if a sector has no intact copy. If no copy is reachable, a client read
  // waits until `deadline`, in model time, and then fails with kIoError; any other read fails with
  // kUnavailable. Call it once.
  Task<Result<>> Read(TimePoint deadline = {});

  // After a successful Read: the contents of the added ranges, concatenated or with their offsets.
  Payload TakeData();
  std::vector<WritePiece> TakePieces();

  // After kIoError: a range without an intact copy that is not yet in RunTable::lost_ranges().
  std::optional<ByteRange> newly_lost_range() const { return newly_lost_range_; }
  bool has_read_home() const { return has_read_home_; }
  // True if the read waited for a spin-up or a boot.
  bool has_stalled() const { return has_stalled_; }
  ReadSource GetSource() const { return has_stalled_ ? ReadSource::kStoppedDisk : source_; }

 private:
  struct SourceRead {
    Source source;
    BootId boot_id = 0;
    uint64_t release_count = 0;  // Of the run of a home.
    TimePoint send_time;
    absl::InlinedVector<ByteRange, 1> ranges;
    uint64_t size = 0;
    uint64_t min_log_index = UINT64_MAX;
    std::optional<PendingCall<DataResponse>> call;
    ScopedCount outstanding_count;
    ScopedCount spin_up_wait;
  };
  using SourceReads = absl::InlinedVector<SourceRead, 1>;

  bool IsClientRead() const { return priority_ == IoPriority::kClientRead; }
  // Returns the worst rank of the sources of the pieces without data, if there is such a piece.
  std::optional<SourceRank> FindWorstRank() const;
  void PlanMissingPieces();
  uint64_t SumPlannedSize() const;

  SourceReads SendReads();
  SourceRead SendRead(const Source& source);
  void RecordStorageHop(TimePoint send_time, std::optional<Duration> handling_time) const;
  void RecordSpinUp(SourceRead& read);
  void RecordWakeReason(ByteRange range, DiskId disk);
  bool ShouldAbandon(SourceRead& read);
  // Returns the `handling_time` of a successful `response`.
  std::optional<Duration> HandleResponse(const SourceRead& read,
                                         const Result<DataResponse>& response);
  // True if the write buffer should keep the data that has just been read for `piece`.
  bool ShouldBuffer(const ReadPiece& piece) const;
  void HandleError(const SourceRead& read, const Error& error);

  Task<Result<>> PrepareRetry(SourceRank worst_rank, TimePoint deadline);
  Task<Result<>> AwaitSources(SourceRank worst_rank, TimePoint deadline);
  Task<Result<>> ReadDamagedPieces(TimePoint deadline);
  // True if no bisection of `range` can find a sector in a home or a log.
  bool IsFailureLocated(ByteRange range) const;
  // Reads each half of `piece`. Once the failure is located, it reports the piece as lost.
  Task<Result<>> BisectPiece(ReadPiece& piece, TimePoint deadline);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  IoPriority priority_;
  ReadPlanner planner_;
  ReadPlan plan_;
  Version start_version_;
  ReadResources* resources_ = nullptr;
  std::vector<const DiskStatus*> abandoned_disks_;
  std::vector<ScopedCount> node_waits_;
  std::optional<ByteRange> newly_lost_range_;
  uint32_t failure_count_ = 0;
  ReadSource source_ = ReadSource::kMemory;
  bool is_bisection_ = false;
  bool has_awaited_source_ = false;  // An excluded source may have been repaired meanwhile.
  bool has_read_home_ = false;
  bool has_stalled_ = false;
};

}  // namespace spindown::manager

#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "manager/reclaim/home_writer.h"
#include "manager/reclaim/record_reloader.h"
#include "manager/repair/range_releaser.h"
#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"

namespace spindown::manager {

// Writes pending data to the homes of a volume, and rewrites damaged ranges. A pass covers the
// pending data of one home in offset order. Different disks work in parallel. The pass of a partial
// home also copies ranges that it lacks, first those whose records a failed holder pins.
//
// DiskView::reclaim_mode decides when a pass is due. kEager: within seconds. kLazy: when the data
// is old, or when its memory, its log space or its share of the backlog bound is needed. kNone:
// only if WritePressure::IsReclaimForced.
//
// Only the oldest records of a log can be freed. While writes need space, passes therefore cover
// only the oldest part of the pending data, and the homes with the oldest data come first. A long
// pass is then interrupted, and the later ones skip what it has written.
class Reclaimer {
 public:
  Reclaimer(const VolumeCopies& copies, WriteBuffer& write_buffer, WritePressure& pressure,
            StateCommitter& committer, const AppendQueue& append_queue);

  // Never completes. Recovery decides when it may start.
  Task<> RunLoop();

  // With `copy_offset`, it also copies the ranges that the home lacks from there for some seconds,
  // and advances it. It passes over the ranges that have no reachable source.
  Task<Result<>> RunPass(Run& run, HomeWriter& writer, uint64_t* copy_offset = nullptr);
  RangeReleaser& releaser() { return releaser_; }

 private:
  enum class UpdateStep : uint8_t { kRepair, kPass, kScan };
  static constexpr std::array kUpdateSteps{UpdateStep::kRepair, UpdateStep::kPass,
                                           UpdateStep::kScan};
  // A home has all entries below `end_offset` that have a version up to `version`.
  struct WrittenPrefix {
    uint64_t end_offset = 0;
    Version version;
  };
  // The work of a home's interrupted passes. It is valid for this boot and this watermark.
  struct PassProgress {
    BootId boot_id = 0;
    Version watermark;
    std::vector<WrittenPrefix> prefixes;
  };
  // Covers the entries of `remaining_range` with a version in (`watermark`, `new_watermark`].
  struct Pass {
    ByteRange remaining_range;
    Version watermark;
    Version new_watermark;
    std::vector<WrittenPrefix> skipped_prefixes;
    // From this model time, the pass is interrupted if writes are delayed, or if they are paced and
    // the pass was sized before that.
    TimePoint deadline = TimePoint::max();
    bool is_sized_for_pacing = false;
    uint64_t written_entry_count = 0;
    bool is_interrupted = false;
    bool completes_home = false;

    bool CoversEntry(const Redirect& entry) const;
  };

  void AdvanceLazyVersion();
  // Returns true if more work can become due without a notification.
  bool StartDueWorkers();
  uint32_t CountWorkers() const;
  void DropReclaimedBuffers();
  Duration GetEagerBatchAge(const DiskStatus& disk) const;
  bool IsUrgent(const Run& run, const Home& home) const;
  bool IsPassDue(const Run& run, const Home& home) const;
  bool IsStepDue(UpdateStep step, const Run& run, const Home& home) const;
  bool HasDueWork(const Run& run, const Home& home) const;

  Task<> SweepDisk(const DiskStatus* disk, ScopedCount worker_count);
  // Returns the lowest Home::pending_after of each disk that lacks data.
  std::map<DiskId, Version> ListOldestPendingVersions() const;
  void UpdateBottleneckDisk();
  // Returns by how much later passes may overtake an urgent pass to `disk` in the queue for slots.
  // It is zero for the disk that lacks the oldest data, because only its passes permit a
  // truncation.
  Duration ComputeQueuePenalty(const DiskStatus* disk) const;
  bool CanReduceBacklog() const;
  // Returns the run whose due home on `disk` lacks the oldest data, or the run count.
  size_t FindOldestDueRun(const DiskStatus* disk) const;
  // The first returns the version that the need for space suggests, the second also heeds reloads.
  Version SelectOldestPart(const Run& run, const Home& home) const;
  Version SelectPassVersion(const Run& run, const Home& home) const;
  // Runs each step that is due, also after a failure of another one, so that none can starve.
  Task<> UpdateHome(Run& run, HomeId home_id);
  Task<Result<>> RunUpdateStep(UpdateStep step, Run& run, Home& home);
  Duration GetMaxPassTime(const Home& home) const;
  void AdjustPassSize(const Home& home, uint64_t entry_count, Duration duration);
  std::vector<WrittenPrefix> TakeWrittenPrefixes(const Home& home);
  BatchLimits SelectBatchLimits(const Home& home) const;
  // Adds `cost` to the ReclaimMeter if no other home of `run` is further behind than `home`.
  void MeasureBatch(const Run& run, const Home& home, double cost);
  void CommitProgress(const DiskStatus& disk);
  Task<Result<>> CopyAndReclaim(Run& run, HomeWriter& writer, uint64_t* copy_offset);
  // Must precede each write to a range that the home does not hold.
  Task<> ReplicateReleases(HomeWriter& writer);
  // A partial home of a thin run can map chunks that were trimmed in ranges that it does not hold.
  // No reservation covers those, so they can take the space of the chunks that it needs.
  Task<Result<>> ZeroUnusedChunks(const Run& run, HomeWriter& writer);
  // Returns the ranges that the home gains with the watermark of its pass.
  Task<Result<RangeSet>> CopyRanges(Run& run, HomeWriter& writer, const RangeSet& pinned_ranges,
                                    uint64_t* copy_offset);
  // Counts `entries` as written. They are the first ones that `pass` still covers.
  void AdvancePass(const Run& run, const Home& home, std::span<const Redirect> entries, Pass& pass);
  Task<Result<>> WritePass(const Run& run, HomeWriter& writer, Pass& pass);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  WriteBuffer& write_buffer_;
  WritePressure& pressure_;
  StateCommitter& committer_;
  const AppendQueue& append_queue_;
  RangeReleaser releaser_{volume_, runs_, pressure_, committer_};
  RecordReloader reloader_{copies_, write_buffer_};
  Duration lazy_age_;  // manager.lazy_reclaim_age_seconds, or less until the first lazy pass.
  // The kLazy homes are due if they lack a version up to this one.
  Version lazy_version_;
  TimePoint next_lazy_time_ = TimePoint::max();       // Model time.
  TimePoint backlog_since_;                           // Model time.
  TimePoint prompt_commit_time_;                      // Model time.
  std::map<DiskId, uint64_t> max_pass_entry_counts_;  // Of the disks on which a pass was slow.
  std::map<HomeId, PassProgress> interrupted_passes_;
  // Of the homes whose repair or scan has failed. Those fail for as long as the intact copies are
  // unreachable, so they must not set Home::retry_time, which also delays the passes.
  std::map<HomeId, TimePoint> repair_retry_times_;
  std::set<HomeId> homes_without_space_;  // Thin and partial ones, whose last pass lacked space.
  std::map<DiskId, uint32_t> worker_counts_;
  std::map<DiskId, uint32_t> queued_worker_counts_;  // Waiting for HostContext::reclaim_slots.
  TaskScope workers_;
};

}  // namespace spindown::manager

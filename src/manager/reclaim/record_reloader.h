#pragma once

#include <optional>
#include <vector>

#include "manager/read/read_planner.h"

namespace spindown::manager {

// Reads the oldest pending records of a sustained writer back into its write buffer, in log order.
// A pass needs them in offset order, which would cost an access to a log for each record and home.
//
// It only affects speed: a pass reads whatever the buffer lacks from a log or another home.
class RecordReloader {
 public:
  // The arguments must outlive the reloader.
  RecordReloader(const VolumeCopies& copies, WriteBuffer& write_buffer)
      : copies_(copies), volume_(copies.volume), write_buffer_(write_buffer) {}

  // Drops what every working home has, and continues to read. Call it regularly.
  void Update();
  // Returns the version up to which a pass of `home` finds its data in memory, or nothing if the
  // pass need not heed that.
  std::optional<Version> GetPassLimit(const Run& run, const Home& home) const;
  // The bound for a pass without that limit.
  Version GetMaxBufferedPassVersion(const Run& run, const Home& home) const;
  // True if `home` has everything up to that limit, and should wait for more.
  bool ShouldWait(const Run& run, const Home& home) const;
  // True if the limit has not moved for minutes. The slowest home may be waiting for another one.
  bool IsStalled() const;
  bool is_active() const { return is_active_; }

 private:
  bool IsWorking(const Run& run, const Home& home) const;
  bool IsNeeded() const;
  // The newest version that the write buffer may lack.
  Version GetEndVersion() const;
  uint64_t CountSegmentRecords() const;
  Task<> ReloadSegment();
  // The entries are in one stream.
  Task<> ReloadEntries(std::span<const Redirect> entries);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  WriteBuffer& write_buffer_;
  bool is_active_ = false;
  // The records in (`start_version_`, `loaded_version_`] have been read.
  Version start_version_;
  Version loaded_version_;
  TimePoint progress_time_;  // Model time.
  TaskScope tasks_;
};

}  // namespace spindown::manager

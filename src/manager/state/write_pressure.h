#pragma once

#include <optional>

#include "manager/state/reclaim_meter.h"
#include "manager/state/stream_table.h"

namespace spindown::manager {

// Compares the logged data of a volume with its bounds, and decides whether its writes are delayed
// until reclaim frees space.
class WritePressure {
 public:
  WritePressure(VolumeContext& volume, const RunTable& runs, const StreamTable& streams)
      : volume_(volume), runs_(runs), streams_(streams) {}

  bool is_short_of_log_space() const { return is_short_of_log_space_; }
  void SetShortOfLogSpace(bool is_short);

  // The thresholds that the backlog has reached.
  struct Levels {
    int reclaim = 0;
    int relog = 0;
  };
  Levels GetLevels() const;
  // Wakes reclaim and re-logging if commits have raised their levels above `previous`.
  void NotifyRaisedLevels(Levels previous);
  // Wakes reclaim while the maps of all volumes of the node are short of memory. Never completes.
  Task<> WatchMapMemory();

  // The highest ratio to its bound of the map entries, their memory, their data and the untruncated
  // records.
  double GetBacklogFraction(uint64_t exempt_count = 0, uint64_t exempt_size = 0) const;
  // Likewise for a client write, which the units that it has just preserved must not block.
  double GetAdmissionFraction() const;
  // Likewise, but also for the volume's share of the cluster's logs, which it may exceed.
  double GetShareFraction() const;
  // From 0 to 1 or more: how far a large backlog has grown although reclaim was possible. Writes
  // are paced by this level, so that only a volume that outruns its reclaim slows down.
  double GetPacingLevel() const;
  // Call this regularly. `can_reclaim` is false while a home that lacks data takes no reclaim.
  void UpdatePacing(bool can_reclaim);
  // Returns what entries add to the share fraction, or up to twice that.
  double GetCost(uint64_t entry_count, uint64_t data_size) const;
  // It counts the GetCost of the entries that are written to the last home that lacks them.
  ReclaimMeter& reclaim_meter() { return reclaim_meter_; }
  // Returns the time from the admission of a write to that of the next one. It is zero at pacing
  // level 0. At level 0.5 the writes get the measured rate of reclaim.
  Duration GetPacingDelay(uint64_t data_size) const;
  // True if superseded records should be truncated, long before their bound needs a reclaim.
  bool HasManyRecords() const;
  // True if the untruncated records will soon slow down writes, or already do.
  bool IsNearRecordBound() const;
  // If true, reclaim overrides the power policy.
  bool AreWritesDelayed() const {
    return is_short_of_log_space_ || GetBacklogFraction() >= kThrottleThreshold;
  }
  // True while writes are delayed or paced.
  bool IsSpaceNeeded() const { return AreWritesDelayed() || GetPacingLevel() > 0; }
  // True if `home` must be brought up to date even if that wakes its disk or boots its node.
  bool IsReclaimForced(const Run& run, const Home& home) const {
    return run.LacksVersion(home, AreWritesDelayed() ? kLatestVersion : run.forced_version);
  }

 private:
  // The logged data at which the share fraction is 1.
  double GetShareSize() const;
  void MeasureBulkLogs();

  VolumeContext& volume_;
  const RunTable& runs_;
  const StreamTable& streams_;
  bool is_short_of_log_space_ = false;
  // The lowest share fraction since reclaim became possible.
  std::optional<double> min_share_fraction_;
  double bulk_log_fill_ = 0;  // The mean of a bulk writer's pairs.
  ReclaimMeter reclaim_meter_;
};

}  // namespace spindown::manager

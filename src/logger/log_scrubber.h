#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/scrub_schedule.h"
#include "logger/logger.h"

namespace spindown {

// The referenced objects must outlive the LogScrubber.
struct LogScrubberOptions {
  Runtime& runtime;
  Logger& logger;
  VersionedDevice& device;
  ScrubSchedule schedule;
  // Sends the request to the manager of its volume.
  std::function<Task<Result<>>(ReleaseLogRequest)> report_damage;
};

// Verifies that a restart would recover every live record of one log; see "Scrub" in
// docs/design/protocol.md. It reports a damaged record until that is truncated. It never spins the
// disk up or postpones its spin-down.
class LogScrubber {
 public:
  explicit LogScrubber(LogScrubberOptions options);

  // Every live record was verified or written after this time. Returns nothing while records of an
  // earlier boot are unverified.
  std::optional<WallTime> GetOldestVerificationTime() const;
  // Call when the log is loaded, so that an empty one needs no pass for its first records.
  void UpdateVerificationTime();

 private:
  using RecordId = std::pair<StreamKey, uint64_t>;  // With the record's index.

  // The progress through the segments that were in use at `start_time`.
  struct Pass {
    WallTime start_time;
    SegmentSequence next_sequence = 1;
    SegmentSequence last_sequence = 0;
  };

  struct StreamDamage {
    uint64_t last_index = 0;  // Of the damaged records.
    bool is_reported = false;
  };

  WallTime GetWallTime() const { return options_.runtime.model_clock.GetWallTime(); }
  const StreamIndex* FindStream(StreamKey key) const;
  // Returns nothing unless the record is live and has data.
  std::optional<PieceBlocks> LocateRecord(RecordId record) const;
  std::set<RecordId> ListLiveRecords(SegmentSequence sequence) const;
  bool IsPassDue(WallTime now) const;

  Task<> RunLoop();
  // These return false if the disk stops or fails first.
  Task<bool> RepairMetadata();
  Task<bool> ContinuePass();
  Task<bool> VerifySegment(SegmentSequence sequence, SegmentDescriptor segment);
  // Verifies a prefix of `records` in one read, and removes it.
  Task<bool> VerifyNextRecords(std::span<const RecordId>& records);

  void RecordDamage(RecordId record);
  // Returns false if the manager of a damaged stream has yet to receive a report.
  Task<bool> ReportDamage();

  LogScrubberOptions options_;
  std::optional<WallTime> verified_time_;
  WallTime metadata_time_;  // Of the last RepairMetadata, or of the boot.
  std::optional<Pass> pass_;
  // Logger::mismatch_count at the start of the last RepairMetadata and of the last pass.
  uint64_t repaired_mismatch_count_ = 0;
  uint64_t scanned_mismatch_count_ = 0;
  std::map<StreamKey, StreamDamage> damaged_streams_;
  TaskScope tasks_;
};

}  // namespace spindown

#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "manager/log_writer.h"
#include "manager/state_committer.h"

namespace spindown::manager {

// Frees the log space that is needed elsewhere: all of a stream that is damaged or has a failed or
// draining member, and the part of a stream that a logger asks to release. A run whose homes accept
// background I/O is reclaimed. Otherwise its live records are re-logged under the same versions,
// and if that is impossible its reclaim is forced.
class Relogger final : private CommitListener {
 public:
  Relogger(Volume& volume, StateCommitter& committer, LogWriter& writer)
      : volume_(volume), committer_(committer), writer_(writer) {}

  // Never completes. Requires a recovered volume.
  Task<> RunLoop();
  void ReleaseLog(const ReleaseLogRequest& request);

 private:
  // The records of a stream below `end_index` are to be freed.
  struct Release {
    uint64_t end_index = 0;
    bool can_relog = false;
    bool is_forced = false;
  };
  using Releases = std::map<StreamId, Release>;

  Releases PlanReleases();
  bool CanRelog(const Stream& stream, bool is_evacuation) const;
  bool IsCompactionUseful() const;
  // Requests urgent or forced reclaim, and returns the runs whose records must be re-logged.
  std::vector<Run*> RequestReclaim(const Releases& releases);
  void RequestTruncation(const Releases& releases);

  Task<> RelogRun(Run& run);
  Task<> AppendCopies(Run& run, const std::vector<Redirect>& entries, Payload data);
  void HandleCommit(const LogRecord& record, LogLocation location) override;

  Volume& volume_;
  StateCommitter& committer_;
  LogWriter& writer_;
  // When an evacuation that has no stream to re-log to starts to force reclaim.
  TimePoint forced_reclaim_time_ = TimePoint::max();
};

}  // namespace spindown::manager

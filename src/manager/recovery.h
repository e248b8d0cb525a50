#pragma once

#include <vector>

#include "manager/log_writer.h"
#include "manager/state_committer.h"

namespace spindown::manager {

// Takes a loaded volume over from the managers of earlier epochs: recovers their streams in
// parallel, re-logs the records that are not known to be committed, rebuilds the redirect maps by
// highest version, and stores the seals. It wakes no home. An interrupted recovery changes nothing
// that a client has observed.
class Recovery final : private CommitListener {
 public:
  Recovery(Volume& volume, StateCommitter& committer, LogWriter& writer)
      : volume_(volume), committer_(committer), writer_(writer) {}

  // Completes when the volume may serve. Requires a running StreamReconciler. Call it once.
  Task<> RecoverVolume();

 private:
  void DropStreamsOfInterruptedRecoveries();
  Task<> RecoverStream(Stream& stream);
  Task<> RelogTails();
  void HandleCommit(const LogRecord& record, LogLocation location) override;
  bool IsReclaimed(ByteRange range, Version version) const;
  Task<> RebuildRedirectMaps();

  Volume& volume_;
  StateCommitter& committer_;
  LogWriter& writer_;
  std::map<StreamId, std::vector<Redirect>> records_;  // In index order.
  // Hedging and interrupted recoveries leave several copies of a record. One committed copy
  // suffices.
  std::map<std::pair<Version, ByteRange>, LogRecord> tail_records_;
};

}  // namespace spindown::manager

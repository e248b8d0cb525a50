#pragma once

#include <vector>

#include "manager/read/read_planner.h"
#include "manager/write/write_path.h"

namespace spindown::manager {

// Writes to the homes of the snapshot store without a log record, so it needs no log space.
//
// A write succeeds on all homes of its runs or counts for none, although some may have its data.
// It raises their watermarks to a version of its own. That exposes a later rollback of a home, and
// discards the uncommitted records of those runs.
class DirectWriter {
 public:
  DirectWriter(const VolumeCopies& copies, WritePath& write_path)
      : copies_(copies), volume_(copies.volume), runs_(copies.runs), write_path_(write_path) {}

  // True if every home of the store is readable and available.
  bool AreHomesAvailable() const;
  // True if no home of the store lacks a committed record.
  bool IsStoreReclaimed() const;
  // Forces the reclaim of the store, and requests the servers of its homes while the result exists.
  std::vector<ScopedCount> RequestHomes();

  // Requires disjoint `pieces`, and that no caller awaits an uncommitted record of the store.
  Task<Result<>> WritePieces(std::vector<WritePiece> pieces);
  // Discards the records of the store that are in no redirect map, in all of its runs or in none.
  Task<Result<>> DiscardUnappliedRecords() { return WriteRuns(ListStoreRuns(), {}); }

 private:
  std::vector<Run*> ListStoreRuns() const;
  Task<Result<>> WriteRuns(std::vector<Run*> runs, std::vector<WritePiece> pieces);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  WritePath& write_path_;
};

}  // namespace spindown::manager

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "extent_store/home_journal.h"
#include "extent_store/unit_table.h"
#include "runtime/semaphore.h"

namespace spindown {

// The referenced objects must outlive the HomeTable.
struct HomeTableOptions {
  VersionedDevice& device;
  Runtime& runtime;
  uint64_t extent_size = 0;
  // See UnitTableOptions.
  std::function<void(ByteRange)> report_damage;
};

// The durable state of a home region: its homes and its units; see docs/design/formats/homes.md.
// Changes take effect in memory, and a commit makes all earlier ones durable atomically. After a
// failed write the disk's contents are unknown, so every later commit and write fails too.
class HomeTable {
 public:
  // The extremes of ScrubProgress::verified_time over all homes.
  struct VerificationTimes {
    WallTime oldest = WallTime::max();
    WallTime newest = WallTime::min();
  };

  explicit HomeTable(HomeTableOptions options);

  const HomeGeometry& geometry() const { return geometry_; }
  // Loads the state, but no page, and completes the writes of saved sectors. A region without an
  // intact state is empty. All methods below require its success, and it may be retried until then.
  Task<Result<>> Mount();

  UnitTable& units() { return *units_; }
  const absl::btree_map<HomeKey, HomeEntry>& homes() const { return homes_; }
  void PutHome(const HomeEntry& entry);
  void RemoveHome(HomeKey key);
  VerificationTimes GetVerificationTimes();

  // True if the caller must commit before it changes more units or writes data.
  bool NeedsCommit() const;
  Task<Result<>> Commit(IoContext context);
  // A commit that also writes the unsaved pages.
  Task<Result<>> Checkpoint(IoContext context);

  Task<Result<>> WriteData(std::vector<WritePiece> pieces, IoContext context);
  // Commits, and then writes `pieces`. `saved_sectors` are physical sectors of `pieces`. After a
  // crash, Mount writes each of them again, unless a later change of its unit was committed.
  Task<Result<>> CommitAndWriteData(std::vector<WritePiece> saved_sectors,
                                    std::vector<WritePiece> pieces, IoContext context);
  uint64_t GetMaxSavedSectorCount() const;

 private:
  // Returns the state of a region that has no checkpoint.
  Task<Result<HomeCheckpoint>> BuildFirstCheckpoint(HomeLayout layout);
  Task<Result<>> ReplayJournal();
  // Both require `lock_`.
  Task<Result<>> AppendRecord(std::span<const WritePiece> saved_sectors, IoContext context);
  Task<Result<>> StoreCheckpoint(IoContext context);
  Result<> RecordStatus(Result<> status);

  HomeTableOptions options_;
  HomeGeometry geometry_;
  HomeJournal journal_;
  std::optional<UnitTable> units_;
  absl::btree_map<HomeKey, HomeEntry> homes_;
  std::optional<VerificationTimes> verification_times_;  // Reset when `homes_` changes.
  absl::btree_set<HomeKey> pending_homes_;
  Semaphore lock_{1};
  Result<> write_status_;
  // A checkpoint empties the journal, so it waits for the writes that need its saved sectors.
  uint64_t journaled_write_count_ = 0;
  WaitQueue journaled_write_ended_;
};

}  // namespace spindown

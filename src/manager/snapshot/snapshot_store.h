#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "manager/snapshot/background_io.h"
#include "manager/snapshot/direct_writer.h"
#include "manager/snapshot/slot_table.h"
#include "manager/snapshot/unlogged_entries.h"
#include "manager/state/state_committer.h"
#include "runtime/memory_budget.h"
#include "runtime/semaphore.h"

namespace spindown::manager {

struct UnitCopy {
  UnitVersion unit;
  SlotContents contents = SlotContents::kData;
  Payload data;
};

// The preserved units of one volume, in its internal runs; see docs/design/formats/snapshots.md.
// The table is loaded on first use, so that a recovery wakes no home. Until then some of its
// pending entries may be preserved already.
class SnapshotStore {
 public:
  SnapshotStore(VolumeContext& volume, RunTable& runs, StateCommitter& committer, BackgroundIo& io,
                DirectWriter& direct_writer);

  const StoreLayout& layout() const { return layout_; }
  const SlotTable& table() const { return table_; }
  bool is_loaded() const { return is_loaded_; }

  // Requires that the runs of that size are stored and journaled.
  void SetSize(uint64_t store_size);
  // Follows RunTable::snapshot_versions().
  void ApplySnapshotVersions();
  // Adds the writes in the redirect maps. Call it at the end of the recovery.
  void AddRecoveredWrites();
  // Likewise during the recovery, which then may load the table and store units directly. Returns
  // false, without effect, while a record of the table is not applied yet.
  bool AddAppliedWrites();
  // For that case: true if no logged write of `run` needs a unit preserved.
  Task<bool> IsRunPreserved(const Run& run);

  // If the table is destroyed, a recovered volume declares all snapshots lost.
  Task<Result<>> LoadTable();
  // Makes the units of a new write pending. Returns false if their slots or memory are lacking.
  bool ReserveUnits(ByteRange range);
  // Undoes that. Requires that no write above the version of each unit has a record.
  void ReleaseUnits(const std::vector<UnitVersion>& units);
  // Preserves the oldest pending entries of different units. Requires a loaded table. Fails with
  // kNoSpace if a slot was lacking. It may use the relocation reserve, so the caller awaits log
  // space. With `is_direct` it uses no log, and no other call may run concurrently.
  Task<Result<>> StoreUnits(std::vector<UnitCopy> copies, bool is_direct);

  // True if a later load of the table could fail because of a loss that has already happened.
  bool MayHaveLostEntries() const;
  // Restores the table from memory, and zeroes unused slots. Requires a loaded table.
  RangeRewrite PlanRewrite(ByteRange lost_range) const;

  void AddToReport(SnapshotReport& report) const;

 private:
  // The recovery may have applied only a part of the table's records, so this is valid for one
  // committed version.
  struct RecoveryTable {
    SlotTable table;
    Version committed_version;
    std::vector<Version> snapshot_versions;
    uint64_t loaded_slot_count = 0;
  };

  // Returns the entries of the group that starts at `first_slot_index`.
  Task<Result<std::string>> ReadGroup(uint64_t first_slot_index);
  Task<> MarkSnapshotsLost();
  Task<> CollectGarbage();
  ByteRange GetGroupRange(uint64_t first_slot_index) const {
    return {layout_.GetEntryOffset(first_slot_index), layout_.unit_size()};
  }
  // Returns at most `count` slots. Unless `is_direct`, no unlogged entry can override theirs.
  std::vector<uint64_t> AllocateSlots(size_t count, bool is_direct);
  Task<Result<>> WriteSlots(std::vector<WritePiece> pieces, bool is_direct);
  Task<> LogSlots(std::vector<WritePiece> pieces);
  // Logs the table sectors of `entries` and of the unlogged ones, and starts the removal of those.
  // If no log accepts the sectors, adds `entries` to the unlogged ones instead.
  Task<> StoreEntries(std::vector<UnloggedEntry> entries);
  // Logs the table sectors of the sorted `slots`.
  Task<> WriteEntries(const std::vector<uint64_t>& slots);
  // Writes the sectors of the unlogged entries directly to the homes, and removes those entries.
  Task<Result<>> FlushUnloggedEntries();
  uint64_t CountUsedSlots() const { return runs_.preserved_unit_count() + table_.pending_count(); }
  // The part of the store that its used slots and `added_count` further ones can occupy.
  ByteRange GetSlotPrefix(uint64_t added_count) const;
  void UpdateUsage();

  VolumeContext& volume_;
  RunTable& runs_;
  StateCommitter& committer_;
  BackgroundIo& io_;
  DirectWriter& direct_writer_;
  UnloggedEntries unlogged_;
  StoreLayout layout_;
  SlotTable table_;
  std::shared_ptr<RecoveryTable> recovery_table_;
  std::optional<Version> applied_version_;  // Of the last successful call of AddAppliedWrites.
  bool has_discarded_unapplied_records_ = false;
  MemoryCharge charge_;
  Semaphore load_mutex_{1};
  bool is_loaded_ = false;
  bool needs_growth_ = false;
  uint64_t slot_count_ = 0;
  uint64_t loaded_slot_count_ = 0;   // A load continues here after a failure.
  uint64_t refused_slot_count_ = 0;  // Of the last call of ReserveUnits.
  TaskScope collection_;
  TaskScope entry_removals_;
};

}  // namespace spindown::manager

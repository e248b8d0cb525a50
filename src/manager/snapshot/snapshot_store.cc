#include "manager/snapshot/snapshot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

// The tables of a node take their memory from its cache, and leave it this share of the total.
constexpr uint64_t kMinCacheDivisor = 8;
constexpr uint64_t kGuaranteedMemorySize = 128 * kKiB;
// The event loop serves heartbeats and other volumes between the time slices of work on a table.
constexpr Duration kTimeSliceGap = 100us;
constexpr size_t kMaxUnloggedEntryCount = 256;  // Before a direct write, which adds its own.

// A watermark passes a write only after its units are preserved.
void AddLoggedWrites(const Run& run, const AllocationMap& allocation, SlotTable& table) {
  if (run.is_internal()) return;
  Version preserved_version;
  for (const Home& home : run.homes()) {
    if (home.HasData() && !home.IsLegacy()) {
      preserved_version = std::max(preserved_version, home.watermark);
    }
  }
  run.VisitLiveEntries(run.range(), [&](const Redirect& entry) {
    if (entry.version > preserved_version) {
      table.AddWrite(entry.range(), entry.version, &allocation);
    }
    return true;
  });
}

}  // namespace

SnapshotStore::SnapshotStore(VolumeContext& volume, RunTable& runs, StateCommitter& committer,
                             BackgroundIo& io, DirectWriter& direct_writer)
    : volume_(volume),
      runs_(runs),
      committer_(committer),
      io_(io),
      direct_writer_(direct_writer),
      unlogged_(committer),
      layout_(volume.record().snapshot_unit_size),
      table_(layout_.unit_size()),
      charge_(volume.host().runtime.memory, MemoryUse::kSnapshots) {}

void SnapshotStore::SetSize(uint64_t store_size) {
  slot_count_ = layout_.CountSlots(store_size);
  UpdateUsage();
}

void SnapshotStore::ApplySnapshotVersions() {
  table_.SetSnapshotVersions(runs_.snapshot_versions());
  if (runs_.snapshot_versions().empty()) {
    is_loaded_ = true;  // Every stored entry is obsolete.
    refused_slot_count_ = 0;
  }
  UpdateUsage();
  if (table_.has_garbage() && collection_.empty()) collection_.Spawn(CollectGarbage());
}

Task<> SnapshotStore::CollectGarbage() {
  while (table_.has_garbage()) {
    co_await volume_.clock().SleepFor(kTimeSliceGap);
    table_.CollectGarbage();
    UpdateUsage();
  }
}

void SnapshotStore::UpdateUsage() {
  if (is_loaded_ && runs_.preserved_unit_count() != table_.preserved_count()) {
    runs_.set_preserved_unit_count(table_.preserved_count());
    committer_.ScheduleProgressCommit();
  }
  charge_.SetSize(table_.GetMemorySize() +
                  (recovery_table_ ? recovery_table_->table.GetMemorySize() : 0));
  const bool needs_growth = 3 * (CountUsedSlots() + refused_slot_count_) > 2 * slot_count_;
  if (std::exchange(needs_growth_, needs_growth) != needs_growth) volume_.host().request_report();
}

void SnapshotStore::AddToReport(SnapshotReport& report) const {
  report.used_size = CountUsedSlots() * layout_.unit_size();
  if (needs_growth_) {
    report.requested_store_size =
        layout_.GetStoreSize(2 * (CountUsedSlots() + refused_slot_count_));
  }
}

void SnapshotStore::AddRecoveredWrites() {
  recovery_table_.reset();
  for (const Run& run : runs_) AddLoggedWrites(run, runs_.allocation(), table_);
  ApplySnapshotVersions();
  if (table_.pending_count() > 0) runs_.chunks().MarkUsed(GetSlotPrefix(0));
}

bool SnapshotStore::AddAppliedWrites() {
  if (applied_version_ == runs_.committed_version()) return true;
  for (uint64_t index = 0; index < slot_count_; index += layout_.slots_per_group()) {
    if (!runs_.unapplied_ranges().FindPresent(GetGroupRange(index)).empty()) return false;
  }
  applied_version_ = runs_.committed_version();
  AddRecoveredWrites();
  return true;
}

Task<bool> SnapshotStore::IsRunPreserved(const Run& run) {
  const auto is_current = [&] {
    return recovery_table_ && recovery_table_->committed_version == runs_.committed_version() &&
           recovery_table_->snapshot_versions == runs_.snapshot_versions();
  };
  if (!is_current()) {
    recovery_table_ = std::make_shared<RecoveryTable>(
        SlotTable(layout_.unit_size()), runs_.committed_version(), runs_.snapshot_versions());
    SlotTable& table = recovery_table_->table;
    table.SetSnapshotVersions(runs_.snapshot_versions());
    for (const Run& other : runs_) AddLoggedWrites(other, runs_.allocation(), table);
    UpdateUsage();
  }
  const std::shared_ptr<RecoveryTable> recovery = recovery_table_;
  while (recovery->table.HasPending(run.range())) {
    const Semaphore::Permit permit = co_await load_mutex_.Acquire();
    if (recovery != recovery_table_ || recovery->loaded_slot_count >= slot_count_) break;
    const Result<std::string> entries = co_await ReadGroup(recovery->loaded_slot_count);
    if (!entries) break;
    recovery->table.LoadEntries(recovery->loaded_slot_count, *entries);
    recovery->loaded_slot_count += layout_.slots_per_group();
    UpdateUsage();
  }
  co_return !recovery->table.HasPending(run.range());
}

Task<Result<std::string>> SnapshotStore::ReadGroup(uint64_t first_slot_index) {
  // The read of a buffered or unallocated group does not suspend.
  if (first_slot_index > 0) co_await volume_.clock().SleepFor(kTimeSliceGap);
  const ByteRange range = GetGroupRange(first_slot_index);
  const Result<Payload> entries = co_await io_.Read({{range}}, IoPriority::kUrgentReclaim);
  if (!entries) co_return ForwardError(entries);
  std::string group = entries->IsAllZeros() ? std::string() : entries->ToString();
  unlogged_.ApplyToGroup(layout_, first_slot_index, group);
  co_return group;
}

// No slot is allocated before the table counts as loaded, so the stored entries do not change.
Task<Result<>> SnapshotStore::LoadTable() {
  if (is_loaded_) co_return {};
  const Semaphore::Permit permit = co_await load_mutex_.Acquire();
  if (is_loaded_) co_return {};
  for (; loaded_slot_count_ < slot_count_; loaded_slot_count_ += layout_.slots_per_group()) {
    const Result<std::string> entries = co_await ReadGroup(loaded_slot_count_);
    if (is_loaded_) co_return {};
    if (HasError(entries, ErrorCode::kIoError) && volume_.phase() == ManagerPhase::kServing) {
      spdlog::error("volume {}: its snapshots are lost: {}", volume_.id(), entries.error().message);
      co_await MarkSnapshotsLost();
    }
    if (!entries) co_return ForwardError(entries);
    table_.LoadEntries(loaded_slot_count_, *entries);
    UpdateUsage();
  }
  volume_.RecordProbe("snapshot.table_loaded");
  is_loaded_ = true;
  UpdateUsage();
  co_return {};
}

// The loss is stored before anything is overwritten.
Task<> SnapshotStore::MarkSnapshotsLost() {
  runs_.MarkSnapshotsLostBelow({runs_.snapshot_versions().back().value + 1});
  co_await committer_.Commit();
  co_await io_.QueueWrite({kSnapshotStoreOffset, layout_.GetStoreSize(slot_count_)}, {});
  co_await io_.AwaitCommits();
  runs_.SetSnapshotVersions(runs_.snapshot_versions());
  ApplySnapshotVersions();
}

bool SnapshotStore::MayHaveLostEntries() const {
  for (uint64_t index = 0; index < slot_count_; index += layout_.slots_per_group()) {
    const ByteRange range = GetGroupRange(index);
    if (!runs_.lost_ranges().FindPresent(range).empty() ||
        std::ranges::none_of(runs_.FindRun(range.offset).homes(), &Home::HasData)) {
      return true;
    }
  }
  return false;
}

RangeRewrite SnapshotStore::PlanRewrite(ByteRange lost_range) const {
  const uint64_t position = lost_range.offset - kSnapshotStoreOffset;
  if (position >= layout_.GetStoreSize(table_.GetEndSlotIndex())) return {lost_range, Payload()};
  // The slot at `position`, or the first one of the table unit there.
  const uint64_t slot_index = layout_.CountSlots(position);
  if (layout_.GetSlotRange(slot_index).offset <= lost_range.offset) {
    const ByteRange range = GetAlignedPrefix(lost_range, layout_.unit_size());
    return table_.HoldsData(slot_index) ? RangeRewrite{range} : RangeRewrite{range, Payload()};
  }
  const uint64_t entry_index = position % layout_.unit_size() / StoreLayout::kEntrySize;
  return {{lost_range.offset, kSectorSize},
          Payload::FromBytes(table_.EncodeSector(slot_index + entry_index))};
}

bool SnapshotStore::ReserveUnits(ByteRange range) {
  const uint64_t count = table_.CountNewUnits(range);
  if (count == 0) return true;
  const MemoryBudget& memory = volume_.host().runtime.memory;
  const bool is_reserved = CountUsedSlots() + count <= slot_count_ &&
                           (charge_.size() < kGuaranteedMemorySize ||
                            memory.cache_capacity() >= memory.total_size() / kMinCacheDivisor) &&
                           runs_.chunks().TryUseChunks(GetSlotPrefix(count));
  refused_slot_count_ = is_reserved ? 0 : count;
  if (is_reserved) table_.AddWrite(range, kLatestVersion, &runs_.allocation());
  UpdateUsage();
  return is_reserved;
}

// AllocateSlots takes the lowest free slots, except those of unlogged entries.
ByteRange SnapshotStore::GetSlotPrefix(uint64_t added_count) const {
  const uint64_t count = CountUsedSlots() + added_count + unlogged_.entries().size();
  return {kSnapshotStoreOffset, layout_.GetStoreSize(std::min(count, slot_count_))};
}

void SnapshotStore::ReleaseUnits(const std::vector<UnitVersion>& units) {
  for (const UnitVersion unit : units) table_.ErasePending(unit);
  UpdateUsage();
}

std::vector<uint64_t> SnapshotStore::AllocateSlots(size_t count, bool is_direct) {
  std::vector<uint64_t> slots;
  std::vector<uint64_t> skipped_slots;
  while (slots.size() < count) {
    const std::optional<uint64_t> slot = table_.AllocateSlot(slot_count_);
    if (!slot) break;
    (is_direct || !unlogged_.MayOverrideSlot(*slot) ? slots : skipped_slots).push_back(*slot);
  }
  for (const uint64_t slot : skipped_slots) table_.FreeSlot(slot);
  return slots;
}

Task<Result<>> SnapshotStore::StoreUnits(std::vector<UnitCopy> copies, bool is_direct) {
  std::vector<uint64_t> slots = AllocateSlots(copies.size(), is_direct);
  std::vector<WritePiece> pieces;
  std::vector<UnloggedEntry> entries;
  for (size_t index = 0; index < slots.size(); ++index) {
    entries.push_back(
        {slots[index], SlotTable::EncodeEntry(copies[index].unit, copies[index].contents)});
    if (copies[index].contents != SlotContents::kData) continue;
    const uint64_t offset = layout_.GetSlotRange(slots[index]).offset;
    if (pieces.empty() || pieces.back().offset + pieces.back().data.size() != offset) {
      pieces.push_back({offset});
    }
    pieces.back().data.Append(copies[index].data);
  }
  if (const Result<> written = co_await WriteSlots(std::move(pieces), is_direct); !written) {
    for (const uint64_t slot : slots) table_.FreeSlot(slot);
    co_return written;
  }
  // This commit also stores the watermarks and the allocation of a direct write, so no sector may
  // have the entries earlier.
  if (is_direct) co_await unlogged_.AddEntries(entries);
  for (size_t index = 0; index < slots.size(); ++index) {
    table_.SetEntry(slots[index], copies[index].unit, copies[index].contents);
  }
  if (!is_direct) co_await StoreEntries(std::move(entries));
  std::ranges::sort(slots);
  for (const uint64_t slot : slots) table_.IndexSlot(slot);
  UpdateUsage();
  if (slots.size() == copies.size()) co_return {};
  co_return MakeError(ErrorCode::kNoSpace, "the snapshot store is full");
}

Task<Result<>> SnapshotStore::WriteSlots(std::vector<WritePiece> pieces, bool is_direct) {
  if (!is_direct) {
    if (co_await io_.TryLogging(LogSlots(std::move(pieces)))) co_return {};
    co_return MakeError(ErrorCode::kUnavailable, "no log accepts the snapshot data");
  }
  // The next recovery can find a table sector that this one has not, with entries for these slots.
  if (volume_.phase() != ManagerPhase::kServing && !has_discarded_unapplied_records_) {
    const Result<> discarded = co_await direct_writer_.DiscardUnappliedRecords();
    if (!discarded) co_return discarded;
    co_await committer_.CommitAndReplicate();
    has_discarded_unapplied_records_ = true;
  }
  if (unlogged_.entries().size() >= kMaxUnloggedEntryCount) {
    if (const Result<> flushed = co_await FlushUnloggedEntries(); !flushed) co_return flushed;
  }
  co_return co_await direct_writer_.WritePieces(std::move(pieces));
}

Task<> SnapshotStore::LogSlots(std::vector<WritePiece> pieces) {
  for (const WritePiece& piece : pieces) {
    co_await io_.QueueWrite({piece.offset, piece.data.size()}, piece.data,
                            /*may_use_reserve=*/true);
  }
  // A recovery can keep any subset of the uncommitted records.
  co_await io_.AwaitCommits();
}

Task<> SnapshotStore::StoreEntries(std::vector<UnloggedEntry> entries) {
  const std::vector<UnloggedEntry> unlogged_entries = unlogged_.entries();
  std::vector<uint64_t> slots;
  std::ranges::transform(entries, std::back_inserter(slots), &UnloggedEntry::slot_index);
  std::ranges::transform(unlogged_entries, std::back_inserter(slots), &UnloggedEntry::slot_index);
  std::ranges::sort(slots);
  if (!co_await io_.TryLogging(WriteEntries(slots))) {
    co_return co_await unlogged_.AddEntries(entries);
  }
  // The removal needs the metadata store. Until it completes, each of these entries equals the one
  // in its sector, or belongs to a free slot that AllocateSlots skips.
  entry_removals_.Spawn(unlogged_.RemoveEntries(unlogged_entries));
}

Task<Result<>> SnapshotStore::FlushUnloggedEntries() {
  std::vector<WritePiece> sectors;
  for (const UnloggedEntry& entry : unlogged_.entries()) {
    const uint64_t first_slot_index = AlignDown(entry.slot_index, StoreLayout::kEntriesPerSector);
    const uint64_t offset = layout_.GetEntryOffset(first_slot_index);
    if (!sectors.empty() && sectors.back().offset == offset) continue;
    sectors.push_back({offset, Payload::FromBytes(table_.EncodeSector(first_slot_index))});
  }
  const Result<> written = co_await direct_writer_.WritePieces(std::move(sectors));
  if (!written) co_return written;
  volume_.RecordProbe("snapshot.unlogged_entries_flushed");
  co_await unlogged_.RemoveEntries(unlogged_.entries());
  co_return {};
}

Task<> SnapshotStore::WriteEntries(const std::vector<uint64_t>& slots) {
  for (auto slot = slots.begin(); slot != slots.end();) {
    // A sector is encoded and queued without a suspension, because other batches share it.
    co_await io_.AwaitRecordSpace(/*may_use_reserve=*/true);
    const auto get_first_slot = [&] { return AlignDown(*slot, StoreLayout::kEntriesPerSector); };
    const uint64_t offset = layout_.GetEntryOffset(get_first_slot());
    std::string sectors;
    while (slot != slots.end() && sectors.size() < io_.GetMaxRecordSize() &&
           layout_.GetEntryOffset(get_first_slot()) == offset + sectors.size()) {
      sectors += table_.EncodeSector(get_first_slot());
      slot = std::ranges::lower_bound(slots, get_first_slot() + StoreLayout::kEntriesPerSector);
    }
    io_.QueueRecord({offset, sectors.size()}, Payload::FromBytes(sectors));
  }
  co_await io_.AwaitCommits();
}

}  // namespace spindown::manager

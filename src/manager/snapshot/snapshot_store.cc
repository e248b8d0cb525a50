#include "manager/snapshot/snapshot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/byte_ranges.h"

namespace spindown::manager {
namespace {

// The tables of a node take their memory from its cache, and leave it this share of the total.
constexpr uint64_t kMinCacheDivisor = 8;
constexpr uint64_t kGuaranteedMemorySize = 128 * kKiB;

// A watermark passes a write only after its units are preserved.
void AddLoggedWrites(const Run& run, SlotTable& table) {
  Version preserved_version;
  for (const Home& home : run.homes()) {
    if (home.is_readable) preserved_version = std::max(preserved_version, home.watermark);
  }
  run.VisitLiveEntries(run.range(), [&](const Redirect& entry) {
    if (entry.version > preserved_version) table.AddWrite(entry.range(), entry.version);
    return true;
  });
}

}  // namespace

SnapshotStore::SnapshotStore(VolumeContext& volume, RunTable& runs, StateCommitter& committer,
                             BackgroundIo& io)
    : volume_(volume),
      runs_(runs),
      committer_(committer),
      io_(io),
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
}

void SnapshotStore::UpdateUsage() {
  if (is_loaded_ && runs_.preserved_unit_count() != table_.preserved_count()) {
    runs_.set_preserved_unit_count(table_.preserved_count());
    committer_.ScheduleProgressCommit();
  }
  charge_.SetSize(table_.GetMemorySize());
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
  for (const Run& run : runs_) {
    if (!run.is_internal()) AddLoggedWrites(run, table_);
  }
  ApplySnapshotVersions();
}

// The recovery may have applied only a part of the table's records, so the result is not kept.
Task<bool> SnapshotStore::IsRunPreserved(const Run& run) {
  SlotTable table(layout_.unit_size());
  table.SetSnapshotVersions(runs_.snapshot_versions());
  AddLoggedWrites(run, table);
  if (table.pending_count() == 0) co_return true;
  const Result<std::vector<Payload>> groups = co_await ReadTable();
  if (groups) LoadGroups(*groups, table);
  co_return table.pending_count() == 0;
}

Task<Result<std::vector<Payload>>> SnapshotStore::ReadTable() {
  MemoryCharge charge(volume_.host().runtime.memory, MemoryUse::kSnapshots);
  std::vector<Payload> groups;
  for (uint64_t index = 0; index < slot_count_; index += layout_.slots_per_group()) {
    const ByteRange range{layout_.GetEntryOffset(index), layout_.unit_size()};
    Result<Payload> entries = co_await io_.Read({{range}}, IoPriority::kUrgentReclaim);
    if (!entries) co_return ForwardError(entries);
    groups.push_back(entries->IsAllZeros() ? Payload() : *std::move(entries));
    charge.AddSize(groups.back().size());
  }
  co_return groups;
}

void SnapshotStore::LoadGroups(const std::vector<Payload>& groups, SlotTable& table) const {
  for (size_t index = 0; index < groups.size(); ++index) {
    table.LoadEntries(index * layout_.slots_per_group(), groups[index].ToString());
  }
}

Task<Result<>> SnapshotStore::LoadTable() {
  if (is_loaded_) co_return {};
  const Semaphore::Permit permit = co_await load_mutex_.Acquire();
  if (is_loaded_) co_return {};
  const Result<std::vector<Payload>> groups = co_await ReadTable();
  if (is_loaded_) co_return {};
  if (groups) {
    volume_.RecordProbe("snapshot.table_loaded");
    LoadGroups(*groups, table_);
    is_loaded_ = true;
    UpdateUsage();
    co_return {};
  }
  if (HasError(groups, ErrorCode::kIoError)) {
    spdlog::error("volume {}: its snapshots are lost: {}", volume_.id(), groups.error().message);
    // The loss is stored before anything is overwritten.
    const Version loss_version{runs_.snapshot_versions().back().value + 1};
    runs_.MarkSnapshotsLostBelow(loss_version);
    co_await committer_.Commit();
    co_await io_.QueueWrite({kSnapshotStoreOffset, layout_.GetStoreSize(slot_count_)}, {});
    co_await io_.AwaitCommits();
    runs_.SetSnapshotVersions(runs_.snapshot_versions());
    ApplySnapshotVersions();
  }
  co_return ForwardError(groups);
}

bool SnapshotStore::MayHaveLostEntries() const {
  for (uint64_t index = 0; index < slot_count_; index += layout_.slots_per_group()) {
    const ByteRange range{layout_.GetEntryOffset(index), layout_.unit_size()};
    if (!runs_.lost_ranges().FindPresent(range).empty() ||
        std::ranges::none_of(runs_.FindRun(range.offset).homes(), &Home::is_readable)) {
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
                            memory.cache_capacity() >= memory.total_size() / kMinCacheDivisor);
  refused_slot_count_ = is_reserved ? 0 : count;
  if (is_reserved) table_.AddWrite(range, kLatestVersion);
  UpdateUsage();
  return is_reserved;
}

Task<bool> SnapshotStore::StoreUnits(std::vector<UnitCopy> copies) {
  std::vector<uint64_t> slots;
  while (slots.size() < copies.size()) {
    const std::optional<uint64_t> slot = table_.AllocateSlot(slot_count_);
    if (!slot) break;
    slots.push_back(*slot);
  }
  std::vector<WritePiece> pieces;
  for (size_t index = 0; index < slots.size(); ++index) {
    if (copies[index].contents != SlotContents::kData) continue;
    const uint64_t offset = layout_.GetSlotRange(slots[index]).offset;
    if (pieces.empty() || pieces.back().offset + pieces.back().data.size() != offset) {
      pieces.push_back({offset});
    }
    pieces.back().data.Append(copies[index].data);
  }
  for (const WritePiece& piece : pieces) {
    co_await io_.QueueWrite({piece.offset, piece.data.size()}, piece.data);
  }
  // A recovery can keep any subset of the uncommitted records.
  co_await io_.AwaitCommits();
  std::set<uint64_t> first_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    table_.SetEntry(slots[index], copies[index].unit, copies[index].contents);
    first_slots.insert(AlignDown(slots[index], StoreLayout::kEntriesPerSector));
  }
  for (const uint64_t first_slot : first_slots) {
    co_await io_.AwaitRecordSpace();
    io_.QueueRecord({layout_.GetEntryOffset(first_slot), kSectorSize},
                    Payload::FromBytes(table_.EncodeSector(first_slot)));
  }
  co_await io_.AwaitCommits();
  for (const uint64_t slot : slots) table_.IndexSlot(slot);
  UpdateUsage();
  co_return slots.size() == copies.size();
}

}  // namespace spindown::manager

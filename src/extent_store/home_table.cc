#include "extent_store/home_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace spindown {
namespace {

// Client reads wait for a mount, but its accesses do not count as theirs.
constexpr IoContext kMountContext{.priority = IoPriority::kLogAppend};
constexpr size_t kMaxPendingChangeCount = 4096;

// The transfer of a unit should add at most 1/8 to the time of a random access. A unit that divides
// the extent size is never shared by two homes.
uint64_t SelectUnitSize(const DeviceInfo& info, uint64_t extent_size) {
  const uint64_t size = std::clamp(info.access.GetBreakEvenSize() / 8, kMinUnitSize, kMaxUnitSize);
  return std::gcd(std::bit_floor(size), extent_size);
}

// Every home's writes wait for a commit.
IoContext MakeCommitContext(IoContext context) {
  return {.priority = IoPriority::kUrgentReclaim,
          .extends_idle_timeout = context.extends_idle_timeout};
}

}  // namespace

HomeTable::HomeTable(HomeTableOptions options)
    : options_(std::move(options)),
      geometry_(options_.device.GetSize(), options_.device.GetFormat2Size()),
      journal_(options_.device, geometry_, options_.runtime.random) {}

Task<Result<>> HomeTable::Mount() {
  const Result<HomeLayout> new_layout =
      geometry_.PlanLayout(SelectUnitSize(options_.device.GetInfo(), options_.extent_size));
  if (!new_layout) co_return ForwardError(new_layout);
  Result<std::optional<HomeCheckpoint>> stored = co_await journal_.LoadCheckpoint(kMountContext);
  if (!stored) co_return ForwardError(stored);
  const bool has_checkpoint = stored->has_value();
  Result<HomeCheckpoint> checkpoint = std::move(*stored).value_or(HomeCheckpoint());
  if (!has_checkpoint) checkpoint = co_await BuildFirstCheckpoint(*new_layout);
  if (!checkpoint) co_return ForwardError(checkpoint);

  const auto page_cache_size = static_cast<uint64_t>(geometry_.GetPageCacheSize() *
                                                     options_.runtime.memory.checksum_fraction());
  units_.emplace(UnitTableOptions{options_.device, options_.runtime.probes, geometry_,
                                  options_.report_damage, page_cache_size},
                 *checkpoint);
  homes_.clear();
  for (const HomeEntry& entry : checkpoint->homes) homes_[entry.GetKey()] = entry;
  if (!has_checkpoint) co_return {};
  if (const Result<> replayed = co_await ReplayJournal(); !replayed) co_return replayed;

  // Disk format 3 kept the checkpoint of a formatted SCSI disk, whose layout is for another
  // capacity.
  const Result<HomeLayout> layout = geometry_.PlanLayout(checkpoint->layout.unit_size);
  if (!layout) co_return ForwardError(layout);
  if (*layout == checkpoint->layout) co_return {};
  if (const Result<> changed = co_await units_->ChangeLayout(*layout, kMountContext); !changed) {
    co_return changed;
  }
  co_return co_await Checkpoint(kMountContext);
}

void HomeTable::PutHome(const HomeEntry& entry) {
  homes_[entry.GetKey()] = entry;
  pending_homes_.insert(entry.GetKey());
  verification_times_.reset();
}

void HomeTable::RemoveHome(HomeKey key) {
  if (homes_.erase(key) > 0) pending_homes_.insert(key);
  verification_times_.reset();
}

HomeTable::VerificationTimes HomeTable::GetVerificationTimes() {
  if (verification_times_) return *verification_times_;
  VerificationTimes times;
  for (const auto& [key, entry] : homes_) {
    times.oldest = std::min(times.oldest, entry.scrub.verified_time);
    times.newest = std::max(times.newest, entry.scrub.verified_time);
  }
  return verification_times_.emplace(times);
}

bool HomeTable::NeedsCommit() const {
  return journal_.needs_checkpoint() || units_->pending_change_count() >= kMaxPendingChangeCount;
}

Task<Result<>> HomeTable::Commit(IoContext context) {
  const Semaphore::Permit permit = co_await lock_.Acquire();
  co_return co_await AppendRecord({}, MakeCommitContext(context));
}

Task<Result<>> HomeTable::Checkpoint(IoContext context) {
  const Semaphore::Permit permit = co_await lock_.Acquire();
  co_return co_await StoreCheckpoint(MakeCommitContext(context));
}

Task<Result<>> HomeTable::WriteData(std::vector<WritePiece> pieces, IoContext context) {
  if (!write_status_ || pieces.empty()) co_return write_status_;
  co_return RecordStatus(co_await options_.device.WriteDurably(std::move(pieces), context));
}

Task<Result<>> HomeTable::CommitAndWriteData(std::vector<WritePiece> saved_sectors,
                                             std::vector<WritePiece> pieces, IoContext context) {
  const uint64_t write_count = saved_sectors.empty() ? 0 : 1;
  {
    const Semaphore::Permit permit = co_await lock_.Acquire();
    const Result<> appended = co_await AppendRecord(saved_sectors, MakeCommitContext(context));
    if (!appended) co_return appended;
    journaled_write_count_ += write_count;
  }
  const Result<> written = co_await WriteData(std::move(pieces), context);
  journaled_write_count_ -= write_count;
  journaled_write_ended_.NotifyAll();
  co_return written;
}

uint64_t HomeTable::GetMaxSavedSectorCount() const {
  return units_->layout().journal.length / 2 / kMaxPhysicalSectorSize;
}

Task<Result<HomeCheckpoint>> HomeTable::BuildFirstCheckpoint(HomeLayout layout) {
  const std::optional<uint64_t> format2_size = options_.device.GetFormat2Size();
  if (!format2_size) co_return HomeCheckpoint{.layout = layout};
  auto table =
      co_await LoadFormat2Table(options_.device, Format2Layout(*format2_size), kMountContext);
  if (!table) co_return ForwardError(table);
  for (HomeEntry& entry : table->homes) {
    entry.scrub.verified_time = options_.runtime.model_clock.GetWallTime();
  }
  co_return HomeCheckpoint{.layout = layout,
                           .homes = std::move(table->homes),
                           .format2_roots = std::move(table->checksum_roots)};
}

Task<Result<>> HomeTable::ReplayJournal() {
  Result<std::vector<HomeJournal::Entry>> entries = co_await journal_.LoadEntries(kMountContext);
  if (!entries) co_return ForwardError(entries);
  absl::btree_multimap<uint64_t, WritePiece> sectors_by_unit;
  for (auto& [record, saved_sectors] : *entries) {
    for (const HomeKey key : record.removed_homes) homes_.erase(key);
    for (const HomeEntry& entry : record.changed_homes) homes_[entry.GetKey()] = entry;
    units_->ApplyChanges(record.units);
    for (uint64_t unit_index = 0; const uint64_t delta : record.units.index_deltas) {
      sectors_by_unit.erase(unit_index += delta);
    }
    for (const WritePiece& sector : saved_sectors) {
      sectors_by_unit.emplace(sector.offset / units_->layout().unit_size, sector);
    }
  }
  if (sectors_by_unit.empty()) co_return {};
  options_.runtime.probes.RecordHit("extent_store.saved_sectors_restored");
  std::vector<WritePiece> pieces;
  for (auto& [unit_index, sector] : sectors_by_unit) pieces.push_back(std::move(sector));
  co_return co_await options_.device.WriteDurably(std::move(pieces), kMountContext);
}

Task<Result<>> HomeTable::AppendRecord(std::span<const WritePiece> saved_sectors,
                                       IoContext context) {
  for (bool is_full = journal_.needs_checkpoint(); write_status_; is_full = true) {
    if (is_full) {
      if (const Result<> stored = co_await StoreCheckpoint(context); !stored) co_return stored;
    }
    if (pending_homes_.empty() && units_->pending_change_count() == 0 && saved_sectors.empty()) {
      break;
    }
    HomeJournalRecord record{.units = units_->TakeChanges()};
    for (const HomeKey key : std::exchange(pending_homes_, {})) {
      if (const auto entry = homes_.find(key); entry != homes_.end()) {
        record.changed_homes.push_back(entry->second);
      } else {
        record.removed_homes.push_back(key);
      }
    }
    const Result<bool> is_appended =
        co_await journal_.Append(std::move(record), saved_sectors, context);
    if (!is_appended) co_return RecordStatus(ForwardError(is_appended));
    if (*is_appended) break;
  }
  co_return write_status_;
}

Task<Result<>> HomeTable::StoreCheckpoint(IoContext context) {
  while (journaled_write_count_ > 0) co_await journaled_write_ended_.Wait();
  if (!write_status_) co_return write_status_;
  HomeCheckpoint checkpoint;
  Result<> status = co_await units_->FillCheckpoint(checkpoint, context);
  // No suspension has occurred since, so the units cover every write below these watermarks.
  for (const auto& [key, entry] : homes_) checkpoint.homes.push_back(entry);
  pending_homes_.clear();
  if (status) status = co_await journal_.StoreCheckpoint(std::move(checkpoint), context);
  if (status) status = co_await units_->CompleteCheckpoint(context);
  co_return RecordStatus(std::move(status));
}

Result<> HomeTable::RecordStatus(Result<> status) {
  if (write_status_) write_status_ = std::move(status);
  return write_status_;
}

}  // namespace spindown

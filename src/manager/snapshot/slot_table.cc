#include "manager/snapshot/slot_table.h"

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <utility>

#include "base/byte_ranges.h"
#include "metadata/snapshot_records.h"

namespace spindown::manager {
namespace {

struct StoredEntry {
  boost::endian::little_uint56_t unit_index;
  SlotContents contents = SlotContents::kData;
  boost::endian::little_uint64_t version;
};
static_assert(sizeof(StoredEntry) == StoreLayout::kEntrySize);

// With B-tree nodes that are two thirds full.
constexpr uint64_t kKeyMemorySize = 40;
constexpr uint64_t kSlotMemorySize = 28;
constexpr uint64_t kEntriesPerCollection = 16384;

}  // namespace

uint64_t StoreLayout::GetEntryOffset(uint64_t slot_index) const {
  return kSnapshotStoreOffset + GetStoreSize(AlignDown(slot_index, slots_per_group())) +
         (slot_index % slots_per_group() * kEntrySize);
}

ByteRange StoreLayout::GetSlotRange(uint64_t slot_index) const {
  return {kSnapshotStoreOffset + GetStoreSize(slot_index + 1) - unit_size_, unit_size_};
}

uint64_t StoreLayout::CountSlots(uint64_t store_size) const {
  const uint64_t unit_count = store_size / unit_size_;
  return unit_count - DivideRoundingUp(unit_count, slots_per_group() + 1);
}

uint64_t StoreLayout::GetStoreSize(uint64_t slot_count) const {
  return (slot_count + DivideRoundingUp(slot_count, slots_per_group())) * unit_size_;
}

uint64_t SlotTable::GetMemorySize() const {
  return ((preserved_.size() + pending_count()) * kKeyMemorySize) +
         (entries_.size() * kSlotMemorySize);
}

std::optional<UnitVersion> SlotTable::FindKey(UnitVersion unit) const {
  const auto next = std::ranges::upper_bound(versions_, unit.version);
  if (next == versions_.begin()) return std::nullopt;
  return UnitVersion{unit.unit_index, *std::prev(next)};
}

void SlotTable::SetSnapshotVersions(const std::vector<Version>& versions) {
  const std::vector<Version> old_versions = std::exchange(versions_, versions);
  if (std::ranges::includes(versions, old_versions)) return;
  for (const Version version : old_versions) {
    if (!std::ranges::binary_search(versions, version)) MovePendingUnits(version);
  }
  collection_cursor_ = 0;
  CollectGarbage();
}

// A unit that has an entry for the older snapshot may be overwritten in the homes already, so it
// must not become pending again.
void SlotTable::MovePendingUnits(Version deleted_version) {
  const PendingUnits::Bitmap bitmap = pending_.TakeBitmap(deleted_version);
  const std::optional<UnitVersion> key = FindKey({0, deleted_version});
  if (!key) return;
  const Version version = key->version;
  for (const auto& [word_index, word] : bitmap) {
    const uint64_t first_index = word_index * PendingUnits::kUnitsPerWord;
    const ByteRange range = MakeRange((first_index + std::countr_zero(word.units)) * unit_size_,
                                      (first_index + std::bit_width(word.units)) * unit_size_);
    VisitNewUnits(range, version, [&](uint64_t index, uint64_t units) {
      pending_.AddUnits(version, index, {word.units & units, word.data_units & units});
    });
  }
}

void SlotTable::CollectGarbage() {
  if (!collection_cursor_) return;
  uint64_t count = 0;
  auto entry = preserved_.lower_bound({*collection_cursor_});
  for (; entry != preserved_.end() && count < kEntriesPerCollection; ++count) {
    entry = EraseUnusedEntries(entry);
  }
  collection_cursor_ = entry == preserved_.end() ? UINT64_MAX : entry->first.unit_index;
  for (; count < kEntriesPerCollection; ++count) {
    if (entries_.empty() || free_slots_.erase(entries_.size() - 1) == 0) {
      return collection_cursor_.reset();
    }
    entries_.pop_back();
  }
}

// Of the entries with the same key, the one with the lowest stored version stays.
SlotTable::SlotIndex::iterator SlotTable::EraseUnusedEntries(SlotIndex::iterator entry) {
  const uint64_t unit_index = entry->first.unit_index;
  std::optional<UnitVersion> previous_key;
  while (entry != preserved_.end() && entry->first.unit_index == unit_index) {
    const std::optional<UnitVersion> key = FindKey(entry->first);
    if (std::exchange(previous_key, key) == key) {
      FreeSlot(entry->second);
      entry = preserved_.erase(entry);
    } else {
      ++entry;
    }
  }
  return entry;
}

void SlotTable::LoadEntries(uint64_t first_slot_index, std::string_view entries) {
  for (uint64_t slot_index = first_slot_index; !entries.empty(); ++slot_index) {
    StoredEntry stored{};
    std::memcpy(&stored, entries.data(), sizeof(stored));
    entries.remove_prefix(sizeof(stored));
    if (stored.version == 0) continue;
    for (; entries_.size() < slot_index; entries_.emplace_back()) {
      free_slots_.insert(free_slots_.end(), entries_.size());
    }
    entries_.push_back({stored.unit_index, stored.contents, {stored.version}});
    IndexSlot(slot_index);
  }
}

void SlotTable::IndexSlot(uint64_t slot_index) {
  const UnitVersion unit{entries_[slot_index].unit_index, entries_[slot_index].version};
  const std::optional<UnitVersion> key = FindKey(unit);
  if (!key) return FreeSlot(slot_index);
  pending_.EraseUnit(*key);
  auto entry = preserved_.try_emplace(preserved_.end(), unit, slot_index);
  if (entry->second != slot_index) return FreeSlot(slot_index);
  while (entry != preserved_.begin() && std::prev(entry)->first.unit_index == unit.unit_index) {
    --entry;
  }
  EraseUnusedEntries(entry);
}

void SlotTable::FreeSlot(uint64_t slot_index) {
  entries_[slot_index] = {};
  free_slots_.insert(slot_index);
}

void SlotTable::VisitNewUnits(ByteRange range, Version version,
                              absl::FunctionRef<void(uint64_t, uint64_t)> visit) const {
  const uint64_t begin_index = range.offset / unit_size_;
  const uint64_t end_index = DivideRoundingUp(range.end(), unit_size_);
  auto entry = preserved_.lower_bound({begin_index});
  for (uint64_t index = begin_index; index < end_index;) {
    const uint64_t word_index = index / PendingUnits::kUnitsPerWord;
    index = std::min(end_index, (word_index + 1) * PendingUnits::kUnitsPerWord);
    uint64_t units = PendingUnits::MakeMask(word_index, begin_index, end_index) &
                     ~pending_.GetUnits(version, word_index);
    for (; entry != preserved_.end() && entry->first.unit_index < index; ++entry) {
      const uint64_t unit_index = entry->first.unit_index;
      if (FindKey(entry->first) != UnitVersion{unit_index, version}) continue;
      units &= ~PendingUnits::MakeMask(word_index, unit_index, unit_index + 1);
    }
    if (units != 0) visit(word_index, units);
  }
}

uint64_t SlotTable::CountNewUnits(ByteRange range) const {
  uint64_t count = 0;
  if (versions_.empty()) return count;
  VisitNewUnits(range, versions_.back(),
                [&](uint64_t /*word_index*/, uint64_t units) { count += std::popcount(units); });
  return count;
}

void SlotTable::AddWrite(ByteRange range, Version version, const AllocationMap* allocation) {
  const std::optional<UnitVersion> key = FindKey({0, {version.value - 1}});
  if (!key) return;
  const Version snapshot_version = key->version;
  const uint64_t word_size = PendingUnits::kUnitsPerWord * unit_size_;
  VisitNewUnits(range, snapshot_version, [&](uint64_t word_index, uint64_t units) {
    uint64_t data_units = allocation == nullptr ? units : 0;
    if (allocation != nullptr) {
      for (const ByteRange part : allocation->FindAllocated({word_index * word_size, word_size})) {
        data_units |= PendingUnits::MakeMask(word_index, part.offset / unit_size_,
                                             DivideRoundingUp(part.end(), unit_size_));
      }
    }
    pending_.AddUnits(snapshot_version, word_index, {units, units & data_units});
  });
}

void SlotTable::VisitPending(ByteRange range, absl::FunctionRef<bool(UnitVersion)> visit,
                             Version min_version) const {
  pending_.VisitUnits(range.offset / unit_size_, DivideRoundingUp(range.end(), unit_size_),
                      min_version, visit);
}

bool SlotTable::HasPending(ByteRange range) const {
  bool has_pending = false;
  VisitPending(range, [&](UnitVersion /*unit*/) {
    has_pending = true;
    return false;
  });
  return has_pending;
}

uint64_t SlotTable::CountPending(ByteRange range) const {
  if (versions_.empty()) return 0;
  return pending_.CountUnits(versions_.back(), range.offset / unit_size_,
                             DivideRoundingUp(range.end(), unit_size_));
}

std::optional<uint64_t> SlotTable::AllocateSlot(uint64_t slot_count) {
  if (!free_slots_.empty()) return free_slots_.extract(free_slots_.begin()).value();
  if (entries_.size() >= slot_count) return std::nullopt;
  entries_.emplace_back();
  return entries_.size() - 1;
}

void SlotTable::SetEntry(uint64_t slot_index, UnitVersion unit, SlotContents contents) {
  entries_[slot_index] = {unit.unit_index, contents, unit.version};
}

std::string SlotTable::EncodeEntry(UnitVersion unit, SlotContents contents) {
  const StoredEntry stored{unit.unit_index, contents, unit.version.value};
  std::string encoded(sizeof(stored), '\0');
  std::memcpy(encoded.data(), &stored, sizeof(stored));
  return encoded;
}

std::string SlotTable::EncodeSector(uint64_t first_slot_index) const {
  std::string sector;
  const uint64_t end_index =
      std::min(first_slot_index + StoreLayout::kEntriesPerSector, entries_.size());
  for (uint64_t index = first_slot_index; index < end_index; ++index) {
    const Entry& entry = entries_[index];
    sector += EncodeEntry({entry.unit_index, entry.version}, entry.contents);
  }
  sector.resize(kSectorSize);
  return sector;
}

bool SlotTable::HoldsData(uint64_t slot_index) const {
  return slot_index < entries_.size() && !free_slots_.contains(slot_index) &&
         entries_[slot_index].contents == SlotContents::kData;
}

std::optional<PreservedUnit> SlotTable::FindPreserved(UnitVersion unit) const {
  const auto entry = preserved_.lower_bound(unit);
  if (entry == preserved_.end() || entry->first.unit_index != unit.unit_index) return std::nullopt;
  return PreservedUnit{entry->second, entries_[entry->second].contents};
}

std::vector<ByteRange> SlotTable::FindChanges(ByteRange range, Version base_version,
                                              Version version) const {
  std::vector<UnitVersion> units;
  const auto add_unit = [&](UnitVersion unit) {
    units.push_back(unit);
    return true;
  };
  VisitPending(range, add_unit, base_version);
  for (auto entry = preserved_.lower_bound({range.offset / unit_size_});
       entry != preserved_.end() && entry->first.unit_index * unit_size_ < range.end(); ++entry) {
    units.push_back(entry->first);
  }
  std::ranges::sort(units);
  std::vector<ByteRange> changes;
  for (const UnitVersion unit : units) {
    if (unit.version < base_version || unit.version >= version) continue;
    AppendMerged(changes, IntersectRanges(range, {unit.unit_index * unit_size_, unit_size_}));
  }
  return changes;
}

}  // namespace spindown::manager

#include "manager/snapshot/slot_table.h"

#include <algorithm>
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
  return ((preserved_.size() + pending_.size()) * kKeyMemorySize) +
         (entries_.size() * kSlotMemorySize);
}

std::optional<UnitVersion> SlotTable::FindKey(UnitVersion unit) const {
  const auto next = std::ranges::upper_bound(versions_, unit.version);
  if (next == versions_.begin()) return std::nullopt;
  return UnitVersion{unit.unit_index, *std::prev(next)};
}

void SlotTable::SetSnapshotVersions(const std::vector<Version>& versions) {
  if (std::ranges::includes(versions, std::exchange(versions_, versions))) return;
  for (const UnitVersion unit : std::exchange(pending_, {})) {
    if (const std::optional<UnitVersion> key = FindKey(unit)) pending_.insert(pending_.end(), *key);
  }
  for (const auto& [unit, slot_index] : std::exchange(preserved_, {})) IndexSlot(slot_index);
  while (!entries_.empty() && free_slots_.erase(entries_.size() - 1) > 0) entries_.pop_back();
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

// Of two slots with the same key, the one with the lower stored version stays.
void SlotTable::IndexSlot(uint64_t slot_index) {
  const Entry entry = entries_[slot_index];
  const std::optional<UnitVersion> key = FindKey({entry.unit_index, entry.version});
  if (!key) return FreeSlot(slot_index);
  pending_.erase(*key);
  uint64_t& indexed_slot = preserved_.try_emplace(preserved_.end(), *key, slot_index)->second;
  if (indexed_slot == slot_index) return;
  if (entry.version < entries_[indexed_slot].version) std::swap(indexed_slot, slot_index);
  FreeSlot(slot_index);
}

void SlotTable::FreeSlot(uint64_t slot_index) {
  entries_[slot_index] = {};
  free_slots_.insert(slot_index);
}

uint64_t SlotTable::CountNewUnits(ByteRange range) const {
  uint64_t count = 0;
  if (versions_.empty()) return count;
  for (uint64_t index = range.offset / unit_size_; index * unit_size_ < range.end(); ++index) {
    const UnitVersion key{index, versions_.back()};
    if (!preserved_.contains(key) && !pending_.contains(key)) ++count;
  }
  return count;
}

void SlotTable::AddWrite(ByteRange range, Version version) {
  std::optional<UnitVersion> key = FindKey({range.offset / unit_size_, {version.value - 1}});
  for (; key && key->unit_index * unit_size_ < range.end(); ++key->unit_index) {
    if (!preserved_.contains(*key)) pending_.insert(*key);
  }
}

std::vector<UnitVersion> SlotTable::ListPending(ByteRange range, size_t max_count) const {
  std::vector<UnitVersion> units;
  for (auto unit = pending_.lower_bound({range.offset / unit_size_});
       unit != pending_.end() && unit->unit_index * unit_size_ < range.end() &&
       units.size() < max_count;
       ++unit) {
    units.push_back(*unit);
  }
  return units;
}

bool SlotTable::IsPending(UnitVersion unit) const {
  const auto oldest = pending_.lower_bound({unit.unit_index});
  return oldest != pending_.end() && *oldest <= unit;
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

std::string SlotTable::EncodeSector(uint64_t first_slot_index) const {
  std::string sector(kSectorSize, '\0');
  if (first_slot_index >= entries_.size()) return sector;
  const uint64_t count =
      std::min(StoreLayout::kEntriesPerSector, entries_.size() - first_slot_index);
  for (uint64_t index = 0; index < count; ++index) {
    const Entry& entry = entries_[first_slot_index + index];
    const StoredEntry stored{entry.unit_index, entry.contents, entry.version.value};
    std::memcpy(&sector[index * sizeof(stored)], &stored, sizeof(stored));
  }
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
  std::vector<UnitVersion> units = ListPending(range);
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

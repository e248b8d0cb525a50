#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/units.h"
#include "manager/snapshot/pending_units.h"
#include "manager/state/allocation_map.h"

namespace spindown::manager {

// The addresses in a snapshot store; see docs/design/formats/snapshots.md. It is a sequence of
// groups, each with one unit of table entries and then one slot for each entry.
class StoreLayout {
 public:
  static constexpr uint64_t kEntrySize = 16;
  static constexpr uint64_t kEntriesPerSector = kSectorSize / kEntrySize;

  explicit StoreLayout(uint64_t unit_size) : unit_size_(unit_size) {}

  uint64_t unit_size() const { return unit_size_; }
  uint64_t slots_per_group() const { return unit_size_ / kEntrySize; }
  ByteRange GetUnitRange(uint64_t unit_index) const {
    return {unit_index * unit_size_, unit_size_};
  }
  ByteRange GetSlotRange(uint64_t slot_index) const;
  uint64_t GetEntryOffset(uint64_t slot_index) const;
  uint64_t CountSlots(uint64_t store_size) const;
  uint64_t GetStoreSize(uint64_t slot_count) const;

 private:
  uint64_t unit_size_;
};

// Part of the format.
enum class SlotContents : uint8_t { kData, kZeros, kLost };

struct PreservedUnit {
  uint64_t slot_index = 0;
  SlotContents contents = SlotContents::kData;
};

// The units that have been written after a snapshot. Each is pending, or preserved in a slot. A
// unit's entry also serves the older snapshots after its previous entry. Performs no I/O.
class SlotTable {
 public:
  explicit SlotTable(uint64_t unit_size) : unit_size_(unit_size) {}

  uint64_t pending_count() const { return pending_.unit_count(); }
  // Omits the units that were unallocated when they became pending.
  uint64_t pending_data_count() const { return pending_.data_unit_count(); }
  uint64_t preserved_count() const { return preserved_.size(); }
  uint64_t GetMemorySize() const;

  // `versions` is sorted, and a new one is not below any entry. Calls CollectGarbage once.
  void SetSnapshotVersions(const std::vector<Version>& versions);
  // Frees the slots that no snapshot needs among a bounded number of entries, without a write:
  // their stored entries can never be needed again. No lookup returns such an entry meanwhile.
  void CollectGarbage();
  bool has_garbage() const { return collection_cursor_.has_value(); }
  // Adds the stored entries from `first_slot_index`, which ascends. Requires that no slot has been
  // allocated.
  void LoadEntries(uint64_t first_slot_index, std::string_view entries);

  // Counts the units that AddWrite would make pending for a write after all snapshots.
  uint64_t CountNewUnits(ByteRange range) const;
  // Without `allocation`, every unit counts as allocated.
  void AddWrite(ByteRange range, Version version, const AllocationMap* allocation = nullptr);
  void ErasePending(UnitVersion unit) { pending_.EraseUnit(unit); }

  // Calls `visit` with the oldest pending entry from `min_version` of each unit in `range`, in
  // index order, until it returns false.
  void VisitPending(ByteRange range, absl::FunctionRef<bool(UnitVersion)> visit,
                    Version min_version = {}) const;
  bool HasPending(ByteRange range) const;
  // Counts the units of `range` that are pending for the newest snapshot.
  uint64_t CountPending(ByteRange range) const;

  // The steps that preserve the oldest pending entry of a unit. Call SetEntry once the slot's data
  // has committed, and IndexSlot once its encoded sector has.
  std::optional<uint64_t> AllocateSlot(uint64_t slot_count);
  void SetEntry(uint64_t slot_index, UnitVersion unit, SlotContents contents);
  static std::string EncodeEntry(UnitVersion unit, SlotContents contents);
  std::string EncodeSector(uint64_t first_slot_index) const;
  void IndexSlot(uint64_t slot_index);
  // Undoes AllocateSlot. Requires a slot that is not indexed.
  void FreeSlot(uint64_t slot_index);

  // No slot from this index is in use.
  uint64_t GetEndSlotIndex() const { return entries_.size(); }
  // False if the contents of the slot's range are irrelevant.
  bool HoldsData(uint64_t slot_index) const;

  // Returns nothing if the homes and the logs still have the unit of that snapshot.
  std::optional<PreservedUnit> FindPreserved(UnitVersion unit) const;
  // Returns the parts of `range` with a write above the snapshot `base_version` and up to
  // `version`.
  std::vector<ByteRange> FindChanges(ByteRange range, Version base_version, Version version) const;

 private:
  struct Entry {
    uint64_t unit_index : 56 = 0;
    SlotContents contents : 8 = SlotContents::kData;
    Version version;  // 0 for an unused slot.
  };

  using SlotIndex = absl::btree_map<UnitVersion, uint64_t>;

  // Replaces the version by that of the newest snapshot up to it, if there is one.
  std::optional<UnitVersion> FindKey(UnitVersion unit) const;
  // Calls `visit(word_index, units)` with the units of `range` that have no entry for the snapshot
  // `version`; see PendingUnits::Word.
  void VisitNewUnits(ByteRange range, Version version,
                     absl::FunctionRef<void(uint64_t, uint64_t)> visit) const;
  // `entry` is the first one of its unit. Returns the first one of the next unit.
  SlotIndex::iterator EraseUnusedEntries(SlotIndex::iterator entry);
  void MovePendingUnits(Version deleted_version);

  uint64_t unit_size_;
  std::vector<Version> versions_;
  // The keys have the stored versions, so the deletion of a snapshot changes none.
  SlotIndex preserved_;
  // Has versions of `versions_`. A unit's pending entries follow its preserved ones.
  PendingUnits pending_;
  std::optional<uint64_t> collection_cursor_;  // The next unit index for CollectGarbage.
  std::deque<Entry> entries_;                  // By slot.
  absl::btree_set<uint64_t> free_slots_;
};

}  // namespace spindown::manager

#include "manager/snapshot/slot_table.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <ranges>

#include "base/random.h"
#include "metadata/snapshot_records.h"

namespace spindown::manager {
namespace {

constexpr uint64_t kUnitSize = 64 * kKiB;
constexpr ByteRange kUnit{5 * kUnitSize, kUnitSize};

SlotTable MakeTable(const std::vector<Version>& versions) {
  SlotTable table(kUnitSize);
  table.SetSnapshotVersions(versions);
  return table;
}

void PreserveUnit(SlotTable& table, Version version) {
  const uint64_t slot = table.AllocateSlot(32).value();
  table.SetEntry(slot, {5, version}, SlotContents::kZeros);
  table.IndexSlot(slot);
}

TEST(SlotTableTest, StoredFormatIsStable) {
  const StoreLayout layout(kUnitSize);
  EXPECT_EQ(layout.GetSlotRange(0).offset, (1024 * kTiB) + kUnitSize);
  EXPECT_EQ(layout.GetEntryOffset(4097), kSnapshotStoreOffset + (4097 * kUnitSize) + 16);
  EXPECT_EQ(layout.GetSlotRange(4096).offset, kSnapshotStoreOffset + (4098 * kUnitSize));
  EXPECT_EQ(layout.CountSlots(4098 * kUnitSize), 4096);
  SlotTable table = MakeTable({{7}});
  PreserveUnit(table, {7});
  EXPECT_EQ(table.EncodeSector(0).substr(0, 16),
            std::string("\5\0\0\0\0\0\0\1\7\0\0\0\0\0\0\0", 16));
}

TEST(SlotTableTest, EntryOfADeletedSnapshotServesAnOlderOne) {
  SlotTable table = MakeTable({{10}, {20}, {30}});
  PreserveUnit(table, {20});
  table.SetSnapshotVersions({{10}, {30}});
  EXPECT_TRUE(table.FindPreserved({5, {10}}));
  EXPECT_FALSE(table.FindPreserved({5, {30}}));
  EXPECT_EQ(table.FindChanges({0, kGiB}, {10}, {30}), std::vector{kUnit});
  table.SetSnapshotVersions({{30}});
  EXPECT_EQ(table.GetMemorySize(), 0);
}

TEST(SlotTableTest, LoadIgnoresObsoleteEntriesAndResolvesPendingOnes) {
  SlotTable stored = MakeTable({{10}, {20}});
  PreserveUnit(stored, {10});
  PreserveUnit(stored, {20});
  SlotTable table = MakeTable({{10}});
  table.AddWrite(kUnit, {25});
  table.LoadEntries(0, stored.EncodeSector(0));
  EXPECT_EQ(table.pending_count(), 0);
  EXPECT_EQ(table.FindPreserved({5, {10}}).value().slot_index, 0);
  EXPECT_EQ(table.AllocateSlot(2), 1);
  EXPECT_FALSE(table.AllocateSlot(2));
}

TEST(SlotTableTest, DeletionFreesSlotsInStepsAndKeepsLookupsCorrect) {
  constexpr uint64_t kUnitCount = 50'000;
  constexpr ByteRange kAll{0, kUnitCount * kUnitSize};
  SlotTable table = MakeTable({{10}, {20}});
  // Even units have an entry for each snapshot, and odd ones only for the newer one.
  for (uint64_t index = 0; index < kUnitCount; ++index) {
    for (uint64_t version = index % 2 == 0 ? 10 : 20; version <= 20; version += 10) {
      const uint64_t slot = table.AllocateSlot(UINT64_MAX).value();
      table.SetEntry(slot, {index, {version}}, SlotContents::kData);
      table.IndexSlot(slot);
    }
  }
  const auto list_slots = [&] {
    std::vector<uint64_t> slots(kUnitCount);
    for (uint64_t index = 0; index < kUnitCount; ++index) {
      slots[index] = table.FindPreserved({index, {10}}).value().slot_index;
    }
    return slots;
  };
  const std::vector<uint64_t> expected_slots = list_slots();
  table.SetSnapshotVersions({{10}});
  EXPECT_GT(table.preserved_count(), kUnitCount);
  for (; table.has_garbage(); table.CollectGarbage()) {
    EXPECT_EQ(table.CountNewUnits(kAll), 0);
    EXPECT_EQ(list_slots(), expected_slots);
  }
  EXPECT_EQ(table.preserved_count(), kUnitCount);
  EXPECT_EQ(list_slots(), expected_slots);
}

TEST(SlotTableTest, PendingUnitsOfADeletedSnapshotMoveToTheOlderOne) {
  SlotTable table = MakeTable({{10}, {20}});
  const AllocationMap allocation(kUnitSize, {{60 * kUnitSize, 10 * kUnitSize}});
  table.AddWrite({(3 * kUnitSize) + kSectorSize, 62 * kUnitSize}, {15}, &allocation);
  table.AddWrite({63 * kUnitSize, 137 * kUnitSize}, {25}, &allocation);
  EXPECT_EQ(table.pending_count(), 63 + 137);
  EXPECT_EQ(table.pending_data_count(), 6 + 7);
  EXPECT_EQ(table.FindChanges({0, kGiB}, {20}, kLatestVersion),
            (std::vector<ByteRange>{{63 * kUnitSize, 137 * kUnitSize}}));
  table.SetSnapshotVersions({{10}});
  EXPECT_EQ(table.pending_count(), 197);
  EXPECT_EQ(table.pending_data_count(), 10);
  EXPECT_EQ(table.CountNewUnits({0, 256 * kUnitSize}), 256 - 197);
  table.SetSnapshotVersions({});
  EXPECT_EQ(table.pending_count(), 0);
}

TEST(SlotTableTest, DeletionDoesNotMakeAPreservedUnitPendingAgain) {
  SlotTable table = MakeTable({{10}, {20}});
  PreserveUnit(table, {20});
  table.SetSnapshotVersions({{10}, {30}});
  table.AddWrite(kUnit, {35});
  EXPECT_EQ(table.pending_count(), 1);
  table.SetSnapshotVersions({{10}});
  EXPECT_EQ(table.pending_count(), 0);
}

// Applies random steps to a table and to a model of the log, the home and the store. The contents
// of a unit are the version of its last write.
class SlotTableModel {
 public:
  explicit SlotTableModel(uint64_t seed) : random_(seed) {}

  void RunStep() {
    const uint64_t unit_index = random_.DrawBelow(kUnitCount);
    const uint64_t choice = random_.DrawBelow(16);
    if (choice < 6) {
      table_.AddWrite(GetRange(unit_index), kLatestVersion);
      logged_versions_[unit_index].push_back(++last_version_);
    } else if (choice < 11) {
      PreserveOrReclaim(unit_index);
    } else if (choice < 13) {
      for (uint64_t index = 0; index < kUnitCount; ++index) {
        snapshots_[{last_version_}][index] = ReadUnit({index, {last_version_}});
      }
    } else if (choice < 15 && !snapshots_.empty()) {
      snapshots_.erase(std::next(snapshots_.begin(), random_.DrawBelow(snapshots_.size())));
    } else {
      ReloadTable();
    }
    table_.SetSnapshotVersions(ListVersions());
  }

  bool AreSnapshotsIntact() const {
    for (const auto& [version, contents] : snapshots_) {
      for (uint64_t index = 0; index < kUnitCount; ++index) {
        const auto unit = table_.FindPreserved({kFirstIndex + index, version});
        if ((unit ? slots_.at(unit->slot_index) : ReadUnit({index, version})) != contents[index]) {
          return false;
        }
      }
    }
    return true;
  }

 private:
  static constexpr uint64_t kUnitCount = 4;
  static constexpr uint64_t kFirstIndex = PendingUnits::kUnitsPerWord - 2;
  using Contents = std::array<uint64_t, kUnitCount>;

  static ByteRange GetRange(uint64_t index) {
    return {(kFirstIndex + index) * kUnitSize, kUnitSize};
  }
  std::vector<Version> ListVersions() const {
    const auto versions = std::views::keys(snapshots_);
    return {versions.begin(), versions.end()};
  }
  uint64_t ReadUnit(UnitVersion unit) const {
    const std::vector<uint64_t>& logged = logged_versions_[unit.unit_index];
    const auto next = std::ranges::upper_bound(logged, unit.version.value);
    return next == logged.begin() ? home_[unit.unit_index] : *std::prev(next);
  }
  void PreserveOrReclaim(uint64_t index) {
    Version version;
    table_.VisitPending(GetRange(index), [&](UnitVersion unit) {
      version = unit.version;
      return false;
    });
    if (version == Version{}) {
      home_[index] = ReadUnit({index, kLatestVersion});
      logged_versions_[index].clear();
      return;
    }
    const uint64_t slot = table_.AllocateSlot(UINT64_MAX).value();
    slots_[slot] = ReadUnit({index, version});
    table_.SetEntry(slot, {kFirstIndex + index, version}, SlotContents::kData);
    const uint64_t first_slot = AlignDown(slot, StoreLayout::kEntriesPerSector);
    sectors_[first_slot] = table_.EncodeSector(first_slot);
    ++last_version_;
    table_.IndexSlot(slot);
  }
  void ReloadTable() {
    table_ = MakeTable(ListVersions());
    for (uint64_t index = 0; index < kUnitCount; ++index) {
      for (const uint64_t version : logged_versions_[index]) {
        table_.AddWrite(GetRange(index), {version});
      }
    }
    for (const auto& [first_slot, sector] : sectors_) table_.LoadEntries(first_slot, sector);
  }

  Random random_;
  SlotTable table_{kUnitSize};
  uint64_t last_version_ = 1;
  Contents home_{};
  std::array<std::vector<uint64_t>, kUnitCount> logged_versions_;
  std::map<Version, Contents> snapshots_;
  std::map<uint64_t, uint64_t> slots_;
  std::map<uint64_t, std::string> sectors_;
};

TEST(SlotTableTest, RandomStepsKeepEverySnapshot) {
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    SlotTableModel model(seed);
    for (int step_index = 0; step_index < 400; ++step_index) {
      model.RunStep();
      ASSERT_TRUE(model.AreSnapshotsIntact()) << "seed=" << seed << " step_index=" << step_index;
    }
  }
}

}  // namespace
}  // namespace spindown::manager

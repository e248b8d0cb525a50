#include "manager/snapshot/slot_table.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace spindown::manager

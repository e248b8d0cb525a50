#include "gateway/epoch_cache.h"

#include <gtest/gtest.h>

#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"

namespace spindown {
namespace {

class EpochCacheTest : public testing::Test {
 protected:
  static constexpr VolumeId kSecondPageVolume = EpochPageRecord::kVolumeCount;

  // Sets the epoch of the first volume of the page, and stores `changes`.
  void StoreEpoch(uint32_t page_id, Epoch epoch) {
    const EpochPageRecord page{page_id, {epoch}};
    ASSERT_TRUE(server.Commit({.puts = {{MakeKey<EpochPageRecord>(page_id), EncodeRecord(page)},
                                        {MakeKey<EpochChangeRecord>(""), EncodeRecord(changes)}}}));
  }
  void RefreshPages() { ASSERT_TRUE(world.RunToCompletion(cache.RefreshPages(store, {0, 1}), 1h)); }

  VirtualWorld world;
  MemoryMetadataServer server{world};
  VirtualProcess process{world, "gateway:1"};
  MemoryMetadataStore store{server, process};
  EpochCache cache;
  EpochChangeRecord changes{.term = 1};
};

TEST_F(EpochCacheTest, PageIsReadAgainOnlyAfterItsCountOrTheTermHasChanged) {
  StoreEpoch(0, 1);
  StoreEpoch(1, 1);
  RefreshPages();
  StoreEpoch(0, 2);  // No leader omits the count. This shows whether the page is read.
  changes.CountWrite(1);
  StoreEpoch(1, 2);
  RefreshPages();
  EXPECT_EQ(cache.GetEpoch(0), 1);
  EXPECT_EQ(cache.GetEpoch(kSecondPageVolume), 2);

  changes.term = 2;
  StoreEpoch(1, 3);
  RefreshPages();
  EXPECT_EQ(cache.GetEpoch(0), 2);
  EXPECT_EQ(cache.GetEpoch(kSecondPageVolume), 3);
}

}  // namespace
}  // namespace spindown

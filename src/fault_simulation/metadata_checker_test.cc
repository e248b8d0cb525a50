#include "fault_simulation/metadata_checker.h"

#include <gtest/gtest.h>

namespace spindown::fault_simulation {
namespace {

constexpr VolumeHome kErasedHome{.volume = 1, .id = 2, .node = 2};

class MetadataCheckerTest : public testing::Test {
 protected:
  MetadataCheckerTest() {
    StoreWatermark(Version::Make(1, 11));
    context.erased_homes.insert(kErasedHome);
  }

  // Stores one run whose two homes have `watermark`, and runs the checker.
  void StoreWatermark(Version watermark) {
    VolumeState state{.id = kErasedHome.volume};
    state.runs.emplace_back().homes = {
        {.id = 1, .disk = {1, 0}, .watermark = watermark},
        {.id = kErasedHome.id, .disk = {kErasedHome.node, 0}, .watermark = watermark}};
    ASSERT_TRUE(context.cluster.metadata().Commit(
        {.puts = {{MakeKey<VolumeState>(state.id), EncodeRecord(state)}}}));
    checker.CheckChanges();
  }

  void ClearStore() {
    context.cluster.metadata().ReplaceContents({});
    checker.CheckChanges();
  }

  SimulationContext context{1};
  MetadataChecker checker{context};
};

TEST_F(MetadataCheckerTest, HomeThatIsRestoredWithWatermarkZeroIsNotErased) {
  ClearStore();
  StoreWatermark(Version());
  EXPECT_FALSE(context.erased_homes.contains(kErasedHome));
}

TEST_F(MetadataCheckerTest, HomeThatIsRestoredWithAnEarlierWatermarkStaysErased) {
  ClearStore();
  StoreWatermark(Version::Make(1, 1));
  EXPECT_TRUE(context.erased_homes.contains(kErasedHome));
}

TEST_F(MetadataCheckerTest, HomeStaysErasedAfterACommitOfWatermarkZero) {
  StoreWatermark(Version());
  EXPECT_TRUE(context.erased_homes.contains(kErasedHome));
}

TEST_F(MetadataCheckerTest, HomeStaysErasedInARolledBackStore) {
  context.is_metadata_rolled_back = true;
  ClearStore();
  StoreWatermark(Version());
  EXPECT_TRUE(context.erased_homes.contains(kErasedHome));
}

}  // namespace
}  // namespace spindown::fault_simulation

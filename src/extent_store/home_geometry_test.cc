#include "extent_store/home_geometry.h"

#include <gtest/gtest.h>

#include "base/protobuf.h"
#include "extent_store/format2_layout.h"

namespace spindown {
namespace {

std::vector<ByteRange> ListStructures(const HomeGeometry& geometry, uint64_t unit_size) {
  const HomeLayout layout = geometry.PlanLayout(unit_size).value();
  const uint64_t unit_count = DivideRoundingUp(geometry.covered_size(), layout.unit_size);
  const uint64_t table_size = 4 * AlignUp(unit_count, layout.page_unit_count);
  return {geometry.GetCheckpointRange(0),       geometry.GetCheckpointRange(1),
          {layout.slot_offsets[0], table_size}, {layout.slot_offsets[1], table_size},
          geometry.GetDataRange(4096),          layout.journal};
}

void ExpectDisjointPhysicalSectors(std::vector<ByteRange> ranges, uint64_t end_offset) {
  std::ranges::sort(ranges, std::greater());
  for (const ByteRange range : ranges) {
    ASSERT_EQ((range.offset | range.length) % 4096, 0);
    ASSERT_LE(range.end(), std::exchange(end_offset, range.offset));
  }
}

TEST(HomeGeometryTest, StructuresOfEveryRegionSizeAreDisjoint) {
  for (uint64_t size = 8 * kKiB; size <= 1024 * kTiB; size = AlignUp(size + (size / 500), 4096)) {
    for (const uint64_t unit_size : {4 * kKiB, 32 * kKiB, 64 * kKiB}) {
      if (size >= kMiB) ExpectDisjointPhysicalSectors(ListStructures({size, {}}, unit_size), size);
      const uint64_t end_offset = GetChecksumArea(size).end();
      std::vector<ByteRange> ranges = ListStructures({end_offset, size}, unit_size);
      for (const size_t slot : {0, 1}) {
        const uint64_t offset = Format2Layout(size).GetLeafOffset(0, slot);
        ranges.push_back({offset, Format2Layout(size).GetUnusedRange(slot).offset - offset});
      }
      ExpectDisjointPhysicalSectors(ranges, end_offset);
    }
  }
}

TEST(HomeGeometryTest, TooSmallRegionHasNoLayoutAndNoCapacity) {
  const HomeGeometry geometry(256 * kKiB, {});
  EXPECT_FALSE(geometry.PlanLayout(kMinUnitSize));
  EXPECT_EQ(geometry.GetDataRange(4096).length, 0);
}

TEST(HomeGeometryTest, LargestCheckpointFits) {
  for (const uint64_t size : {8 * kMiB, 2 * kTiB}) {
    const HomeGeometry geometry(size, {});
    const ByteRange range{1024 * kTiB, 1024 * kTiB};
    const HomeEntry entry{UINT32_MAX, UINT32_MAX,
                          range,      {UINT64_MAX},
                          {range},    ~VolumeNonce{0},
                          true,       {WallTime::min(), WallTime::min(), range.length, range}};
    const uint64_t change_count = geometry.GetMaxChangeCount(kMinUnitSize);
    const HomeCheckpoint checkpoint{
        UINT64_MAX,
        UINT64_MAX,
        geometry.PlanLayout(kMinUnitSize).value(),
        std::vector(geometry.GetHomeListCapacity() / entry.GetMaxEncodedSize(), entry),
        std::vector(size / (32 * kMiB), PageReference{1U << 25U, 1, 1U << 17U, UINT32_MAX, true}),
        {std::vector(change_count, range.length / kMinUnitSize),
         std::vector(change_count, UINT32_MAX),
         std::vector(geometry.GetMaxPartlyValidUnitCount(),
                     InvalidSectors{UINT64_MAX, UINT64_MAX, UINT64_MAX})},
        std::vector(size / Format2Layout::kDirectorySpan, UINT32_MAX)};
    EXPECT_LE(EncodeProtobuf(entry).size() + 4, entry.GetMaxEncodedSize());
    EXPECT_LT(EncodeProtobuf(checkpoint).size(), geometry.GetCheckpointRange(0).length - 4096);
  }
}

}  // namespace
}  // namespace spindown

#include "metadata/held_ranges.h"

#include <gtest/gtest.h>

#include "metadata/records.h"

namespace spindown {
namespace {

TEST(HeldRangesTest, RangesOfExtentsAndOfSectorsSurviveTheEncoding) {
  constexpr ByteRange kRun{kSnapshotStoreOffset, kGiB};
  for (const std::vector<ByteRange>& ranges : std::vector<std::vector<ByteRange>>{
           {}, {kRun}, {{kRun.offset + kMiB, 512}, {kRun.offset + (2 * kMiB), 3 * kMiB}}}) {
    const VolumeState state{.runs = {{{{.held_ranges = PackRanges(ranges, kRun, kMiB)}}}}};
    const VolumeState decoded =
        DecodeRecord<VolumeState>(KeyValue{.value = EncodeRecord(state), .revision = 1})
            .value()
            .record;
    ASSERT_EQ(decoded.runs[0].homes[0].held_ranges, state.runs[0].homes[0].held_ranges);
    EXPECT_EQ(UnpackRanges(PackRanges(ranges, kRun, kMiB)), ranges);
  }
}

TEST(HeldRangesTest, AlternatingExtentsTakeOneByteEach) {
  constexpr uint64_t kExtentCount = 8192;
  std::vector<ByteRange> ranges;
  for (uint64_t index = 0; index < kExtentCount; index += 2) ranges.push_back({index * kMiB, kMiB});
  const VolumeState state{
      .runs = {{{{.held_ranges = PackRanges(ranges, {0, kExtentCount * kMiB}, kMiB)}}}}};
  EXPECT_LT(EncodeRecord(state).size(), kExtentCount + 100);
}

}  // namespace
}  // namespace spindown

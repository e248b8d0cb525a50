#include "base/contents/sparse_contents.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Tests address half sectors, so that they cover unaligned writes.
constexpr uint64_t kCellSize = kSectorSize / 2;
// The tag and its position, or 0 and the first byte.
using Cell = std::pair<uint64_t, uint64_t>;

std::vector<Cell> ConvertToCells(const Payload& data) {
  std::vector<Cell> cells;
  for (const Segment& segment : data.segments()) {
    for (uint64_t offset = 0; offset < segment.length; offset += kCellSize) {
      const Segment cell = segment.Slice(offset, kCellSize);
      cells.emplace_back(cell.tag, cell.buffer ? cell.bytes().front() : cell.position);
    }
  }
  return cells;
}

Payload DrawData(Random& random, ByteRange range, bool should_fit_tag_page) {
  const uint64_t tag = 1 + random.DrawBelow(3);
  switch (random.DrawBelow(should_fit_tag_page ? 2 : 5)) {
    case 0:
      return Payload::FromZeros(range.length);
    case 1:
      return Payload::FromTag(tag, range.offset, range.length);
    case 2:
      return Payload::FromTag(tag, random.DrawBelow(kGiB), range.length);
    case 3:
      return Payload::FromTag(random(), range.offset, range.length);
    default:
      std::string bytes(range.length, '\0');
      std::ranges::generate(bytes, [&] { return static_cast<char>(random.DrawBelow(128)); });
      return Payload::FromBytes(bytes);
  }
}

TEST(SparseContentsTest, RandomWritesAcrossPageBoundaryMatchAnArray) {
  constexpr uint64_t kCellCount = 64;
  constexpr uint64_t kBase = kContentsPageSize - (kCellCount / 2 * kCellSize);
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random(seed);
    const auto draw_range = [&](uint64_t unit) {
      const uint64_t unit_count = kCellCount * kCellSize / unit;
      const uint64_t first = random.DrawBelow(unit_count);
      return ByteRange{kBase + (first * unit), (1 + random.DrawBelow(unit_count - first)) * unit};
    };
    SparseContents contents;
    std::vector<Cell> expected(kCellCount);
    for (int step = 0; step < 200; ++step) {
      const bool should_fit_tag_page = step < 100;
      const ByteRange written = draw_range(should_fit_tag_page ? kSectorSize : kCellSize);
      const Payload data = DrawData(random, written, should_fit_tag_page);
      contents.Write(written.offset, data);
      std::ranges::copy(ConvertToCells(data), &expected[(written.offset - kBase) / kCellSize]);

      const ByteRange read = draw_range(kCellSize);
      const auto first = expected.begin() + ((read.offset - kBase) / kCellSize);
      ASSERT_EQ(ConvertToCells(contents.Read(read)),
                std::vector(first, first + (read.length / kCellSize)))
          << "seed " << seed << ", step " << step;
    }
  }
}

TEST(SparseContentsTest, CopyAndOriginalDivergeIndependently) {
  SparseContents original;
  original.Write(0, Payload::FromBytes("ab"));
  SparseContents copy = original;
  original.Write(2, Payload::FromBytes("c"));
  copy.Write(1, Payload::FromBytes("xy"));
  EXPECT_EQ(original.Read({0, 3}).ToString(), "abc");
  EXPECT_EQ(copy.Read({0, 3}).ToString(), "axy");
}

TEST(SparseContentsTest, SharedPageKeepsItsOldTagWhenTheReferenceChanges) {
  std::vector<SparseContents> references(1);
  SparseContents home;
  references[0].Write(0, Payload::FromTag(1, 0, kCellSize * 2));
  home.Write(kGiB, Payload::FromTag(1, 0, kCellSize * 2));
  home.SharePages(references);
  references[0].Write(0, Payload::FromTag(2, 0, kCellSize * 2));
  home.SharePages(references);
  EXPECT_THAT(ConvertToCells(home.Read({kGiB, kCellSize})), ElementsAre(Cell(1, 0)));
}

TEST(SparseContentsTest, ZeroedRangesAreNotStored) {
  SparseContents contents;
  contents.Write(kTiB, Payload::FromTag(1, 0, kKiB));
  contents.Write(5, Payload::FromBytes("abc"));
  EXPECT_THAT(contents.ListStoredRanges(), ElementsAre(ByteRange{5, 3}, ByteRange{kTiB, kKiB}));
  contents.Write(0, Payload::FromZeros(kMiB));
  contents.Write(kTiB - kGiB, Payload::FromZeros(2 * kGiB));
  EXPECT_THAT(contents.ListStoredRanges(), IsEmpty());
}

}  // namespace
}  // namespace spindown

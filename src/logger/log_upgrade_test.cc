#include "logger/logger_fixture.h"

namespace spindown {
namespace {

class LogUpgradeTest : public LoggerFixture {
 protected:
  static constexpr uint64_t kRecordCountPerSegment = 2;

  // Writes stream 1 in format version 2. One group of each segment is at its start and one at its
  // end, so both share a physical sector with their neighbours. No summary survives.
  uint64_t WriteUnalignedLog(uint32_t segment_count) {
    const LogGeometry geometry = GetGeometry();
    SegmentTable table{kUnalignedLogFormatVersion, /*sequence=*/4, geometry.capacity()};
    std::vector<WritePiece> pieces;
    uint64_t index = 0;
    for (uint32_t segment_index = 0; segment_index < segment_count; ++segment_index) {
      SegmentDescriptor segment{.index = segment_index, .nonce = segment_index + 1};
      const ByteRange range = geometry.GetStoredRange(segment);
      segment.summary = {range.offset, kSectorSize};
      table.segments.push_back(segment);
      pieces.push_back(EncodeGroup(segment, range.offset, index++));
      const uint64_t group_size = MakeRecord(1, index).data.size() + kSectorSize;
      pieces.push_back(EncodeGroup(segment, range.end() - group_size, index++));
    }
    pieces.push_back({0, FrameEncoder().EncodeFrame(kSegmentTableNonce, table)});
    for (WritePiece& piece : pieces) piece.data.PadWithZeros(kSectorSize);
    EXPECT_TRUE(world_.RunToCompletion(disk().GetLogRegion().WriteDurably(pieces, {})));
    RestartLogger();
    return index;
  }

 private:
  WritePiece EncodeGroup(const SegmentDescriptor& segment, uint64_t offset, uint64_t index) const {
    LogRecord record = MakeRecord(1, index);
    const GroupTrailer group{
        .log_sector = (offset + record.data.size()) / kSectorSize,
        .records = {{.key = {kVolume, 1},
                     .index = index,
                     .version = record.version,
                     .range = record.range,
                     .data_sector = static_cast<uint32_t>(offset / kSectorSize),
                     .data_checksums = ComputeLogChecksums(record.data)}}};
    record.data.Append(FrameEncoder().EncodeFrame(segment.nonce, group));
    return {offset, record.data};
  }
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, LogUpgradeTest, testing::Values(false));

TEST_P(LogUpgradeTest, FullLogConvertsAsItsSegmentsAreFreed) {
  record_size_unit_ = kSectorSize;
  for (const uint64_t capacity : {256 * kKiB, kMiB, 1028 * kKiB}) {
    node_.reset();
    storage_.EraseAllFiles();
    config_.disk.log_capacity = capacity;
    RestartLogger();
    const uint64_t end_index = WriteUnalignedLog(GetGeometry().segment_count());
    ASSERT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, end_index));

    const uint64_t start_index = 8 * kRecordCountPerSegment;
    logger().TruncateStream({kVolume, 1}, start_index);
    AppendRange(2, 0, 12);
    RestartLogger();
    EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(start_index, end_index));
    EXPECT_EQ(ListVerifiedIndexes(2), MakeIndexes(0, 12));
  }
}

TEST(LogGeometryTest, SegmentOfAOneMebibyteLogHoldsThreeGroupsOfTheLargestRecord) {
  const LogGeometry geometry(kMiB);
  const uint64_t group_size = geometry.max_record_size() + kMaxPhysicalSectorSize;
  EXPECT_GT(geometry.GetSegmentRange(0).length, 3 * group_size);
}

TEST(LogGeometryTest, NoStructureSharesAPhysicalSectorWithAnotherOneOfEitherVersion) {
  for (uint64_t capacity = LogGeometry::kMinCapacity; capacity < 8 * kTiB;
       capacity = AlignUp(capacity * 9 / 8, kMaxPhysicalSectorSize)) {
    const LogGeometry geometry(capacity);
    const auto is_aligned = [](ByteRange range) {
      return (range.offset | range.length) % kMaxPhysicalSectorSize == 0;
    };
    ASSERT_TRUE(is_aligned(geometry.GetTableRange(0, 1))) << capacity;
    ASSERT_GE(geometry.table_area().offset, capacity);
    uint64_t previous_end = 0;
    for (uint32_t index = 0; index < geometry.segment_count(); ++index) {
      const ByteRange range = geometry.GetSegmentRange(index);
      ASSERT_TRUE(is_aligned(range) && range.offset >= previous_end) << capacity;
      ASSERT_TRUE(geometry.GetStoredRange({.index = index}).Contains(range) ||
                  range.offset >= geometry.table_area().end())
          << capacity;
      previous_end = range.end();
    }
  }
}

}  // namespace
}  // namespace spindown

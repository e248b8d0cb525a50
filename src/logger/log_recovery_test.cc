#include "logger/log_recovery.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "base/self_checksummed_fixture.h"
#include "device/superblock.h"
#include "logger/logger_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;

class LogRecoveryTest : public LoggerFixture {
 protected:
  void OverwriteLog(uint64_t offset, Payload data = Payload::FromBytes("damage")) {
    data.PadWithZeros(kSectorSize);
    ASSERT_TRUE(world_.RunToCompletion(disk().GetLogRegion().WriteDurably(
        {{offset, std::move(data)}}, {.priority = IoPriority::kLogAppend})));
  }
  void WriteTable(const SegmentTable& table) {
    OverwriteLog(GetGeometry().table_area().offset,
                 FrameEncoder().EncodeFrame(kSegmentTableNonce, table));
  }
  // Of record 1, which follows the data and the trailer of record 0.
  uint64_t GetSecondGroupOffset() const {
    return GetGeometry().GetSegmentRange(0).offset + kMaxPhysicalSectorSize;
  }
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, LogRecoveryTest, testing::Bool());

TEST_P(LogRecoveryTest, StreamOfAnEarlierBootAcceptsNoAppend) {
  AppendRange(1, 0, 20);
  RestartLogger();
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 20)), ErrorCode::kOutOfOrder));
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 0)), ErrorCode::kOutOfOrder));
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 20));
  EXPECT_EQ(FetchIndex(1)->committed_end_index, 19U);
}

TEST_P(LogRecoveryTest, RestartsConsumeNoSegments) {
  for (StreamId stream = 1; stream <= 40; ++stream) {
    AppendRange(stream, 0, 1);
    RestartLogger();
  }
  for (StreamId stream = 1; stream <= 40; ++stream) {
    EXPECT_THAT(ListVerifiedIndexes(stream), ElementsAre(0));
  }
}

TEST_P(LogRecoveryTest, DamagedDataLeavesAGapAlsoAfterItsSegmentIsSealed) {
  AppendRange(1, 0, 3);
  OverwriteLog(GetSecondGroupOffset());
  RestartLogger();
  EXPECT_THAT(ListVerifiedIndexes(1), ElementsAre(0, 2));
  AppendRange(2, 0, 10);
  RestartLogger();
  EXPECT_THAT(ListVerifiedIndexes(1), ElementsAre(0, 2));
}

TEST_P(LogRecoveryTest, PiecesOfLargeRecordsAreReadAcrossBlockBoundaries) {
  config_.disk.log_capacity = 64 * kMiB;
  record_size_unit_ = 25 * kKiB;
  RestartLogger();
  AppendRange(1, 0, 8);
  RestartLogger();
  ASSERT_TRUE(FetchIndex(1));
  logger().TruncateStream({kVolume, 1}, 3);
  const LogRecord record = MakeRecord(1, 7);
  for (const ByteRange part : {ByteRange{0, kKiB}, {31 * kKiB, 34 * kKiB}, {99 * kKiB, kKiB}}) {
    const auto read =
        world_.RunToCompletion(ReadPiece(1, {7, {record.range.offset + part.offset, part.length}}));
    ASSERT_TRUE(read);
    EXPECT_EQ(ComputeLogChecksums(read->data),
              ComputeLogChecksums(record.data.Slice(part.offset, part.length)));
  }
}

using LogChecksumTest = LoggerFixture;
INSTANTIATE_TEST_SUITE_P(HoldsTags, LogChecksumTest, testing::Values(false));

TEST_P(LogChecksumTest, SectorFromAnEarlierUseOfASealedSegmentIsDetected) {
  AppendRange(1, 0, 12);
  SparseContents& file = storage_.GetContents("disk00.log");
  const ByteRange sector{Superblock::kAreaSize + GetGeometry().GetSegmentRange(0).offset,
                         kSectorSize};
  const Payload old_sector = file.Read(sector);
  logger().TruncateStream({kVolume, 1}, TruncateLogRequest::kRemoveStream);
  AppendRange(2, 0, 20);
  file.Write(sector.offset, old_sector);
  RestartLogger();

  const std::vector<LogIndexEntry> entries = FetchIndex(2)->entries;
  ASSERT_EQ(entries.size(), 20);
  const auto is_corrupt = [&](const LogIndexEntry& entry) {
    return HasError(world_.RunToCompletion(ReadPiece(2, {entry.index, entry.range})),
                    ErrorCode::kCorrupt);
  };
  EXPECT_EQ(std::ranges::count_if(entries, is_corrupt), 1);
}

TEST_P(LogRecoveryTest, DamagedTrailerDoesNotHideLaterGroups) {
  AppendRange(1, 0, 3);
  OverwriteLog(GetSecondGroupOffset() + (2 * kKiB));
  RestartLogger();
  EXPECT_THAT(ListVerifiedIndexes(1), ElementsAre(0, 2));
}

TEST_P(LogRecoveryTest, OneDamagedSectorAnywhereHidesAtMostOneGroup) {
  AppendRange(1, 0, 12);
  const VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
  const LogGeometry geometry = GetGeometry();
  for (uint64_t offset = 0; offset < geometry.GetSegmentRange(3).offset; offset += kSectorSize) {
    storage_.RestoreSnapshot(snapshot);
    OverwriteLog(offset);
    RestartLogger();
    const bool is_in_open_segment = offset >= geometry.GetSegmentRange(2).offset;
    EXPECT_GE(FetchIndex(1)->entries.size(), is_in_open_segment ? 11U : 12U) << offset;
  }
  EXPECT_EQ(GetHitCount("logger.damaged_summary"), 2U);
}

TEST_P(LogRecoveryTest, SealedSegmentsAreNotScanned) {
  config_.disk.log_capacity = 2 * kGiB;
  record_size_unit_ = 256 * kKiB;
  RestartLogger();
  AppendRange(1, 0, 100);
  const uint64_t live_bytes = logger().GetLiveBytes();
  RestartLogger();
  EXPECT_EQ(FetchIndex(1)->entries.size(), 100U);
  EXPECT_LT(ToSeconds(disk().BuildReport().busy_time),
            live_bytes / ResolveDiskProfile(config_.disk).transfer_bytes_per_second / 2);
}

TEST_P(LogRecoveryTest, ScanFindsGroupsThatCrossItsReads) {
  config_.disk.log_capacity = 32 * kGiB;
  record_size_unit_ = 250 * kKiB;
  RestartLogger();
  AppendRange(1, 0, 30);
  RestartLogger();
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 30));
}

TEST_P(LogRecoveryTest, PowerCutsLoseNoAcknowledgedRecordAndRevealNoTornOne) {
  std::vector<uint64_t> previous_indexes;
  for (StreamId stream = 2; stream < 400; ++stream) {
    AppendRange(stream, 0, 1);
    std::vector<PendingCall<AppendLogResponse>> appends;
    for (uint64_t index = 1; index < 10; ++index) {
      appends.push_back(StartAppend(MakeAppend(stream, index)));
    }
    world_.RunFor(Duration(world_.random().DrawBelow(Duration(40ms).count())));
    uint64_t acknowledged_count = 1;
    for (const auto& append : appends) {
      if (append.is_ready() && world_.RunToCompletion(append)) ++acknowledged_count;
    }
    RestartLogger();
    ASSERT_EQ(ListVerifiedIndexes(stream - 1), previous_indexes);
    previous_indexes = ListVerifiedIndexes(stream);
    ASSERT_THAT(previous_indexes, IsSupersetOf(MakeIndexes(0, acknowledged_count)));
    for (const StreamKey key : logger().ListStreams()) {
      if (key.stream < stream) logger().TruncateStream(key, TruncateLogRequest::kRemoveStream);
    }
  }
  EXPECT_GT(GetHitCount("logger.torn_record"), 0U);
}

TEST_P(LogRecoveryTest, DestroyingEachPhysicalSectorOfTheLastAppendLosesNoEarlierRecord) {
  AppendRange(1, 0, 1);
  for (StreamId stream = 2; stream < 30; ++stream) {
    ASSERT_TRUE(FetchIndex(1));
    const ByteRange area{Superblock::kAreaSize, kMiB};
    const auto compute_checksums = [&] {
      std::vector<uint32_t> checksums;
      VisitBlockChecksums(storage_.GetContents("disk00.log").Read(area), kMaxPhysicalSectorSize,
                          [&](uint32_t checksum) { checksums.push_back(checksum); });
      return checksums;
    };
    const std::vector<uint32_t> before = compute_checksums();
    AppendRange(1000 + stream, 0, 1);
    const std::vector<uint32_t> after = compute_checksums();
    for (size_t index = 0; index < before.size(); ++index) {
      if (before[index] == after[index]) continue;
      OverwriteLog(index * kMaxPhysicalSectorSize, Payload::FromZeros(kMaxPhysicalSectorSize));
    }
    RestartLogger();
    for (StreamId earlier = 1; earlier < stream; ++earlier) {
      ASSERT_THAT(ListVerifiedIndexes(earlier), ElementsAre(0)) << "stream=" << earlier;
    }
    AppendRange(stream, 0, 1);
  }
}

TEST_P(LogRecoveryTest, NewerFormatIsRefused) {
  WriteTable({.format_version = kLogFormatVersion + 1});
  EXPECT_THAT(FetchIndex(1).error().message, HasSubstr("upgrade spindown"));
}

TEST_P(LogRecoveryTest, OtherCapacityIsRefused) {
  WriteTable({.capacity = kMiB});
  EXPECT_THAT(FetchIndex(1).error().message, HasSubstr("disk.log_capacity=1048576"));
}

// Checksums hide most damage from the parser, so this mutates bodies before they are framed.
TEST_P(LogRecoveryTest, FuzzedFramesWithValidChecksumsAreSurvived) {
  Random& random = world_.random();
  const auto draw_number = [&] { return random() >> random.DrawBelow(64); };
  const auto mutate = [&](uint64_t value) {
    return random.DrawBernoulli(0.1) ? draw_number() : value;
  };
  const ByteRange segment = GetGeometry().GetSegmentRange(0);
  // A mutated record can name any sector of the segment, and an unwritten one reads as corrupt.
  OverwriteLog(segment.offset, Payload::FromBytes(std::string(segment.length, 'x')));
  for (int iteration = 0; iteration < 500; ++iteration) {
    GroupTrailer group{.log_sector = mutate(segment.offset / kSectorSize)};
    for (uint64_t index = 0; index < 4; ++index) {
      group.records.push_back({.key = {kVolume, 1},
                               .index = mutate(index),
                               .start_index = mutate(0),
                               .range = {mutate(0), mutate(kSectorSize)},
                               .data_sector = static_cast<uint32_t>(mutate(0))});
    }
    const Payload frame = FrameEncoder().EncodeFrame(1, group);
    OverwriteLog(segment.offset, frame);
    WriteTable({.sequence = 1,
                .capacity = config_.disk.log_capacity,
                .segments = {{0, 1, {mutate(segment.offset), mutate(frame.size())}, true},
                             {static_cast<uint32_t>(mutate(1)), 3, {}, true}}});
    RestartLogger();
    const auto index = FetchIndex(1).value_or(FetchLogIndexResponse{});
    ASSERT_LE(index.entries.size(), group.records.size());
    for (const LogIndexEntry& entry : index.entries) {
      const auto read = world_.RunToCompletion(ReadPiece(1, {entry.index, entry.range}));
      EXPECT_EQ(read.has_value(), !entry.is_zero);
    }
    RestartLogger();
  }
}

TEST_P(LogRecoveryTest, RecordsAfterALongGapInTheOpenSegmentAreRecovered) {
  config_.disk.log_capacity = 32 * kGiB;
  record_size_unit_ = 256 * kKiB;
  RestartLogger();
  AppendRange(1, 0, 60);
  logger().TruncateStream({kVolume, 1}, 60);
  OverwriteLog(GetGeometry().GetSegmentRange(0).offset + kMiB, Payload::FromZeros(34 * kMiB));
  AppendRange(1, 60, 70);
  RestartLogger();
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(60, 70));
}

TEST(LogChecksumTest, ZeroedSectorWithItsOwnCrc64IsDetectedAndFormat3IsAccepted) {
  const Payload other_sector = Payload::FromBytes(std::string(kSectorSize, 'b'));
  Payload data = MakeSelfChecksummedSector('a');
  data.Append(other_sector);
  Payload damaged = Payload::FromZeros(kSectorSize);
  damaged.Append(other_sector);
  EXPECT_TRUE(MatchesLogChecksums(data, ComputeLogChecksums(data)));
  EXPECT_FALSE(MatchesLogChecksums(damaged, ComputeLogChecksums(data)));
  EXPECT_TRUE(MatchesLogChecksums(data, {DataChecksum().AddBytes(data.ToString()).value()}));
}

}  // namespace
}  // namespace spindown

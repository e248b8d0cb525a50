#include "logger/log_scrubber.h"

#include "device/superblock.h"
#include "logger/logger_fixture.h"

namespace spindown {
namespace {

constexpr Duration kPeriod = 10h;

class LogScrubberTest : public LoggerFixture {
 protected:
  LogScrubberTest() { RestartScrubber(); }

  void RestartScrubber() {
    scrubber_.reset();
    RestartLogger();
    scrubber_.emplace(LogScrubberOptions{node_->process.runtime(),
                                         logger(),
                                         disk().GetLogRegion(),
                                         {kPeriod, 1},
                                         std::bind_front(&LogScrubberTest::ReportDamage, this)});
    FetchIndex(1).value();
    scrubber_->UpdateVerificationTime();
  }
  Task<Result<>> ReportDamage(ReleaseLogRequest request) {
    if (report_status_) reported_end_indexes_[request.stream] = request.end_index;
    co_return report_status_;
  }
  void ZeroFileRange(ByteRange range) {
    storage_.GetContents("disk00.log").Write(range.offset, Payload::FromZeros(range.length));
  }
  void ZeroLogRange(ByteRange range) {
    ZeroFileRange({Superblock::kAreaSize + range.offset, range.length});
  }
  ByteRange GetDataRange(StreamId stream, uint64_t index) {
    const StreamIndex& entries = logger().index().streams().at({kVolume, stream}).index;
    return entries.LocatePiece(entries.FindRecord(index).value()).value().log_range;
  }

  Result<> report_status_;
  std::map<StreamId, uint64_t> reported_end_indexes_;
  std::optional<LogScrubber> scrubber_;
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, LogScrubberTest, testing::Bool());

TEST_P(LogScrubberTest, DamagedDataAndTrailersAreReportedUntilTheirTruncation) {
  for (const StreamId stream : {1, 2, 3}) AppendRange(stream, 0, 4);
  ZeroLogRange(GetDataRange(1, 1));
  ZeroLogRange({GetDataRange(3, 3).end(), kSectorSize});
  const WallTime damage_time = world_.clock().GetWallTime();
  report_status_ = MakeError(ErrorCode::kUnavailable, "no manager");
  world_.RunFor(kPeriod);
  EXPECT_LE(scrubber_->GetOldestVerificationTime().value(), damage_time);
  report_status_ = {};
  world_.RunFor(1min);
  EXPECT_GT(scrubber_->GetOldestVerificationTime().value(), damage_time);
  EXPECT_EQ(std::exchange(reported_end_indexes_, {}),
            (std::map<StreamId, uint64_t>{{1, 2}, {3, 4}}));
  logger().TruncateStream({kVolume, 1}, 2);
  world_.RunFor(1min);
  EXPECT_EQ(reported_end_indexes_, (std::map<StreamId, uint64_t>{{3, 4}}));
}

TEST_P(LogScrubberTest, RecordsOfAnEarlierBootAreVerifiedOnceTheDiskSpins) {
  AppendRange(1, 0, 10);
  RestartScrubber();
  disk().ApplyDirective({.idle_timeout = 1s});
  world_.RunFor(kPeriod);
  EXPECT_EQ(scrubber_->GetOldestVerificationTime(), std::nullopt);
  EXPECT_EQ(disk().BuildReport().spin_up_count, 0);
  disk().ApplyDirective({});
  world_.RunFor(1min);
  EXPECT_GT(scrubber_->GetOldestVerificationTime(), world_.clock().GetWallTime() - 1min);
  EXPECT_TRUE(reported_end_indexes_.empty());
}

TEST_P(LogScrubberTest, FailedReadRestoresTheTableForLaterRecords) {
  record_size_unit_ = kSectorSize;
  AppendRange(1, 0, 1);
  ZeroLogRange({0, GetGeometry().capacity() + kLogExtensionSize});
  ASSERT_FALSE(world_.RunToCompletion(ReadPiece(1, {0, MakeRecord(1, 0).range})));
  world_.RunFor(1s);
  AppendRange(2, 0, 1);
  RestartScrubber();
  EXPECT_EQ(ListVerifiedIndexes(2), MakeIndexes(0, 1));
}

TEST_P(LogScrubberTest, TableOfALogWithoutLiveRecordsIsRestored) {
  record_size_unit_ = kSectorSize;
  AppendRange(1, 0, 1);
  logger().TruncateStream({kVolume, 1}, 1);
  ZeroLogRange(GetGeometry().table_area());
  world_.RunFor(1h);
  AppendRange(2, 0, 1);
  RestartScrubber();
  EXPECT_EQ(ListVerifiedIndexes(2), MakeIndexes(0, 1));
}

TEST_P(LogScrubberTest, ErasedFileTakesNoAppendAfterAFailedRead) {
  AppendRange(1, 0, 1);
  storage_.EraseFile("disk00.log");
  ASSERT_FALSE(world_.RunToCompletion(ReadPiece(1, {0, MakeRecord(1, 0).range})));
  world_.RunFor(1s);
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(2, 0)), ErrorCode::kIoError));
}

}  // namespace
}  // namespace spindown

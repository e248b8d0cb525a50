#include "logger/logger.h"

#include "logger/logger_fixture.h"

namespace spindown {
namespace {

class LoggerTest : public LoggerFixture {
 protected:
  // Returns the index of the refused record.
  uint64_t AppendUntilFull(StreamId stream, uint64_t index, AppendClass append_class) {
    for (;; ++index) {
      AppendLogRequest request = MakeAppend(stream, index);
      request.append_class = append_class;
      const Result<AppendLogResponse> response = RunAppend(std::move(request));
      if (response) continue;
      EXPECT_EQ(response.error().code, ErrorCode::kNoSpace);
      return index;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, LoggerTest, testing::Bool());

TEST(LogGeometryTest, EveryCapacityHoldsItsLargestRecordInEachSegment) {
  for (uint64_t capacity = LogGeometry::kMinCapacity; capacity < 8 * kTiB;
       capacity = AlignUp(capacity * 9 / 8, 4 * kKiB)) {
    const LogGeometry geometry(capacity);
    EXPECT_GE(geometry.segment_count(), 16U) << capacity;
    EXPECT_GE(geometry.segment_size(), 2 * GetMaxStoredSize(geometry.max_record_size()));
    EXPECT_LE(geometry.GetSegmentRange(geometry.segment_count() - 1).end(),
              capacity + kLogExtensionSize);
  }
}

TEST_P(LoggerTest, ReadConcatenatesPartsOfRecords) {
  AppendRange(1, 0, 4);
  const auto read = world_.RunToCompletion(logger().ReadRecords(
      {.header = header_, .stream = 1, .pieces = {{3, {(3 * kMiB) + 512, 1024}}, {0, {0, 512}}}}));
  Payload expected = MakeRecord(1, 3).data.Slice(512, 1024);
  expected.Append(MakeRecord(1, 0).data.Slice(0, 512));
  EXPECT_EQ(ComputeLogChecksums(read.value().data), ComputeLogChecksums(expected));
  EXPECT_TRUE(
      HasError(world_.RunToCompletion(ReadPiece(1, {0, {512, 1024}})), ErrorCode::kNotFound));
}

TEST_P(LoggerTest, PipelinedAppendsShareGroupCommits) {
  AppendRange(1, 0, 1);
  const TimePoint start_time = world_.clock().GetTime();
  for (uint64_t index = 1; index < 20; ++index) StartAppend(MakeAppend(1, index));
  ASSERT_TRUE(RunAppend(MakeAppend(1, 20)));
  EXPECT_LT(world_.clock().GetTime() - start_time,
            20 * ResolveDiskProfile(config_.disk).rotation_time);
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 21));
  EXPECT_EQ(FetchIndex(1)->committed_end_index, 20U);
}

TEST_P(LoggerTest, AppendsThatWaitForTheSpinUpKeepTheirOrder) {
  for (uint64_t index = 0; index < 5; ++index) StartAppend(MakeAppend(1, index));
  ASSERT_TRUE(RunAppend(MakeAppend(1, 5)));
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 6));
}

TEST_P(LoggerTest, GapIsRefusedAndOverlapIsIdempotent) {
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 1)), ErrorCode::kOutOfOrder));
  ASSERT_TRUE(RunAppend(MakeAppend(1, 0, 2)));
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 3)), ErrorCode::kOutOfOrder));
  EXPECT_TRUE(RunAppend(MakeAppend(1, 0)));
  EXPECT_TRUE(RunAppend(MakeAppend(1, 1, 2)));
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 3));
  EXPECT_EQ(logger().GetLiveBytes(), 6 * kKiB);
}

TEST_P(LoggerTest, DuplicateIsAcknowledgedOnlyAfterTheOriginalIsDurable) {
  AppendRange(1, 0, 1);
  StartAppend(MakeAppend(1, 1));
  ASSERT_TRUE(RunAppend(MakeAppend(1, 1)));
  RestartLogger();
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 2));
}

TEST_P(LoggerTest, MalformedRecordIsRefused) {
  AppendLogRequest request = MakeAppend(1, 0);
  request.records[0].range.length += kSectorSize;
  EXPECT_TRUE(HasError(RunAppend(request), ErrorCode::kInvalidArgument));
  record_size_unit_ = GetGeometry().max_record_size() + kSectorSize;
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 0)), ErrorCode::kInvalidArgument));
}

TEST_P(LoggerTest, HigherEpochSeesAcceptedAppendsAndFencesLaterOnes) {
  AppendRange(1, 0, 1);
  const auto accepted = StartAppend(MakeAppend(1, 1));
  const AppendLogRequest late = MakeAppend(1, 2);
  world_.RunFor(200us);
  ASSERT_FALSE(accepted.is_ready());
  ++header_.epoch;
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 2));
  EXPECT_TRUE(HasError(RunAppend(late), ErrorCode::kFenced));
}

TEST_P(LoggerTest, FillProbeTruncationAndRejectedRequestWakeNoDisk) {
  EXPECT_TRUE(RunAppend(MakeAppend(1, 9, 0)));
  EXPECT_TRUE(world_.RunToCompletion(logger().TruncateRecords({header_, 0, 1, 5})));
  ++header_.boot_id;
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 0)), ErrorCode::kWrongBoot));
  logger().ResumeDeferredWork();
  world_.RunFor(1min);
  EXPECT_EQ(disk().BuildReport().spin_up_count, 0U);
}

TEST_P(LoggerTest, FreeingSegmentsOfASleepingDiskDoesNotWakeIt) {
  AppendUntilFull(1, 0, AppendClass::kClient);
  disk().ApplyDirective({.idle_timeout = 1s});
  world_.RunFor(1min);
  logger().TruncateStream({kVolume, 1}, TruncateLogRequest::kRemoveStream);
  world_.RunFor(1min);
  EXPECT_EQ(disk().BuildReport().spin_up_count, 0U);
  EXPECT_EQ(disk().GetState(), DiskState::kStandby);
  EXPECT_EQ(logger().GetLiveBytes(), 0U);
  EXPECT_LT(logger().GetFillFraction(), 0.1);
}

TEST_P(LoggerTest, EachAppendClassHasItsOwnReserve) {
  const uint64_t client_end_index = AppendUntilFull(1, 0, AppendClass::kClient);
  EXPECT_GT(logger().GetFillFraction(), 0.95);
  const uint64_t relocation_end_index =
      AppendUntilFull(1, client_end_index, AppendClass::kRelocation);
  const uint64_t recovery_end_index =
      AppendUntilFull(1, relocation_end_index, AppendClass::kRecovery);
  EXPECT_GT(relocation_end_index, client_end_index);
  EXPECT_GT(recovery_end_index, relocation_end_index);
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, recovery_end_index));
}

TEST_P(LoggerTest, LogWrapsAroundAPinnedRecord) {
  AppendRange(1, 0, 1);
  for (uint64_t index = 0; index < 400; ++index) {
    AppendRange(2, index, index + 1);
    logger().TruncateStream({kVolume, 2}, index);
  }
  EXPECT_GE(GetHitCount("logger.log_wrap"), 4U);
  RestartLogger();
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 1));
  EXPECT_EQ(ListVerifiedIndexes(2), MakeIndexes(398, 400));
}

TEST_P(LoggerTest, HonouringTheReleaseRequestsEndsTheShortage) {
  AppendRange(1, 0, 2);
  EXPECT_TRUE(logger().ListReleaseRequests().empty());
  const uint64_t end_index = AppendUntilFull(2, 0, AppendClass::kClient);
  const std::vector<ReleaseLogRequest> requests = logger().ListReleaseRequests();
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_EQ(requests[0].end_index, 2U);
  EXPECT_LT(requests[1].end_index, end_index);
  for (const ReleaseLogRequest& request : requests) {
    logger().TruncateStream({request.volume, request.stream}, request.end_index);
  }
  EXPECT_FALSE(logger().IsShortOfSpace());
}

TEST_P(LoggerTest, TruncationDuringAReadFailsIt) {
  AppendRange(1, 0, 2);
  TaskScope scope;
  scope.Spawn([](Clock& clock, Logger& truncated) -> Task<> {
    co_await clock.SleepFor(1us);
    truncated.TruncateStream({kVolume, 1}, 1);
  }(world_.clock(), logger()));
  EXPECT_TRUE(HasError(world_.RunToCompletion(ReadPiece(1, {0, {0, 512}})), ErrorCode::kNotFound));
  EXPECT_EQ(GetHitCount("logger.truncated_during_read"), 1U);
}

TEST_P(LoggerTest, LargeIndexIsFetchedInPages) {
  constexpr uint64_t kRecordCount = 70000;
  config_.disk.log_capacity = 100'000'000'000;
  RestartLogger();
  AppendLogRequest request = MakeAppend(1, 0, 0);
  request.records.resize(kRecordCount, {.range = {0, kGiB}});
  ASSERT_TRUE(RunAppend(request));
  RestartLogger();
  const FetchLogIndexResponse first_page = FetchIndex(1).value();
  ASSERT_TRUE(first_page.has_more);
  const FetchLogIndexResponse last_page = FetchIndex(1, first_page.entries.size()).value();
  EXPECT_FALSE(last_page.has_more);
  EXPECT_EQ(first_page.entries.size() + last_page.entries.size(), kRecordCount);
  EXPECT_TRUE(last_page.entries.back().is_zero);
  EXPECT_EQ(last_page.entries.back().range.length, kGiB);
}

TEST_P(LoggerTest, ShortRecordsFillTheLogBeforeItsIndexExceedsItsMemory) {
  config_.disk.log_capacity = 64 * kMiB;
  max_index_size_ = 256 * kKiB;
  RestartLogger();
  const auto get_index_size = [&] {
    return node_->process.runtime().memory.GetSize(MemoryUse::kLogIndexes);
  };
  AppendLogRequest request = MakeAppend(1, 0, 0);
  request.append_class = AppendClass::kRecovery;
  request.records.resize(100, {.range = {0, kSectorSize}});
  while (RunAppend(request)) request.first_index += request.records.size();
  EXPECT_TRUE(logger().IsShortOfSpace());
  const uint64_t index_size = get_index_size();
  EXPECT_GT(index_size, max_index_size_ / 2);
  EXPECT_LE(index_size, max_index_size_);

  RestartLogger();
  EXPECT_EQ(FetchIndex(1).value().entries.size(), request.first_index);
  EXPECT_EQ(get_index_size(), index_size);
  logger().TruncateStream({kVolume, 1}, TruncateLogRequest::kRemoveStream);
  EXPECT_EQ(get_index_size(), 0);
}

TEST_P(LoggerTest, QueueLimitHoldsWhileTheLogLoads) {
  config_.logger.max_queued_size = 32 * kKiB;
  std::vector<PendingCall<AppendLogResponse>> calls;
  while (calls.size() < 20) calls.push_back(StartAppend(MakeAppend(1, calls.size())));
  EXPECT_TRUE(HasError(world_.RunToCompletion(calls.back()), ErrorCode::kNoSpace));
  EXPECT_FALSE(logger().is_loaded());
  EXPECT_TRUE(world_.RunToCompletion(calls.front()));
  const MemoryBudget& memory = node_->process.runtime().memory;
  EXPECT_LT(memory.peak_size(), 48 * kKiB);
  for (const auto& call : calls) {
    if (!call.is_ready()) std::ignore = world_.RunToCompletion(call);
  }
  EXPECT_EQ(memory.GetSize(MemoryUse::kLogAppends), 0);
}

TEST_P(LoggerTest, FailedWriteFailsQueuedAppendsAndTheIndex) {
  AppendRange(1, 0, 1);
  node_->disks->InjectFault(0, {.is_failed = true});
  const auto first = StartAppend(MakeAppend(1, 1));
  EXPECT_TRUE(HasError(RunAppend(MakeAppend(1, 2)), ErrorCode::kIoError));
  EXPECT_TRUE(HasError(world_.RunToCompletion(first), ErrorCode::kIoError));
  EXPECT_TRUE(HasError(FetchIndex(1), ErrorCode::kIoError));
}

}  // namespace
}  // namespace spindown

#include <gmock/gmock.h>

#include "logger/logger_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;

class GroupPipelineTest : public LoggerFixture {
 protected:
  enum class Persistence : uint8_t { kWhole, kNothing, kWithoutData, kWithoutTrailer };
  static constexpr size_t kPersistenceCount = 4;

  // Each record exceeds a physical sector, so that its start and its trailer tear separately.
  GroupPipelineTest() { UseLog(64 * kMiB, 4 * kKiB); }

  void UseLog(uint64_t capacity, uint64_t record_size_unit) {
    config_.disk.log_capacity = capacity;
    record_size_unit_ = record_size_unit;
    storage_.EraseAllFiles();
    RestartLogger();
  }

  std::deque<HeldWriteDevice::HeldWrite>& held_writes() { return node_->device.held_writes(); }

  // Starts each append in another rotation, and thus in a group of its own while a slot is free.
  std::vector<PendingCall<AppendLogResponse>> StartHeldAppends(StreamId stream,
                                                               uint64_t first_index,
                                                               uint64_t end_index) {
    node_->device.HoldWrites();
    std::vector<PendingCall<AppendLogResponse>> calls;
    for (uint64_t index = first_index; index < end_index; ++index) {
      calls.push_back(StartAppend(MakeAppend(stream, index)));
      world_.RunFor(50ms);
    }
    return calls;
  }

  void PersistWrite(size_t write_index, Persistence persistence) {
    if (persistence == Persistence::kNothing) return;
    std::vector<WritePiece> pieces = held_writes().at(write_index).pieces;
    if (WritePiece& group = pieces.front(); persistence != Persistence::kWhole) {
      const uint64_t skipped_size =
          persistence == Persistence::kWithoutData ? kMaxPhysicalSectorSize : 0;
      group = {group.offset + skipped_size,
               group.data.Slice(skipped_size, group.data.size() - kMaxPhysicalSectorSize)};
    }
    ASSERT_TRUE(world_.RunToCompletion(disk().GetLogRegion().WriteDurably(
        std::move(pieces), {.priority = IoPriority::kLogAppend})));
  }

  void CompleteWrite(size_t write_index, Result<> outcome = {}) {
    if (outcome) PersistWrite(write_index, Persistence::kWhole);
    held_writes().at(write_index).outcome.SetValue(std::move(outcome));
    world_.RunFor(50ms);
  }

  // Returns the mean latency of `count` appends that start at `interval`.
  Duration MeasureMeanLatency(uint64_t count, Duration interval) {
    AppendRange(1, 0, 1);
    Duration total_latency{};
    TaskScope scope;
    for (uint64_t index = 1; index <= count; ++index) {
      scope.Spawn([](Clock& clock, PendingCall<AppendLogResponse> call, Duration& total) -> Task<> {
        const TimePoint start_time = clock.GetTime();
        const Result<AppendLogResponse> response = co_await call;
        EXPECT_TRUE(response);
        total += clock.GetTime() - start_time;
      }(world_.clock(), StartAppend(MakeAppend(1, index)), total_latency));
      world_.RunFor(interval);
    }
    world_.RunToCompletion(scope.Join());
    return total_latency / count;
  }
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, GroupPipelineTest, testing::Bool());

TEST_P(GroupPipelineTest, GroupsAreIndexedAndAcknowledgedInOrder) {
  AppendRange(1, 0, 1);
  const auto calls = StartHeldAppends(1, 1, 5);
  ASSERT_EQ(held_writes().size(), GroupPacer::kMaxGroupCount);
  CompleteWrite(2);
  CompleteWrite(1);
  EXPECT_EQ(held_writes().size(), GroupPacer::kMaxGroupCount);
  EXPECT_THAT(ListVerifiedIndexes(1), ElementsAre(0));
  for (const auto& call : calls) EXPECT_FALSE(call.is_ready());
  CompleteWrite(0);
  EXPECT_EQ(ListVerifiedIndexes(1), MakeIndexes(0, 4));
  EXPECT_TRUE(calls[2].is_ready() && world_.RunToCompletion(calls[2]));
  EXPECT_FALSE(calls[3].is_ready());
}

TEST_P(GroupPipelineTest, DuplicateWaitsForAnOriginalInFlight) {
  AppendRange(1, 0, 1);
  StartHeldAppends(1, 1, 2);
  const auto duplicate = StartHeldAppends(1, 1, 2);
  EXPECT_FALSE(duplicate.front().is_ready());
  CompleteWrite(0);
  EXPECT_TRUE(world_.RunToCompletion(duplicate.front()));
  EXPECT_EQ(held_writes().size(), 1);
}

TEST_P(GroupPipelineTest, FailedGroupFailsTheDurableGroupsBehindIt) {
  AppendRange(1, 0, 1);
  const auto calls = StartHeldAppends(1, 1, 5);
  CompleteWrite(0);
  CompleteWrite(2);
  CompleteWrite(1, MakeError(ErrorCode::kIoError, "injected"));
  EXPECT_TRUE(world_.RunToCompletion(calls.front()));
  for (const auto& call : std::span(calls).subspan(1)) {
    EXPECT_TRUE(HasError(world_.RunToCompletion(call), ErrorCode::kIoError));
  }
  EXPECT_EQ(node_->process.runtime().memory.GetSize(MemoryUse::kLogAppends), 0);
}

TEST_P(GroupPipelineTest, EachTearOfThreeGroupsRecoversTheSameRecordsInEveryLaterBoot) {
  for (size_t combination = 0;
       combination < kPersistenceCount * kPersistenceCount * kPersistenceCount; ++combination) {
    SCOPED_TRACE(combination);
    UseLog(64 * kMiB, 4 * kKiB);
    AppendRange(1, 0, 1);
    StartHeldAppends(1, 1, 4);
    std::vector<uint64_t> expected_indexes = {0};
    for (size_t index = 0, rest = combination; index < 3; ++index, rest /= kPersistenceCount) {
      const auto persistence = static_cast<Persistence>(rest % kPersistenceCount);
      PersistWrite(index, persistence);
      if (persistence == Persistence::kWhole) expected_indexes.push_back(index + 1);
    }
    RestartLogger();
    ASSERT_EQ(ListVerifiedIndexes(1), expected_indexes);

    // The second power cut tears a group where those of the first have left their remains.
    AppendRange(2, 0, 1);
    StartHeldAppends(2, 1, 3);
    PersistWrite(1, Persistence::kWhole);
    RestartLogger();
    ASSERT_EQ(ListVerifiedIndexes(1), expected_indexes);
    ASSERT_THAT(ListVerifiedIndexes(2), ElementsAre(0, 2));
  }
  EXPECT_GT(GetHitCount("logger.group_behind_tear"), 0);
}

// A recovery ends its scan near the reservation. A later one scans further, and would find a group
// that had been written behind the torn ones.
TEST_P(GroupPipelineTest, GroupBeyondTheReservationIsNotRevivedByALaterBoot) {
  config_.logger.max_group_commit_size = kMaxGroupSize;
  UseLog(32 * kGiB, 4 * kKiB);
  AppendRange(1, 0, 1);
  const auto make_large_append = [&](uint64_t first_index, uint64_t count) {
    AppendLogRequest request = MakeAppend(1, first_index, count);
    for (LogRecord& record : request.records) {
      record.range.length = 1000 * kKiB;
      record.data = Payload::FromZeros(record.range.length);
    }
    return request;
  };
  // The reservation then ends at 35.3 MiB, and the next three groups at 31.4, 35.3 and 39.2 MiB.
  for (uint64_t index = 1; index < 29; ++index) ASSERT_TRUE(RunAppend(make_large_append(index, 1)));
  node_->device.HoldWrites();
  for (uint64_t first_index = 29; first_index < 41; first_index += 4) {
    StartAppend(make_large_append(first_index, 4));
    world_.RunFor(50ms);
  }
  EXPECT_EQ(held_writes().size(), 2);
  // Only the newest group reaches the medium, without any table.
  held_writes().back().pieces.resize(1);
  PersistWrite(held_writes().size() - 1, Persistence::kWhole);
  RestartLogger();
  const size_t record_count = FetchIndex(1)->entries.size();
  record_size_unit_ = 128 * kKiB;
  AppendRange(2, 0, 16);
  RestartLogger();
  EXPECT_EQ(FetchIndex(1)->entries.size(), record_count);
}

TEST_P(GroupPipelineTest, GroupThatOpensASegmentIsAloneInFlight) {
  UseLog(64 * kMiB, 256 * kKiB);
  AppendRange(1, 0, 5);
  StartHeldAppends(1, 5, 8);
  ASSERT_EQ(held_writes().size(), 1);
  CompleteWrite(0);
  ASSERT_EQ(held_writes().size(), 2);
  EXPECT_GT(held_writes().back().pieces.size(), 1);
  StartHeldAppends(1, 8, 9);
  EXPECT_EQ(held_writes().size(), 2);
  CompleteWrite(1);
  EXPECT_GT(held_writes().size(), 2);
  RestartLogger();
  EXPECT_THAT(ListVerifiedIndexes(1), testing::IsSupersetOf(MakeIndexes(0, 7)));
}

TEST_P(GroupPipelineTest, SegmentIsReservedWholeOnlyAfterOneThatFilledFast) {
  UseLog(4 * kGiB, 256 * kKiB);
  uint64_t index = 0;
  const auto get_next_reservation_size = [&] {
    const SegmentAllocator& segments = logger().index().segments();
    for (const SegmentSequence sequence = segments.last_sequence();
         segments.last_sequence() == sequence; ++index) {
      AppendRange(1, index, index + 1);
    }
    return logger().head().reserved_end -
           GetGeometry().GetSegmentRange(segments.open_segment()->index).offset;
  };
  EXPECT_EQ(get_next_reservation_size(), 8 * kMiB);
  EXPECT_EQ(get_next_reservation_size(), GetGeometry().segment_size());
  world_.RunFor(1min);
  EXPECT_EQ(get_next_reservation_size(), 8 * kMiB);
}

TEST_P(GroupPipelineTest, DeviceWithoutRotationHasOneGroupInFlight) {
  config_.disk.profile = "passthrough";
  RestartLogger();
  AppendRange(1, 0, 1);
  StartHeldAppends(1, 1, 4);
  EXPECT_EQ(held_writes().size(), 1);
}

class GroupTimingTest : public GroupPipelineTest {
 protected:
  // Replaces the storage, whose random latency would hide that of the platter.
  void UseProfile(std::string_view profile, uint64_t record_size_unit) {
    config_.disk.profile = profile;
    config_.disk.log_capacity = 32 * kGiB;
    record_size_unit_ = record_size_unit;
    node_.reset();
    node_.emplace(world_, instant_storage_.emplace(world_, VirtualStorageOptions{true}), config_,
                  header_.boot_id, max_index_size_);
  }
  void TearDown() override { node_.reset(); }

  std::optional<VirtualStorage> instant_storage_;
};

INSTANTIATE_TEST_SUITE_P(HoldsTags, GroupTimingTest, testing::Values(true));

// With one group in flight, the mean is 1.5 rotations.
TEST_P(GroupTimingTest, FrequentAppendsWaitForLessThanOneRotation) {
  for (const std::string_view profile : {"sas-10k", "sas-15k", "nearline-7200"}) {
    UseProfile(profile, kKiB);
    EXPECT_LT(MeasureMeanLatency(2000, 370us), ResolveDiskProfile(config_.disk).rotation_time)
        << profile;
  }
}

// With one group in flight, a third of the time is rotational delay, and the queue grows.
TEST_P(GroupTimingTest, SequentialAppendsSustainMostOfTheTransferRate) {
  UseProfile("sas-10k", 256 * kKiB);
  const double rate = 0.85 * ResolveDiskProfile(config_.disk).transfer_bytes_per_second;
  EXPECT_LT(MeasureMeanLatency(1000, FromSeconds(2.5 * record_size_unit_ / rate)), 60ms);
}

}  // namespace
}  // namespace spindown

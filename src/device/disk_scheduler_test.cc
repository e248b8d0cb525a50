#include "device/disk_scheduler.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace spindown {
namespace {

std::vector<ByteRange> DrawRanges(size_t count, uint64_t span) {
  Random random(1);
  std::vector<ByteRange> ranges(count);
  for (ByteRange& range : ranges) range = {AlignDown(random.DrawBelow(span), 4 * kKiB), 4 * kKiB};
  return ranges;
}

// Serves one request on an idle disk, and returns its completion time.
TimePoint ServeRequest(DiskScheduler& scheduler, const std::vector<ByteRange>& ranges,
                       IoPriority priority, TimePoint arrival_time = {}) {
  DiskRequest request{.arrival_time = arrival_time};
  scheduler.Enqueue(request, ranges, 0, priority);
  DiskSlice slice;
  while (!scheduler.empty()) slice = scheduler.PlanSlice();
  EXPECT_EQ(slice.completed_request, &request);
  return slice.end_time;
}

TEST(DiskSchedulerTest, RandomReadTakesTheMeanSeekAndHalfARotation) {
  DiskScheduler scheduler({}, 0);
  TimePoint time;
  for (const ByteRange range : DrawRanges(10000, ResolveDiskProfile({}).capacity)) {
    time = ServeRequest(scheduler, {range}, IoPriority::kClientRead, time);
  }
  // The mean square root of the distance between two uniform points is 8/15.
  EXPECT_NEAR(time.time_since_epoch() / 10000.0ms, 0.5 + (7.5 * 8 / 15) + 3, 0.1);
}

TEST(DiskSchedulerTest, SynchronousAppendWaitsForItsSector) {
  DiskScheduler scheduler({}, 0.3);
  const TimePoint first = ServeRequest(scheduler, {{0, 4096}}, IoPriority::kLogAppend);
  const TimePoint second =
      ServeRequest(scheduler, {{4096, 4096}}, IoPriority::kLogAppend, first + 200us);
  EXPECT_NEAR((second - first) / 1.0ms, 6.024, 0.001);
}

TEST(DiskSchedulerTest, AppendIssuedAtTheCompletionOfThePreviousOneMissesItsSector) {
  DiskScheduler scheduler({}, 0.3);
  const TimePoint first = ServeRequest(scheduler, {{0, 4096}}, IoPriority::kLogAppend);
  const TimePoint second = ServeRequest(scheduler, {{4096, 4096}}, IoPriority::kLogAppend, first);
  EXPECT_NEAR((second - first) / 1.0ms, 6.024, 0.001);
}

TEST(DiskSchedulerTest, SlicedSequentialStreamReachesTheTransferRate) {
  DiskScheduler scheduler({}, 0.5);
  std::vector<ByteRange> ranges(160);
  for (size_t index = 0; index < ranges.size(); ++index) ranges[index] = {index * kMiB, kMiB};
  const TimePoint end = ServeRequest(scheduler, ranges, IoPriority::kBackground);
  EXPECT_NEAR(ToSeconds(end.time_since_epoch()), 1.03, 0.03);
}

TEST(DiskSchedulerTest, WindowShortensThePositioningOfScatteredPieces) {
  const std::vector<ByteRange> ranges = DrawRanges(1000, kGiB);
  DiskScheduler sorted({.scheduler_window = 1}, 0);
  DiskScheduler windowed({}, 0);
  EXPECT_LT(2 * ServeRequest(windowed, ranges, IoPriority::kBackground).time_since_epoch(),
            ServeRequest(sorted, ranges, IoPriority::kBackground).time_since_epoch());
}

TEST(DiskSchedulerTest, BackgroundSlicesAreBounded) {
  DiskScheduler scheduler({}, 0);
  std::vector<ByteRange> ranges = DrawRanges(200, 32 * kGiB);
  ranges.push_back({33 * kGiB, 16 * kMiB});
  DiskRequest request;
  scheduler.Enqueue(request, ranges, 0, IoPriority::kBackground);
  while (!scheduler.empty()) {
    const DiskSlice slice = scheduler.PlanSlice();
    ASSERT_LE(slice.end_time - slice.start_time, 4010us);
  }
}

TEST(DiskSchedulerTest, ClientReadsGoFirstButDoNotStarveBackgroundWork) {
  DiskScheduler scheduler({}, 0);
  DiskRequest background;
  scheduler.Enqueue(background, DrawRanges(1, kGiB), 0, IoPriority::kBackground);
  DiskRequest read;
  DiskSlice slice;
  for (const ByteRange range : DrawRanges(1000, 800 * kGiB)) {
    if (!read.is_linked()) scheduler.Enqueue(read, {&range, 1}, 0, IoPriority::kClientRead);
    slice = scheduler.PlanSlice();
    if (slice.completed_request == &background) break;
  }
  EXPECT_EQ(slice.completed_request, &background);
  EXPECT_NEAR(slice.end_time.time_since_epoch() / 1.0ms, 515, 15);
}

TEST(DiskSchedulerTest, NearerReadYieldsOnlyToDeadlineThatCanBeMet) {
  for (const auto& [deadline, should_yield] :
       {std::pair(2ms, false), std::pair(8ms, true), std::pair(40ms, false)}) {
    DiskScheduler scheduler({}, 0);
    const DiskGeometry geometry(ResolveDiskProfile({}));
    const uint64_t first_home_offset = ResolveDiskProfile({}).log_capacity;
    ASSERT_EQ(geometry.MapToSector(first_home_offset), 0);  // Passes the head after 6 ms.
    DiskRequest distant{.deadline = TimePoint(deadline)};
    DiskRequest near{.deadline = TimePoint(40ms)};
    const std::vector<ByteRange> ranges = {{0, 4 * kKiB}};
    scheduler.Enqueue(distant, ranges, first_home_offset, IoPriority::kClientRead);
    scheduler.Enqueue(near, ranges, 0, IoPriority::kClientRead);
    EXPECT_EQ(scheduler.PlanSlice().completed_request, should_yield ? &distant : &near);
  }
}

TEST(DiskSchedulerTest, SequentialStreamDoesNotStarveADistantRequest) {
  DiskScheduler scheduler({}, 0);
  DiskRequest distant;
  DiskRequest stream;
  scheduler.Enqueue(distant, DrawRanges(1, kGiB), 800 * kGiB, IoPriority::kBackground);
  scheduler.Enqueue(stream, std::vector<ByteRange>{{0, kGiB}}, 0, IoPriority::kBackground);
  while (distant.is_linked()) scheduler.PlanSlice();
  EXPECT_TRUE(stream.is_linked());
}

}  // namespace
}  // namespace spindown

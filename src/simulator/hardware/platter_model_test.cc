#include "simulator/hardware/platter_model.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "device/disk_profile.h"

namespace spindown {
namespace {

class PlatterModelTest : public testing::Test {
 protected:
  DeviceCommand& Enqueue(ByteRange range, bool is_write = false) {
    DeviceCommand& command = commands_.emplace_back(range);
    platter_.Enqueue(command, is_write, time_);
    return command;
  }
  DeviceCommand* FinishAccess() {
    const PlatterModel::Access access = platter_.current_access();
    time_ = access.end_time;
    platter_.FinishAccess();
    return access.command;
  }
  double MeasureWriteMilliseconds(ByteRange range) {
    const TimePoint start_time = time_;
    Enqueue(range, /*is_write=*/true);
    FinishAccess();
    return (time_ - start_time) / 1.0ms;
  }
  // Returns the mean time of a random read within `span` bytes.
  double MeasureReadMilliseconds(uint32_t depth, uint64_t span) {
    constexpr uint32_t kCount = 10000;
    const TimePoint start_time = time_;
    for (uint32_t index = 0; index < kCount; ++index) {
      if (index >= depth) FinishAccess();
      Enqueue({AlignDown(random_.DrawBelow(span), 4096), 4096});
    }
    while (!platter_.empty()) FinishAccess();
    return (time_ - start_time) / 1.0ms / kCount;
  }

  DeviceInfo info_ = ResolveDiskProfile({}).DescribeDevice();
  PlatterModel platter_{info_, 0.3};
  Random random_{1};
  std::deque<DeviceCommand> commands_;
  TimePoint time_;
};

TEST_F(PlatterModelTest, SeekTimeGrowsWithTheSquareRootOfTheDistance) {
  const auto track_count = static_cast<int64_t>(info_.capacity / (160 * kMiB * 6 / 1000));
  EXPECT_EQ(platter_.GetSeekTime(0), 0ms);
  EXPECT_EQ(platter_.GetSeekTime(1), 500us);
  EXPECT_NEAR(platter_.GetSeekTime(track_count / 4) / 1.0ms, 4.25, 0.001);
  EXPECT_NEAR(platter_.GetSeekTime(track_count) / 1.0ms, 8, 0.001);
}

TEST_F(PlatterModelTest, RandomReadTakesTheMeanSeekAndHalfARotation) {
  // The mean square root of the distance between two uniform points is 8/15.
  const double expected = 0.5 + (7.5 * 8 / 15) + 3;
  EXPECT_NEAR(MeasureReadMilliseconds(1, info_.capacity) - 0.05, expected, 0.1);
  EXPECT_NEAR(info_.access.GetPositioningTime() / 1.0ms, expected, 0.001);
}

TEST_F(PlatterModelTest, DeepQueueShortensThePositioning) {
  EXPECT_LT(2 * MeasureReadMilliseconds(32, kGiB), MeasureReadMilliseconds(1, kGiB));
}

TEST_F(PlatterModelTest, AppendIssuedAtTheCompletionOfThePreviousOneMissesItsSector) {
  MeasureWriteMilliseconds({0, 4096});
  EXPECT_NEAR(MeasureWriteMilliseconds({4096, 4096}), 6.024, 0.001);
}

TEST_F(PlatterModelTest, WriteOfAPartialSectorCostsAnotherRotation) {
  MeasureWriteMilliseconds({0, 4096});
  EXPECT_NEAR(MeasureWriteMilliseconds({4096, 512}), 12.003, 0.001);
}

TEST_F(PlatterModelTest, QueuedSequentialCommandsReachTheTransferRate) {
  Enqueue({0, kMiB});
  for (uint64_t index = 1; index <= 160; ++index) {
    Enqueue({index * kMiB, kMiB});
    FinishAccess();
  }
  EXPECT_NEAR(ToSeconds(time_.time_since_epoch()), 1.005, 0.005);
}

TEST_F(PlatterModelTest, StartedCommandIsServedToItsEnd) {
  const DeviceCommand& distant = Enqueue({800 * kGiB, kMiB});
  time_ += 100us;
  Enqueue({0, 4096});
  EXPECT_EQ(FinishAccess(), &distant);
}

TEST_F(PlatterModelTest, SequentialStreamOvertakesADistantCommandFor100Milliseconds) {
  Enqueue({0, 128 * kKiB});
  const DeviceCommand& distant = Enqueue({800 * kGiB, 4096});
  uint64_t offset = 0;
  do {
    Enqueue({offset += 128 * kKiB, 128 * kKiB});
  } while (FinishAccess() != &distant);
  EXPECT_NEAR(time_.time_since_epoch() / 1.0ms, 111, 4);
}

}  // namespace
}  // namespace spindown

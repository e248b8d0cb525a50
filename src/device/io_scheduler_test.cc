#include "device/io_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "device/disk_profile.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

using testing::ElementsAre;

constexpr ByteRange kLogRange{100 * kGiB, kGiB};
constexpr IoContext kClientRead{1, IoPriority::kClientRead};
constexpr IoContext kBackground{1, IoPriority::kBackground};

// Completes a command only on request. The contents of a sector are its offset, as a tag's
// position.
class ManualDevice final : public Device {
 public:
  const DeviceInfo& GetInfo() const override { return info_; }
  void Read(DeviceCommand& command, CommandObserver& observer) override {
    command.data = Payload::FromTag(1, command.range.offset, command.range.length);
    commands_.emplace_back(&command, &observer);
  }
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override {
    EXPECT_EQ(command.data.size(), command.range.length);
    commands_.emplace_back(&command, &observer);
  }
  void Discard(DeviceCommand& command, CommandObserver& observer) override {
    observer.HandleCompletion(command);
  }
  Future<Result<DevicePowerState>> GetPowerState() override {
    return MakeReadyFuture<Result<DevicePowerState>>(DevicePowerState::kSpinning);
  }
  Future<Result<>> SpinUp() override { return MakeReadyFuture(Result<>()); }
  Future<Result<>> SpinDown() override { return MakeReadyFuture(Result<>()); }

  std::vector<ByteRange> ListRanges() const {
    std::vector<ByteRange> ranges;
    ranges.reserve(commands_.size());
    for (const auto& [command, observer] : commands_) ranges.push_back(command->range);
    return ranges;
  }
  void CompleteCommand(size_t index = 0) {
    const auto [command, observer] = commands_.at(index);
    commands_.erase(commands_.begin() + index);
    observer->HandleCompletion(*command);
  }
  void CompleteAllCommands() {
    while (!commands_.empty()) CompleteCommand(commands_.size() - 1);
  }

 private:
  DeviceInfo info_ = ResolveDiskProfile({}).DescribeDevice();
  std::deque<std::pair<DeviceCommand*, CommandObserver*>> commands_;
};

class IoSchedulerTest : public testing::Test {
 protected:
  IoSchedulerTest() { spin_.Start(); }

  Future<Result<Payload>> StartRead(const std::vector<ByteRange>& ranges, IoContext context) {
    return reads_.emplace_back(scheduler_.Read(ranges, context));
  }
  // Reads `count` separate sectors from the offset of the context's volume in GiB.
  void StartScatteredRead(size_t count, IoContext context) {
    std::vector<ByteRange> ranges;
    while (ranges.size() < count) {
      ranges.push_back({(context.volume * kGiB) + (ranges.size() * kMiB), 4096});
    }
    StartRead(ranges, context);
  }
  void RunClientRead(VolumeId volume = 1) {
    StartScatteredRead(1, {volume, IoPriority::kClientRead});
    device_.CompleteCommand(CountCommands() - 1);
  }
  void StartAppend(uint64_t size = 4096) {
    scheduler_.WriteDurably({{kLogRange.offset, Payload::FromZeros(size)}},
                            {.priority = IoPriority::kLogAppend});
  }
  void RunAppend() {
    StartAppend();
    device_.CompleteCommand(CountCommands() - 1);
  }
  size_t CountCommands() const { return device_.ListRanges().size(); }
  size_t CountCommands(VolumeId volume) const {
    return std::ranges::count(device_.ListRanges(), volume,
                              [](ByteRange range) { return range.offset / kGiB; });
  }

  VirtualWorld world_;
  VirtualProcess process_{world_, "n01:1"};
  ManualDevice device_;
  DiskOwner owner_;
  DiskHealth health_{world_.probes(), owner_, 0};
  SpinUpLimiter limiter_{1};
  SpinController spin_{{process_.runtime().model_clock, device_, health_, limiter_, 1h, [] {}}};
  Duration target_read_latency_ = 20ms;
  IoScheduler scheduler_{
      {process_.runtime(), device_, spin_, health_, kLogRange, target_read_latency_, 1h}};
  std::vector<Future<Result<Payload>>> reads_;
};

TEST_F(IoSchedulerTest, ClientReadsOfOneVolumeFillTheQueueAtOnce) {
  StartScatteredRead(100, kClientRead);
  EXPECT_EQ(CountCommands(), 32);
}

TEST_F(IoSchedulerTest, BackgroundKeepsOneCommandUntilTheDiskIsIdle) {
  RunClientRead();
  StartScatteredRead(100, kBackground);
  EXPECT_EQ(CountCommands(), 1);
  world_.RunFor(9s);
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(), 1);
  world_.RunFor(1s);
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(), 32);
}

TEST_F(IoSchedulerTest, SequentialBackgroundKeepsTwoSmallAlignedCommands) {
  RunClientRead();
  scheduler_.WriteDurably({{512, Payload::FromZeros(kMiB)}}, kBackground);
  EXPECT_THAT(device_.ListRanges(),
              ElementsAre(ByteRange{512, (128 * kKiB) - 512}, ByteRange{128 * kKiB, 128 * kKiB}));
}

TEST_F(IoSchedulerTest, ClientReadsDelayBackgroundWorkButDoNotStarveIt) {
  StartScatteredRead(1000, kClientRead);
  StartScatteredRead(1, {2, IoPriority::kBackground});
  for (int count = 0; count < 50; ++count) {
    ASSERT_EQ(CountCommands(2), 0);
    world_.RunFor(10ms);
    device_.CompleteCommand();
  }
  EXPECT_EQ(CountCommands(2), 1);
}

TEST_F(IoSchedulerTest, StarvedBackgroundWorkGetsABurst) {
  StartScatteredRead(2, kClientRead);
  StartScatteredRead(100, {2, IoPriority::kBackground});
  world_.RunFor(500ms);
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(2), 3);
}

TEST_F(IoSchedulerTest, DiskWithAppendsGetsThreeHomeCommandsIn100Milliseconds) {
  RunAppend();
  StartScatteredRead(1000, kBackground);
  for (int count = 0; count < 100; ++count) {
    world_.RunFor(10ms);
    RunAppend();
    device_.CompleteAllCommands();
  }
  EXPECT_EQ(scheduler_.statistics().access_counts[std::to_underlying(IoPriority::kBackground)], 30);
  world_.RunFor(26ms);
  EXPECT_EQ(CountCommands(), 1);
}

TEST_F(IoSchedulerTest, BusyVolumeLeavesRoomForItsNeighbour) {
  RunClientRead(2);
  StartScatteredRead(100, kClientRead);
  EXPECT_EQ(CountCommands(1), 3);
  StartScatteredRead(1, {2, IoPriority::kClientRead});
  EXPECT_EQ(CountCommands(2), 1);
}

TEST_F(IoSchedulerTest, BusyVolumeLeavesMoreRoomForAVolumeWithPriority) {
  StartScatteredRead(1, {.volume = 2, .priority = IoPriority::kClientRead, .has_priority = true});
  device_.CompleteAllCommands();
  world_.RunFor(20s);
  StartScatteredRead(100, kClientRead);
  EXPECT_EQ(CountCommands(1), 2);
}

TEST_F(IoSchedulerTest, VolumeStopsOvertakingAWaitingCommandOfAnother) {
  StartScatteredRead(1, {2, IoPriority::kClientRead});
  StartScatteredRead(100, kClientRead);
  world_.RunFor(20ms);
  for (int count = 0; count < 3; ++count) device_.CompleteCommand(1);
  EXPECT_EQ(CountCommands(1), 1);
}

TEST_F(IoSchedulerTest, OnlySmallAppendsAreExemptFromTheirShare) {
  StartScatteredRead(1, kClientRead);
  StartAppend();
  StartAppend(kMiB);
  EXPECT_EQ(CountCommands(), 3);
  StartAppend();
  EXPECT_EQ(CountCommands(), 3);
}

TEST_F(IoSchedulerTest, SmallAppendsStopOvertakingAWaitingRead) {
  StartScatteredRead(1, kClientRead);
  world_.RunFor(40ms);
  StartAppend();
  StartAppend();
  EXPECT_EQ(CountCommands(), 2);
}

TEST_F(IoSchedulerTest, WaitingAppendsDelayReadsButDoNotStarveThem) {
  StartAppend();
  StartAppend();
  world_.RunFor(10ms);
  StartScatteredRead(1, kClientRead);
  EXPECT_EQ(CountCommands(1), 0);
  world_.RunFor(40ms);
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(1), 1);
}

TEST_F(IoSchedulerTest, VolumesShareBackgroundCommands) {
  RunClientRead();
  for (const VolumeId volume : {1, 2}) StartScatteredRead(1000, {volume, IoPriority::kBackground});
  size_t second_volume_count = 0;
  for (int count = 0; count < 128; ++count) {
    second_volume_count += CountCommands(2);
    device_.CompleteCommand();
  }
  EXPECT_EQ(second_volume_count, 64);
}

TEST_F(IoSchedulerTest, UnsortedAndOverlappingRangesShareCommandsAndKeepTheirOrder) {
  const std::vector<ByteRange> ranges = {{kGiB, 512}, {1024, 1024}, {0, 0}, {512, 1024}};
  const auto read = StartRead(ranges, kClientRead);
  EXPECT_THAT(device_.ListRanges(), ElementsAre(ByteRange{512, 1536}, ByteRange{kGiB, 512}));
  device_.CompleteAllCommands();
  const Payload data = world_.RunToCompletion(read).value();
  std::vector<ByteRange> actual;
  for (const Segment& segment : data.segments()) {
    actual.push_back({segment.position, segment.length});
  }
  EXPECT_THAT(actual, ElementsAre(ranges[0], ranges[1], ranges[3]));
}

TEST_F(IoSchedulerTest, NearbyRangesFormOneRead) {
  const auto read = StartRead({{0, 4096}, {8192, 4096}}, kBackground);
  EXPECT_THAT(device_.ListRanges(), ElementsAre(ByteRange{0, 12288}));
  device_.CompleteCommand();
  EXPECT_EQ(world_.RunToCompletion(read)->size(), 8192);
}

TEST_F(IoSchedulerTest, AdjacentPiecesFormOneWrite) {
  scheduler_.WriteDurably({{512, Payload::FromZeros(3584)}, {0, Payload::FromTag(1, 0, 512)}},
                          kBackground);
  EXPECT_THAT(device_.ListRanges(), ElementsAre(ByteRange{0, 4096}));
}

TEST_F(IoSchedulerTest, AbandonedAndExpiredReadsNeverReachTheDevice) {
  StartScatteredRead(32, kClientRead);
  scheduler_.Read(std::array{ByteRange{0, 512}}, kClientRead);
  const auto expired =
      StartRead({{0, 512}}, {1, IoPriority::kClientRead, process_.runtime().clock.GetTime() + 1s});
  world_.RunFor(1s);
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(), 31);
  EXPECT_TRUE(HasError(world_.RunToCompletion(expired), ErrorCode::kTimeout));
}

TEST_F(IoSchedulerTest, CommandsMayCompleteAfterTheFailureOfTheirDisk) {
  StartScatteredRead(100, kClientRead);
  health_.Fail("test");
  EXPECT_TRUE(HasError(world_.RunToCompletion(reads_.front()), ErrorCode::kIoError));
  device_.CompleteCommand();
  EXPECT_EQ(CountCommands(), 31);
}

class SaturatedDiskTest : public IoSchedulerTest {
 protected:
  SaturatedDiskTest() { StartScatteredRead(20'000, kClientRead); }

  // Returns how many of the 2,000 commands of the next 10 s have `priority`.
  uint64_t CountNextCommands(IoPriority priority) {
    const uint64_t& count = scheduler_.statistics().access_counts[std::to_underlying(priority)];
    const uint64_t start_count = count;
    for (int index = 0; index < 2000; ++index) {
      world_.RunFor(5ms);
      device_.CompleteCommand();
    }
    return count - start_count;
  }
};

TEST_F(SaturatedDiskTest, UrgentReclaimGetsHalfOfTheCommands) {
  StartScatteredRead(10'000, {2, IoPriority::kUrgentReclaim});
  CountNextCommands(IoPriority::kUrgentReclaim);
  EXPECT_NEAR(CountNextCommands(IoPriority::kUrgentReclaim), 1000, 50);
}

TEST_F(SaturatedDiskTest, ReadsOfTheLogGetHalfOfTheCommandsOnlyAfterThreeMinutes) {
  std::vector<ByteRange> ranges;
  while (ranges.size() < 8000) {
    ranges.push_back({kLogRange.offset + (ranges.size() * 128 * kKiB), 4096});
  }
  StartRead(ranges, {2, IoPriority::kUrgentReclaim});
  StartScatteredRead(20'000, kClientRead);
  CountNextCommands(IoPriority::kUrgentReclaim);
  for (Duration elapsed = 10s; elapsed < 3min; elapsed += 10s) {
    EXPECT_NEAR(CountNextCommands(IoPriority::kUrgentReclaim), 250, 25);
  }
  EXPECT_NEAR(CountNextCommands(IoPriority::kUrgentReclaim), 1000, 50);
}

TEST_F(SaturatedDiskTest, BackgroundWorkGetsHalfOfTheCommandsOnceItIsOverdue) {
  StartScatteredRead(10'000,
                     {.volume = 2, .request_time = process_.runtime().model_clock.GetTime()});
  for (int count = 0; count < 3; ++count) {
    EXPECT_LT(CountNextCommands(IoPriority::kBackground), 100);
  }
  EXPECT_NEAR(CountNextCommands(IoPriority::kBackground), 1000, 50);
}

}  // namespace
}  // namespace spindown

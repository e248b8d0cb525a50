#include "device/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/io_operation.h"
#include "device/superblock.h"
#include "runtime/virtual/virtual_process.h"
#include "simulator/hardware/simulated_disks.h"

namespace spindown {
namespace {

using testing::HasSubstr;

constexpr const char* kFileName = "disk00.homes";

class DiskTest : public testing::Test {
 protected:
  explicit DiskTest(VirtualStorageOptions options = {}) : storage_(world_, options) {
    config_.node.disk_count = 3;
    Restart();
  }

  void Restart(uint64_t cluster_id = 1, NodeId node = 1) {
    disks_.reset();
    process_.emplace(world_, "n01:1", &storage_);
    disks_ = std::make_unique<SimulatedDisks>(process_->runtime(), config_, nullptr, off_slots_);
    disks_->SetOwner(cluster_id, node);
  }

  void StopDisks() {
    disks_->ApplyDirective({.disks = {{0s}, {0s}, {0s}}});
    world_.RunFor(5s);
    disks_->ApplyDirective({.disks = {{1h}, {1h}, {1h}}});
  }
  uint64_t ReadGeneration() {
    return world_.RunToCompletion(GetDisk().GetHomeRegion().ReadGeneration()).value();
  }
  RegionLayout GetHomeLayout() {
    return GetDisk().GetLayout().GetRegion(RegionKind::kHomes, false);
  }

  Disk& GetDisk(uint32_t index = 0) { return disks_->GetDisk(index); }
  Future<Result<Payload>> StartRead(ByteRange range = {0, kSectorSize}, uint32_t disk_index = 0) {
    return GetDisk(disk_index)
        .GetHomeRegion()
        .Read({&range, 1}, {.priority = IoPriority::kClientRead});
  }
  Future<Result<>> StartWrite(ByteRange range, char fill) {
    return GetDisk().GetHomeRegion().WriteDurably(
        {{range.offset, Payload::FromBytes(std::string(range.length, fill))}},
        {.priority = IoPriority::kLogAppend});
  }
  Result<std::string> Read(ByteRange range = {0, kSectorSize}) {
    const Result<Payload> data = world_.RunToCompletion(StartRead(range));
    if (!data) return ForwardError(data);
    return data->ToString();
  }
  Result<> Write(ByteRange range, char fill) {
    return world_.RunToCompletion(StartWrite(range, fill));
  }

  ByteRange GetLastStoredRange() const {
    return storage_.GetContents(kFileName).ListStoredRanges().back();
  }
  void OverwriteFile(const WritePiece& piece) {
    VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
    snapshot[kFileName].Write(piece.offset, piece.data);
    storage_.RestoreSnapshot(snapshot);
  }

  void ExpectFailure(const std::string& reason) {
    const Result<std::string> data = Read();
    ASSERT_TRUE(HasError(data, ErrorCode::kIoError));
    EXPECT_THAT(data.error().message, HasSubstr(reason));
    EXPECT_EQ(GetDisk().GetState(), DiskState::kFailed);
  }

  bool WaitForRecovery(Duration timeout) {
    TaskScope tasks;
    tasks.Spawn(disks_->WaitForRecoveredDisk());
    return world_.RunUntil([&] { return tasks.empty(); }, timeout);
  }

  VirtualWorld world_;
  VirtualStorage storage_;
  Config config_;
  OffSlots off_slots_;
  std::optional<VirtualProcess> process_;
  std::unique_ptr<SimulatedDisks> disks_;
};

TEST_F(DiskTest, BootLeavesDisksSpinningAndUnmounted) {
  world_.RunFor(100s);
  EXPECT_EQ(GetDisk().GetState(), DiskState::kIdle);
  EXPECT_TRUE(storage_.ListFiles().empty());
  EXPECT_NEAR(disks_->ReadMeters()[0].joules, 460, 1e-6);
}

class SlotPowerTest : public DiskTest {
 protected:
  static constexpr DiskDirective kPowerOff = {.idle_timeout = 5s, .should_power_off_slot = true};

  SlotPowerTest() {
    config_.disk.has_slot_power_control = true;
    Restart();
  }
};

TEST_F(SlotPowerTest, ReadPowersTheSlotOn) {
  ASSERT_TRUE(Write({0, kSectorSize}, 'a'));
  GetDisk().ApplyDirective(kPowerOff);
  world_.RunFor(10s);
  EXPECT_TRUE(GetDisk().BuildReport().is_slot_off);
  const double initial_joules = disks_->ReadMeters()[0].joules;
  world_.RunFor(100s);

  const auto read = StartRead();
  world_.RunFor(20s);

  EXPECT_FALSE(read.is_ready());
  EXPECT_NEAR(disks_->ReadMeters()[0].joules - initial_joules, (100 * 0.1) + (20 * 13), 1e-6);
  EXPECT_EQ(Read(), std::string(kSectorSize, 'a'));
  EXPECT_EQ(GetDisk().BuildReport().spin_up_count, 1);
}

TEST_F(SlotPowerTest, ReturnToStandbyCostsASpinUp) {
  GetDisk().ApplyDirective(kPowerOff);
  world_.RunFor(10s);
  GetDisk().ApplyDirective({.idle_timeout = 5s});
  world_.RunFor(1h);
  EXPECT_EQ(disks_->ReadMeters()[0].state, DiskState::kStandby);
  EXPECT_EQ(GetDisk().BuildReport().spin_up_count, 1);
}

TEST_F(SlotPowerTest, FirstPowerOnAfterABootIsTheCycleOfThatBoot) {
  off_slots_ = {0};
  Restart();
  world_.RunFor(1h);
  EXPECT_TRUE(GetDisk().BuildReport().is_slot_off);
  EXPECT_TRUE(Read());
  EXPECT_EQ(GetDisk().BuildReport().spin_up_count, 0);
  EXPECT_EQ(disks_->ReadMeters()[0].spin_up_count, 1);
}

TEST_F(SlotPowerTest, DiskWithoutSlotControlStaysInStandby) {
  config_.disk.has_slot_power_control = false;
  Restart();
  GetDisk().ApplyDirective(kPowerOff);
  world_.RunFor(10s);
  EXPECT_EQ(disks_->ReadMeters()[0].state, DiskState::kStandby);
}

TEST_F(DiskTest, MeterCoversAWholePowerCycle) {
  StopDisks();
  GetDisk().ApplyDirective({.idle_timeout = 60s});
  const auto read = StartRead({kGiB, kMiB});
  world_.RunFor(10s);
  EXPECT_FALSE(read.is_ready());
  world_.RunFor(90s);
  const DiskReport report = GetDisk().BuildReport();
  EXPECT_EQ(report.state, DiskState::kStandby);
  EXPECT_EQ(report.spin_up_count, 1);
  EXPECT_EQ(report.client_read_count, 1);
  EXPECT_EQ(report.slow_client_read_count, 0);
  EXPECT_GT(report.client_read_busy_time, 6ms);
  const double busy_seconds = ToSeconds(report.busy_time);
  // The tolerance is for PlatterModel::kCommandOverhead.
  EXPECT_NEAR(disks_->ReadMeters()[0].joules,
              (10 * 13) + (busy_seconds * 8.7) + (66 * 4.6) + ((29 - busy_seconds) * 2), 1e-3);
}

TEST_F(DiskTest, SpinDownCompletesBeforeASpinUp) {
  GetDisk().ApplyDirective({.idle_timeout = 0s});
  ASSERT_TRUE(Read());
  world_.RunFor(1s);
  EXPECT_EQ(GetDisk().GetState(), DiskState::kSpinningDown);
  const TimePoint start = world_.clock().GetTime();
  ASSERT_TRUE(Read());
  EXPECT_NEAR(ToSeconds(world_.clock().GetTime() - start), 12, 0.02);
}

TEST_F(DiskTest, DisksWakeInParallel) {
  StopDisks();
  for (uint32_t index = 0; index < 3; ++index) GetDisk(index).Wake();
  world_.RunFor(10001ms);
  for (uint32_t index = 0; index < 3; ++index) EXPECT_TRUE(IsSpinning(GetDisk(index).GetState()));
}

TEST_F(DiskTest, SpinUpLimitAdmitsAClientReadFirst) {
  StopDisks();
  disks_->ApplyDirective({.disks = {{}, {}, {}}, .max_concurrent_spin_ups = 1});
  world_.RunFor(1s);
  StartRead({0, kSectorSize}, 2);
  world_.RunFor(10s);
  EXPECT_EQ(GetDisk(0).GetState(), DiskState::kIdle);
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
  EXPECT_EQ(GetDisk(2).GetState(), DiskState::kSpinningUp);
}

Task<> ReadRandomly(BlockDevice& device, Random& random, VolumeId volume, int count) {
  for (; count > 0; --count) {
    const ByteRange range{AlignDown(random.DrawBelow(100 * kGiB), 4096), 4096};
    EXPECT_TRUE(co_await device.Read({&range, 1}, {volume, IoPriority::kClientRead}));
  }
}

TEST_F(DiskTest, VolumeWith256QueuedReadsBarelyDelaysItsNeighbour) {
  ReadGeneration();
  BlockDevice& region = GetDisk().GetHomeRegion();
  const auto measure_read = [&] {
    const TimePoint start_time = world_.clock().GetTime();
    world_.RunToCompletion(ReadRandomly(region, world_.random(), 2, 1));
    return (world_.clock().GetTime() - start_time) / 1.0ms;
  };
  measure_read();
  TaskScope readers;
  for (int count = 0; count < 256; ++count) {
    readers.Spawn(ReadRandomly(region, world_.random(), 1, 1000));
  }
  double max_latency_ms = 0;
  for (int count = 0; count < 500; ++count) {
    world_.RunFor(100ms);
    max_latency_ms = std::max<double>(max_latency_ms, measure_read());
  }
  // In a FIFO queue it would exceed 1 s.
  EXPECT_LT(max_latency_ms, 60);
}

TEST_F(DiskTest, PassthroughAddsNoDelay) {
  config_.disk.profile = "passthrough";
  Restart();
  const TimePoint start = world_.clock().GetTime();
  ASSERT_TRUE(Write({100 * kGiB, kMiB}, 'a'));
  EXPECT_LT(world_.clock().GetTime() - start, 1ms);
}

TEST_F(DiskTest, DiscardFreesHostSpaceWithoutASpinUp) {
  ASSERT_TRUE(Write({0, 8192}, 'a'));
  StopDisks();
  ASSERT_TRUE(world_.RunToCompletion(GetDisk().GetHomeRegion().Discard({4096, 4096}, {})));
  EXPECT_EQ(GetDisk().GetState(), DiskState::kStandby);
  EXPECT_EQ(GetLastStoredRange().end(), Superblock::kAreaSize + 4096);
  EXPECT_EQ(Read({0, 4096}).value(), std::string(4096, 'a'));
}

TEST_F(DiskTest, LargeWriteOfZerosTakesDiskTimeButNoHostSpace) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  ASSERT_TRUE(Write({0, 4 * kMiB}, '\0'));
  EXPECT_GT(GetDisk().BuildReport().busy_time, 25ms);
  EXPECT_LT(GetLastStoredRange().end(), Superblock::kAreaSize);
  EXPECT_EQ(Read().value(), std::string(512, '\0'));
}

TEST_F(DiskTest, NewDiskStoresEverythingWithinItsCapacity) {
  std::vector<ByteRange> ranges;
  for (const RegionKind kind : {RegionKind::kLog, RegionKind::kHomes}) {
    const RegionLayout region = GetDisk().GetLayout().GetRegion(kind, false);
    ranges.insert(ranges.end(), region.superblocks.begin(), region.superblocks.end());
    ranges.insert(ranges.end(), region.parts.begin(), region.parts.end());
  }
  std::ranges::sort(ranges);
  uint64_t end_offset = 0;
  for (const ByteRange range : ranges) {
    EXPECT_EQ(range.offset, std::exchange(end_offset, range.end()));
    EXPECT_EQ(range.length % kMaxPhysicalSectorSize, 0);
  }
  EXPECT_EQ(end_offset, ResolveDiskProfile(config_.disk).capacity);
  EXPECT_EQ(GetDisk().GetHomeRegion().GetSize(), GetHomeRegionSize(config_.disk));
}

TEST_F(DiskTest, HomeRegionIsContiguousAcrossTheLog) {
  const uint64_t split_offset = GetHomeLayout().parts[0].length;
  ASSERT_TRUE(Write({split_offset - 512, 1024}, 'a'));
  EXPECT_EQ(Read({split_offset - 512, 1024}).value(), std::string(1024, 'a'));
  const ByteRange file_range{Superblock::kAreaSize + split_offset - 512, 1024};
  EXPECT_EQ(storage_.GetContents(kFileName).Read(file_range).ToString(), std::string(1024, 'a'));
}

TEST_F(DiskTest, GenerationSurvivesATornUpdate) {
  uint64_t generation = 0;
  for (int count = 0; count < 200; ++count) {
    VersionedDevice& region = GetDisk().GetHomeRegion();
    ASSERT_GE(ReadGeneration(), generation);
    const uint64_t lower_bound = generation + (count % 3);
    generation = world_.RunToCompletion(region.AdvanceGeneration(lower_bound)).value();
    ASSERT_GT(generation, lower_bound);
    region.AdvanceGeneration(0);
    disks_->CutPowerImmediately();
    Restart();
  }
}

TEST_F(DiskTest, SuperblockNeedsASpinningDisk) {
  StopDisks();
  ReadGeneration();
  EXPECT_EQ(GetDisk().BuildReport().spin_up_count, 1);
  EXPECT_GT(GetDisk().BuildReport().busy_time, 6ms);
}

TEST_F(DiskTest, SpinDownAdvancesTheGenerationSoThatAPowerOffNeedsNoSpinUp) {
  ASSERT_TRUE(Write({0, 4096}, 'a'));
  const uint64_t generation = ReadGeneration();
  StopDisks();
  const uint64_t sealed =
      world_.RunToCompletion(GetDisk().GetHomeRegion().AdvanceGeneration(generation)).value();
  EXPECT_GT(sealed, generation);
  EXPECT_EQ(GetDisk().GetState(), DiskState::kStandby);
  Restart();
  EXPECT_EQ(ReadGeneration(), sealed);
}

TEST_F(DiskTest, OptionalReadsDoNotPostponeASpinDown) {
  ReadGeneration();
  GetDisk().ApplyDirective({.idle_timeout = 5s});
  const TimePoint start_time = world_.clock().GetTime();
  const ByteRange range{0, kMiB};
  for (int count = 0; count < 1000 && IsSpinning(GetDisk().GetState()); ++count) {
    ASSERT_TRUE(world_.RunToCompletion(
        GetDisk().GetHomeRegion().Read({&range, 1}, {.extends_idle_timeout = false})));
  }
  EXPECT_LT(world_.clock().GetTime() - start_time, 5100ms);
  world_.RunFor(4s);
  EXPECT_EQ(GetDisk().GetState(), DiskState::kStandby);
}

TEST_F(DiskTest, Format2IsConvertedAcrossPowerCutsAndKeepsItsSize) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  const uint64_t old_size = GetDisk().GetLayout().GetNominalSize(RegionKind::kHomes);
  const RegionIdentity identity{1, {1, 0}, "homes", old_size};
  for (Duration cut_delay = 0ms; cut_delay < 60ms; cut_delay += 2ms) {
    Restart();
    OverwriteFile({0, WrapRecord(Format2Superblock{identity, 6})});
    OverwriteFile({2 * kMiB, WrapRecord(Format2Superblock{identity, 7})});
    const auto read = StartRead();
    world_.RunFor(cut_delay);
    disks_->CutPowerImmediately();
    Restart();
    ASSERT_EQ(Read().value(), std::string(512, 'a'));
    EXPECT_EQ(ReadGeneration(), 7);
    EXPECT_EQ(GetDisk().GetHomeRegion().GetFormat2Size(), old_size);
    EXPECT_TRUE(Write({old_size + (old_size / 60 / 4096 * 4096), 4096}, 'b'));
    for (const uint64_t offset : {uint64_t{0}, 2 * kMiB}) {
      const Payload copy = storage_.GetContents(kFileName).Read({offset, 512});
      EXPECT_TRUE(HasError(UnwrapRecord<Format2Superblock>(copy), ErrorCode::kUnsupportedVersion));
    }
  }
}

TEST_F(DiskTest, PowerCutDestroysOnlyThePhysicalSectorOfTheWriteInProgress) {
  ASSERT_TRUE(Write({0, 12288}, 'a'));
  const auto write = StartWrite({4608, 512}, 'b');
  world_.RunToCompletion(disks_->CutPower());
  world_.RunFor(1s);
  EXPECT_FALSE(write.is_ready());
  Restart();
  const std::string intact(4096, 'a');
  EXPECT_EQ(Read({0, 12288}).value(), intact + std::string(4096, '?') + intact);
}

TEST_F(DiskTest, PowerCutDropsAWriteThatTheDriveHasNotStarted) {
  ASSERT_TRUE(Write({0, 4096}, 'a'));
  const auto read = StartRead({kGiB, kMiB});
  world_.RunFor(1ms);
  StartWrite({0, 4096}, 'b');
  world_.RunFor(1ms);
  world_.RunToCompletion(disks_->CutPower());
  world_.RunFor(1s);
  Restart();
  EXPECT_EQ(Read({0, 4096}).value(), std::string(4096, 'a'));
}

TEST_F(DiskTest, MediumErrorAffectsOnlyItsSectorsUntilTheyAreWritten) {
  ASSERT_TRUE(Write({0, 16384}, 'a'));
  disks_->InjectFault(0, {.unreadable_range = {GetHomeLayout().parts[0].offset + 4096, 8192}});
  EXPECT_EQ(Read({512, 15360}).value(),
            std::string(3584, 'a') + std::string(8192, kUnreadableByte) + std::string(3584, 'a'));
  ASSERT_TRUE(Write({4096, 8192}, 'a'));
  EXPECT_EQ(Read({0, 16384}).value(), std::string(16384, 'a'));
}

TEST_F(DiskTest, UnreadableSuperblockErasesNothing) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  storage_.FlipBit(kFileName, 0);
  Restart();
  disks_->InjectFault(0, {.unreadable_range = GetHomeLayout().superblocks[1]});
  ExpectFailure("no copy of the superblock is readable");
  Restart();
  EXPECT_EQ(Read().value(), std::string(512, 'a'));
}

TEST_F(DiskTest, RegionOfAnUnknownOwnerIsErased) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  storage_.FlipBit(kFileName, 0);
  storage_.FlipBit(kFileName, 2 * kMiB);
  Restart();
  EXPECT_EQ(Read().value(), std::string(512, '\0'));
}

TEST_F(DiskTest, ForeignAndSwappedDisksFailAndStayUnmodified) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  Restart(/*cluster_id=*/2, /*node=*/1);
  ExpectFailure("the superblock has cluster_id=0000000000000001");
  Restart(/*cluster_id=*/1, /*node=*/2);
  ExpectFailure("node=n01");
  Restart();
  EXPECT_EQ(Read().value(), std::string(512, 'a'));
}

TEST_F(DiskTest, DamagedSuperblockCopyIsRepaired) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  for (const uint64_t offset : {uint64_t{0}, Superblock::kAreaSize / 2}) {
    storage_.FlipBit(kFileName, offset + Superblock::kFormat.magic.size());  // In the version.
    Restart();
    EXPECT_EQ(Read().value(), std::string(512, 'a'));
  }
}

TEST_F(DiskTest, NewerFormatIsRefused) {
  ASSERT_TRUE(Read());
  const EnvelopeFormat newer{Superblock::kFormat.magic, Superblock::kFormat.version + 1};
  OverwriteFile({0, newer.Wrap("")});
  Restart();
  ExpectFailure("format version 5, but this release supports version 4");
}

TEST_F(DiskTest, FailedSyncFailsTheDisk) {
  ASSERT_TRUE(Read());
  storage_.SetFaults(kFileName, {.should_fail_syncs = true});
  EXPECT_TRUE(HasError(Write({0, 512}, 'a'), ErrorCode::kIoError));
  storage_.SetFaults(kFileName, {});
  ExpectFailure("disk 0 of node n01 has failed");
}

TEST_F(DiskTest, FullFileSystemFailsTheDisk) {
  ASSERT_TRUE(Read());
  storage_.SetFull(true);
  EXPECT_TRUE(HasError(Write({0, 512}, 'a'), ErrorCode::kIoError));
  EXPECT_EQ(GetDisk().GetState(), DiskState::kFailed);
}

TEST_F(DiskTest, ProbeAwaitsTheSpinUpDuringWhichTheDiskFailed) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  StopDisks();
  GetDisk().Wake();
  world_.RunFor(1s);
  storage_.SetFull(true);
  EXPECT_FALSE(world_.RunToCompletion(GetDisk().GetHomeRegion().Discard({kMiB, 4 * kKiB}, {})));
  storage_.SetFull(false);
  world_.RunToCompletion(disks_->WaitForRecoveredDisk());
  world_.RunToCompletion(disks_->RestartDisks());
  EXPECT_EQ(Read().value(), std::string(512, 'a'));
}

TEST_F(DiskTest, StuckSpinUpFailsTheDiskAndReleasesItsTicket) {
  StopDisks();
  disks_->ApplyDirective({.max_concurrent_spin_ups = 1});
  disks_->InjectFault(0, {.is_spin_up_stuck = true});
  ExpectFailure("spin-up is overdue");
  EXPECT_TRUE(world_.RunToCompletion(StartRead({0, 512}, 1)));
}

TEST_F(DiskTest, PersistentlySlowDiskFails) {
  ReadGeneration();
  disks_->InjectFault(0, {.access_delay = 1s});
  for (int count = 0; count < 15; ++count) ASSERT_TRUE(Read());
  EXPECT_EQ(GetDisk().BuildReport().slow_client_read_count, 15);
  ExpectFailure("consecutive accesses");
}

TEST_F(DiskTest, ReportSamplesLateServiceTimesButNoQueueing) {
  const auto read_for = [&](Duration duration) {
    for (const TimePoint end = world_.clock().GetTime() + duration;
         world_.clock().GetTime() < end;) {
      std::vector<Future<Result<Payload>>> reads;
      while (reads.size() < 8) reads.push_back(StartRead({reads.size() * 64 * kMiB, kSectorSize}));
      for (const auto& read : reads) ASSERT_TRUE(world_.RunToCompletion(read));
    }
  };
  ASSERT_TRUE(Read());
  read_for(10s);
  EXPECT_EQ(GetDisk().BuildReport().access_lateness.sample_count, LatenessHistory::kMaxSampleCount);
  EXPECT_EQ(GetDisk().BuildReport().access_lateness.CountLateSamples(), 0);
  disks_->InjectFault(0, {.access_delay = 30ms});
  read_for(2s);
  EXPECT_FALSE(GetDisk().BuildReport().access_lateness.IsPersistentlyLate());
  read_for(5s);
  EXPECT_TRUE(GetDisk().BuildReport().access_lateness.IsPersistentlyLate());
}

TEST_F(DiskTest, SlowDiskReturnsOnlyOnceItIsFastAgain) {
  ReadGeneration();
  disks_->InjectFault(0, {.access_delay = 1s});
  for (int count = 0; count < 15; ++count) ASSERT_TRUE(Read());
  ExpectFailure("consecutive accesses");
  EXPECT_FALSE(WaitForRecovery(10min));
  disks_->InjectFault(0, {});
  EXPECT_TRUE(WaitForRecovery(2h));
}

TEST_F(DiskTest, LongTransfersAtTheRateOfTheProfileDoNotFailTheDisk) {
  config_.disk.transfer_mib_per_second = 1;
  Restart();
  EXPECT_TRUE(world_.RunToCompletion(StartRead({0, 32 * kMiB})));
}

TEST_F(DiskTest, QueueingInTheDeviceDoesNotFailTheDisk) {
  config_.disk.failure_timeout = 2s;
  Restart();
  ASSERT_TRUE(Read());
  disks_->InjectFault(0, {.access_delay = 300ms});
  std::vector<Future<Result<Payload>>> reads;
  while (reads.size() < 32) reads.push_back(StartRead({reads.size() * kMiB, kSectorSize}));
  for (const auto& read : reads) ASSERT_TRUE(world_.RunToCompletion(read));
}

TEST_F(DiskTest, StalledCommandFailsTheDisk) {
  ASSERT_TRUE(Read());
  disks_->InjectFault(0, {.access_delay = 70s});
  ExpectFailure("a command has exceeded");
}

TEST_F(DiskTest, FailureAbortsQueuedOperations) {
  ASSERT_TRUE(Read());
  const auto read = StartRead({kGiB, kMiB});
  const auto write = StartWrite({0, 512}, 'a');
  disks_->InjectFault(0, {.is_failed = true});
  EXPECT_TRUE(HasError(world_.RunToCompletion(read), ErrorCode::kIoError));
  EXPECT_TRUE(HasError(world_.RunToCompletion(write), ErrorCode::kIoError));
}

TEST_F(DiskTest, PausedProcessFailsNoDisk) {
  const auto read = StartRead();
  process_->Pause();
  world_.RunFor(1h);
  process_->Resume();
  EXPECT_TRUE(world_.RunToCompletion(read));
}

class StalledHostTest : public DiskTest {
 protected:
  StalledHostTest() : DiskTest({.max_latency = 1000h}) {}
};

TEST_F(StalledHostTest, StalledHostIoFailsTheDisk) { ExpectFailure("a command has exceeded"); }

TEST_F(DiskTest, Format3IsConvertedSoThatItsReleaseRefusesIt) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  const RegionIdentity identity{
      1, {1, 0}, "homes", GetDisk().GetLayout().GetNominalSize(RegionKind::kHomes)};
  for (const uint64_t offset : {uint64_t{0}, 2 * kMiB}) {
    OverwriteFile({offset, Superblock::kFormat3.Wrap(EncodeToString(Superblock{identity, 7}))});
  }
  Restart();
  EXPECT_EQ(Read().value(), std::string(512, 'a'));
  EXPECT_EQ(ReadGeneration(), 7);
  for (const uint64_t offset : {uint64_t{0}, 2 * kMiB}) {
    const Payload copy = storage_.GetContents(kFileName).Read({offset, 512});
    EXPECT_TRUE(HasError(Superblock::kFormat3.Unwrap(copy), ErrorCode::kUnsupportedVersion));
  }
}

TEST_F(DiskTest, VerificationRepairsOneSuperblockCopy) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  for (const uint64_t offset : {uint64_t{0}, 2 * kMiB}) {
    storage_.FlipBit(kFileName, offset);
    ASSERT_TRUE(world_.RunToCompletion(GetDisk().GetHomeRegion().VerifySuperblock()));
  }
  Restart();
  EXPECT_EQ(Read().value(), std::string(512, 'a'));
}

TEST_F(DiskTest, VerificationFailsARolledBackDiskUntilItsNextBoot) {
  ReadGeneration();
  const VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
  ASSERT_TRUE(world_.RunToCompletion(GetDisk().GetHomeRegion().AdvanceGeneration(0)));
  storage_.RestoreSnapshot(snapshot);
  EXPECT_FALSE(world_.RunToCompletion(GetDisk().GetHomeRegion().VerifySuperblock()));
  ExpectFailure("generation=0, expected 1");
  EXPECT_TRUE(WaitForRecovery(1min));
}

TEST_F(DiskTest, ProbeLeavesAForeignFileUnmodified) {
  Restart(/*cluster_id=*/2);
  ASSERT_TRUE(Write({0, 4096}, 'f'));
  const VirtualStorage::Snapshot foreign_files = storage_.TakeSnapshot();
  storage_.EraseAllFiles();
  Restart();
  ASSERT_TRUE(Read());
  storage_.SetFull(true);
  ASSERT_FALSE(Write({0, 4096}, 'a'));
  storage_.SetFull(false);
  storage_.RestoreSnapshot(foreign_files);
  EXPECT_FALSE(WaitForRecovery(10min));
  Restart(/*cluster_id=*/2);
  EXPECT_EQ(Read().value(), std::string(512, 'f'));
}

}  // namespace
}  // namespace spindown

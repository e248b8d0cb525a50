#include "device/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "device/superblock.h"
#include "runtime/virtual/virtual_process.h"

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
    disks_ = MakeDiskArray(process_->runtime(), config_);
    disks_->SetOwner(cluster_id, node);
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

  VirtualWorld world_;
  VirtualStorage storage_;
  Config config_;
  std::optional<VirtualProcess> process_;
  std::unique_ptr<DiskArray> disks_;
};

TEST_F(DiskTest, BootLeavesDisksInStandbyAndUnmounted) {
  world_.RunFor(100s);
  EXPECT_EQ(GetDisk().GetState(), DiskState::kStandby);
  EXPECT_TRUE(storage_.ListFiles().empty());
  EXPECT_DOUBLE_EQ(disks_->ReadMeters()[0].joules, 200);
}

TEST_F(DiskTest, MeterCoversAWholePowerCycle) {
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
  EXPECT_NEAR(disks_->ReadMeters()[0].joules,
              (10 * 13) + (busy_seconds * 8.7) + (63 * 4.6) + ((27 - busy_seconds) * 2), 1e-6);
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
  for (uint32_t index = 0; index < 3; ++index) GetDisk(index).Wake();
  world_.RunFor(10001ms);
  for (uint32_t index = 0; index < 3; ++index) EXPECT_TRUE(IsSpinning(GetDisk(index).GetState()));
}

TEST_F(DiskTest, SpinUpLimitAdmitsAClientReadFirst) {
  disks_->ApplyDirective({.disks = {{}, {}, {}}, .max_concurrent_spin_ups = 1});
  world_.RunFor(1s);
  StartRead({0, kSectorSize}, 2);
  world_.RunFor(10s);
  EXPECT_EQ(GetDisk(0).GetState(), DiskState::kIdle);
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
  EXPECT_EQ(GetDisk(2).GetState(), DiskState::kSpinningUp);
}

TEST_F(DiskTest, PassthroughAddsNoDelay) {
  config_.disk.profile = "passthrough";
  Restart();
  const TimePoint start = world_.clock().GetTime();
  ASSERT_TRUE(Write({100 * kGiB, kMiB}, 'a'));
  EXPECT_LT(world_.clock().GetTime() - start, 1ms);
}

TEST_F(DiskTest, HolesAndDiscardedSectorsReadAsZeros) {
  ASSERT_TRUE(Write({512, 1536}, 'a'));
  ASSERT_TRUE(world_.RunToCompletion(
      GetDisk().GetHomeRegion().Discard({1024, 512}, {.priority = IoPriority::kBackground})));
  Restart();
  const std::string zeros(512, '\0');
  const std::string data(512, 'a');
  EXPECT_EQ(Read({0, 2560}).value(), zeros + data + zeros + data + zeros);
}

TEST_F(DiskTest, LargeWriteOfZerosTakesDiskTimeButNoHostSpace) {
  ASSERT_TRUE(Write({0, 512}, 'a'));
  ASSERT_TRUE(Write({0, 4 * kMiB}, '\0'));
  EXPECT_GT(GetDisk().BuildReport().busy_time, 25ms);
  EXPECT_LT(GetLastStoredRange().end(), Superblock::kAreaSize);
  EXPECT_EQ(Read().value(), std::string(512, '\0'));
}

TEST_F(DiskTest, ChecksumAreaTakesNoMechanicalTime) {
  const ByteRange range{GetChecksumArea(GetDisk().GetHomeRegion().GetSize()).offset, 4096};
  ASSERT_TRUE(Write(range, 'a'));
  EXPECT_EQ(Read(range).value(), std::string(4096, 'a'));
  EXPECT_EQ(GetDisk().BuildReport().busy_time, 0s);
}

TEST_F(DiskTest, GenerationNeedsNoSpinUpAndSurvivesATornUpdate) {
  uint64_t generation = 0;
  for (int count = 0; count < 200; ++count) {
    VersionedDevice& region = GetDisk().GetHomeRegion();
    ASSERT_GE(world_.RunToCompletion(region.ReadGeneration()).value(), generation);
    const uint64_t lower_bound = generation + (count % 3);
    generation = world_.RunToCompletion(region.AdvanceGeneration(lower_bound)).value();
    ASSERT_GT(generation, lower_bound);
    ASSERT_EQ(GetDisk().GetState(), DiskState::kStandby);
    region.AdvanceGeneration(0);
    storage_.CutPower();
    Restart();
  }
}

TEST_F(DiskTest, PowerCutTearsOnlyTheWriteInProgress) {
  ASSERT_TRUE(Write({0, 8192}, 'a'));
  const auto write = StartWrite({512, 4096}, 'b');
  world_.RunToCompletion(disks_->CutPower());
  world_.RunFor(1s);
  EXPECT_FALSE(write.is_ready());
  Restart();
  EXPECT_THAT(Read({512, 4096}).value(), testing::EndsWith("?"));
  EXPECT_EQ(Read({0, 512}).value(), std::string(512, 'a'));
  EXPECT_EQ(Read({4608, 512}).value(), std::string(512, 'a'));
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
  ExpectFailure("format version 3, but this release supports version 2");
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

TEST_F(DiskTest, StuckSpinUpFailsTheDiskAndReleasesItsTicket) {
  disks_->ApplyDirective({.max_concurrent_spin_ups = 1});
  GetDisk().InjectFault({.is_spin_up_stuck = true});
  ExpectFailure("spin-up is overdue");
  EXPECT_TRUE(world_.RunToCompletion(StartRead({0, 512}, 1)));
}

TEST_F(DiskTest, PersistentlySlowDiskFails) {
  GetDisk().InjectFault({.access_delay = 1s});
  for (int count = 0; count < 15; ++count) ASSERT_TRUE(Read());
  EXPECT_EQ(GetDisk().BuildReport().slow_client_read_count, 14);
  ExpectFailure("consecutive accesses");
}

TEST_F(DiskTest, FailureAbortsQueuedOperations) {
  ASSERT_TRUE(Read());
  const auto read = StartRead({kGiB, kMiB});
  const auto write = StartWrite({0, 512}, 'a');
  GetDisk().InjectFault({.is_failed = true});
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

TEST_F(StalledHostTest, StalledHostIoFailsTheDisk) { ExpectFailure("host I/O has exceeded"); }

}  // namespace
}  // namespace spindown

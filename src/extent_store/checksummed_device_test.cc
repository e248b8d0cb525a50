#include "extent_store/checksummed_device.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "base/self_checksummed_fixture.h"
#include "extent_store/checksummed_device_fixture.h"

namespace spindown {
namespace {

using testing::ElementsAre;

constexpr uint64_t kOffset = kGiB;

class ChecksummedDeviceTest : public ChecksummedDeviceFixture {
 protected:
  ChecksummedDeviceTest() : ChecksummedDeviceFixture(64 * kGiB) { Restart().value(); }

  // Writes enough units for the next checkpoint to store their page.
  void FillPage(uint64_t tag) { Write(kOffset, Payload::FromTag(tag, 0, kGiB)).value(); }
  Result<Payload> Read(ByteRange range) {
    return world_.RunToCompletion(device_->Read({range}, {}));
  }
  void DamageTableSlots() {
    for (const uint64_t offset : table().units().layout().slot_offsets) {
      disk_.contents.Write(offset, MakeSectors('?'));
    }
  }
};

TEST_F(ChecksummedDeviceTest, VerifiedReadTakesOneAccessOnceThePagesAreLoaded) {
  FillPage(1);
  ASSERT_TRUE(Checkpoint());
  disk_.reads.clear();
  ASSERT_TRUE(Restart());
  EXPECT_EQ(disk_.reads.size(), 4);  // Two for the checkpoint and the journal each, but no page.
  while (world_.RunToCompletion(table().units().PrefetchPage({})).value()) {
  }
  disk_.reads.clear();
  ASSERT_TRUE(Read({kOffset + kMiB + 4096, 4096}));
  EXPECT_THAT(disk_.reads, ElementsAre(ByteRange{kOffset + kMiB, kUnitSize}));
}

TEST_F(ChecksummedDeviceTest, DeviceWithoutSeeksTransfersOnlyTheRequestedPhysicalSectors) {
  disk_.info.access = {};
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(Write(kOffset, MakeSectors('a', 128)));
  disk_.reads = disk_.writes = {};
  ASSERT_TRUE(Write(kOffset, MakeSectors('b', 8)));
  EXPECT_EQ(ReadSectors(kOffset), "b");
  EXPECT_THAT(disk_.writes, ElementsAre(ByteRange{kOffset, 4096}));
  EXPECT_THAT(disk_.reads, ElementsAre(ByteRange{kOffset, 4096}));
}

TEST_F(ChecksummedDeviceTest, EvictedPagesAreLoadedAgain) {
  disk_.info.access = {};
  ASSERT_TRUE(Restart());
  for (uint64_t index = 1; index <= 18; ++index) {
    ASSERT_TRUE(Write(index * kGiB, Payload::FromTag(index, 0, kGiB)));
  }
  ASSERT_TRUE(Checkpoint());
  disk_.reads.clear();
  for (uint64_t offset = kGiB; offset < 19 * kGiB; offset += 32 * kMiB) {
    ASSERT_EQ(Read({offset, 4096}).value().segments().front().tag, offset / kGiB);
  }
  EXPECT_GT(disk_.reads.size(), 18 * 32);
}

TEST_F(ChecksummedDeviceTest, LostZeroedMisdirectedAndFlippedWritesAreDetected) {
  ASSERT_TRUE(Write(kOffset, MakeSectors('a', 5 * 128)));
  ASSERT_TRUE(Write(kOffset, MakeSectors('b')));
  disk_.contents.Write(kOffset, MakeSectors('a'));
  disk_.contents.Write(kOffset + kUnitSize, Payload::FromZeros(kUnitSize));
  disk_.contents.Write(kOffset + (2 * kUnitSize), MakeSectors('b'));
  disk_.contents.Write(kOffset + (3 * kUnitSize) + 100, Payload::FromBytes("c"));
  for (uint64_t index = 0; index < 5; ++index) {
    EXPECT_EQ(ReadSectors(kOffset + (index * kUnitSize)), index < 4 ? "!" : "a");
  }
  EXPECT_THAT(world_.RunToCompletion(device_->FindDamage({kOffset + 512, kMiB}, {})).value(),
              ElementsAre(ByteRange{kOffset, 4 * kUnitSize}));
}

TEST_F(ChecksummedDeviceTest, LostWriteOfASectorThatEndsWithItsOwnCrc32cIsDetected) {
  const auto make_sector = [](char fill) {
    std::string sector(kSectorSize - sizeof(uint32_t), fill);
    const auto checksum = std::bit_cast<std::array<char, 4>>(ComputeCrc32c(sector));
    return sector.append(checksum.data(), checksum.size());
  };
  ASSERT_EQ(ComputeCrc32c(make_sector('a')), ComputeCrc32c(make_sector('b')));
  ASSERT_TRUE(Write(kOffset, Payload::FromBytes(make_sector('b'))));
  disk_.contents.Write(kOffset, Payload::FromBytes(make_sector('a')));
  EXPECT_EQ(ReadSectors(kOffset), "!");
}

TEST_F(ChecksummedDeviceTest, WriteToADamagedUnitValidatesOnlyItsOwnSectors) {
  ASSERT_TRUE(Write(kOffset, MakeSectors('a', 3)));
  disk_.contents.Write(kOffset, MakeSectors('?'));
  ASSERT_TRUE(Write(kOffset + 512, MakeSectors('b')));
  EXPECT_THAT(device_->TakeUnrepairedUnits({kOffset, kGiB}),
              ElementsAre(ByteRange{kOffset, kUnitSize}));
  ASSERT_TRUE(Checkpoint() && Restart());
  EXPECT_EQ(ReadSectors(kOffset, 3), "!b!");
  ASSERT_TRUE(Write(kOffset, MakeSectors('c')) && Write(kOffset + 1024, MakeSectors('c', 126)));
  EXPECT_EQ(ReadSectors(kOffset, 3), "cbc");
  EXPECT_EQ(table().units().partly_valid_unit_count(), 0);
}

TEST_F(ChecksummedDeviceTest, TornUnitThatIsRewrittenInPartsNeedsNoRepair) {
  ASSERT_TRUE(Write(kOffset, MakeSectors('a', 128)) && Commit());
  ASSERT_TRUE(Write(kOffset, MakeSectors('b', 128)) && Restart());
  ASSERT_TRUE(Write(kOffset, MakeSectors('b')) && Write(kOffset + 512, MakeSectors('b', 127)));
  EXPECT_TRUE(device_->TakeUnrepairedUnits({kOffset, kGiB}).empty());
}

TEST_F(ChecksummedDeviceTest, UnwrittenSpaceShowsNoEarlierData) {
  disk_.contents.Write(kOffset, MakeSectors('x', 3 * 128));
  ASSERT_TRUE(Write(kOffset + 512, MakeSectors('a')));
  ASSERT_TRUE(Write(kOffset + kUnitSize + 512, MakeSectors('a'), {.is_preallocated = true}));
  const std::string unit = "0a" + std::string(126, '0');
  EXPECT_EQ(ReadSectors(kOffset, 257), unit + unit + "0");
}

TEST_F(ChecksummedDeviceTest, PreallocatedUnitsCostTheSameAccessesAsWrittenOnes) {
  ASSERT_TRUE(Commit());
  const auto list_lengths = [&] {
    disk_.reads = disk_.writes = {};
    world_.RunToCompletion(device_->Read({{kOffset, 512}}, {.is_preallocated = true})).value();
    Write(kOffset, MakeSectors('a', 9), {.is_preallocated = true}).value();
    std::vector<uint64_t> lengths;
    for (const auto& ranges : {disk_.reads, disk_.writes}) {
      std::ranges::transform(ranges, std::back_inserter(lengths), &ByteRange::length);
    }
    return lengths;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(list_lengths(), ElementsAre(kUnitSize, kUnitSize, 8192, 8192));
  }
}

TEST_F(ChecksummedDeviceTest, RollbackOfDataAndPagesUnderACurrentCheckpointIsDetected) {
  FillPage(1);
  ASSERT_TRUE(Checkpoint());
  const SparseContents snapshot = disk_.contents;
  for (const uint64_t tag : {2, 3}) {  // Two checkpoints return to the slot of the snapshot.
    FillPage(tag);
    ASSERT_TRUE(Checkpoint());
  }
  const uint64_t offset = table().units().layout().slot_offsets[0];
  disk_.contents.Write(offset, snapshot.Read({offset, 4 * kGiB}));
  ASSERT_TRUE(Restart());
  EXPECT_EQ(ReadSectors(kOffset), "!");
  EXPECT_THAT(reported_ranges_, ElementsAre(ByteRange{0, 2 * kGiB}));
}

TEST_F(ChecksummedDeviceTest, DamagedStoredPageIsRewrittenFromMemory) {
  FillPage(1);
  ASSERT_TRUE(Checkpoint());
  DamageTableSlots();
  ASSERT_TRUE(world_.RunToCompletion(table().units().VerifyPages({kOffset, kMiB}, {})));
  ASSERT_TRUE(Checkpoint() && Restart());
  EXPECT_TRUE(Read({kOffset, 512}));
}

TEST_F(ChecksummedDeviceTest, EitherCheckpointCopySuffices) {
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(Write(kOffset + (index * 512), MakeSectors('a')) && Commit());
    disk_.contents.Write(table().geometry().GetCheckpointRange(index).offset, MakeSectors('?'));
    ASSERT_TRUE(Restart());
  }
  EXPECT_EQ(ReadSectors(kOffset, 3), "aa0");
}

TEST_F(ChecksummedDeviceTest, PartlyValidUnitsAreBoundedAndLeaveIntactUnitsWritable) {
  FillPage(1);
  ASSERT_TRUE(Checkpoint());
  DamageTableSlots();
  ASSERT_TRUE(Restart());
  uint64_t offset = kOffset;
  while (Write(offset, MakeSectors('a'))) offset += kUnitSize;
  EXPECT_TRUE(HasError(Write(offset, MakeSectors('a')), ErrorCode::kCorrupt));
  ASSERT_TRUE(Write(offset, MakeSectors('b', 128)) && Write(offset, MakeSectors('a')));
  ASSERT_TRUE(Checkpoint() && Restart());
  EXPECT_EQ(ReadSectors(kOffset, 2) + ReadSectors(offset, 2), "a!ab");
}

// Several writers each own a part of the region, like homes. Their parts share units.
class PowerCutTest : public ChecksummedDeviceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kWriterCount = 3;
  static constexpr uint64_t kWriterSectorCount = 328;
  static constexpr uint64_t kSectorCount = kWriterCount * kWriterSectorCount;

  PowerCutTest() : ChecksummedDeviceFixture(4 * kMiB) { extent_size_ = GetParam(); }

  Task<Result<>> WriteRandomRange(uint64_t first_sector) {
    Random& random = world_.random();
    const uint64_t count = 1 + random.DrawBelow(random.DrawBernoulli(0.8) ? 12 : 300);
    const uint64_t sector = first_sector + random.DrawBelow(kWriterSectorCount + 1 - count);
    const char fill = "0abcdefg"[random.DrawBelow(8)];
    expected_.replace(sector, count, count, fill);
    std::fill_n(&is_uncommitted_[sector], count, true);
    const ByteRange range{kMiB + (sector * kSectorSize), count * kSectorSize};
    return fill == '0' ? device_->Zero(range, {})
                       : device_->Write({{range.offset, MakeSectors(fill, count)}},
                                        {.is_preallocated = first_sector == 0});
  }

  Task<> WriteUntilPowerCut(uint64_t first_sector) {
    while (co_await WriteRandomRange(first_sector)) {
      if (world_.random().DrawBernoulli(0.5)) continue;
      if (!co_await table().Commit({})) break;
      std::fill_n(&is_uncommitted_[first_sector], kWriterSectorCount, false);
    }
  }

  Task<> ReadUntilPowerCut() {
    while (disk_.has_power()) {
      co_await world_.clock().SleepFor(100us);
      const uint64_t sector = world_.random().DrawBelow(kSectorCount);
      const char fill = expected_[sector];
      if (is_uncommitted_[sector] || fill == '!') continue;
      const auto data = co_await device_->Read({{kMiB + (sector * kSectorSize), kSectorSize}}, {});
      EXPECT_FALSE(HasError(data, ErrorCode::kCorrupt));
      if (!data || is_uncommitted_[sector] || expected_[sector] != fill) continue;
      EXPECT_EQ(data->ToString().front(), fill == '0' ? '\0' : fill);
    }
  }

  std::string expected_ = std::string(kSectorCount, '0');
  std::array<bool, kSectorCount> is_uncommitted_{};
};

INSTANTIATE_TEST_SUITE_P(UnitSize, PowerCutTest, testing::Values(4 * kKiB, 16 * kKiB, 64 * kKiB));

TEST_P(PowerCutTest, TornPhysicalSectorsAffectOnlyUncommittedSectors) {
  ASSERT_TRUE(Restart());
  for (uint64_t round = 0; round < 150; ++round) {
    disk_.remaining_write_count = round;
    TaskScope tasks;
    for (uint64_t writer = 0; writer < kWriterCount; ++writer) {
      tasks.Spawn(WriteUntilPowerCut(writer * kWriterSectorCount));
    }
    tasks.Spawn(ReadUntilPowerCut());
    world_.RunToCompletion(tasks.Join());
    std::ignore = Restart(/*write_count=*/0);
    ASSERT_TRUE(Restart());

    const std::string actual = ReadSectors(kMiB, kSectorCount);
    for (uint64_t sector = 0; sector < kSectorCount; ++sector) {
      if (std::exchange(is_uncommitted_[sector], false)) expected_[sector] = actual[sector];
    }
    ASSERT_EQ(actual, expected_) << "round=" << round;
    ASSERT_FALSE(actual.contains('?'));
  }
  EXPECT_TRUE(world_.probes().hit_counts().contains("extent_store.saved_sectors_restored"));
}

TEST_F(ChecksummedDeviceTest, SectorWithItsOwnCrc64DiffersFromZerosAndFromItsOtherVersions) {
  const std::array versions{MakeSectors('\0'), MakeSelfChecksummedSector('a'),
                            MakeSelfChecksummedSector('b')};
  for (const Payload& written : versions) {
    ASSERT_EQ(ComputeCrcChecksum(written), 0);
    Payload unit = written;
    unit.Append(MakeSectors('c'));  // A unit of zeros would count as unwritten.
    unit.PadWithZeros(kUnitSize);
    ASSERT_TRUE(Write(kOffset, unit));
    for (const Payload& stored : versions) {
      disk_.contents.Write(kOffset, stored);
      EXPECT_EQ(ReadSectors(kOffset) == "!", &stored != &written);
    }
  }
}

TEST_F(ChecksummedDeviceTest, TornSavedSectorWithItsOwnCrc64IsNotRestored) {
  ASSERT_TRUE(Write(kOffset, MakeSelfChecksummedSector('a')) && Commit());
  const Payload old_sector = disk_.contents.Read({kOffset, kMaxPhysicalSectorSize});
  disk_.writes.clear();
  ASSERT_TRUE(Write(kOffset + kSectorSize, MakeSelfChecksummedSector('b')));
  // The power failed during the journal record, before its saved sector was written.
  disk_.contents.Write(disk_.writes.front().end() - kMaxPhysicalSectorSize,
                       Payload::FromZeros(kMaxPhysicalSectorSize));
  disk_.contents.Write(kOffset, old_sector);
  ASSERT_TRUE(Restart());
  EXPECT_EQ(ReadSectors(kOffset, 2), "a0");
}

TEST_F(ChecksummedDeviceTest, ChecksumOfFormat3IsAcceptedUntilAWriteOrAScrubConvertsIt) {
  Payload data = MakeSelfChecksummedSector('a');
  data.Append(MakeSectors('b', 2));
  for (const uint64_t offset : {kOffset, 2 * kOffset}) {
    disk_.contents.Write(offset, data);
    table().units().SetState(offset / kUnitSize,
                             {.checksum = ComputeCrcChecksum(data), .is_written = true});
    EXPECT_EQ(ReadSectors(offset, 3), "abb");
  }
  ASSERT_TRUE(Write(kOffset + kSectorSize, MakeSectors('c')));
  EXPECT_TRUE(world_.RunToCompletion(device_->FindDamage({2 * kOffset, kMiB}, {}))->empty());
  ASSERT_TRUE(Commit() && Restart());
  EXPECT_EQ(ReadSectors(kOffset, 3) + ReadSectors(2 * kOffset, 3), "acbabb");
  for (const uint64_t offset : {kOffset, 2 * kOffset}) {
    disk_.contents.Write(offset, Payload::FromZeros(kSectorSize));
    EXPECT_EQ(ReadSectors(offset), "!");
  }
}

TEST_F(ChecksummedDeviceTest, TableWithTheLayoutOfAnotherCapacityIsMoved) {
  const HomeLayout expected_layout = table().units().layout();
  HomeLayout old_layout = HomeGeometry(32 * kGiB, std::nullopt).PlanLayout(kUnitSize).value();
  old_layout.page_unit_count /= 4;
  ASSERT_TRUE(world_.RunToCompletion(table().units().ChangeLayout(old_layout, {})));
  FillPage(1);
  ASSERT_TRUE(Checkpoint() && Write(4 * kOffset, MakeSectors('a')) && Commit());
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(Restart());
    EXPECT_EQ(table().units().layout(), expected_layout);
    EXPECT_EQ(ReadSectors(4 * kOffset, 2), "a0");
    for (uint64_t offset = kOffset; offset < kOffset + kGiB; offset += kMiB) {
      ASSERT_EQ(Read({offset, kSectorSize}).value().segments().front().tag, 1);
    }
  }
}

TEST_F(ChecksummedDeviceTest, ReadOfScatteredSectorsDoesNotKeepAllTheirUnitsInMemory) {
  ByteRanges ranges;
  std::string expected;
  for (uint64_t index = 0; index < 200; ++index) {
    const char fill = static_cast<char>('a' + (index % 26));
    ranges.push_back({kOffset + (index * kUnitSize), kSectorSize});
    ASSERT_TRUE(Write(ranges.back().offset, MakeSectors(fill)));
    expected.append(kSectorSize, fill);
  }
  disk_.reads.clear();
  EXPECT_TRUE(world_.RunToCompletion(device_->Read(ranges, {})).value().ToString() == expected);
  EXPECT_LT(std::ranges::max(disk_.reads, {}, &ByteRange::length).length, 5 * kMiB);
}

}  // namespace
}  // namespace spindown

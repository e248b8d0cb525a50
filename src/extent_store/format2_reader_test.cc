#include "extent_store/format2_reader.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/self_checksummed_fixture.h"
#include "extent_store/checksummed_device_fixture.h"

namespace spindown {
namespace {

constexpr uint64_t kRegionSize = (6 * kGiB) + kMiB;
// The units with data. The last one ends the region.
constexpr std::array kOffsets{4 * kMiB, 3 * kGiB, kRegionSize - (64 * kKiB)};

// tests/upgrade/ covers disks that the release itself wrote.
class Format2Test : public ChecksummedDeviceFixture {
 protected:
  using Page = std::array<uint32_t, Format2Layout::kPageEntryCount>;

  Format2Test() : ChecksummedDeviceFixture(kRegionSize) {
    disk_.is_format2 = true;
    Format2HomeTable stored{1, {.homes = {{.volume = 1, .id = 2, .watermark = {3}}}}};
    for (uint32_t slot = 0; const uint64_t offset : kOffsets) {
      disk_.contents.Write(offset, MakeSectors('a', 128));
      const uint64_t leaf_index = offset / Format2Layout::kLeafSpan;
      const uint64_t directory_index = offset / Format2Layout::kDirectorySpan;
      Page leaf{};
      std::fill_n(&leaf[offset / kSectorSize % leaf.size()], 128,
                  DataChecksum().AddBytes(MakeSectors('a').ToString()).value());
      Page directory{};
      directory[leaf_index % directory.size()] =
          StorePage(leaf, layout_.GetLeafOffset(leaf_index, slot)) | slot;
      slot ^= 1U;
      stored.contents.checksum_roots.resize(directory_index);
      stored.contents.checksum_roots.push_back(
          StorePage(directory, layout_.GetDirectoryOffset(directory_index, slot)) | slot);
    }
    disk_.contents.Write(layout_.GetTableRange(1).offset,
                         EnvelopeFormat{"SPINHOME", 2}.Wrap(EncodeToString(stored)));
  }

  uint32_t StorePage(const Page& page, uint64_t offset) {
    const std::string_view bytes(reinterpret_cast<const char*>(page.data()), sizeof(page));
    disk_.contents.Write(offset, Payload::FromBytes(bytes));
    return DataChecksum().AddBytes(bytes).value() & ~1U;
  }

  Result<> ConvertPages() {
    while (world_.RunToCompletion(table().units().PrefetchPage({})).value()) {
      if (Result<> stored = Checkpoint(); !stored) return stored;
    }
    return {};
  }

  Format2Layout layout_{kRegionSize};
};

TEST_F(Format2Test, DiskServesBeforeAnyWrite) {
  ASSERT_TRUE(Restart());
  EXPECT_EQ(table().homes().at({.volume = 1, .id = 2}).watermark, Version{3});
  for (const uint64_t offset : kOffsets) EXPECT_EQ(ReadSectors(offset - 512, 2), "0a");
  EXPECT_TRUE(disk_.writes.empty());
}

TEST_F(Format2Test, ConversionReadsNoDataAndThenNeedsNoOldChecksum) {
  ASSERT_TRUE(Restart());
  disk_.reads.clear();
  ASSERT_TRUE(ConvertPages());
  for (const ByteRange range : disk_.reads) EXPECT_GE(range.offset, kRegionSize);
  ASSERT_TRUE(Restart() && ConvertPages());
  disk_.reads.clear();
  for (const uint64_t offset : kOffsets) EXPECT_EQ(ReadSectors(offset), "a");
  EXPECT_EQ(disk_.reads.size(), kOffsets.size());
}

TEST_F(Format2Test, SectorsTornBeforeTheUpgradeLeaveTheRestOfTheirUnit) {
  disk_.contents.Write(kOffsets[1] + 512, MakeSectors('?', 2));
  ASSERT_TRUE(Restart());
  EXPECT_EQ(ReadSectors(kOffsets[1], 4), "a!!a");
  ASSERT_TRUE(ConvertPages() && Restart());
  ASSERT_TRUE(Write(kOffsets[1] + 512, MakeSectors('b')) && Commit() && Restart());
  EXPECT_EQ(ReadSectors(kOffsets[1], 4), "ab!a");
}

TEST_F(Format2Test, OldChecksumsDoNotHideALostWrite) {
  ASSERT_TRUE(Restart() && Write(kOffsets[0], MakeSectors('b')));
  disk_.contents.Write(kOffsets[0], MakeSectors('a'));
  EXPECT_EQ(ReadSectors(kOffsets[0]), "!");
}

TEST_F(Format2Test, DamagedLeafOrDirectoryDamagesItsUnits) {
  disk_.contents.Write(layout_.GetLeafOffset(8, 0), Payload::FromZeros(4096));
  disk_.contents.Write(layout_.GetDirectoryOffset(6, 0), Payload::FromZeros(4096));
  ASSERT_TRUE(Restart() && ConvertPages());
  EXPECT_EQ(ReadSectors(kOffsets[0]) + ReadSectors(kOffsets[1]) + ReadSectors(kOffsets[2]), "!!a");
}

TEST_F(Format2Test, OneBadTransferAtEachReadOfEitherFormatLosesNothing) {
  const SparseContents old_contents = disk_.contents;
  for (uint64_t read_count = 0; read_count <= disk_.reads.size(); ++read_count) {
    disk_.contents = old_contents;
    disk_.reads.clear();
    disk_.remaining_read_count = read_count;
    ASSERT_TRUE(Restart() && ConvertPages() && Write(kOffsets[0], MakeSectors('b')) && Commit() &&
                Restart());
    ASSERT_EQ(ReadSectors(kOffsets[0], 2) + ReadSectors(kOffsets[1]) + ReadSectors(kOffsets[2]),
              "baaa")
        << "read_count=" << read_count;
  }
}

TEST_F(Format2Test, PowerCutAtEachWriteOfTheUpgradeLosesNothing) {
  for (const uint64_t offset : kOffsets) disk_.contents.Write(offset, MakeSectors('?'));
  const SparseContents old_contents = disk_.contents;
  const auto upgrade = [&] {
    return Write(kOffsets[0], MakeSectors('b')) && Write(kOffsets[2], MakeSectors('b')) &&
           ConvertPages() && Write(kOffsets[1], MakeSectors('b')) && Commit();
  };
  for (uint64_t attempt = 0; disk_.has_power(); ++attempt) {
    disk_.contents = old_contents;
    ASSERT_TRUE(Restart(/*write_count=*/attempt / 8));
    if (upgrade()) {
      EXPECT_GT(attempt / 8, 15);
      break;
    }
    ASSERT_TRUE(Restart());
    ASSERT_EQ(table().homes().size(), 1);
    for (const uint64_t offset : kOffsets) {
      ASSERT_EQ(ReadSectors(offset + 512, 9), "aaaaaaaaa") << "attempt=" << attempt;
    }
    ASSERT_TRUE(upgrade() && Restart());
    for (const uint64_t offset : kOffsets) ASSERT_EQ(ReadSectors(offset, 9), "baaaaaaaa");
  }
}

TEST_F(Format2Test, SectorsWithTheChecksumZeroSurviveWithoutALeafADirectoryOrARoot) {
  const std::array offsets{8 * kMiB, kGiB, 5 * kGiB};
  for (const uint64_t offset : offsets) {
    disk_.contents.Write(offset, MakeSelfChecksummedSector('r'));
  }
  const SparseContents old_contents = disk_.contents;
  for (const bool has_roots : {true, false}) {
    disk_.contents = old_contents;
    if (!has_roots) {
      const Format2HomeTable stored{2, {.homes = {{.volume = 1, .id = 2}}}};
      disk_.contents.Write(layout_.GetTableRange(0).offset,
                           EnvelopeFormat{"SPINHOME", 2}.Wrap(EncodeToString(stored)));
    }
    ASSERT_TRUE(Restart());
    for (const uint64_t offset : offsets) EXPECT_EQ(ReadSectors(offset, 2), "r0");
    ASSERT_TRUE(ConvertPages() && Restart());
    for (const uint64_t offset : offsets) EXPECT_EQ(ReadSectors(offset, 2), "r0");
    EXPECT_EQ(world_.RunToCompletion(table().units().FindWrittenRanges({kGiB, kGiB}, {})),
              (ByteRanges{{kGiB, kUnitSize}}));
  }
}

TEST_F(Format2Test, TornFirstWriteWithoutALeafDamagesNoOtherSector) {
  disk_.contents.Write(kGiB, MakeSectors('?'));
  disk_.contents.Write(2 * kGiB, MakeSectors('?'));
  disk_.contents.Write((2 * kGiB) + kSectorSize, MakeSelfChecksummedSector('r'));
  ASSERT_TRUE(Restart() && ConvertPages());
  EXPECT_EQ(ReadSectors(kGiB, 2) + ReadSectors(2 * kGiB, 3), "00!r0");
}

}  // namespace
}  // namespace spindown

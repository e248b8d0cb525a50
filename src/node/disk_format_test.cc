// The bytes of each structure in a data directory of disk formats 3 and 4, without trailing zeros.
// A new field needs new bytes beside these.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/protobuf.h"
#include "device/disk_layout.h"
#include "device/superblock.h"
#include "extent_store/home_journal.h"
#include "extent_store/table_page.h"
#include "logger/log_format.h"
#include "metadata/journal/metadata_snapshot.h"
#include "node/directory_identity.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

constexpr ByteRange kRange{.offset = 4096, .length = 512};
constexpr Version kVersion = Version::Make(2, 9);

std::string FormatBytes(const std::string& bytes) {
  return absl::BytesToHexString(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
}

std::string ParseSector(const std::string& hexadecimal) {
  std::string bytes = absl::HexStringToBytes(hexadecimal);
  bytes.resize(kSectorSize);
  return bytes;
}

// These two compare what this release encodes, so an appended field makes no difference.
template <typename Body>
void ExpectFrame(uint64_t nonce, const std::string& hexadecimal, const Body& expected) {
  const std::string bytes = ParseSector(hexadecimal);
  const auto body = DecodeFromString<Body>(ParseFrame(bytes, nonce).value_or(LogFrame()).body);
  EXPECT_EQ(FormatBytes(FrameEncoder().EncodeFrame(nonce, body.value_or(Body())).ToString()),
            FormatBytes(FrameEncoder().EncodeFrame(nonce, expected).ToString()));
}

template <typename Record>
void ExpectEnvelope(EnvelopeFormat format, const std::string& hexadecimal, const Record& expected) {
  const auto record = DecodeProtobuf<Record>(
      format.Unwrap(Payload::FromBytes(ParseSector(hexadecimal))).value_or(""));
  EXPECT_EQ(FormatBytes(format.Wrap(EncodeProtobuf(record.value_or(Record()))).ToString()),
            FormatBytes(format.Wrap(EncodeProtobuf(expected)).ToString()));
}

std::string FormatRanges(std::initializer_list<ByteRange> ranges) {
  std::string text;
  for (const ByteRange range : ranges) text += fmt::format("{}+{};", range.offset, range.length);
  return text;
}

TEST(DiskFormatTest, DirectoryIdentity) {
  VirtualWorld world;
  VirtualProcess process(world, "n01:1");
  ASSERT_TRUE(world.RunToCompletion(WriteDirectoryIdentity(
      process.storage(), {.format_version = 3, .cluster_id = 1, .node = 2})));
  EXPECT_EQ(
      "5350444e4e4f4445040000000deaf23203030102",
      FormatBytes(process.storage().GetContents("identity").Read({0, kSectorSize}).ToString()));
}

TEST(DiskFormatTest, MetadataJournalFrame) {
  MetadataSnapshot snapshot;
  snapshot.Merge("key", {.generation = 1, .revision = 2, .value = "value"});
  EXPECT_EQ("53504e444d45544111000000270bbc3002030102036b65790301020576616c7565",
            FormatBytes(EncodeSnapshotFrame(snapshot, /*source_node=*/3)));
}

TEST(DiskFormatTest, Superblock) {
  const Superblock superblock{.identity = {.cluster_id = 1,
                                           .disk = {.node = 2, .index = 3},
                                           .region_name = "log",
                                           .region_size = 4},
                              .generation = 5,
                              .has_format2_size = true};
  EXPECT_EQ("5350494e4449534b030000000d0000005d065a8f030401020203036c6f67040501",
            FormatBytes(Superblock::kFormat3.Wrap(EncodeToString(superblock)).ToString()));
  EXPECT_EQ("5350494e4449534b040000000d000000383e88bf030401020203036c6f67040501",
            FormatBytes(WrapRecord(superblock).ToString()));
}

TEST(DiskFormatTest, LogFrames) {
  ExpectFrame(
      kSegmentTableNonce, "5350444e4c4f47000e000000e44c91980403040501040607028020800401",
      SegmentTable{.format_version = 3,
                   .sequence = 4,
                   .capacity = 5,
                   .segments = {{.index = 6, .nonce = 7, .summary = kRange, .is_aligned = true}}});
  const RecordDescriptor record{.key = {.volume = 1, .stream = 2, .volume_nonce = 3},
                                .index = 4,
                                .start_index = 5,
                                .committed_end_index = 6,
                                .version = kVersion,
                                .range = kRange,
                                .data_sector = 7,
                                .data_checksums = {8, 9}};
  ExpectFrame(7,
              "07000000000000001b0000008b0242a9020a0108030102030405060189808080804002802080"
              "0407020809",
              GroupTrailer{.log_sector = 10, .records = {record}});
}

TEST(DiskFormatTest, HomeCheckpointAndJournalRecord) {
  const HomeEntry home{.volume = 2,
                       .id = 3,
                       .run = kRange,
                       .watermark = kVersion,
                       .fragments = {{8192, 512}},
                       .volume_nonce = 4,
                       .is_preallocated = true,
                       .scrub = {.verified_time = WallTime(1ns),
                                 .start_time = WallTime(2ns),
                                 .scrubbed_size = 3,
                                 .damaged_range = kRange}};
  const UnitChanges units{.index_deltas = {1, 2},
                          .values = {3, UINT32_MAX},
                          .invalid_sectors = {{.unit_index = 1, .low_bits = 2, .high_bits = 3}}};
  ExpectEnvelope(
      HomeJournal::kCheckpointFormat,
      "5350494e484f4d45030000006e00000010d2d9c4080110021a10080110021a02030422060880"
      "201080042231080210031a060880201080042207088980808080402a06088040108004300438"
      "01420e08011002180322060880201080042a0a0802100318042005280132140a020102120603"
      "ffffffff0f1a060801100218033a0106",
      HomeCheckpoint{
          .generation = 1,
          .id = 2,
          .layout =
              {.unit_size = 1, .page_unit_count = 2, .slot_offsets = {3, 4}, .journal = kRange},
          .homes = {home},
          .pages = {{.page_index = 2, .slot = 3, .size = 4, .checksum = 5, .is_format2 = true}},
          .units = units,
          .format2_roots = {6}});
  ExpectEnvelope(HomeJournal::kRecordFormat,
                 "5350494e484a4e4c030000005b00000074f6f3fc080110021a06080110021803223108021003"
                 "1a060880201080042207088980808080402a0608804010800430043801420e08011002180322"
                 "060880201080042a140a020102120603ffffffff0f1a06080110021803320280203803",
                 HomeJournalRecord{.id = 1,
                                   .previous_id = 2,
                                   .removed_homes = {{.volume = 1, .volume_nonce = 2, .id = 3}},
                                   .changed_homes = {home},
                                   .units = units,
                                   .saved_sector_offsets = {4096},
                                   .saved_sector_checksum = 3});
}

TEST(DiskFormatTest, SparseAndDenseTablePages) {
  const std::vector<TablePage::Entry> entries = {{1, 0x11223344}, {2, UINT32_MAX}};
  EXPECT_EQ("0100443322110200ffffffff",
            FormatBytes(TablePage(entries, /*unit_count=*/4).GetBytes().ToString()));
  EXPECT_EQ("0000000044332211ffffffff",
            FormatBytes(TablePage(entries, /*unit_count=*/3).GetBytes().ToString()));
}

TEST(DiskFormatTest, DataChecksums) {
  std::string bytes;
  while (bytes.size() < 64 * kKiB) bytes += fmt::format("{:08}", bytes.size());
  const Payload data = Payload::FromBytes(bytes);
  EXPECT_EQ(ComputeCrcChecksum(data), 0x887078bd);
  EXPECT_TRUE(MatchesLogChecksums(data, {0xda90d914, 0x989ea2ad}));
  const LogChecksums blocks = ComputeLogChecksums(data);
  EXPECT_EQ("2226a6e;7a130d5c;2aa2cc9f",
            fmt::format("{:x};{:x};{:x}", ComputeStoredChecksum(data), blocks.at(0), blocks.at(1)));
}

// No structure stores these positions.
TEST(DiskFormatTest, LayoutOfTheDefaultDisk) {
  const DiskLayout layout(AlignDown(900'000'000'000, 4096), AlignDown(45'000'000'000, 4096));
  const RegionLayout log = layout.GetRegion(RegionKind::kLog, /*has_format2_size=*/false);
  const RegionLayout homes = layout.GetRegion(RegionKind::kHomes, /*has_format2_size=*/false);
  EXPECT_EQ("0+4096;427498151936+4096;427498160128+45002096640;",
            FormatRanges({log.superblocks[0], log.superblocks[1], log.parts[0]}));
  EXPECT_EQ(
      "4096+4096;427498156032+4096;8192+427498143744;472500256768+427499741184;",
      FormatRanges({homes.superblocks[0], homes.superblocks[1], homes.parts[0], homes.parts[1]}));
  const LogGeometry log_geometry(layout.GetNominalSize(RegionKind::kLog));
  EXPECT_EQ("45000036352+12288;940335104+134324224;",
            FormatRanges({log_geometry.GetTableRange(1, 1), log_geometry.GetSegmentRange(7)}));
  const HomeGeometry home_geometry(homes.GetSize(), std::nullopt);
  EXPECT_EQ(
      "4227072+4227072;1681915904+853314371584;",
      FormatRanges({home_geometry.GetCheckpointRange(1), home_geometry.GetDataRange(4 * kMiB)}));
}

}  // namespace
}  // namespace spindown

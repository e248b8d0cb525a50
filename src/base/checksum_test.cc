#include "base/checksum.h"

#include <gtest/gtest.h>

#include <set>

#include "base/units.h"

namespace spindown {
namespace {

Payload MakeMixedPayload() {
  Payload data = Payload::FromBytes(std::string(700, 'a'));
  data.Append(Payload::FromZeros(2000));
  data.Append(Payload::FromTag(7, 100, 5000));
  data.Append(Payload::FromBytes(std::string(492, 'b')));
  return data;
}

TEST(DataChecksumTest, ChecksumOfABlockIsTheSumOfItsParts) {
  const Payload data = MakeMixedPayload();
  for (uint64_t offset = 0; offset <= data.size(); offset += kSectorSize) {
    const uint32_t suffix = ComputeDataChecksum(data.Slice(offset, data.size() - offset), offset);
    EXPECT_EQ(AddDataChecksums(ComputeDataChecksum(data.Slice(0, offset)), suffix),
              ComputeDataChecksum(data));
  }
}

TEST(DataChecksumTest, SegmentBoundariesDoNotMatter) {
  const Payload data = MakeMixedPayload().Slice(0, 2700);
  EXPECT_EQ(ComputeDataChecksum(data), ComputeDataChecksum(Payload::FromBytes(data.ToString())));
  EXPECT_EQ(ComputeDataChecksum(Payload::FromZeros(kTiB)), 0);
}

TEST(DataChecksumTest, EveryArrangementOfEqualSectorsHasItsOwnChecksum) {
  std::set<uint32_t> checksums;
  for (unsigned pattern = 0; pattern < 1024; ++pattern) {
    std::string bytes;
    for (unsigned bit = 0; bit < 10; ++bit) {
      bytes.append(kSectorSize, ((pattern >> bit) & 1U) != 0 ? 'a' : 'b');
    }
    checksums.insert(ComputeDataChecksum(Payload::FromBytes(bytes)));
  }
  EXPECT_EQ(checksums.size(), 1024);
}

TEST(DataChecksumTest, TagsDifferByValuePositionAndLength) {
  const uint32_t checksum = ComputeDataChecksum(Payload::FromTag(1, 0, kTiB));
  EXPECT_NE(checksum, ComputeDataChecksum(Payload::FromTag(2, 0, kTiB)));
  EXPECT_NE(checksum, ComputeDataChecksum(Payload::FromTag(1, 512, kTiB)));
  EXPECT_NE(checksum, ComputeDataChecksum(Payload::FromTag(1, 0, kTiB - 512)));
}

TEST(DataChecksumTest, NoSectorOfAGibibyteHasTheWeightZero) {
  for (uint64_t index = 0; index < kGiB / kSectorSize; ++index) {
    ASSERT_NE(WeighSectorChecksum(1, index), 0);
  }
}

}  // namespace
}  // namespace spindown

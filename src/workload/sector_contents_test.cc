#include "workload/sector_contents.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(SectorContentsTest, BytesAndTagsIdentifyValueAndOffset) {
  for (const auto make_data : {MakeSectorBytes, MakeSectorTags}) {
    Payload data = make_data(5, {4096, 2048}).Slice(1024, 1024);
    data.Append(Payload::FromZeros(512));
    EXPECT_EQ(IdentifySectors(5120, data), (ValueRuns{{1024, 5}, {512, kZeroValue}}));
    EXPECT_EQ(IdentifySectors(4096, data), (ValueRuns{{1024, kCorruptValue}, {512, kZeroValue}}));
  }
}

TEST(SectorContentsTest, EveryFlippedByteIsDetected) {
  for (const WriteValue value : {kZeroValue, WriteValue{9}}) {
    for (size_t index = 0; index < kSectorSize; ++index) {
      std::string sector = MakeSectorBytes(value, {0, kSectorSize}).ToString();
      sector[index] ^= 1;
      EXPECT_EQ(IdentifySectors(0, sector), (ValueRuns{{kSectorSize, kCorruptValue}}));
    }
  }
}

TEST(SectorContentsTest, SectorMaySpanSegments) {
  const std::string sector = MakeSectorBytes(3, {0, kSectorSize}).ToString();
  Payload data = Payload::FromBytes(sector.substr(0, 100));
  data.Append(Payload::FromBytes(sector.substr(100)));
  EXPECT_EQ(IdentifySectors(0, data), (ValueRuns{{kSectorSize, 3}}));
}

}  // namespace
}  // namespace spindown

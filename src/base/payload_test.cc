#include "base/payload.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(PayloadTest, SliceSpansBytesAndZeros) {
  Payload payload = Payload::FromBytes("abc");
  payload.Append(Payload::FromZeros(2));
  payload.Append(Payload::FromBytes("de"));
  EXPECT_EQ(payload.Slice(2, 4).ToString(), std::string("c\0\0d", 4));
  EXPECT_TRUE(payload.Slice(7, 0).empty());
}

TEST(PayloadTest, AdjacentSlicesMergeIntoOneSegment) {
  for (const Payload& whole :
       {Payload::FromBytes("abcd"), Payload::FromZeros(4), Payload::FromTag(7, 100, 4)}) {
    Payload joined = whole.Slice(0, 1);
    joined.Append(whole.Slice(1, 3));
    EXPECT_EQ(joined.segments().size(), 1);
    EXPECT_EQ(joined.size(), 4);
  }
}

TEST(PayloadTest, ReorderedTagSlicesStayDistinguishable) {
  const Payload whole = Payload::FromTag(7, 100, 4);
  Payload swapped = whole.Slice(2, 2);
  swapped.Append(whole.Slice(0, 2));
  ASSERT_EQ(swapped.segments().size(), 2);
  EXPECT_EQ(swapped.segments()[0].position, 102);
  EXPECT_EQ(swapped.segments()[1].position, 100);
}

TEST(PayloadTest, SliceKeepsItsBufferAlive) {
  const Payload slice = Payload::FromBytes("abcd").Slice(1, 2);
  EXPECT_EQ(slice.ToString(), "bc");
}

}  // namespace
}  // namespace spindown

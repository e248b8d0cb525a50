#include "base/text.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace spindown {
namespace {

TEST(TextTest, SizeSuffixesArePowersOf1024) {
  EXPECT_EQ(ParseSize("512").value(), 512);
  EXPECT_EQ(ParseSize("4k").value(), 4 * kKiB);
  EXPECT_EQ(ParseSize("64M").value(), 64 * kMiB);
  EXPECT_EQ(ParseSize("10GiB").value(), 10 * kGiB);
  EXPECT_EQ(ParseSize("1.5T").value(), 1536 * kGiB);
}

TEST(TextTest, MalformedAndOverflowingSizesAreRejected) {
  for (const char* text : {"", "G", "-1", "1X", "1 G", "1e3", "0.5", "1.2.3M", "16777216T"}) {
    EXPECT_TRUE(HasError(ParseSize(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(TextTest, ExactSizeSurvivesRoundTrip) {
  for (const uint64_t size : {uint64_t{0}, kKiB - 1, 1536 * kGiB, (uint64_t{1} << 60) + 1}) {
    EXPECT_EQ(ParseSize(FormatExactSize(size)).value(), size);
  }
}

TEST(TextTest, DisplayedSizeHasAtMostOneDecimal) {
  EXPECT_EQ(FormatSize(0), "0");
  EXPECT_EQ(FormatSize(64 * kMiB), "64M");
  EXPECT_EQ(FormatSize((1536 * kGiB) + 1), "1.5T");
}

TEST(TextTest, NonFiniteNumbersAreRejected) {
  for (const char* text : {"nan", "inf", "1e999", "1s"}) EXPECT_FALSE(ParseNumber(text)) << text;
}

TEST(TextTest, NodeNameRequiresPrefixAndPositiveId) {
  EXPECT_EQ(ParseNodeName("n07").value(), 7);
  for (const char* name : {"", "n", "7", "n00", "n4294967296"}) EXPECT_FALSE(ParseNodeName(name));
}

TEST(TextTest, UnknownEnumNameListsChoices) {
  EXPECT_EQ(ParseEnum<DiskState>("spinning_up").value(), DiskState::kSpinningUp);
  EXPECT_EQ(ParseEnum<VolumeClass>("fast").error().message,
            "'fast' is not one of standard, latency, archive, spinning");
}

}  // namespace
}  // namespace spindown

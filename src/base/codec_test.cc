#include "base/codec.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "base/identifiers.h"

namespace spindown {
namespace {

struct Sample {
  int64_t number = 0;
  double fraction = 0;
  std::string text;
  std::optional<Duration> timeout;
  std::vector<DiskId> disks;
  std::array<DiskState, 2> states{};
  bool operator==(const Sample&) const = default;
};

struct OldRecord {
  uint32_t id = 0;
};

struct NewRecord {
  uint32_t id = 0;
  uint32_t added_field = 7;
};

const Sample kSample{-5, 0.1, "text", 3s, {{1, 2}, {3, 4}}, {DiskState::kOff, DiskState::kIdle}};

TEST(CodecTest, NestedAggregateSurvivesRoundTrip) {
  EXPECT_EQ(DecodeFromString<Sample>(EncodeToString(kSample)), kSample);
}

TEST(CodecTest, TruncatedOrExtendedInputIsCorrupt) {
  const std::string encoded = EncodeToString(kSample);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_TRUE(HasError(DecodeFromString<Sample>(encoded.substr(0, size)), ErrorCode::kCorrupt));
  }
  EXPECT_TRUE(HasError(DecodeFromString<Sample>(encoded + 'x'), ErrorCode::kCorrupt));
}

TEST(CodecTest, AbsentTrailingFieldKeepsItsDefault) {
  EXPECT_EQ(DecodeFromString<NewRecord>(EncodeToString(OldRecord{1})).value().added_field, 7);
}

TEST(CodecTest, UnknownTrailingFieldIsAnUnsupportedVersion) {
  EXPECT_TRUE(HasError(DecodeFromString<OldRecord>(EncodeToString(NewRecord{})),
                       ErrorCode::kUnsupportedVersion));
}

TEST(CodecTest, OversizedIntegerOrElementCountIsCorrupt) {
  const std::string huge_number = EncodeToString(uint64_t{1} << 60U);
  EXPECT_TRUE(HasError(DecodeFromString<uint32_t>(huge_number), ErrorCode::kCorrupt));
  EXPECT_TRUE(HasError(DecodeFromString<std::vector<int>>(huge_number), ErrorCode::kCorrupt));
}

TEST(CodecTest, ReservedFieldIsSkipped) {
  struct Original {
    std::vector<std::string> names;
    uint32_t id = 0;
  };
  struct Current {
    Reserved<std::vector<std::string>> names;
    uint32_t id = 0;
  };
  const Current current = DecodeFromString<Current>(EncodeToString(Original{{"a"}, 5})).value();
  EXPECT_EQ(current.id, 5);
  EXPECT_EQ(EncodeToString(current), EncodeToString(Original{.id = 5}));
}

}  // namespace
}  // namespace spindown

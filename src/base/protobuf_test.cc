#include "base/protobuf.h"

#include <absl/strings/escaping.h>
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
  std::vector<std::array<DiskId, 2>> pairs;
  std::vector<std::optional<double>> readings;
  std::vector<double> weights;
  uint32_t replica_count = 2;
  DiskId disk{7, 7};
  bool operator==(const Sample&) const = default;
};

struct OldRecord {
  uint8_t id = 0;
};

struct NewRecord {
  uint8_t id = 0;
  uint32_t added_field = 7;
  Sample added_message;
};

template <typename Record>
struct RecordList {
  std::vector<Record> records;
};

struct DataMessage {
  Payload data;
};

const Sample kSample{.number = -5,
                     .fraction = 0.1,
                     .text = "text",
                     .timeout = 3s,
                     .disks = {{1, 2}, {3, 4}},
                     .states = {DiskState::kOff, DiskState::kIdle},
                     .pairs = {{{{1, 0}, {2, 0}}}},
                     .readings = {1.5, std::nullopt},
                     .weights = {0.25, 0}};

template <typename T>
bool IsCorrupt(const char* hexadecimal) {
  return HasError(DecodeProtobuf<T>(absl::HexStringToBytes(hexadecimal)), ErrorCode::kCorrupt);
}

TEST(ProtobufTest, NestedAggregateSurvivesRoundTrip) {
  EXPECT_EQ(DecodeProtobuf<Sample>(EncodeProtobuf(kSample)), kSample);
}

TEST(ProtobufTest, ZerosDifferFromDefaultsAndFromAbsentValues) {
  const Sample zeros{
      .timeout = 0s, .disks = {{}, {}}, .readings = {0.0}, .replica_count = 0, .disk = {}};
  EXPECT_EQ(DecodeProtobuf<Sample>(EncodeProtobuf(zeros)), zeros);
}

TEST(ProtobufTest, AbsentFieldKeepsItsDefault) {
  EXPECT_EQ(DecodeProtobuf<NewRecord>(EncodeProtobuf(OldRecord{1})).value().added_field, 7);
}

TEST(ProtobufTest, FieldsOfANewerReleaseAreSkipped) {
  const RecordList<NewRecord> list{{{1, 8, kSample}, {2, 9, kSample}}};
  const auto decoded = DecodeProtobuf<RecordList<OldRecord>>(EncodeProtobuf(list)).value();
  ASSERT_EQ(decoded.records.size(), 2);
  EXPECT_EQ(decoded.records[1].id, 2);
}

TEST(ProtobufTest, ReservedFieldIsSkippedAndKeepsTheLaterNumbers) {
  struct Record {
    Reserved<uint8_t> id;
    uint32_t added_field = 7;
    Reserved<Sample> added_message;
  };
  const Record record = DecodeProtobuf<Record>(EncodeProtobuf(NewRecord{1, 8, kSample})).value();
  EXPECT_EQ(record.added_field, 8);
  EXPECT_EQ(EncodeProtobuf(record), "\x10\x08");
}

TEST(ProtobufTest, UnpackedRepeatedNumbersAreAccepted) {
  EXPECT_EQ(DecodeProtobuf<RecordList<int>>("\x08\x01\x08\x02").value().records,
            (std::vector{1, 2}));
}

TEST(ProtobufTest, MalformedInputIsCorrupt) {
  EXPECT_TRUE(IsCorrupt<OldRecord>("08")) << "truncated varint";
  EXPECT_TRUE(IsCorrupt<OldRecord>("088002")) << "256 in a uint8_t";
  EXPECT_TRUE(IsCorrupt<OldRecord>("0a00")) << "wrong wire type";
  EXPECT_TRUE(IsCorrupt<OldRecord>("0000")) << "field number 0";
  EXPECT_TRUE(IsCorrupt<Sample>("1a0561")) << "truncated string";
  EXPECT_TRUE(IsCorrupt<Sample>("3203010101")) << "three elements in an array of two";
}

TEST(ProtobufTest, PayloadMustMatchItsAttachment) {
  ProtobufEncoder encoder;
  encoder.Write(DataMessage{Payload::FromBytes("data")});
  EXPECT_EQ(DecodeProtobuf<DataMessage>(encoder.fields, encoder.attachment).value().data.ToString(),
            "data");
  EXPECT_FALSE(DecodeProtobuf<DataMessage>(encoder.fields, Payload::FromBytes("dat")));
  EXPECT_FALSE(DecodeProtobuf<DataMessage>(encoder.fields, Payload::FromBytes("datas")));
}

TEST(ProtobufTest, BoxedOptionalHasTheEncodingOfAnOptionalAndCopiesItsValue) {
  struct Boxed {
    BoxedOptional<DiskId> disk;
  };
  struct Inline {
    std::optional<DiskId> disk;
  };
  EXPECT_EQ(EncodeProtobuf(Boxed()), EncodeProtobuf(Inline()));
  EXPECT_EQ(EncodeProtobuf(Boxed{DiskId()}), EncodeProtobuf(Inline{DiskId()}));
  const Boxed decoded = DecodeProtobuf<Boxed>(EncodeProtobuf(Inline{DiskId{1, 2}})).value();
  Boxed copy = decoded;
  EXPECT_EQ(copy.disk, decoded.disk);
  copy.disk->index = 3;
  EXPECT_EQ(*decoded.disk, (DiskId{1, 2}));
}

TEST(ProtobufTest, VectorOfMessagesHasNoSpareCapacity) {
  const std::string encoded = EncodeProtobuf(Sample{.disks = std::vector<DiskId>(5)});
  EXPECT_EQ(DecodeProtobuf<Sample>(encoded)->disks.capacity(), 5);
}

}  // namespace
}  // namespace spindown

#include "simulator/measurement/read_checker.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

constexpr ByteRange kBlock{8 * kKiB, 4 * kKiB};

class ReadCheckerTest : public testing::Test {
 protected:
  WriteValue CompleteWrite(ByteRange range, uint32_t volume_index = 1) {
    const WriteValue value = checker_.BeginWrite(volume_index, range);
    checker_.RecordAcknowledgement(volume_index, range, value);
    return value;
  }
  bool CheckBlock(const ValueRuns& actual) {
    return checker_.CheckRead(1, kBlock.offset, checker_.BeginRead(1, kBlock), actual);
  }

  ReadChecker checker_{3};
};

TEST_F(ReadCheckerTest, OverwrittenValueIsStaleAfterManyOtherWrites) {
  const WriteValue old_value = CompleteWrite(kBlock);
  const WriteValue new_value = CompleteWrite(kBlock);
  for (uint64_t index = 1; index < 100'000; ++index) CompleteWrite({index * kMiB, kKiB});
  EXPECT_TRUE(CheckBlock({{kBlock.length, new_value}}));
  EXPECT_FALSE(CheckBlock({{kBlock.length, old_value}}));
  EXPECT_FALSE(CheckBlock({{kBlock.length, kZeroValue}}));
}

TEST_F(ReadCheckerTest, OneStaleSectorFailsTheRead) {
  const WriteValue old_value = CompleteWrite(kBlock);
  const WriteValue new_value = CompleteWrite({kBlock.offset + kKiB, kKiB});
  EXPECT_TRUE(CheckBlock({{1024, old_value}, {1024, new_value}, {2048, old_value}}));
  EXPECT_FALSE(CheckBlock({{1024, old_value}, {512, new_value}, {2560, old_value}}));
}

TEST_F(ReadCheckerTest, LostWriteOfSequentialRunIsDetected) {
  const WriteValue value = CompleteWrite({kBlock.offset, 2048});
  ASSERT_EQ(CompleteWrite({kBlock.offset + 2048, 2048}), value);
  EXPECT_FALSE(CheckBlock({{2048, value}, {2048, kZeroValue}}));
}

TEST_F(ReadCheckerTest, ReadMayMissWriteThatIsAcknowledgedAfterItsStart) {
  const Payload lower_bounds = checker_.BeginRead(1, kBlock);
  CompleteWrite(kBlock);
  EXPECT_TRUE(checker_.CheckRead(1, kBlock.offset, lower_bounds, {{kBlock.length, kZeroValue}}));
}

TEST_F(ReadCheckerTest, UnacknowledgedWriteMustNotDisappearOnceRead) {
  const WriteValue value = checker_.BeginWrite(1, kBlock);
  EXPECT_TRUE(CheckBlock({{kBlock.length, kZeroValue}}));
  EXPECT_TRUE(CheckBlock({{kBlock.length, value}}));
  EXPECT_FALSE(CheckBlock({{kBlock.length, kZeroValue}}));
}

TEST_F(ReadCheckerTest, LateAcknowledgementDoesNotLowerTheBound) {
  const WriteValue old_value = checker_.BeginWrite(1, kBlock);
  CompleteWrite(kBlock);
  checker_.RecordAcknowledgement(1, kBlock, old_value);
  EXPECT_FALSE(CheckBlock({{kBlock.length, old_value}}));
}

TEST_F(ReadCheckerTest, DataOfAnotherVolumeOrOffsetFailsTheRead) {
  EXPECT_FALSE(CheckBlock({{kBlock.length, CompleteWrite(kBlock, 0)}}));
  EXPECT_FALSE(CheckBlock({{kBlock.length, CompleteWrite(kBlock, 2)}}));
  const ByteRange other_block{0, kBlock.length};
  const Payload misplaced = MakeSectorTags(CompleteWrite(other_block), other_block);
  EXPECT_FALSE(CheckBlock(IdentifySectors(kBlock.offset, misplaced)));
}

TEST_F(ReadCheckerTest, WrongLengthFailsTheRead) {
  EXPECT_FALSE(CheckBlock({{kBlock.length - kSectorSize, kZeroValue}}));
  EXPECT_FALSE(CheckBlock({{kBlock.length + kSectorSize, kZeroValue}}));
}

}  // namespace
}  // namespace spindown

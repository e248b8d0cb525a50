#include "device/drive_label.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spindown {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

DriveLabel MakeLabel() { return {7, 1, 1000, {"a", "b", "c"}}; }
LabelledDrive MakeMember(std::string wwn) { return {std::move(wwn), 1000, MakeLabel()}; }

Result<DriveLabel> AssembleDrives(const std::vector<LabelledDrive>& drives, uint64_t capacity = 0) {
  return AssembleArray(drives, /*new_array_id=*/7, capacity);
}

TEST(DriveLabelTest, NewArrayUsesTheSmallestCapacity) {
  EXPECT_EQ(AssembleDrives({{"a", 2000}, {"b", 1000}, {"c", 3000}}), MakeLabel());
  EXPECT_EQ(AssembleDrives({{"a", 2000}}, 500)->capacity, 500);
  EXPECT_THAT(AssembleDrives({{"a", 2000}}, 2001).error().message, HasSubstr("disk.capacity=2001"));
}

TEST(DriveLabelTest, OrderAndAbsenceOfDrivesChangeNothing) {
  EXPECT_EQ(AssembleDrives({MakeMember("b"), MakeMember("a")}), MakeLabel());
}

TEST(DriveLabelTest, UnusedDrivesReplaceAbsentOnesBeforeTheyExtendTheArray) {
  const auto label =
      AssembleDrives({{"small", 999}, {"d", 2000}, {"e", 1000}, MakeMember("c"), MakeMember("a")});
  EXPECT_EQ(label, (DriveLabel{7, 2, 1000, {"a", "d", "c", "e"}}));
}

TEST(DriveLabelTest, LogDeviceHasItsOwnCapacityAndIndex) {
  const DriveLabel label{7, 1, 1000, {"a", "flash"}, 1, 300};
  EXPECT_EQ(AssembleDrives({{"a", 1000}, {"flash", 300, {}, /*is_log_device=*/true}}), label);
  // Neither kind of drive takes the vacant index of the other.
  EXPECT_THAT(AssembleDrives({{"a", 1000, label}, {"b", 1000}})->wwns,
              ElementsAre("a", "flash", "b"));
  EXPECT_THAT(AssembleDrives({{"b", 999}, {"flash", 300, label}, {"new", 1000, {}, true}})->wwns,
              ElementsAre("a", "flash"));
  EXPECT_THAT(AssembleDrives({{"a", 1000, label}, {"new", 300, {}, true}})->wwns,
              ElementsAre("a", "new"));
  EXPECT_EQ(AssembleDrives({{"a", 1000, label}, {"small", 299, {}, true}}), label);
}

TEST(DriveLabelTest, InterruptedUpdateIsCompleted) {
  const DriveLabel updated{7, 2, 1000, {"a", "d", "c"}};
  EXPECT_EQ(AssembleDrives({{"d", 1000}, {"c", 1000, updated}}), updated);
}

TEST(DriveLabelTest, ReplacedDriveThatReturnsIsLeftOut) {
  const DriveLabel updated{7, 2, 1000, {"a", "d", "c"}};
  EXPECT_THAT(AssembleDrives({MakeMember("b"), {"a", 1000, updated}, {"d", 1000, updated}})->wwns,
              ElementsAre("a", "d", "c"));
}

TEST(DriveLabelTest, ReplacedDriveRegainsTheIndexOfItsAbsentReplacement) {
  const DriveLabel updated{7, 2, 1000, {"a", "d", "c"}};
  EXPECT_EQ(AssembleDrives({{"e", 1000}, MakeMember("b"), {"a", 1000, updated}}),
            (DriveLabel{7, 3, 1000, {"a", "b", "e"}}));
}

TEST(DriveLabelTest, DriveOfAnotherNodeIsRefused) {
  const auto label = AssembleDrives({MakeMember("a"), {"x", 1000, {8, 1, 1000, {"x"}}}});
  EXPECT_THAT(label.error().message, HasSubstr("a and x belong to different nodes"));
}

TEST(DriveLabelTest, StoredBytesOfVersion1AreDecoded) {
  Payload stored = Payload::FromBytes(absl::HexStringToBytes(
      "5350494e4c41424c0100000010000000112330fe0807100118e807220161220162220163"));
  stored.PadWithZeros(512);
  EXPECT_EQ(DecodeDriveLabel(stored), MakeLabel());
}

}  // namespace
}  // namespace spindown

#include "runtime/virtual/virtual_storage.h"

#include <gtest/gtest.h>

#include <bit>
#include <optional>
#include <set>

#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

class VirtualStorageTest : public testing::Test {
 protected:
  Future<Result<>> StartWrite(uint64_t offset, std::string_view bytes) {
    return file_->WriteDurably({{offset, Payload::FromBytes(bytes)}});
  }
  Result<> WriteBytes(uint64_t offset, std::string_view bytes) {
    return world_.RunToCompletion(StartWrite(offset, bytes));
  }
  std::string ReadBytes(ByteRange range) {
    return world_.RunToCompletion(file_->Read({&range, 1})).value().ToString();
  }

  VirtualWorld world_;
  VirtualStorage storage_{world_};
  std::optional<VirtualProcess> process_{std::in_place, world_, "process:1", &storage_};
  std::unique_ptr<File> file_ = storage_.OpenFile("file", kMiB).value();
};

TEST_F(VirtualStorageTest, WriteInFlightSurvivesProcessDeath) {
  StartWrite(0, "data");
  process_.reset();
  EXPECT_EQ(ReadBytes({0, 4}), "data");
}

TEST_F(VirtualStorageTest, PowerCutDropsTearsOrAppliesWriteAndChangesNoOtherPhysicalSector) {
  const std::string old_bytes(2000, 'o');
  const std::string new_bytes(2000, 'n');
  std::set<std::string> outcomes;
  std::set<std::string> neighbour_outcomes;
  for (int attempt = 0; attempt < 100; ++attempt) {
    ASSERT_TRUE(WriteBytes(4095, "[<" + old_bytes + '>'));
    ASSERT_TRUE(WriteBytes(8192, "]"));
    const Future<Result<>> write = StartWrite(4097, new_bytes);
    storage_.CutPower();
    outcomes.insert(ReadBytes({4097, 2000}));
    neighbour_outcomes.insert(ReadBytes({4096, 1}) + ReadBytes({6097, 1}));
    ASSERT_EQ(ReadBytes({4095, 1}) + ReadBytes({8192, 1}), "[]");
    ASSERT_FALSE(write.is_ready());
  }
  EXPECT_EQ(neighbour_outcomes, (std::set<std::string>{"<>", "??"}));
  EXPECT_TRUE(outcomes.contains(old_bytes));
  EXPECT_TRUE(outcomes.contains(new_bytes));
  EXPECT_GT(outcomes.size(), 16);  // More than the combinations of four old or new sectors.
}

TEST_F(VirtualStorageTest, PausedProcessSeesNoCompletion) {
  const Future<Result<>> write = StartWrite(0, "data");
  process_->Pause();
  world_.RunFor(1s);
  EXPECT_FALSE(write.is_ready());
  process_->Resume();
  EXPECT_TRUE(world_.RunToCompletion(write));
}

TEST_F(VirtualStorageTest, SnapshotRestoresAnErasedFile) {
  ASSERT_TRUE(WriteBytes(0, "old"));
  const VirtualStorage::Snapshot snapshot = storage_.TakeSnapshot();
  ASSERT_TRUE(WriteBytes(0, "new"));
  storage_.EraseAllFiles();
  EXPECT_EQ(ReadBytes({0, 3}), std::string(3, '\0'));
  storage_.RestoreSnapshot(snapshot);
  EXPECT_EQ(ReadBytes({0, 3}), "old");
}

TEST_F(VirtualStorageTest, RandomFlipChangesOneStoredBit) {
  ASSERT_TRUE(WriteBytes(1000, "a"));
  storage_.FlipRandomBit("file");
  EXPECT_EQ(std::popcount<uint8_t>(ReadBytes({1000, 1})[0] ^ 'a'), 1);
}

TEST_F(VirtualStorageTest, InjectedFaultsHaveTheirErrorCodes) {
  storage_.SetFaults("file", {.should_fail_syncs = true});
  EXPECT_TRUE(HasError(WriteBytes(0, "data"), ErrorCode::kIoError));
  storage_.SetFull(true);
  EXPECT_TRUE(HasError(WriteBytes(0, "data"), ErrorCode::kNoSpace));
  EXPECT_TRUE(HasError(storage_.OpenFile("other", kMiB), ErrorCode::kNoSpace));
  EXPECT_TRUE(storage_.OpenFile("file", kMiB));
}

}  // namespace
}  // namespace spindown

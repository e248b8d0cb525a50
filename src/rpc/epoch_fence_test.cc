#include "rpc/epoch_fence.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

namespace spindown {
namespace {

class EpochFenceTest : public testing::Test {
 protected:
  static constexpr BootId kBootId = 1;

  static ManagerHeader MakeHeader(Epoch epoch) {
    return {.volume = 1, .epoch = epoch, .boot_id = kBootId};
  }

  Task<> RequestAdmission(Epoch epoch) { admission_ = co_await fence_.Admit(MakeHeader(epoch)); }

  EpochFence fence_{kBootId};
  std::optional<Result<>> admission_;
  TaskScope tasks_;
};

TEST_F(EpochFenceTest, NewEpochWaitsForAnAcceptedWriteWhileTheVolumeTableGrows) {
  fence_.RaiseEpoch(1, 1);
  EpochFence::WriteGuard write = fence_.BeginWrite(MakeHeader(1));
  tasks_.Spawn(RequestAdmission(2));
  for (VolumeId volume = 2; volume <= 1000; ++volume) fence_.RaiseEpoch(volume, 1);
  RunReadyCoroutines();
  EXPECT_FALSE(admission_);

  write.reset();
  RunReadyCoroutines();
  EXPECT_TRUE(admission_ && *admission_);
}

TEST_F(EpochFenceTest, WaitingEpochIsFencedByAHigherOne) {
  fence_.RaiseEpoch(1, 1);
  EpochFence::WriteGuard write = fence_.BeginWrite(MakeHeader(1));
  tasks_.Spawn(RequestAdmission(2));
  fence_.RaiseEpoch(1, 3);

  write.reset();
  RunReadyCoroutines();
  EXPECT_TRUE(admission_ && HasError(*admission_, ErrorCode::kFenced));
}

TEST_F(EpochFenceTest, WriteOfOneLogDelaysNoOtherLog) {
  const std::array<int, 2> logs{};
  fence_.RaiseEpoch(1, 1);
  const EpochFence::WriteGuard hung_write = fence_.BeginWrite(MakeHeader(1), &logs.front());
  fence_.RaiseEpoch(1, 2);
  ASSERT_TRUE(fence_.IsAdmitted(MakeHeader(2), &logs.back()));
  fence_.BeginWrite(MakeHeader(2), &logs.back()).reset();
  EXPECT_FALSE(fence_.IsAdmitted(MakeHeader(2), &logs.front()));
  EXPECT_FALSE(fence_.IsAdmitted(MakeHeader(1), &logs.back()));
}

TEST(EpochFenceIdentityTest, RequestForThePreviousNodeAtAnAddressIsRefused) {
  EpochFence fence(/*boot_id=*/1, /*node=*/2);
  fence.RaiseEpoch(1, 1);
  EXPECT_TRUE(fence.IsAdmitted({.volume = 1, .epoch = 1, .boot_id = 1, .node = 2}));
  EXPECT_FALSE(fence.IsAdmitted({.volume = 1, .epoch = 1, .boot_id = 1, .node = 3}));
}

}  // namespace
}  // namespace spindown

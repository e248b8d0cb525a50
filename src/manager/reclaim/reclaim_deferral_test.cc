#include "manager/reclaim/reclaim_deferral.h"

#include <gmock/gmock.h>

#include <set>

namespace spindown::manager {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

class ReclaimDeferralTest : public testing::Test {
 protected:
  // Continues a cycle of 1 MiB writes over the first `cycle_size` bytes.
  void WriteCyclically(uint64_t cycle_size, uint64_t write_count, Duration interval = 1ms) {
    for (uint64_t index = 0; index < write_count; ++index) {
      now += interval;
      ++version.value;
      deferral.RecordWrite({version.value * kMiB % cycle_size, kMiB}, version, now);
    }
  }
  uint64_t CountDeferredWrites() const {
    const std::optional<ReclaimLimit> limit = deferral.GetLimit(now);
    return limit ? version.value - limit->version.value : 0;
  }

  ReclaimDeferral deferral;
  TimePoint now;
  Version version;
};

TEST_F(ReclaimDeferralTest, FirstWritesAreNotDeferred) {
  WriteCyclically(kGiB, 1024);
  EXPECT_EQ(CountDeferredWrites(), 0);
}

TEST_F(ReclaimDeferralTest, DeferralCoversTheOverwriteDistance) {
  WriteCyclically(kGiB, 5000);
  EXPECT_THAT(CountDeferredWrites(), AllOf(Ge(1024), Le(1100)));
}

TEST_F(ReclaimDeferralTest, DistantOverwritesEndTheDeferral) {
  WriteCyclically(64 * kMiB, 1000);
  WriteCyclically(ReclaimDeferral::kMaxDistance + kMiB, 10000);
  EXPECT_EQ(CountDeferredWrites(), 0);
}

TEST_F(ReclaimDeferralTest, IdleTimeEndsTheDeferral) {
  WriteCyclically(64 * kMiB, 1000);
  now += ReclaimDeferral::kMaxWriteInterval + 1ms;
  EXPECT_EQ(CountDeferredWrites(), 0);
  WriteCyclically(64 * kMiB, 1);
  EXPECT_EQ(CountDeferredWrites(), 0);
}

TEST_F(ReclaimDeferralTest, SlowWritesAreDeferredOnlyUntilTheAgeLimit) {
  WriteCyclically(kGiB, 5000, 1s);
  EXPECT_EQ(CountDeferredWrites(), (ReclaimDeferral::kMaxAge / 1s) + 1);
}

TEST_F(ReclaimDeferralTest, LimitAdvancesInLargeSteps) {
  WriteCyclically(kGiB, 5000);
  std::set<uint64_t> limits;
  for (int index = 0; index < 1024; ++index) {
    WriteCyclically(kGiB, 1);
    limits.insert(version.value - CountDeferredWrites());
  }
  EXPECT_THAT(limits.size(), AllOf(Ge(16), Le(17)));
}

}  // namespace
}  // namespace spindown::manager

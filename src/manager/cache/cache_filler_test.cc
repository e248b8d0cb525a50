#include "manager/cache/cache_filler.h"

#include <gtest/gtest.h>

#include <utility>

namespace spindown::manager {
namespace {

// Advances by `next_stall` after the next reading.
struct StallingClock final : Clock {
  TimePoint GetTime() const override {
    return std::exchange(time, time + std::exchange(next_stall, {}));
  }
  WallTime GetWallTime() const override { return {}; }
  void Arm(Timer& /*timer*/, TimePoint /*deadline*/) override {}
  void Disarm(Timer& /*timer*/) override {}

  mutable TimePoint time;
  mutable Duration next_stall{};
};

class CacheFillerTest : public testing::Test {
 protected:
  CacheFillerTest() { cache.SetCapacity(kMiB); }

  // Offers a new block whose insertion takes `duration`, and returns whether it was cached.
  bool TryInsertBlock(Duration duration = {}) {
    const BlockCache::OwnerId owner = cache.AllocateOwnerId();
    clock.next_stall = duration;
    filler.InsertBlocks(owner, 0, Payload::FromZeros(cache.block_size()));
    return cache.Read(owner, {0, cache.block_size()}).has_value();
  }

  StallingClock clock;
  BlockCache cache{4 * kKiB};
  CacheFiller filler{cache, clock, 1ms};
};

TEST_F(CacheFillerTest, FastInsertionCausesNoPause) {
  EXPECT_TRUE(TryInsertBlock(999us));
  EXPECT_FALSE(filler.IsPaused());
  EXPECT_TRUE(TryInsertBlock());
}

TEST_F(CacheFillerTest, StalledInsertionPausesFillsInProportionToItsDuration) {
  EXPECT_TRUE(TryInsertBlock(2ms));
  clock.time += (CacheFiller::kPauseFactor * 2ms) - 1us;
  EXPECT_TRUE(filler.IsPaused());
  EXPECT_FALSE(TryInsertBlock());
  clock.time += 1us;
  EXPECT_FALSE(filler.IsPaused());
  EXPECT_TRUE(TryInsertBlock());
}

TEST_F(CacheFillerTest, PauseAfterASuspensionOfTheProcessIsBounded) {
  EXPECT_TRUE(TryInsertBlock(1h));
  clock.time += CacheFiller::kMaxPause;
  EXPECT_TRUE(TryInsertBlock());
}

}  // namespace
}  // namespace spindown::manager

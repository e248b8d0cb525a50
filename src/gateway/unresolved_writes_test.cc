#include "gateway/unresolved_writes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "base/random.h"

namespace spindown {
namespace {

struct TestWrite {
  TestWrite(UnresolvedWrites& writes, ByteRange write_range)
      : range(write_range), entry(writes, range) {}

  bool CanSend() const {
    return std::ranges::all_of(entry.conflicts(), &UnresolvedWrites::Resolution::is_ready);
  }

  ByteRange range;
  UnresolvedWrites::Entry entry;
};

TEST(UnresolvedWritesTest, WriteWaitsExactlyWhileAnEarlierOneOverlapsIt) {
  Random random(1);
  UnresolvedWrites writes;
  std::list<TestWrite> pending;
  for (int step = 0; step < 3000; ++step) {
    pending.emplace_back(writes, ByteRange{random.DrawBelow(100), 1 + random.DrawBelow(20)});
    for (auto write = pending.begin(); write != pending.end();) {
      const bool has_conflict = std::any_of(pending.begin(), write, [&](const TestWrite& earlier) {
        return earlier.range.Overlaps(write->range);
      });
      ASSERT_EQ(write->CanSend(), !has_conflict);
      write = !has_conflict && random.DrawBernoulli(0.3) ? pending.erase(write) : std::next(write);
    }
  }
  pending.clear();
  EXPECT_TRUE(writes.ListConflicts({0, 200}).empty());
}

TEST(UnresolvedWritesTest, BacklogOnOneRangeIsOneConflict) {
  UnresolvedWrites writes;
  std::list<TestWrite> pending;
  for (int count = 0; count < 1000; ++count) pending.emplace_back(writes, ByteRange{0, 512});
  EXPECT_EQ(writes.ListConflicts({0, 512}).size(), 1);
}

TEST(UnresolvedWritesTest, RemovalOfDroppedWritesKeepsTheOrderOfTheOthers) {
  Random random(1);
  UnresolvedWrites writes;
  std::list<TestWrite> pending;
  for (int step = 0; step < 3000; ++step) {
    pending.emplace_back(writes, ByteRange{random.DrawBelow(100), 1 + random.DrawBelow(20)});
    if (random.DrawBernoulli(0.5)) {
      const auto dropped = std::next(pending.begin(), random.DrawBelow(pending.size()));
      dropped->entry.MarkDropped();
      writes.RemoveDroppedWrites();
      ASSERT_FALSE(dropped->entry.HasConflict());
      pending.erase(dropped);
    }
    for (auto write = pending.begin(); write != pending.end();) {
      const bool has_conflict = std::any_of(pending.begin(), write, [&](const TestWrite& earlier) {
        return earlier.range.Overlaps(write->range);
      });
      ASSERT_EQ(write->entry.HasConflict(), has_conflict);
      write = !has_conflict && random.DrawBernoulli(0.2) ? pending.erase(write) : std::next(write);
    }
  }
}

}  // namespace
}  // namespace spindown

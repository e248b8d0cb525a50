#include "extent_store/page_changes.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace spindown {
namespace {

using ValueMap = std::map<uint16_t, uint32_t>;

ValueMap ToMap(std::span<const PageChanges::Entry> entries) {
  ValueMap values;
  for (const auto [index, value] : entries) EXPECT_TRUE(values.emplace(index, value).second);
  return values;
}

TEST(PageChangesTest, RepeatedSequentialAndRandomAccessesMatchAMap) {
  Random random(1);
  PageChanges changes;
  ValueMap expected;
  uint16_t index = 0;
  for (uint32_t step = 0; step < 5000; ++step) {
    index = random.DrawBernoulli(0.3) ? random.DrawBelow(2000) : index + random.DrawBelow(3);
    if (random.DrawBernoulli(0.5)) {
      changes.SetValue(index, step);
      expected[index] = step;
    } else if (random.DrawBernoulli(0.8)) {
      ASSERT_EQ(changes.FindValue(index),
                expected.contains(index) ? std::optional(expected[index]) : std::nullopt);
    } else {
      const uint16_t end_index = index + random.DrawBelow(8);
      ASSERT_EQ(ToMap(changes.FindEntries(index, end_index)),
                ValueMap(expected.lower_bound(index), expected.lower_bound(end_index)));
    }
  }
  EXPECT_EQ(ToMap(changes.entries()), expected);
}

TEST(PageChangesTest, CursorDoesNotWrapAfterTheHighestIndex) {
  PageChanges changes;
  changes.SetValue(0, 1);
  changes.SetValue(UINT16_MAX, 2);
  EXPECT_EQ(changes.FindValue(0), 1);
  EXPECT_EQ(changes.FindEntries(UINT16_MAX, UINT16_MAX + 1).size(), 1);
  EXPECT_EQ(changes.FindValue(0), 1);
}

}  // namespace
}  // namespace spindown

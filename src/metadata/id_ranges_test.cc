#include "metadata/id_ranges.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(IdRangesTest, AdjacentAndOverlappingRangesMerge) {
  IdRanges ids;
  for (const uint32_t id : {9U, 1U, 3U, UINT32_MAX, 2U}) ids.Insert({id, id});
  ids.Insert({5, 10});
  EXPECT_EQ(ids.ranges, (std::vector<IdRanges::Range>{{1, 3}, {5, 10}, {UINT32_MAX, UINT32_MAX}}));
  for (const uint32_t id : {1U, 3U, 5U, 10U, UINT32_MAX}) EXPECT_TRUE(ids.Contains(id)) << id;
  for (const uint32_t id : {0U, 4U, 11U}) EXPECT_FALSE(ids.Contains(id)) << id;
}

}  // namespace
}  // namespace spindown

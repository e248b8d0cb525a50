#include "logger/append_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spindown {
namespace {

using testing::ElementsAre;

TEST(AppendSelectionTest, QuietVolumeOvertakesTheQueueOfABusyOne) {
  const std::vector<QueuedAppend> appends = {{1, 40}, {1, 40}, {1, 40}, {1, 1}, {2, 4}};
  EXPECT_THAT(SelectFairAppends(appends, 100), ElementsAre(true, true, false, false, true));
}

TEST(AppendSelectionTest, SmallAppendOfABusyVolumeIsNotQuiet) {
  const std::vector<QueuedAppend> appends = {{1, 40}, {1, 1}, {2, 4}, {2, 4}};
  EXPECT_THAT(SelectQuietVolumes(appends, 10), ElementsAre(false, false, true, true));
}

TEST(AppendSelectionTest, OldestAppendIsSelectedAtAnySize) {
  const std::vector<QueuedAppend> appends = {{1, 200}, {2, 4, true}};
  EXPECT_THAT(SelectFairAppends(appends, 100), ElementsAre(true, false));
}

TEST(AppendSelectionTest, PriorityVolumeGetsTheLargerShare) {
  const std::vector<QueuedAppend> appends = {{1, 30}, {1, 30}, {2, 30, true}, {2, 30, true}};
  EXPECT_THAT(SelectFairAppends(appends, 100), ElementsAre(true, false, true, true));
}

}  // namespace
}  // namespace spindown

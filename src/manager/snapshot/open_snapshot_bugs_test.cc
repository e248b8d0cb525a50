// Each test has one expected failure, which a file in journal/ describes.

#include <gtest/gtest-spi.h>

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class OpenSnapshotBugTest : public ManagerFixture {
 protected:
  OpenSnapshotBugTest() {
    record_.size = kRunSize;
    record_.is_preallocated = true;
    record_.runs[1].range = {kSnapshotStoreOffset, 2 * kRunSize};
    record_.snapshot_unit_size = kMaxSnapshotUnitSize;
    record_.snapshots = {{.name = "old", .version = {1}, .size = record_.size}};
    directive_.log_pairs.pop_back();
    StartCluster();
  }
};

// See journal/bug-refused-trim-keeps-units.md.
TEST_F(OpenSnapshotBugTest, RefusedTrimTakesNoSnapshotSpace) {
  for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
  ASSERT_TRUE(HasError(Call(MakeWrite({0, kRunSize}, 0)), ErrorCode::kNoSpace));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(GetReport().snapshots.used_size, 0), "used_size");
}

}  // namespace
}  // namespace spindown::manager

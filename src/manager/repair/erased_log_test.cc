#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

using ErasedLogTest = ManagerFixture;

TEST_F(ErasedLogTest, MemberThatLacksRecordsIsNotReportedAsVerified) {
  config_.node.cache_size = 0;
  StartCluster();
  Write(kBlock, 'a');
  const StreamCopies stream = GetReport().stream_copies.front();
  ASSERT_EQ(stream.record_count, 1);
  for (const DiskId disk : stream.disks) KillNode(disk.node);
  GetStorage(stream.disks[0].node).EraseAllFiles();
  StartNode(stream.disks[0].node);
  ASSERT_TRUE(WaitUntil([&] { return GetReport().stream_copies.front().is_damaged; }));
  EXPECT_EQ(GetReport().stream_copies.front().verified_boot_ids, stream.verified_boot_ids);
}

}  // namespace
}  // namespace spindown::manager

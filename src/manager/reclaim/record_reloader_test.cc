#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class RecordReloaderTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kWriteCount = 1024;
  static constexpr uint64_t kWriteSize = 8 * kKiB;

  static ByteRange GetRange(uint64_t index) {
    return {index * 733 % kWriteCount * 2 * kWriteSize, kWriteSize};
  }
  static char GetByte(uint64_t index) { return static_cast<char>('a' + (index % 26)); }

  // The scattered writes exceed the write buffer several times, and span two epochs.
  void WriteBacklog() {
    config_.node.cache_size = 4 * kMiB;
    directive_.has_sustained_writes = true;
    StartCluster();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      if (index == kWriteCount / 2) FailOver();
      Write(GetRange(index), GetByte(index));
    }
  }

  void ExpectContents() {
    for (uint64_t index = 0; index < kWriteCount; index += 7) {
      ASSERT_EQ(Read({GetRange(index).offset, kSectorSize}), std::string(1, GetByte(index)));
    }
  }
};

TEST_F(RecordReloaderTest, BacklogIsReadOnceAndInLogOrder) {
  WriteBacklog();
  ReclaimEverything();
  uint64_t access_count = 0;
  for (const NodeId node : {3, 4, 5, 6}) {
    access_count += CountAccesses(node, IoPriority::kUrgentReclaim) +
                    CountAccesses(node, IoPriority::kBackground);
  }
  EXPECT_GT(CountProbeHits("manager.records_reloaded"), 0);
  EXPECT_LT(access_count, kWriteCount / 8);
  ExpectContents();
}

TEST_F(RecordReloaderTest, PassesReadWhatADamagedLogDoesNotReturn) {
  WriteBacklog();
  CorruptSector(3, 'c');
  ReclaimEverything();
  ExpectContents();
}

TEST_F(RecordReloaderTest, HomeThatWakesLaterGetsTheWholeBacklog) {
  WriteBacklog();
  GetView(1).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitUntil([&] { return GetReport().home_disks.at(0).pending_bytes == 0; }));
  ReclaimEverything();
  KillNode(1);
  ExpectContents();
}

}  // namespace
}  // namespace spindown::manager

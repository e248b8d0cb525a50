#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

// The manager buffers nothing, so each pass needs the logs.
class DirectReclaimTest : public ManagerFixture {
 protected:
  DirectReclaimTest() { config_.manager.write_buffer_fraction = 0; }

  void WriteFirstRun() {
    for (uint64_t index = 0; index < kRunSize / kMiB; ++index) {
      Write({index * kMiB, kMiB}, static_cast<char>('a' + index));
    }
  }

  // Returns the first byte of each MiB of the first run.
  std::string ReadFirstRun() {
    std::string contents;
    for (uint64_t offset = 0; offset < kRunSize; offset += kMiB) {
      contents += Read({offset, kSectorSize});
    }
    return contents;
  }
};

TEST_F(DirectReclaimTest, EachHomeReadsLongRecordsFromAnotherLog) {
  StartCluster();
  WriteFirstRun();
  Write({kMiB, kSectorSize}, 'x');
  ReclaimEverything();
  EXPECT_EQ(CountProbeHits("manager.reclaimed_directly"), 2);
  EXPECT_GT(CountAccesses(3, IoPriority::kBackground), 0);
  EXPECT_GT(CountAccesses(4, IoPriority::kBackground), 0);
  EXPECT_EQ(ReadFirstRun(), "axcdefgh");
  EXPECT_EQ(Read({kMiB, 2 * kSectorSize}), "xb");
  KillNode(1);
  EXPECT_EQ(ReadFirstRun(), "axcdefgh");
}

TEST_F(DirectReclaimTest, DamagedRecordIsRelayedFromTheOtherLog) {
  StartCluster();
  WriteFirstRun();
  CorruptSector(3, 'c');
  ReclaimEverything();
  EXPECT_EQ(CountProbeHits("manager.direct_reclaim_failed"), 1);
  KillNode(2);
  EXPECT_EQ(ReadFirstRun(), "abcdefgh");
}

TEST_F(DirectReclaimTest, BufferedRecordsAreRelayed) {
  config_.manager.write_buffer_fraction = 0.5;
  config_.node.cache_size = 64 * kMiB;
  StartCluster();
  WriteFirstRun();
  ReclaimEverything();
  EXPECT_EQ(CountProbeHits("manager.reclaimed_directly"), 0);
}

}  // namespace
}  // namespace spindown::manager

#include "manager/testing/manager_fixture.h"

namespace spindown::manager {
namespace {

class RecordBoundTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kMaxRecordCount = 1024;

  RecordBoundTest() { config_.manager.max_map_entry_count = kMaxRecordCount; }

  // Overwrites `sector_count` sectors of the second run in a cycle. Returns the highest count of
  // untruncated records.
  uint64_t OverwriteRing(uint64_t sector_count) {
    uint64_t max_record_count = 0;
    for (uint64_t index = 0; index < 3 * kMaxRecordCount; ++index) {
      Write({kRunSize + (index % sector_count * kSectorSize), kSectorSize}, 'r');
      uint64_t record_count = 0;
      for (const StreamCopies& stream : GetReport().stream_copies) {
        record_count += stream.record_count;
      }
      max_record_count = std::max(max_record_count, record_count);
    }
    return max_record_count;
  }

  // Writes four times the record bound. The live records take a quarter of the bound.
  void ExpectNoDelayFromSupersededRecords() {
    constexpr uint64_t kLiveCount = kMaxRecordCount / 4;
    constexpr uint64_t kStride = kRunSize / kLiveCount;
    for (uint64_t index = 0; index < 4 * kMaxRecordCount; ++index) {
      const bool is_live = index % 3 == 0 && index / 3 < kLiveCount;
      Write({is_live ? index / 3 * kStride : kRunSize, 16 * kKiB}, 'a');
      ASSERT_FALSE(GetReport().are_writes_delayed) << index;
      world_.RunFor(50ms);
    }
    FailOver();
    for (uint64_t index = 0; index < kLiveCount; ++index) {
      ASSERT_EQ(Read({index * kStride, 17 * kKiB}), std::string(32, 'a') + "00") << index;
    }
  }
};

TEST_F(RecordBoundTest, SupersededRecordsAreTruncatedWithoutIo) {
  StartCluster();
  EXPECT_LT(OverwriteRing(64), kMaxRecordCount / 2);
  EXPECT_EQ(CountProbeHits("manager.relogged"), 0);
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
}

TEST_F(RecordBoundTest, OldLiveRecordIsReloggedWithoutWakingAHome) {
  StartCluster();
  Write(kBlock, 'a');
  EXPECT_LT(OverwriteRing(8), kMaxRecordCount / 2);
  FailOver();
  EXPECT_EQ(Read(kBlock), "aaaaaaaa");
  EXPECT_EQ(Read({kRunSize, 4 * kKiB}), "rrrrrrrr");
  EXPECT_EQ(GetDisk(1).GetState(), DiskState::kStandby);
}

TEST_F(RecordBoundTest, SupersededRecordsDelayNoWriteWhileAHomeIsOff) {
  StartCluster();
  KillNode(2, NodePowerState::kOff);
  ExpectNoDelayFromSupersededRecords();
}

TEST_F(RecordBoundTest, SupersededRecordsDelayNoWriteWhileAHomeIsSlow) {
  StartCluster();
  SetDiskFault(2, {.access_delay = 400ms});
  GetView(1).reclaim_mode = GetView(2).reclaim_mode = ReclaimMode::kLazy;
  ExpectNoDelayFromSupersededRecords();
}

TEST_F(RecordBoundTest, ManyOldLiveRecordsAreReclaimed) {
  StartCluster();
  for (uint64_t index = 0; index < 200; ++index) Write({index * kKiB, kSectorSize}, 'a');
  EXPECT_LE(OverwriteRing(8), kMaxRecordCount);
  EXPECT_EQ(Read(kBlock), "a0a0a0a0");
}

}  // namespace
}  // namespace spindown::manager

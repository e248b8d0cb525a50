#include "simulator/durability_audit.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

class StoredCopyAuditTest : public testing::Test {
 protected:
  // Acknowledges a write, and stores it on the first `copy_count` of two servers.
  void WriteCopies(ByteRange range, size_t copy_count) {
    const WriteValue value = checker_.BeginWrite(0, range);
    checker_.RecordAcknowledgement(0, range, value);
    for (VirtualStorage* storage : std::span(storages_).first(copy_count)) {
      // Two copies on one server count as one.
      for (const char* name : {"first_disk", "second_disk"}) {
        storage->OpenFile(name, kGiB)
            .value()
            ->WriteDurably({{range.offset, MakeSectorTags(value, range)}});
      }
      storage->SharePages(checker_.lower_bounds());
    }
  }
  StoredCopyAudit RunAudit(const std::vector<ByteRange>& unplaceable_runs = {},
                           const std::vector<ByteRange>& inseparable_runs = {}) {
    const ExemptRuns exempt_runs{unplaceable_runs, inseparable_runs};
    return AuditStoredCopies(storages_, checker_.lower_bounds(), domains_, {&exempt_runs, 1});
  }

  VirtualWorld world_;
  ReadChecker checker_{1};
  FailureDomainMap domains_;
  VirtualStorageOptions options_{.max_latency = 0s};
  VirtualStorage first_storage_{world_, options_};
  VirtualStorage second_storage_{world_, options_};
  std::array<VirtualStorage*, 2> storages_{&first_storage_, &second_storage_};
};

TEST_F(StoredCopyAuditTest, MissingWriteBetweenStoredWritesIsLost) {
  WriteCopies({0, kKiB}, 2);
  WriteCopies({4 * kKiB, kKiB}, 0);
  WriteCopies({8 * kKiB, kKiB}, 2);
  EXPECT_EQ(RunAudit().lost_range_count, 1);
  EXPECT_EQ(RunAudit().single_copy_range_count, 0);
}

TEST_F(StoredCopyAuditTest, OlderValueOnBothHomesDoesNotHideALostOverwrite) {
  WriteCopies({0, 4 * kKiB}, 2);
  WriteCopies({kKiB, kSectorSize}, 0);
  EXPECT_EQ(RunAudit().lost_range_count, 1);
}

TEST_F(StoredCopyAuditTest, SupersededWriteNeedsNoCopy) {
  WriteCopies({kKiB, kSectorSize}, 0);
  WriteCopies({0, 4 * kKiB}, 1);
  EXPECT_EQ(RunAudit().lost_range_count, 0);
  EXPECT_EQ(RunAudit().single_copy_range_count, 1);
}

TEST_F(StoredCopyAuditTest, LackOfSpaceExcusesOnlyASecondCopyOfThatRun) {
  WriteCopies({0, kKiB}, 1);
  WriteCopies({4 * kKiB, kKiB}, 0);
  WriteCopies({8 * kKiB, kKiB}, 1);
  const StoredCopyAudit audit = RunAudit({{0, 8 * kKiB}});
  EXPECT_EQ(audit.unplaceable_range_count, 1);
  EXPECT_EQ(audit.lost_range_count, 1);
  EXPECT_EQ(audit.single_copy_range_count, 1);
}

TEST_F(StoredCopyAuditTest, TwoServersOfOneRackAreReported) {
  WriteCopies({0, kKiB}, 2);
  EXPECT_EQ(RunAudit().single_rack_range_count, 0);
  for (const NodeId node : {1, 2, 3}) domains_.SetNode(node, node <= 2 ? "a" : "b", false);
  EXPECT_EQ(RunAudit().single_rack_range_count, 1);
}

TEST_F(StoredCopyAuditTest, OnlyInseparableRunsMayBeInOneRack) {
  for (const NodeId node : {1, 2, 3}) domains_.SetNode(node, node <= 2 ? "a" : "b", false);
  WriteCopies({0, kKiB}, 2);
  WriteCopies({4 * kKiB, kKiB}, 1);
  WriteCopies({kMiB, kKiB}, 2);
  const StoredCopyAudit audit = RunAudit({}, {{0, kMiB}});
  EXPECT_EQ(audit.inseparable_range_count, 1);
  EXPECT_EQ(audit.single_copy_range_count, 1);
  EXPECT_EQ(audit.single_rack_range_count, 1);
  EXPECT_EQ(RunAudit({{0, kMiB}}).single_rack_range_count, 1);
}

}  // namespace
}  // namespace spindown

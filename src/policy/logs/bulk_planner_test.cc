#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class BulkPlannerTest : public PolicyFixture {
 protected:
  void WriteFor(Duration duration, const std::vector<VolumeId>& ids, uint64_t write_rate,
                uint64_t write_size) {
    for (; duration > 0s; duration -= kStep) {
      for (const VolumeId id : ids) {
        VolumeCounters& counters = cluster_.volumes.at(id).report.GetMutable().counters;
        counters.write_count += write_rate * (kStep / 1s);
        counters.written_bytes += write_rate * (kStep / 1s) * write_size;
      }
      RunFor(kStep);
    }
  }

  std::set<DiskId> ListLogDisks(VolumeId id) const {
    std::set<DiskId> disks;
    for (const LogPair& pair : plan_.volumes.at(id).log_pairs) {
      disks.insert(pair.begin(), pair.end());
    }
    return disks;
  }
};

TEST_F(BulkPlannerTest, ImportAvoidsTheDisksAndTheManagerOfAnotherVolume) {
  StartCluster(12, 12);
  const VolumeId other = CreateVolume(500 * kGiB);
  const VolumeId import = CreateVolume(kTiB);
  read_rates_[other] = 50;
  RunFor(1h);
  WriteFor(5min, {import}, 500, kMiB);
  const std::set<DiskId> disks = ListLogDisks(import);
  EXPECT_TRUE(plan_.volumes.at(import).is_bulk_writer);
  EXPECT_EQ(disks.size(), 32);
  EXPECT_FALSE(disks.contains(GetHome(other, 0)));
  for (const DiskId disk : ListLogDisks(other)) EXPECT_FALSE(disks.contains(disk));
  EXPECT_NE(plan_.volumes.at(import).manager, plan_.volumes.at(other).manager);

  WriteFor(5min, {import}, 500, kMiB);
  EXPECT_EQ(ListLogDisks(import), disks);
  RunFor(30min);
  EXPECT_FALSE(plan_.volumes.at(import).is_bulk_writer);
  EXPECT_EQ(ListLogDisks(import), ListLogDisks(other));
}

TEST_F(BulkPlannerTest, ManyImportsGetEqualSharesAndLeaveTheShedReserve) {
  StartCluster(10, 12);
  std::vector<VolumeId> imports(12);
  for (VolumeId& id : imports) id = CreateVolume(500 * kGiB);
  WriteFor(20min, imports, 300, kMiB);
  for (const VolumeId id : imports) EXPECT_EQ(plan_.volumes.at(id).log_pairs.size(), 2);
  EXPECT_GE(plan_.shed_reserve.size(), 3);
}

TEST_F(BulkPlannerTest, LogLeavesADiskThatReclaimsAnImport) {
  StartCluster(12, 12);
  const VolumeId import = CreateVolume(kTiB);
  WriteFor(5min, {import}, 500, kMiB);
  const DiskId disk = *ListLogDisks(import).begin();
  cluster_.volumes.at(import).report.GetMutable().home_disks = {
      {.disk = disk, .pending_bytes = kGiB}};
  WriteFor(1min, {import}, 500, kMiB);
  EXPECT_FALSE(ListLogDisks(import).contains(disk));
}

class ManyImportsTest : public BulkPlannerTest {
 protected:
  ManyImportsTest() {
    StartCluster(10, 12);
    for (VolumeId& id : imports_) id = CreateVolume(500 * kGiB);
    WriteFor(20min, imports_, 300, kMiB);
  }

  // Returns the number of moves once every import has written `share` of the run `run_index`.
  size_t AdvanceImports(size_t run_index, double share) {
    for (const VolumeId id : imports_) {
      VolumeObservation& volume = cluster_.volumes.at(id);
      const ByteRange range = volume.record->runs[run_index].range;
      volume.report.GetMutable().allocated_size =
          range.offset + static_cast<uint64_t>(share * range.length);
    }
    WriteFor(1min, imports_, 300, kMiB);
    return ApplyMoves();
  }

  std::vector<VolumeId> imports_ = std::vector<VolumeId>(16);
};

TEST_F(ManyImportsTest, NextRunMovesOnlyNearTheEndOfTheCurrentOne) {
  EXPECT_EQ(AdvanceImports(0, 0.5), 0);
  EXPECT_GT(AdvanceImports(0, 0.9), 0);
}

TEST_F(ManyImportsTest, SlowNodesDoNotSpreadFirstHomesIntoTheShedReserve) {
  for (NodeId slow_node = 1; slow_node <= cluster_.nodes.size(); ++slow_node) {
    for (auto& [id, node] : cluster_.nodes) node.is_slow = id == slow_node;
    AdvanceImports(slow_node, 0.9);
  }
  std::set<NodeId> first_home_nodes;
  for (const VolumeId id : imports_) {
    for (const DiskId disk : ListDisks(id, 0)) first_home_nodes.insert(disk.node);
  }
  EXPECT_LE(first_home_nodes.size(), 7);
}

TEST_F(BulkPlannerTest, CapEndsTheSeparateLogs) {
  StartCluster(12, 12);
  const VolumeId import = CreateVolume(kTiB);
  WriteFor(5min, {import}, 500, kMiB);
  ASSERT_TRUE(plan_.volumes.at(import).is_bulk_writer);
  cluster_.cap = PowerCap{.max_machine_count = 4};
  WriteFor(kStep, {import}, 500, kMiB);
  EXPECT_FALSE(plan_.volumes.at(import).is_bulk_writer);
}

TEST_F(BulkPlannerTest, DatabaseKeepsItsLogGroupsAndSpreadsOnlyItsWrittenRuns) {
  StartCluster(6, 12);
  const VolumeId database = CreateVolume(400 * kGiB);
  VolumeReport& report = cluster_.volumes.at(database).report.GetMutable();
  report.allocated_size = 400 * kGiB;
  report.run_entry_counts.assign(8, 10'000);
  WriteFor(5min, {database}, 2000, 8 * kKiB);
  EXPECT_FALSE(plan_.volumes.at(database).is_bulk_writer);
  EXPECT_EQ(ApplyMoves(), 0) << "its homes keep up";

  report.backlog_fraction = 0.1;
  WriteFor(kStep, {database}, 2000, 8 * kKiB);
  EXPECT_EQ(ApplyMoves(), 7);
  EXPECT_EQ(ListDisks(database, 0).size(), 8);
  EXPECT_EQ(ApplyMoves(), 0);
}

}  // namespace
}  // namespace spindown

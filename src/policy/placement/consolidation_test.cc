#include <absl/functional/function_ref.h>

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class ConsolidationTest : public PolicyFixture {
 protected:
  size_t ApplyMovesFor(Duration duration) {
    size_t move_count = 0;
    for (; duration > 0s; duration -= 1min) {
      move_count += ApplyMoves();
      RunFor(1min);
    }
    return move_count;
  }
};

TEST_F(ConsolidationTest, BusyVolumesLeaveTheServersThatTheShedReserveNeeds) {
  StartCluster(20, 12);
  for (int index = 0; index < 8; ++index) {
    read_rates_[CreateVolume(200 * kGiB)] = 5;
    for (int count = 0; count < 4; ++count) CreateVolume(2262 * kGiB);
  }
  RunFor(23h);
  for (const HomeMove& move : policy_->PlanMoves(cluster_, {})) {
    EXPECT_EQ(move.source->node, move.target->node);
  }
  const size_t initial_count = CountPoweredNodes();
  EXPECT_GT(ApplyMovesFor(6h), 0);
  EXPECT_LE(CountPoweredNodes(), initial_count - 3);
  EXPECT_EQ(ApplyMovesFor(2h), 0);
}

// A provider's volumes, of which a tenth is detached and a tenth is written but never read. The
// others are read in office hours, and get a burst every hour.
class ProviderTest : public ConsolidationTest {
 protected:
  static constexpr VolumeId kVolumeCount = 400;

  static bool IsCold(VolumeId id) { return id % 5 == 0; }

  void SetUp() override {
    StartCluster(24, 4);
    for (auto& [id, node] : cluster_.nodes) node.record.rack = std::to_string(id % 3);
    for (VolumeId id = 1; id <= kVolumeCount; ++id) CreateVolume((20 + ((id * 37) % 110)) * kGiB);
  }

  void RecordRequests(int step, bool is_peak) {
    for (auto& [id, volume] : cluster_.volumes) {
      if (id % 10 != 0) ++volume.report.GetMutable().counters.write_count;
      if (!IsCold(id) && (is_peak || (id + step) % 12 == 0)) RecordReads(id, 8);
    }
  }

  void RunHours(int hour_count, bool is_peak) {
    for (int step = 0; step < 12 * hour_count; ++step) {
      RecordRequests(step, is_peak);
      move_count_ += ApplyMovesFor(5min);
      ExpectValidLayout();
    }
  }

  // Calls record_reads(step) and plans once for every 5 minutes, without moves.
  void LearnHours(int hour_count, absl::FunctionRef<void(int)> record_reads) {
    for (int step = 0; step < 12 * hour_count; ++step) {
      record_reads(step);
      cluster_.time += 5min - kStep;
      cluster_.wall_time += 5min - kStep;
      RunFor(kStep);
    }
  }

  void ExpectValidLayout() const {
    std::map<DiskId, uint64_t> used_sizes;
    for (const auto& [id, volume] : cluster_.volumes) {
      for (const RunPlacement& run : volume.record->runs) {
        ASSERT_NE(run.disks[0].node % 3, run.disks[1].node % 3);
        for (const DiskId disk : run.disks) used_sizes[disk] += run.range.length;
      }
    }
    for (const auto& [disk, size] : used_sizes) ASSERT_LE(size, kHomeCapacity);
  }

  std::set<DiskId> ListHotDisks() const {
    std::set<DiskId> disks;
    for (const auto& [id, volume] : cluster_.volumes) {
      if (!IsCold(id)) disks.merge(ListDisks(id, 0));
    }
    return disks;
  }

  static size_t CountNodes(const std::set<DiskId>& disks) {
    std::set<NodeId> nodes;
    for (const DiskId disk : disks) nodes.insert(disk.node);
    return nodes.size();
  }

  size_t move_count_ = 0;
};

// The volumes would fill 38.6 disks, and the hot ones 31.5.
TEST_F(ProviderTest, NewVolumesFillTheFewestServers) { EXPECT_EQ(CountNodes(ListHotDisks()), 10); }

TEST_F(ProviderTest, ColdVolumesLeaveTheHotDisksAfterOneDayAndMovesStop) {
  LearnHours(18, [&](int step) { RecordRequests(step, /*is_peak=*/false); });
  RunHours(3, /*is_peak=*/true);
  RunHours(2, /*is_peak=*/false);
  EXPECT_EQ(move_count_, 0);
  RunHours(7, /*is_peak=*/false);
  EXPECT_LE(ListHotDisks().size(), 33);
  EXPECT_LE(CountNodes(ListHotDisks()), 9);
  move_count_ = 0;
  RunHours(2, /*is_peak=*/false);
  EXPECT_EQ(move_count_, 0);
}

// The servers with homes have no headroom, as after the growth of snapshot stores.
TEST_F(ProviderTest, FullServersSortWithOneEmptyServer) {
  std::map<DiskId, uint64_t> used_sizes;
  std::map<NodeId, uint64_t> max_sizes;
  for (const auto& [id, volume] : cluster_.volumes) {
    for (const RunPlacement& run : volume.record->runs) {
      for (const DiskId disk : run.disks) {
        used_sizes[disk] += run.range.length;
        max_sizes[disk.node] = std::max(max_sizes[disk.node], used_sizes[disk]);
      }
    }
  }
  for (const auto [id, size] : max_sizes) cluster_.nodes.at(id).record.home_capacity = size;
  LearnHours(10, [&](int step) { RecordRequests(step, /*is_peak=*/true); });
  LearnHours(14, [&](int step) { RecordRequests(step, /*is_peak=*/false); });
  RunHours(3, /*is_peak=*/false);
  EXPECT_LE(ListHotDisks().size(), 34);
  std::set<NodeId> added_nodes;
  for (const auto& [id, volume] : cluster_.volumes) {
    for (const DiskId disk : ListDisks(id, 0)) {
      if (!max_sizes.contains(disk.node)) added_nodes.insert(disk.node);
    }
  }
  EXPECT_EQ(added_nodes.size(), 1);
}

// A third of the volumes is read all night. The others get too many bursts for their disks to
// sleep.
TEST_F(ProviderTest, ServersWithoutNightReadsBecomeTheShedReserve) {
  const auto record_reads = [&](int step, bool is_peak) {
    for (const auto& [id, volume] : cluster_.volumes) {
      if (is_peak || id % 3 == 0 || (id + step) % 60 == 0) RecordReads(id, 8);
    }
  };
  LearnHours(10, [&](int step) { record_reads(step, /*is_peak=*/true); });
  LearnHours(14, [&](int step) { record_reads(step, /*is_peak=*/false); });
  const size_t initial_count = CountPoweredNodes();
  for (int step = 0; step < 12 * 6; ++step) {
    record_reads(step, /*is_peak=*/false);
    ApplyMovesFor(5min);
  }
  ExpectValidLayout();
  EXPECT_LE(CountPoweredNodes(), initial_count - 3);
}

// Each of twelve volumes fills one disk of the only server with first homes.
class HotRunTest : public ConsolidationTest {
 protected:
  static constexpr VolumeId kVolumeCount = 12;
  static constexpr size_t kHotRunIndex = 9;

  void SetUp() override {
    config_.policy.targets_each_volume = false;
    StartCluster(4, kVolumeCount);
    for (VolumeId id = 1; id <= kVolumeCount; ++id) CreateVolume(770 * kGiB);
  }

  // Each volume gets a burst every six hours, in one run or spread over all.
  void RunBursts(bool is_skewed) {
    for (VolumeId index = 0; index < 5 * kVolumeCount; ++index) {
      VolumeObservation& volume = cluster_.volumes.at(1 + (index % kVolumeCount));
      const size_t run_count = volume.record->runs.size();
      volume.report.GetMutable().run_read_counts.resize(run_count);
      for (size_t read = 0; read < run_count; ++read) {
        ++volume.report.GetMutable().run_read_counts[is_skewed ? kHotRunIndex : read];
      }
      RecordReads(volume.record->id, run_count);
      RunFor(30min);
    }
  }

  void AddLeavingHome(VolumeId id, uint32_t run_index, DiskId leaving_disk) {
    VolumeObservation& volume = cluster_.volumes.at(id);
    std::vector<RunState> runs;
    for (const RunPlacement& run : volume.record->runs) {
      auto& homes = runs.emplace_back().homes;
      for (const DiskId disk : run.disks) homes.push_back({.disk = disk, .is_readable = true});
    }
    runs[run_index].homes.push_back(
        {.disk = leaving_disk, .is_readable = true, .is_leaving = true});
    volume.state.runs = runs;
    ++volume.change_count;
  }
};

TEST_F(HotRunTest, HotRunsAreGatheredWithFewMovesAndTheOtherDisksSleep) {
  RunBursts(/*is_skewed=*/true);
  const size_t spinning_count = CountSpinningDisks();
  EXPECT_LE(ApplyMovesFor(3h), 3 * kVolumeCount);
  std::set<DiskId> hot_disks;
  std::map<DiskId, uint64_t> used_sizes;
  for (const auto& [id, volume] : cluster_.volumes) {
    hot_disks.insert(volume.record->runs[kHotRunIndex].disks[0]);
    for (const RunPlacement& run : volume.record->runs) {
      used_sizes[run.disks[0]] += run.range.length;
    }
  }
  EXPECT_LE(hot_disks.size(), 2);
  for (const auto& [disk, size] : used_sizes) EXPECT_LE(size, kHomeCapacity);
  EXPECT_LE(CountSpinningDisks(), spinning_count - 8);
  EXPECT_EQ(ApplyMovesFor(3h), 0);
}

TEST_F(HotRunTest, EvenlyReadVolumesStay) {
  RunBursts(/*is_skewed=*/false);
  EXPECT_EQ(ApplyMovesFor(2h), 0);
}

TEST_F(HotRunTest, QueuedMovesEndWithTheirVolumesAndWithTheirSecondHomes) {
  RunBursts(/*is_skewed=*/true);
  const std::vector<HomeMove> moves = policy_->PlanMoves(cluster_, {});
  ASSERT_FALSE(moves.empty());
  cluster_.volumes.erase(moves.front().volume);
  cluster_.nodes.at(2).power_state = NodePowerState::kFailed;
  EXPECT_EQ(ApplyMovesFor(2h), 0);
}

// No move is applied, so each plan is equally profitable, and some of its runs can never start.
TEST_F(HotRunTest, PlansThatStallRepeatedlyBecomeRare) {
  RunBursts(/*is_skewed=*/true);
  for (const VolumeId id : {1, 2}) AddLeavingHome(id, kHotRunIndex, {3, 0});
  const auto count_moves = [&](Duration duration) {
    size_t count = 0;
    for (; duration > 0s; duration -= 1min) {
      count += policy_->PlanMoves(cluster_, {}).size();
      RunFor(1min);
    }
    return count;
  };
  EXPECT_GT(count_moves(20min), 0);
  EXPECT_GT(count_moves(20min), 0);
  EXPECT_EQ(count_moves(1h), 0);
}

TEST_F(HotRunTest, MovesAreBatchedByTheServersOfTheirSecondHomes) {
  RunBursts(/*is_skewed=*/true);
  std::set<NodeId> second_nodes;
  for (const HomeMove& move : policy_->PlanMoves(cluster_, {})) {
    second_nodes.insert(
        cluster_.volumes.at(move.volume).record->runs[move.run_index].disks[1].node);
  }
  ASSERT_FALSE(second_nodes.empty());
  RunFor(9min);
  for (const NodeId id : second_nodes) EXPECT_EQ(plan_.nodes.at(id).reason, "repair or migration");
  RunFor(2min);
  for (const NodeId id : second_nodes) EXPECT_NE(plan_.nodes.at(id).reason, "repair or migration");
}

TEST_F(HotRunTest, SecondHomeConfirmsAMoveInStandby) {
  RunBursts(/*is_skewed=*/true);
  const HomeMove move = policy_->PlanMoves(cluster_, {}).at(0);
  VolumeObservation& volume = cluster_.volumes.at(move.volume);
  ASSERT_TRUE(ApplyMove(volume.record.GetMutable(), move));
  AddLeavingHome(move.volume, move.run_index, *move.source);
  RunFor(15min);
  const DiskId disk = volume.record->runs[move.run_index].disks[1];
  EXPECT_EQ(GetDisk(disk).state, DiskState::kStandby);
}

TEST_F(HotRunTest, CapEndsTheMigrationBatch) {
  RunBursts(/*is_skewed=*/true);
  ASSERT_GT(ApplyMoves(), 0);
  cluster_.cap = {.max_machine_count = 20};
  RunFor(kStep);
  for (const auto& [id, node] : plan_.nodes) EXPECT_NE(node.reason, "repair or migration");
}

TEST_F(HotRunTest, ColdDisksSleepBeyondTheBudgetOnlyWhileQueueingMissesTheTarget) {
  cluster_.volumes.clear();
  StartCluster(4, kVolumeCount);
  VolumeReport& report = cluster_.volumes.at(CreateVolume(8 * kTiB)).report.GetMutable();
  report.run_read_counts = {0};
  for (int index = 0; index < 5; ++index) {
    report.run_read_counts[0] += 50'000;
    RecordReads(1, 50'000);
    RunFor(6h);
  }
  const size_t spinning_count = CountSpinningDisks();
  report.counters.read_count += 1000;
  report.counters.slow_read_count += 100;
  RunFor(30min);
  EXPECT_LE(CountSpinningDisks() + 8, spinning_count);
  EXPECT_TRUE(IsSpinning(GetDisk(GetHome(1, 0)).state));
}

TEST_F(ConsolidationTest, CongestedRunGetsItsSecondHomeOnASpinningDiskOfAnotherRack) {
  StartCluster(12, 12);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = std::to_string(id % 3);
  const VolumeId id = CreateVolume(9300 * kGiB);
  const VolumeId resident = CreateVolume(100 * kGiB);
  read_rates_[resident] = 5;
  RunFor(1h);
  VolumeObservation& volume = cluster_.volumes.at(id);
  volume.report.GetMutable().run_read_counts = {0, 100};
  volume.report.GetMutable().counters.read_count += 100;
  RunFor(30min);
  EXPECT_EQ(ApplyMoves(), 0);

  volume.report.GetMutable().run_read_counts = {0, 200};
  volume.report.GetMutable().counters.read_count += 100;
  volume.report.GetMutable().counters.slow_read_count += 40;
  RunFor(20min);
  EXPECT_EQ(ApplyMovesFor(5min), 1);
  const std::vector<DiskId>& disks = volume.record->runs[1].disks;
  EXPECT_EQ(disks[1], GetHome(resident, 0));
  EXPECT_NE(disks[0].node % 3, disks[1].node % 3);
}

}  // namespace
}  // namespace spindown

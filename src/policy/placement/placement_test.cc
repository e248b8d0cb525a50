#include <gtest/gtest-spi.h>

#include "device/disk_profile.h"
#include "metadata/home_checkpoint_limits.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using PlacementTest = PolicyFixture;

TEST_F(PlacementTest, LargeVolumeFillsFewDisksOfOneMirroredPair) {
  StartCluster(6, 4);
  const VolumeId volume = CreateVolume(2 * kTiB);
  EXPECT_EQ(ListDisks(volume, 0).size(), 3);
  uint64_t offset = 0;
  for (const RunPlacement& run : cluster_.volumes.at(volume).record->runs) {
    EXPECT_EQ(run.range.offset, offset);
    EXPECT_EQ(run.disks[0].node, 1);
    EXPECT_EQ(run.disks[1].node, 2);
    offset = run.range.end();
  }
  EXPECT_EQ(offset, 2 * kTiB);
}

TEST_F(PlacementTest, OnlySecondHomesOfNonArchivesAreStriped) {
  StartCluster(4, 12);
  const VolumeId volume = CreateVolume(100 * kGiB);
  EXPECT_EQ(ListDisks(volume, 0).size(), 1);
  EXPECT_EQ(ListDisks(volume, 1).size(), 12);
  EXPECT_EQ(ListDisks(CreateVolume(100 * kGiB, VolumeClass::kArchive), 1).size(), 1);
}

TEST_F(PlacementTest, OnePlacerForManyVolumesEqualsOneForEach) {
  StartCluster(24, 12);
  const ClusterObservation empty_cluster = cluster_;
  for (uint64_t index = 1; index <= 96; ++index) {
    CreateVolume(((index * 739) % 2000) * kGiB,
                 index % 3 == 0 ? VolumeClass::kArchive : VolumeClass::kStandard);
  }
  const RunPlacer place_runs = MakeRunPlacer(config_, empty_cluster, plan_);
  for (const auto& [id, volume] : cluster_.volumes) {
    VolumeRecord record = volume.record;
    record.runs.clear();
    EXPECT_TRUE(std::ranges::equal(place_runs(record).value(), volume.record->runs, {},
                                   &RunPlacement::disks, &RunPlacement::disks))
        << "volume " << id;
  }
}

TEST_F(PlacementTest, NewRunsUnderAHardCapHaveAPoweredHomeWhileOneFits) {
  StartCluster(6, 1);
  CreateVolume(kGiB);
  cluster_.cap = {.max_machine_count = 2};
  RunFor(5min);
  const auto has_powered_home = [&](const RunPlacement& run) {
    return plan_.nodes.at(run.disks[0].node).should_be_powered;
  };
  VolumeRecord archive{.id = 2, .size = kGiB, .volume_class = VolumeClass::kArchive};
  const auto place_runs = [&] { return MakeRunPlacer(config_, cluster_, plan_)(archive).value(); };
  EXPECT_TRUE(std::ranges::all_of(place_runs(), has_powered_home));

  archive.size = 5 * kHomeCapacity / 2;
  EXPECT_FALSE(has_powered_home(place_runs().back()));
}

TEST_F(PlacementTest, CapWithRoomForABootKeepsArchivesOnTheirOwnServers) {
  StartCluster(6, 1);
  CreateVolume(kGiB);
  cluster_.cap = {.max_machine_count = 5};
  RunFor(2h);
  const VolumeRecord archive{.id = 2, .size = kGiB, .volume_class = VolumeClass::kArchive};
  EXPECT_GT(MakeRunPlacer(config_, cluster_, plan_)(archive).value().front().disks[0].node, 2);
}

TEST_F(PlacementTest, FullServersKeepOnePartner) {
  StartCluster(8, 12);
  for (uint64_t size = 7 * kGiB; size < 2 * kTiB; size += 71 * kGiB) {
    for (const RunPlacement& run : cluster_.volumes.at(CreateVolume(size)).record->runs) {
      ASSERT_EQ(run.disks[1].node, run.disks[0].node + 1);
    }
  }
}

TEST_F(PlacementTest, CrowdedServersKeepOneGear) {
  for (const char* const policy_name : {"adaptive", "always-on"}) {
    config_.policy.name = policy_name;
    cluster_ = {};
    StartCluster(4, 4);
    for (int index = 0; index < 110; ++index) {
      for (const DiskId disk : ListDisks(CreateVolume(index < 60 ? 10 * kGiB : 90 * kGiB), 0)) {
        ASSERT_EQ(disk.node % 2, 1) << policy_name;
      }
    }
  }
}

TEST_F(PlacementTest, ReplicasAreInDifferentRacks) {
  StartCluster(4, 1);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = id <= 3 ? "a" : "b";
  EXPECT_EQ(GetHome(CreateVolume(kGiB), 1).node, 4);
}

TEST_F(PlacementTest, HeadroomIsUsedBeforeVolumeIsRefused) {
  StartCluster(2, 1);
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kHomeCapacity}));
  EXPECT_TRUE(
      HasError(MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kHomeCapacity + 1}),
               ErrorCode::kNoSpace));
  EXPECT_TRUE(
      HasError(MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kMiB, .replica_count = 3}),
               ErrorCode::kNoSpace));
}

TEST_F(PlacementTest, LostDiskIsReplacedWithinItsServer) {
  StartCluster(4, 2);
  const VolumeId volume = CreateVolume(100 * kGiB);
  EXPECT_GT(ApplyMoves({GetHome(volume, 0)}), 0);
  EXPECT_THAT(ListDisks(volume, 0), testing::ElementsAre(DiskId{1, 1}));
}

TEST_F(PlacementTest, HomesOfALostServerAreRebuiltOnSeveralDisks) {
  StartCluster(4, 12);
  const VolumeId volume = CreateVolume(700 * kGiB);
  for (const auto& [gear, expected_disk_count] : {std::pair(0, 8), std::pair(1, 12)}) {
    const std::set<DiskId> lost_disks = ListDisks(volume, gear);
    cluster_.nodes.at(lost_disks.begin()->node).power_state = NodePowerState::kFailed;
    ApplyMoves({lost_disks.begin(), lost_disks.end()});
    EXPECT_EQ(ListDisks(volume, gear).size(), expected_disk_count);
    EXPECT_NE(GetHome(volume, gear).node, lost_disks.begin()->node);
  }
}

TEST_F(PlacementTest, EvacuationNeverJoinsReplicasOnOneNode) {
  StartCluster(2, 2);
  CreateVolume(kGiB);
  cluster_.nodes.at(1).record.is_evacuating = true;
  EXPECT_EQ(ApplyMoves(), 0);
}

TEST_F(PlacementTest, NodeInMaintenanceIsTheLastChoiceForANewHome) {
  StartCluster(4, 1);
  for (const NodeId id : {1, 2}) cluster_.nodes.at(id).record.is_in_maintenance = true;
  const VolumeId volume = CreateVolume(kGiB);
  EXPECT_GT(GetHome(volume, 0).node, 2);
  EXPECT_GT(GetHome(volume, 1).node, 2);

  cluster_.nodes.at(3).record.is_in_maintenance = true;
  EXPECT_EQ(GetHome(CreateVolume(kGiB), 0).node, 4);
}

TEST_F(PlacementTest, DrainAvoidsANodeInMaintenance) {
  StartCluster(4, 1);
  const VolumeId volume = CreateVolume(kGiB);
  cluster_.nodes.at(2).record.is_evacuating = true;
  cluster_.nodes.at(3).record.is_in_maintenance = true;
  EXPECT_GT(ApplyMoves(), 0);
  EXPECT_EQ(GetHome(volume, 1).node, 4);
}

TEST_F(PlacementTest, BusyVolumeIsNotSpreadOverANodeInMaintenance) {
  StartCluster(4, 6);
  const VolumeId busy = CreateVolume(500 * kGiB);
  read_rates_[busy] = 80;
  RunFor(30min);
  cluster_.nodes.at(1).record.is_in_maintenance = true;
  for (const HomeMove& move : policy_->PlanMoves(cluster_, {})) EXPECT_NE(move.target->node, 1);
}

TEST_F(PlacementTest, BusyVolumeIsSpreadOverFullDisksAndMovesStop) {
  StartCluster(4, 6);
  const VolumeId busy = CreateVolume(500 * kGiB);
  CreateVolume(4100 * kGiB);
  read_rates_[busy] = 80;
  RunFor(30min);
  int round_count = 0;
  while (ApplyMoves() > 0) ASSERT_LT(++round_count, 100);
  EXPECT_GE(ListDisks(busy, 0).size(), 3);
}

TEST_F(PlacementTest, DiskThatDependsOnSecondHomesLosesSeveralRunsAtOnce) {
  StartCluster(4, 12);
  const VolumeId busy = CreateVolume(500 * kGiB);
  read_rates_[busy] = 400;
  RunFor(10min);
  ASSERT_EQ(ListDisks(busy, 0).size(), 1);
  ApplyMoves();
  EXPECT_EQ(ListDisks(busy, 0).size(), 9);
}

TEST_F(PlacementTest, BusyVolumeIsNotSpreadWhileACapKeepsServersOff) {
  StartCluster(4, 6);
  read_rates_[CreateVolume(500 * kGiB)] = 80;
  CreateVolume(4100 * kGiB);
  cluster_.cap = {.max_machine_count = 2};
  RunFor(30min);
  EXPECT_EQ(ApplyMoves(), 0);
}

TEST_F(PlacementTest, UnwrittenRunsAheadOfImportsAreStripedOverSeparateDisks) {
  StartCluster(8, 24);
  const std::vector<VolumeId> imports = {CreateVolume(400 * kGiB), CreateVolume(400 * kGiB)};
  const VolumeId idle = CreateVolume(400 * kGiB);
  const DiskId current_disk = GetHome(imports[0], 0);
  for (int step = 0; step < 60; ++step) {
    for (const VolumeId id : imports) {
      VolumeReport& report = cluster_.volumes.at(id).report.GetMutable();
      report.allocated_size += 500 * kMiB;
      report.counters.written_bytes += 2500 * kMiB;  // The width follows the rate.
    }
    RunFor(kStep);
  }
  EXPECT_GT(ApplyMoves(), 0);
  EXPECT_EQ(ApplyMoves(), 0);
  std::set<DiskId> disks;
  for (const VolumeId id : imports) {
    const std::vector<RunPlacement>& runs = cluster_.volumes.at(id).record->runs;
    for (size_t index = 1; index <= 8; ++index) disks.insert(runs[index].disks[0]);
  }
  EXPECT_GE(disks.size(), 15);
  EXPECT_EQ(cluster_.volumes.at(imports[0]).record->runs[1].disks[0], current_disk);
  EXPECT_LE(ListDisks(idle, 0).size(), 2);
}

TEST_F(PlacementTest, IsolatedReadBurstStartsNoMove) {
  StartCluster(4, 6);
  read_rates_[CreateVolume(500 * kGiB)] = 1;
  const VolumeId volume = CreateVolume(200 * kGiB);
  RunFor(24h);
  read_rates_[volume] = 80;
  RunFor(4min);
  EXPECT_EQ(ApplyMoves(), 0);
}

TEST_F(PlacementTest, SmallVolumesShareAStripeOfTheirOwn) {
  StartCluster(4, 12);
  const VolumeId first = CreateVolume(40 * kGiB);
  const VolumeId large = CreateVolume(2 * kTiB);
  const std::set<DiskId> stripe = ListDisks(CreateVolume(20 * kGiB), 0);
  EXPECT_EQ(stripe.size(), 4);
  EXPECT_EQ(ListDisks(first, 0), stripe);
  for (const DiskId disk : ListDisks(large, 0)) EXPECT_FALSE(stripe.contains(disk));
}

TEST_F(PlacementTest, NearlyEmptyStripeStartsNoFurtherServer) {
  StartCluster(4, 6);
  CreateVolume(40 * kGiB);
  for (const DiskId disk : ListDisks(CreateVolume(4 * kTiB), 0)) EXPECT_EQ(disk.node, 1);
}

TEST_F(PlacementTest, ManyTinyVolumesAreSpreadEvenly) {
  StartCluster(4, 4);
  std::map<DiskId, int> volume_counts;
  for (int index = 0; index < 640; ++index) {
    const VolumeId volume = CreateVolume(kMiB);
    for (const size_t gear : {0, 1}) ++volume_counts[GetHome(volume, gear)];
  }
  for (const auto& [disk, count] : volume_counts) EXPECT_NEAR(count, 80, 2);
}

TEST_F(PlacementTest, VolumeGrowsOnItsOwnDiskAlthoughAnEarlierServerHasSpace) {
  StartCluster(6, 2);
  const VolumeId deleted = CreateVolume(500 * kGiB);
  CreateVolume(1200 * kGiB);
  const VolumeId grown = CreateVolume(200 * kGiB);
  cluster_.volumes.erase(deleted);
  VolumeRecord record = cluster_.volumes.at(grown).record;
  record.size *= 2;
  const auto runs = MakeRunPlacer(config_, cluster_, plan_)(record);
  ASSERT_NE(GetHome(grown, 0).node, 1);
  for (const RunPlacement& run : runs.value()) EXPECT_EQ(run.disks[0], GetHome(grown, 0));
}

TEST_F(PlacementTest, NewVolumeSkipsAGapThatWouldSplitIt) {
  StartCluster(6, 2);
  const VolumeId deleted = CreateVolume(100 * kGiB);
  CreateVolume(1600 * kGiB);
  cluster_.volumes.erase(deleted);
  const auto runs = MakeRunPlacer(config_, cluster_, plan_)({.id = 3, .size = 400 * kGiB});
  for (const RunPlacement& run : runs.value()) EXPECT_EQ(run.disks[0].node, 3);
}

TEST_F(PlacementTest, VolumeIsRefusedOnceTheHomeListsAreFull) {
  StartCluster(2, 1);
  const RunPlacer place_runs = MakeRunPlacer(config_, cluster_, plan_);
  VolumeRecord record{.id = 1, .size = kMiB};
  const uint64_t max_count = GetMaxHomeCount(kHomeCapacity) - GetReservedHomeCount(kHomeCapacity);
  for (; record.id <= max_count; ++record.id) ASSERT_TRUE(place_runs(record));
  const auto runs = place_runs(record);
  ASSERT_TRUE(HasError(runs, ErrorCode::kNoSpace));
  EXPECT_TRUE(runs.error().message.contains("count of homes"));
}

TEST_F(PlacementTest, TinyDiskDoesNotExhaustTheHomeListsOfTheOthers) {
  StartCluster(3, 1);
  NodeRecord& tiny_node = cluster_.nodes.at(3).record;
  tiny_node.home_capacity = 512 * kMiB;
  tiny_node.log_capacity =
      ResolveDiskProfile(config_.disk).DescribeDevice().capacity - (512 * kMiB);
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kHomeCapacity / 10 * 9}));
}

// Expected failure: journal/bugs/open/mixed-disk-sizes.md.
TEST_F(PlacementTest, RunFitsTheSmallestDisk) {
  constexpr uint64_t kTinyCapacity = 32 * kMiB;
  StartCluster(3, 1);
  NodeRecord& tiny_node = cluster_.nodes.at(3).record;
  tiny_node.home_capacity = kTinyCapacity;
  tiny_node.log_capacity =
      ResolveDiskProfile(config_.disk).DescribeDevice().capacity - kTinyCapacity;
  const auto runs = MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kGiB}).value();
  uint64_t run_size = 0;
  for (const RunPlacement& run : runs) run_size = std::max(run_size, run.range.length);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(run_size, kTinyCapacity), "run_size");
}

TEST_F(PlacementTest, VolumesLeaveHomesToSnapshotStores) {
  StartCluster(2, 1);
  const RunPlacer place_runs = MakeRunPlacer(config_, cluster_, plan_);
  VolumeRecord record{.id = 1, .size = kMiB};
  while (place_runs(record)) ++record.id;
  record.runs = {{{kSnapshotStoreOffset, 0}, {{1, 0}, {2, 0}}}};
  record.size += kSnapshotStoreOffset;
  ASSERT_TRUE(place_runs(record));
  while (place_runs(record)) ++record.id;
  EXPECT_EQ(record.id, GetMaxHomeCount(kHomeCapacity));
}

}  // namespace
}  // namespace spindown

#include <absl/functional/function_ref.h>

#include <cmath>

#include "base/random.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class PartnerTest : public PolicyFixture {
 protected:
  static constexpr uint32_t kDiskCount = 12;
  static constexpr uint64_t kNodeCapacity = kDiskCount * kHomeCapacity;

  PartnerTest() { config_.policy.reserves_repair_space = true; }

  void StartRacks(uint32_t rack_count, uint32_t rack_size) {
    StartCluster(rack_count * rack_size, kDiskCount);
    for (auto& [id, node] : cluster_.nodes) node.record.rack = std::to_string((id - 1) / rack_size);
  }

  // Creates volumes of log-normal sizes, a fifth of them archives.
  void FillCluster(double fill, uint64_t median_size) {
    const RunPlacer place_runs = MakeRunPlacer(config_, cluster_, plan_);
    auto free_size = static_cast<uint64_t>(fill * cluster_.nodes.size() * kNodeCapacity / 2);
    for (Random random(1); free_size >= kGiB;) {
      double exponent = -6;
      for (int count = 0; count < 12; ++count) exponent += random.DrawFraction();
      const auto size = static_cast<uint64_t>(std::exp(exponent) * median_size);
      VolumeRecord record = {.id = static_cast<VolumeId>(cluster_.volumes.size() + 1),
                             .size = std::min(AlignUp(size, kGiB), AlignDown(free_size, kGiB)),
                             .volume_class = random.DrawBernoulli(0.2) ? VolumeClass::kArchive
                                                                       : VolumeClass::kStandard};
      record.runs = place_runs(record).value();
      free_size -= record.size;
      cluster_.volumes[record.id].record = record;
    }
  }

  void VisitRuns(absl::FunctionRef<void(const RunPlacement&)> visit) const {
    for (const auto& [id, volume] : cluster_.volumes) {
      std::ranges::for_each(volume.record->runs, visit);
    }
  }

  static std::vector<DiskId> ListNodeDisks(NodeId node) {
    std::vector<DiskId> disks;
    disks.reserve(kDiskCount);
    for (uint32_t index = 0; index < kDiskCount; ++index) disks.push_back({node, index});
    return disks;
  }

  // Returns the bytes that the repair of `lost_disks` copies to each disk.
  std::map<DiskId, uint64_t> PlanRepair(const std::vector<DiskId>& lost_disks) {
    std::map<DiskId, uint64_t> sizes;
    for (const HomeMove& move : policy_->PlanMoves(cluster_, lost_disks)) {
      sizes[move.target.value()] +=
          cluster_.volumes.at(move.volume).record->runs[move.run_index].range.length;
    }
    return sizes;
  }

  static void ExpectBoundedSizes(const std::map<DiskId, uint64_t>& disk_sizes,
                                 uint64_t max_disk_size, uint64_t max_node_size) {
    ASSERT_FALSE(disk_sizes.empty());
    std::map<NodeId, uint64_t> node_sizes;
    for (const auto [disk, size] : disk_sizes) {
      EXPECT_LE(size, max_disk_size) << "disk " << disk.index << " of node " << disk.node;
      node_sizes[disk.node] += size;
    }
    for (const auto [node, size] : node_sizes) EXPECT_LE(size, max_node_size) << "node " << node;
  }
};

TEST_F(PartnerTest, NoPartnerHasMuchMoreThanAQuarterOfAServer) {
  for (const uint64_t median_size : {50 * kGiB, 600 * kGiB}) {
    cluster_ = {};
    StartRacks(4, 30);
    FillCluster(0.78, median_size);
    std::map<std::pair<NodeId, NodeId>, uint64_t> sizes;
    VisitRuns([&](const RunPlacement& run) {
      sizes[{run.disks[0].node, run.disks[1].node}] += run.range.length;
    });
    for (const auto& [nodes, size] : sizes) {
      EXPECT_LE(size, (kNodeCapacity / 4) + (kHomeCapacity / 2)) << nodes.first;
    }
  }
}

TEST_F(PartnerTest, NoPartnerHasMuchMoreThanItsShareOfADisk) {
  StartRacks(4, 30);
  FillCluster(0.78, 600 * kGiB);
  std::map<std::pair<DiskId, NodeId>, uint64_t> sizes;
  VisitRuns([&](const RunPlacement& run) {
    sizes[{run.disks[0], run.disks[1].node}] += run.range.length;
  });
  for (const auto& [key, size] : sizes) EXPECT_LE(size, kHomeCapacity / 2) << key.second;
}

TEST_F(PartnerTest, FurtherPartnersMixNoGears) {
  for (const uint32_t rack_size : {6, 8, 16}) {
    cluster_ = {};
    StartRacks(3, rack_size);
    FillCluster(0.78, 600 * kGiB);
    std::map<NodeId, std::set<size_t>> gears;
    VisitRuns([&](const RunPlacement& run) {
      for (const size_t gear : {0, 1}) gears[run.disks[gear].node].insert(gear);
    });
    for (const auto& [node, node_gears] : gears) EXPECT_EQ(node_gears.size(), 1) << rack_size;
  }
}

TEST_F(PartnerTest, SecondHomesOfAVolumeHaveOneStripeOverTheirPartners) {
  StartRacks(4, 8);
  for (const auto& [size, expected_count] :
       {std::pair(800 * kGiB, 4), {300 * kGiB, 2}, {100 * kGiB, 1}}) {
    const std::set<DiskId> disks = ListDisks(CreateVolume(size), 1);
    std::set<NodeId> nodes;
    for (const DiskId disk : disks) nodes.insert(disk.node);
    EXPECT_EQ(nodes.size(), expected_count);
    EXPECT_EQ(disks.size(), kDiskCount);
  }
}

TEST_F(PartnerTest, RepairOfAnyServerHasFourTargetsWithEightDisksEach) {
  StartRacks(4, 30);
  FillCluster(0.78, 600 * kGiB);
  std::set<NodeId> nodes;
  VisitRuns([&](const RunPlacement& run) {
    for (const DiskId disk : run.disks) nodes.insert(disk.node);
  });
  for (const NodeId node : nodes) {
    const std::vector<DiskId> lost_disks = ListNodeDisks(node);
    cluster_.nodes.at(node).power_state = NodePowerState::kFailed;
    const uint64_t run_size = AlignUp(kHomeCapacity / 32, kGiB);
    ExpectBoundedSizes(PlanRepair(lost_disks), (kNodeCapacity / 32) + run_size,
                       (kNodeCapacity / 4) + run_size);
    cluster_.nodes.at(node).power_state = NodePowerState::kOn;
  }
}

TEST_F(PartnerTest, RepairOfAServerGivesServingDisksHalfOfAShare) {
  StartRacks(4, 30);
  FillCluster(0.78, 600 * kGiB);
  RunFor(kStep);
  std::set<NodeId> serving_nodes;
  for (const auto& [id, volume] : cluster_.volumes) {
    if (volume.record->volume_class == VolumeClass::kArchive) continue;
    for (const DiskId disk : ListDisks(id, 0)) serving_nodes.insert(disk.node);
  }
  const std::vector<DiskId> lost_disks = ListNodeDisks(*serving_nodes.begin());
  cluster_.nodes.at(lost_disks[0].node).power_state = NodePowerState::kFailed;
  std::map<DiskId, uint64_t> sizes = PlanRepair(lost_disks);
  std::erase_if(sizes,
                [&](const auto& entry) { return !serving_nodes.contains(entry.first.node); });
  ExpectBoundedSizes(sizes, (kNodeCapacity / 64) + AlignUp(kHomeCapacity / 32, kGiB),
                     kNodeCapacity / 4);
}

TEST_F(PartnerTest, RepairOfADiskHasTwoTargets) {
  StartRacks(4, 30);
  FillCluster(0.78, 600 * kGiB);
  for (const size_t gear : {0, 1}) {
    const DiskId disk = GetHome(100, gear);
    GetDisk(disk).state = DiskState::kFailed;
    ExpectBoundedSizes(PlanRepair({disk}), kHomeCapacity / 8, kHomeCapacity / 16 * 9);
    GetDisk(disk).state = DiskState::kIdle;
  }
}

TEST_F(PartnerTest, RepairAvoidsDisksWithManyReads) {
  StartRacks(4, 8);
  const VolumeId lost = CreateVolume(770 * kGiB);
  const VolumeId busy = CreateVolume(100 * kGiB);
  read_rates_[busy] = 20;
  RunFor(10min);
  GetDisk(GetHome(lost, 0)).state = DiskState::kFailed;
  const std::map<DiskId, uint64_t> sizes = PlanRepair({GetHome(lost, 0)});
  ASSERT_FALSE(sizes.empty());
  EXPECT_FALSE(sizes.contains(GetHome(busy, 0)));
}

using RepairReserveTest = PartnerTest;

TEST_F(RepairReserveTest, VolumesLeaveTheSpaceOfOneServer) {
  StartRacks(4, 2);
  CreateVolume(3 * kNodeCapacity);
  VolumeRecord record{.id = 2, .size = kNodeCapacity / 4 * 3};
  const auto runs = MakeRunPlacer(config_, cluster_, plan_)(record);
  ASSERT_TRUE(HasError(runs, ErrorCode::kNoSpace));
  EXPECT_THAT(runs.error().message, testing::HasSubstr("policy.reserve_repair_space=false"));

  VolumeRecord store = record;
  store.runs = {{{kSnapshotStoreOffset, 0}, {{1, 0}, {3, 0}}}};
  store.size += kSnapshotStoreOffset;
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)(store));
  config_.policy.reserves_repair_space = false;
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)(record));
}

TEST_F(RepairReserveTest, EveryServerOfAFullClusterOfEighteenCanBeRepaired) {
  StartRacks(3, 6);
  const RunPlacer place_runs = MakeRunPlacer(config_, cluster_, plan_);
  for (VolumeId id = 1;; ++id) {
    VolumeRecord record{.id = id, .size = kNodeCapacity / 8};
    const auto runs = place_runs(record);
    if (!runs) break;
    record.runs = *runs;
    cluster_.volumes[id].record = record;
  }
  for (const auto& [node, observation] : cluster_.nodes) {
    const std::vector<DiskId> lost_disks = ListNodeDisks(node);
    size_t home_count = 0;
    VisitRuns([&](const RunPlacement& run) {
      home_count += std::ranges::count(run.disks, node, &DiskId::node);
    });
    policy_ = MakePowerPolicy(config_);
    policy_->UpdatePlan(cluster_);
    const std::vector<HomeMove> moves = policy_->PlanMoves(cluster_, lost_disks);
    const auto is_repair = [&](const HomeMove& move) { return move.source->node == node; };
    EXPECT_EQ(std::ranges::count_if(moves, is_repair), home_count) << node;
  }
}

TEST_F(RepairReserveTest, SmallClusterCanBeFilled) {
  StartRacks(2, 3);
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)({.id = 1, .size = kNodeCapacity / 10 * 29}));
}

class RebalancingTest : public PartnerTest {
 protected:
  void AddRack(uint32_t node_count) {
    for (NodeObservation node = cluster_.nodes.at(1); node_count-- > 0;) {
      node.record.id = cluster_.nodes.size() + 1;
      node.record.rack = "added";
      cluster_.nodes[node.record.id] = node;
    }
  }

  size_t ApplyAllMoves() {
    size_t total_count = 0;
    for (size_t count = 1; count > 0 && total_count < 10000; total_count += count) {
      RunFor(kStep);
      count = ApplyMoves();
    }
    return total_count;
  }
};

TEST_F(RebalancingTest, SpaceOfANewRackBecomesUsableWithoutMovingFirstHomes) {
  StartRacks(3, 8);
  FillCluster(0.9, 600 * kGiB);
  AddRack(8);
  const VolumeRecord record{.id = 1000, .size = 4 * kNodeCapacity};
  ASSERT_FALSE(MakeRunPlacer(config_, cluster_, plan_)(record));
  const ClusterObservation previous = cluster_;
  // 2.3 servers have to move.
  EXPECT_LT(ApplyAllMoves(), 3 * kDiskCount * 32);
  EXPECT_TRUE(MakeRunPlacer(config_, cluster_, plan_)(record));
  const auto get_first_home = [](const RunPlacement& run) { return run.disks.front(); };
  for (const auto& [id, volume] : previous.volumes) {
    EXPECT_TRUE(std::ranges::equal(volume.record->runs, cluster_.volumes.at(id).record->runs, {},
                                   get_first_home, get_first_home));
  }
}

TEST_F(RebalancingTest, NothingMovesWhileTheOtherRacksHaveSpace) {
  StartRacks(3, 8);
  FillCluster(0.7, 600 * kGiB);
  AddRack(16);
  EXPECT_EQ(ApplyAllMoves(), 0);
}

}  // namespace
}  // namespace spindown

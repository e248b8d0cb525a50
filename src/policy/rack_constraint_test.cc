#include <gtest/gtest-spi.h>

#include "metadata/failure_domain.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

class RackConstraintTest : public PolicyFixture {
 protected:
  void LabelRacks(const std::vector<std::string>& racks) {
    for (auto& [id, node] : cluster_.nodes) node.record.rack = racks.at(id - 1);
  }
  void StartRacks(uint32_t node_count, uint32_t rack_count, uint32_t disk_count) {
    cluster_ = {};
    StartCluster(node_count, disk_count);
    LabelRacks(MakeEqualRackLabels(node_count, rack_count).value());
  }
  const std::string& GetRack(DiskId disk) const { return cluster_.nodes.at(disk.node).record.rack; }

  void FillCluster(double fraction) {
    const uint64_t capacity =
        cluster_.nodes.size() * cluster_.nodes.at(1).disks.size() * kHomeCapacity;
    auto remaining_size = static_cast<uint64_t>(fraction * static_cast<double>(capacity) / 2);
    for (uint64_t index = 1; remaining_size > 0; ++index) {
      const uint64_t size = std::min(remaining_size, (1 + ((index * 739) % 2000)) * kGiB);
      CreateVolume(size, index % 5 == 0 ? VolumeClass::kArchive : VolumeClass::kStandard);
      remaining_size -= size;
    }
  }

  size_t CountRuns(auto is_counted) const {
    size_t count = 0;
    for (const auto& [id, volume] : cluster_.volumes) {
      count += std::ranges::count_if(volume.record->runs, is_counted);
    }
    return count;
  }
  size_t CountSingleRackRuns() const {
    return CountRuns([&](const RunPlacement& run) {
      return std::ranges::all_of(
          run.disks, [&](DiskId disk) { return GetRack(disk) == GetRack(run.disks[0]); });
    });
  }

  // Applies moves until there are none, and completes each at once.
  void ConvergeHomes(const std::vector<DiskId>& lost_disks = {}) {
    int round_count = 0;
    do {
      ASSERT_LT(++round_count, 1000);
      for (auto& [id, volume] : cluster_.volumes) {
        std::vector<RunState> runs;
        for (const RunPlacement& run : volume.record->runs) {
          RunState& state = runs.emplace_back();
          for (const DiskId disk : run.disks) state.homes.push_back({.disk = disk});
        }
        volume.state.runs = runs;
        ++volume.change_count;
      }
    } while (ApplyMoves(lost_disks) > 0);
  }

  // Applies moves until there are none, and completes none of them.
  void StartAllMoves(const std::vector<DiskId>& lost_disks = {}) {
    int round_count = 0;
    while (ApplyMoves(lost_disks) > 0) ASSERT_LT(++round_count, 1000);
  }

  // Returns the disks of `rack`.
  std::vector<DiskId> SetRackState(std::string_view rack, NodePowerState state) {
    std::vector<DiskId> disks;
    for (auto& [id, node] : cluster_.nodes) {
      if (node.record.rack != rack) continue;
      node.power_state = state;
      for (uint32_t index = 0; index < node.disks.size(); ++index) disks.push_back({id, index});
    }
    return disks;
  }

  void ExpectSeparateLogPairs() const {
    for (const auto& [id, volume] : plan_.volumes) {
      EXPECT_FALSE(volume.log_pairs.empty());
      for (const auto& [first, second] : volume.log_pairs) {
        EXPECT_NE(GetRack(first), GetRack(second));
      }
    }
  }
};

TEST_F(RackConstraintTest, NearlyFullRacksSeparateEveryRun) {
  for (const uint32_t node_count : {3, 6, 9, 12, 24, 90}) {
    StartRacks(node_count, 3, 4);
    FillCluster(0.97);
    EXPECT_EQ(CountSingleRackRuns(), 0) << node_count << " nodes";
  }
}

TEST_F(RackConstraintTest, VolumeThatFitsOnlyInOneRackIsRefused) {
  StartCluster(4, 1);
  LabelRacks({"a", "a", "a", "b"});
  CreateVolume(kHomeCapacity);
  const auto runs = MakeRunPlacer(config_, cluster_, plan_)({.id = 2, .size = kGiB});
  ASSERT_TRUE(HasError(runs, ErrorCode::kNoSpace));
  EXPECT_THAT(runs.error().message, testing::HasSubstr("in at least two racks"));
}

TEST_F(RackConstraintTest, EachRackHasItsShareOfFirstHomesAndManagers) {
  StartRacks(90, 3, 2);
  FillCluster(0.78);
  RunFor(1min);
  std::map<std::string, double> manager_counts;
  for (const auto& [id, volume] : plan_.volumes) ++manager_counts[GetRack({volume.manager, 0})];
  const double run_count = CountRuns([](const RunPlacement&) { return true; });
  for (const std::string rack : {"r1", "r2", "r3"}) {
    EXPECT_NEAR(manager_counts[rack] / plan_.volumes.size(), 1.0 / 3, 0.07);
    EXPECT_NEAR(CountRuns([&](const RunPlacement& run) { return GetRack(run.disks[0]) == rack; }) /
                    run_count,
                1.0 / 3, 0.07);
  }
}

TEST_F(RackConstraintTest, LogPairsSpanRacksUnderEveryPolicyAndCap) {
  for (const std::string_view policy_name : kPolicyNames) {
    for (const uint32_t machine_count : {12, 4, 3, 2}) {
      SCOPED_TRACE(fmt::format("policy={} machine_count={}", policy_name, machine_count));
      config_.policy.name = policy_name;
      cluster_ = {};
      StartCluster(12, 2);
      for (int index = 0; index < 4; ++index) read_rates_[CreateVolume(1500 * kGiB)] = 1;
      // Every first home is in rack "a".
      LabelRacks({"a", "b", "a", "b", "a", "b", "a", "b", "c", "c", "c", "c"});
      RunFor(20min);
      cluster_.cap = {.max_machine_count = machine_count};
      RunFor(1h);
      ExpectSeparateLogPairs();
      EXPECT_LE(CountPoweredNodes(), machine_count);
    }
  }
}

TEST_F(RackConstraintTest, LastRackGetsLogPairsOnlyWithTheLeadersPermission) {
  StartRacks(6, 2, 2);
  const VolumeId volume = CreateVolume(kGiB);
  SetRackState("r2", NodePowerState::kFailed);
  RunFor(1min);
  EXPECT_TRUE(plan_.volumes.at(volume).log_pairs.empty());

  for (const NodeId id : {1, 2, 3}) cluster_.nodes.at(id).record.allows_same_rack_logs = true;
  RunFor(kStep);
  EXPECT_FALSE(plan_.volumes.at(volume).log_pairs.empty());

  for (const NodeId id : {1, 2, 3}) cluster_.nodes.at(id).record.allows_same_rack_logs = false;
  SetRackState("r2", NodePowerState::kOn);
  RunFor(kStep);
  ExpectSeparateLogPairs();
}

TEST_F(RackConstraintTest, DrainDoesNotJoinHomesInOneRack) {
  StartCluster(4, 1);
  LabelRacks({"a", "a", "a", "b"});
  CreateVolume(kGiB);
  cluster_.nodes.at(4).record.is_evacuating = true;
  RunFor(20min);
  EXPECT_EQ(ApplyMoves(), 0);
  EXPECT_EQ(ApplyMoves({{4, 0}}), 0);
}

TEST_F(RackConstraintTest, DrainStaysInItsRackIfTheRackOfTheOtherHomeIsUnknown) {
  for (const size_t gear : {0, 1}) {
    StartRacks(6, 2, 1);
    const VolumeId volume = CreateVolume(kGiB);
    const std::string source_rack = GetRack(GetHome(volume, gear));
    cluster_.nodes.at(GetHome(volume, gear).node).record.is_evacuating = true;
    NodeObservation& restored_node = cluster_.nodes.at(GetHome(volume, 1 - gear).node);
    restored_node.record.rack.clear();
    restored_node.power_state = NodePowerState::kFailed;
    EXPECT_GT(ApplyMoves(), 0);
    EXPECT_EQ(GetRack(GetHome(volume, gear)), source_rack);
  }
}

TEST_F(RackConstraintTest, RepairWithinOneRackIsSeparatedWhenTheOtherReturns) {
  StartRacks(4, 2, 1);
  const VolumeId volume = CreateVolume(100 * kGiB);
  ConvergeHomes(SetRackState("r2", NodePowerState::kFailed));
  EXPECT_EQ(CountSingleRackRuns(), cluster_.volumes.at(volume).record->runs.size());
  SetRackState("r2", NodePowerState::kOn);
  ConvergeHomes();
  EXPECT_EQ(CountSingleRackRuns(), 0);
}

TEST_F(RackConstraintTest, UnfinishedRepairWithinOneRackIsReverted) {
  StartRacks(6, 2, 4);
  const VolumeId volume = CreateVolume(100 * kGiB);
  ConvergeHomes();
  const std::vector<RunPlacement> original_runs = cluster_.volumes.at(volume).record->runs;
  EXPECT_EQ(ApplyMoves(SetRackState("r2", NodePowerState::kFailed)), original_runs.size());
  SetRackState("r2", NodePowerState::kOn);
  ApplyMoves();
  EXPECT_EQ(cluster_.volumes.at(volume).record->runs, original_runs);
}

TEST_F(RackConstraintTest, RepairWhoseTargetFailsIsRevertedToItsSource) {
  StartRacks(9, 3, 4);
  const VolumeId volume = CreateVolume(100 * kGiB);
  ConvergeHomes();
  const std::vector<RunPlacement> original_runs = cluster_.volumes.at(volume).record->runs;
  const std::string source_rack = GetRack(GetHome(volume, 1));
  StartAllMoves(SetRackState(source_rack, NodePowerState::kFailed));
  SetRackState(source_rack, NodePowerState::kOn);
  StartAllMoves(SetRackState(GetRack(GetHome(volume, 1)), NodePowerState::kFailed));
  EXPECT_EQ(cluster_.volumes.at(volume).record->runs, original_runs);
}

TEST_F(RackConstraintTest, RackLossDuringRepairsKeepsEveryRemainingHomeInThePlacement) {
  StartRacks(24, 3, 12);
  FillCluster(0.78);
  ConvergeHomes();
  StartAllMoves(SetRackState("r1", NodePowerState::kFailed));
  SetRackState("r1", NodePowerState::kOn);
  StartAllMoves();
  const std::vector<DiskId> lost_disks = SetRackState("r2", NodePowerState::kFailed);
  for (const DiskId disk : lost_disks) cluster_.nodes.at(disk.node).record.is_removed = true;
  StartAllMoves(lost_disks);

  size_t omitted_home_count = 0;
  for (const auto& [id, volume] : cluster_.volumes) {
    for (size_t index = 0; index < volume.state.runs.size(); ++index) {
      omitted_home_count +=
          std::ranges::count_if(volume.state.runs[index].homes, [&](const HomeRecord& home) {
            return GetRack(home.disk) != "r2" &&
                   std::ranges::count(volume.record->runs[index].disks, home.disk) == 0;
          });
    }
  }
  EXPECT_EQ(omitted_home_count, 0);
}

TEST_F(RackConstraintTest, NodeThatBootsForAForcedReclaimStaysOnUntilItEnds) {
  config_.policy.shed_reserve_percent = 0;
  StartRacks(9, 3, 1);
  const VolumeId volume = CreateVolume(kGiB);
  const DiskId home = GetHome(volume, 1);
  RunFor(1h);
  ASSERT_FALSE(IsPowered(home.node));
  VolumeReport& report = cluster_.volumes.at(volume).report.GetMutable();
  report.phase = ManagerPhase::kServing;
  report.home_disks = {{.disk = home, .pending_bytes = kMiB, .pending_age = 10min}};
  report.needed_nodes = {home.node};
  RunFor(kStep);
  report.needed_nodes.clear();
  RunFor(1min);
  EXPECT_TRUE(IsPowered(home.node));
  report.home_disks.clear();
  RunFor(1min);
  EXPECT_FALSE(IsPowered(home.node));
}

// Release 0.1.0 mirrored the first rack to the second, and the third to itself.
TEST_F(RackConstraintTest, HomesOfOneRackAreSeparatedAlthoughTheOtherRacksAreFull) {
  StartCluster(8, 2);
  const VolumeId mirrored = CreateVolume(8 * kHomeCapacity - (16 * kGiB));
  StartCluster(12, 2);
  CreateVolume(3 * kHomeCapacity);
  LabelRacks({"a", "b", "a", "b", "a", "b", "a", "b", "c", "c", "c", "c"});
  ASSERT_GT(CountSingleRackRuns(), cluster_.volumes.at(mirrored).record->runs.size() / 4);
  ConvergeHomes();
  EXPECT_EQ(CountSingleRackRuns(), 0);
}

// Expected to fail: journal/bugs/open/third-home-blocks-separation.md.
TEST_F(RackConstraintTest, ThirdHomeLeavesAFullRackForARunWithoutAHomeThere) {
  StartCluster(3, 1);
  VolumeRecord triple{.id = 1, .size = kHomeCapacity / 10 * 9, .replica_count = 3};
  triple.runs = MakeRunPlacer(config_, cluster_, plan_)(triple).value();
  cluster_.volumes[triple.id].record = triple;
  StartCluster(5, 1);
  CreateVolume(kHomeCapacity / 2);
  StartCluster(7, 1);
  LabelRacks({"a", "b", "b", "a", "a", "a", "a"});
  ASSERT_GT(CountSingleRackRuns(), 0);
  ConvergeHomes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountSingleRackRuns(), 0), "CountSingleRackRuns");
}

TEST_F(RackConstraintTest, DestroyedHomesWithoutSpaceAreRemovedUntilNodesAreAdded) {
  StartRacks(6, 3, 1);
  FillCluster(0.9);
  const std::vector<DiskId> lost_disks = SetRackState("r1", NodePowerState::kFailed);
  const auto lacks_home = [](const RunPlacement& run) { return run.disks.size() < 2; };
  ConvergeHomes(lost_disks);
  EXPECT_EQ(CountRuns(lacks_home), 0);

  for (const DiskId disk : lost_disks) cluster_.nodes.at(disk.node).record.is_removed = true;
  ConvergeHomes(lost_disks);
  EXPECT_GT(CountRuns(lacks_home), 0);
  EXPECT_EQ(CountRuns([&](const RunPlacement& run) {
              return std::ranges::find_first_of(run.disks, lost_disks) != run.disks.end();
            }),
            0);

  for (const NodeId id : {7, 8}) {
    cluster_.nodes[id] = cluster_.nodes.at(6);
    cluster_.nodes[id].record.id = id;
    cluster_.nodes[id].record.rack = "r4";
  }
  ConvergeHomes(lost_disks);
  EXPECT_EQ(CountSingleRackRuns(), 0);
}

}  // namespace
}  // namespace spindown

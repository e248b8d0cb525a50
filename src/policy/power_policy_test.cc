#include <ranges>
#include <set>

#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using enum VolumePowerState;
using PowerPolicyTest = PolicyFixture;

TEST_F(PowerPolicyTest, EmptyClusterHasEmptyPlan) {
  StartCluster(0, 0);
  RunFor(kStep);
  EXPECT_TRUE(plan_.nodes.empty());
}

TEST_F(PowerPolicyTest, UnreadVolumeStartsAwakeAndSleepsWithinThirtyMinutes) {
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(kStep);
  EXPECT_EQ(GetState(volume), kActive);
  RunFor(29min);
  EXPECT_EQ(GetState(volume), kSleeping);
  EXPECT_EQ(GetDisk(GetHome(volume, 0)).state, DiskState::kStandby);
}

TEST_F(PowerPolicyTest, SustainedWriterKeepsEveryHomeSpinningUntilItsBacklogIsReclaimed) {
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(kTiB);
  VolumeReport& report = cluster_.volumes.at(volume).report.GetMutable();
  const auto write_for = [&](Duration duration, uint64_t bytes_per_second) {
    for (; duration > 0s; duration -= kStep) {
      report.counters.written_bytes += bytes_per_second * (kStep / 1s);
      RunFor(kStep);
    }
  };
  write_for(1h, 5 * kMiB);
  EXPECT_EQ(GetState(volume), kSleeping);
  write_for(1min, 80 * kMiB);
  EXPECT_EQ(GetState(volume), kActive);
  report.backlog_fraction = 0.3;
  RunFor(1h);
  for (const size_t gear : {0, 1}) EXPECT_TRUE(IsSpinning(GetDisk(GetHome(volume, gear)).state));
  report.backlog_fraction = 0;
  RunFor(1min);
  EXPECT_EQ(GetState(volume), kSleeping);
}

TEST_F(PowerPolicyTest, SustainedWritersLogBeyondTheCoreAndNotOnTheHomesThatTheyFill) {
  StartCluster(24, 12);
  for (int count = 0; count < 96; ++count) CreateVolume(900 * kGiB);
  std::set<DiskId> filled_disks;
  for (VolumeId id = 1; id <= 16; ++id) {
    for (const size_t gear : {0, 1}) {
      filled_disks.insert(GetHome(id, gear));
      cluster_.volumes.at(id).report.GetMutable().home_disks.push_back(
          {.disk = GetHome(id, gear), .pending_bytes = kGiB});
    }
  }
  for (Duration time{}; time < 20min; time += kStep) {
    for (VolumeId id = 1; id <= 16; ++id) {
      cluster_.volumes.at(id).report.GetMutable().counters.written_bytes +=
          60 * kMiB * (kStep / 1s);
    }
    RunFor(kStep);
  }
  std::set<NodeId> log_nodes;
  for (VolumeId id = 1; id <= 16; ++id) {
    for (const LogPair& pair : plan_.volumes.at(id).log_pairs) {
      for (const DiskId disk : pair) {
        EXPECT_FALSE(filled_disks.contains(disk));
        log_nodes.insert(disk.node);
      }
    }
  }
  EXPECT_GE(log_nodes.size(), 9);
}

TEST_F(PowerPolicyTest, ClassDeterminesWhichServersStayPowered) {
  config_.policy.shed_reserve_percent = 0;
  StartCluster(12, 1);
  const VolumeId latency = CreateVolume(kGiB, VolumeClass::kLatency);
  const VolumeId standard = CreateVolume(2 * kTiB);
  const VolumeId archive = CreateVolume(kGiB, VolumeClass::kArchive);
  RunFor(1h);
  EXPECT_EQ(GetState(latency), kReduced);
  EXPECT_TRUE(IsPowered(GetHome(latency, 1).node));
  for (const DiskId disk : ListDisks(standard, 0)) EXPECT_TRUE(IsPowered(disk.node));
  EXPECT_FALSE(IsPowered(ListDisks(standard, 1).rbegin()->node));
  EXPECT_FALSE(IsPowered(GetHome(archive, 0).node));
  EXPECT_FALSE(IsPowered(GetHome(archive, 1).node));
}

TEST_F(PowerPolicyTest, SpinningClassKeepsFirstHomeSpinningAndSecondHomeOff) {
  config_.policy.shed_reserve_percent = 0;
  StartCluster(12, 1);
  CreateVolume(2 * kTiB);
  const VolumeId volume = CreateVolume(500 * kGiB, VolumeClass::kSpinning);
  RunFor(2h);
  EXPECT_EQ(GetState(volume), kReduced);
  for (const DiskId disk : ListDisks(volume, 0)) EXPECT_TRUE(IsSpinning(GetDisk(disk).state));
  for (const DiskId disk : ListDisks(volume, 1)) EXPECT_FALSE(IsPowered(disk.node));
}

TEST_F(PowerPolicyTest, OverloadActivatesSecondHomeAtOnceAndReleasesItLazily) {
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(256 * kMiB);
  read_rates_[volume] = 5;
  RunFor(20min);
  EXPECT_EQ(GetState(volume), kReduced);
  read_rates_[volume] = 200;
  RunFor(20s);
  EXPECT_EQ(GetState(volume), kActive);
  EXPECT_TRUE(IsSpinning(GetDisk(GetHome(volume, 1)).state));
  read_rates_[volume] = 5;
  RunFor(10min);
  EXPECT_EQ(GetState(volume), kActive);
  RunFor(1h);
  EXPECT_EQ(GetState(volume), kReduced);
}

TEST_F(PowerPolicyTest, OverloadThatViolatesAWindowHoldsSecondHomesForTwoHours) {
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(kGiB);
  read_rates_[volume] = 200;
  RunFor(1min);
  cluster_.volumes.at(volume).report.GetMutable().counters.slow_read_count += 1000;
  for (const DiskId disk : ListDisks(volume, 0)) GetDisk(disk).slow_client_read_count += 1000;
  read_rates_[volume] = 5;
  RunFor(110min);
  EXPECT_EQ(GetState(volume), kActive);
  RunFor(1h);
  EXPECT_EQ(GetState(volume), kReduced);
}

TEST_F(PowerPolicyTest, QueueingOnManyVolumesActivatesTheirSecondHomes) {
  constexpr VolumeId kVolumeCount = 100;
  StartCluster(20, 12);
  for (VolumeId id = 1; id <= kVolumeCount; ++id) read_rates_[CreateVolume(700 * kGiB)] = 20;
  for (Duration elapsed{}; elapsed < 20min; elapsed += kStep) {
    for (VolumeId id = 1; id <= 10; ++id) {
      cluster_.volumes.at(id).report.GetMutable().counters.slow_read_count += 10;
      for (const DiskId disk : ListDisks(id, 0)) GetDisk(disk).slow_client_read_count += 5;
    }
    RunFor(kStep);
  }
  EXPECT_EQ(GetState(1), kActive);
  EXPECT_EQ(GetState(kVolumeCount), kReduced);
}

TEST_F(PowerPolicyTest, ReadsThatTheNetworkDelaysActivateNoSecondHome) {
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(500 * kGiB);
  read_rates_[volume] = 20;
  for (Duration elapsed{}; elapsed < 20min; elapsed += kStep) {
    cluster_.volumes.at(volume).report.GetMutable().counters.slow_read_count += 50;
    RunFor(kStep);
  }
  EXPECT_EQ(GetState(volume), kReduced);
}

TEST_F(PowerPolicyTest, SlowSeeksActivateNoSecondHomeButQueueingDoes) {
  config_.disk.profile = "nearline-7200";
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(500 * kGiB);
  read_rates_[volume] = 10;
  const auto run_with_slow_reads = [&](Duration latency) {
    VolumeReport& report = cluster_.volumes.at(volume).report.GetMutable();
    const auto index =
        std::ranges::lower_bound(kReadLatencyBounds, latency) - kReadLatencyBounds.begin();
    for (Duration elapsed{}; elapsed < 30min; elapsed += kStep) {
      report.counters.slow_read_count += 2;
      GetDisk(GetHome(volume, 0)).slow_client_read_count += 2;
      report.read_latency_counts.at(index) += 2;
      RunFor(kStep);
    }
  };
  run_with_slow_reads(25ms);
  EXPECT_EQ(GetState(volume), kReduced);
  run_with_slow_reads(80ms);
  EXPECT_EQ(GetState(volume), kActive);
}

TEST_F(PowerPolicyTest, LogPairsDoNotChangeFasterThanAppendsCommit) {
  StartCluster(12, 12);
  const VolumeId volume = CreateVolume(50 * kTiB);
  RunFor(1min);
  GetDisk(plan_.volumes.at(volume).log_pairs.front()[0]).log_fill_fraction = 1;
  RunFor(kStep);
  const std::vector<LogPair> pairs = plan_.volumes.at(volume).log_pairs;
  GetDisk(pairs.front()[0]).log_fill_fraction = 1;
  cluster_.time += 20ms;
  EXPECT_EQ(policy_->UpdatePlan(cluster_).volumes.at(volume).log_pairs, pairs);
}

TEST_F(PowerPolicyTest, SteepRiseOfWritesSplitsLogGroupWithinTwoReports) {
  StartCluster(12, 12);
  const std::array volumes = {CreateVolume(30 * kTiB), CreateVolume(20 * kTiB)};
  RunFor(1min);
  ASSERT_EQ(plan_.volumes.at(volumes[0]).log_pairs, plan_.volumes.at(volumes[1]).log_pairs);
  for (int report_index = 0; report_index < 2; ++report_index) {
    for (auto& [id, volume] : cluster_.volumes) {
      volume.report.GetMutable().counters.written_bytes += 300 * kMiB;
    }
    RunFor(kStep);
  }
  EXPECT_NE(plan_.volumes.at(volumes[0]).log_pairs, plan_.volumes.at(volumes[1]).log_pairs);
}

TEST_F(PowerPolicyTest, FullLogIsKeptUntilItThrottlesIfAllLogsAreFull) {
  StartCluster(12, 12);
  const VolumeId volume = CreateVolume(50 * kTiB);
  for (auto& [id, node] : cluster_.nodes) {
    for (DiskReport& disk : node.disks) disk.log_fill_fraction = 0.85;
  }
  RunFor(30s);
  const LogPair pair = plan_.volumes.at(volume).log_pairs.front();
  GetDisk(pair[0]).log_fill_fraction = 0.89;
  RunFor(kStep);
  EXPECT_EQ(plan_.volumes.at(volume).log_pairs.front(), pair);
  GetDisk(pair[0]).log_fill_fraction = 0.91;
  RunFor(kStep);
  EXPECT_NE(plan_.volumes.at(volume).log_pairs.front(), pair);
}

TEST_F(PowerPolicyTest, SteepRiseOfSmallWritesSpreadsLogGroupsOverRacks) {
  StartCluster(100, 4);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = std::to_string(id / 4);
  for (int count = 0; count < 3; ++count) CreateVolume(48 * kTiB);
  RunFor(1min);
  for (int report_index = 0; report_index < 2; ++report_index) {
    for (auto& [id, volume] : cluster_.volumes) {
      volume.report.GetMutable().counters.write_count += 30'000;
    }
    RunFor(kStep);
  }
  std::set<std::string> racks;
  for (const auto& [id, volume] : plan_.volumes) {
    for (const DiskId disk : volume.log_pairs | std::views::join) {
      racks.insert(cluster_.nodes.at(disk.node).record.rack);
    }
  }
  EXPECT_EQ(racks.size(), 12);
}

TEST_F(PowerPolicyTest, ColocatedManagersLeaveTheShedReserveWhenTheirVolumesSleep) {
  StartCluster(20, 1);
  for (int count = 0; count < 10; ++count) read_rates_[CreateVolume(kHomeCapacity / 16 * 15)] = 5;
  RunFor(5min);
  std::set<NodeId> servers;
  for (const auto& [id, volume] : plan_.volumes) {
    EXPECT_TRUE(ListDisks(id, 0).contains({volume.manager, 0}));
    servers.insert(volume.manager);
  }
  ASSERT_EQ(servers.size(), 10);

  read_rates_.clear();
  for (auto& [id, volume] : cluster_.volumes) {
    volume.command = {.should_sleep = true, .time = cluster_.time};
  }
  RunFor(30s);
  for (const auto& [id, volume] : plan_.volumes) {
    EXPECT_TRUE(ListDisks(id, 0).contains({volume.manager, 0})) << "handover after a short sleep";
  }
  RunFor(270s);
  for (const auto& [id, volume] : plan_.volumes) servers.erase(volume.manager);
  EXPECT_EQ(servers.size(), 7);
}

TEST_F(PowerPolicyTest, ManagersUseEveryServingNodeOnlyWhileItIsBusy) {
  StartCluster(20, 1);
  for (int count = 0; count < 10; ++count) read_rates_[CreateVolume(kHomeCapacity / 16 * 15)] = 5;
  const auto count_hosts = [&] {
    std::set<NodeId> hosts;
    for (const auto& [id, volume] : plan_.volumes) hosts.insert(volume.manager);
    return hosts.size();
  };
  RunFor(kStep);
  EXPECT_EQ(count_hosts(), 10);
  RunFor(20min);
  EXPECT_EQ(count_hosts(), 10);
  read_rates_.clear();
  RunFor(15min);
  EXPECT_EQ(count_hosts(), 3);
}

TEST_F(PowerPolicyTest, NewLeaderMovesNoColocatedManager) {
  StartCluster(20, 1);
  for (int count = 0; count < 10; ++count) read_rates_[CreateVolume(kHomeCapacity / 16 * 15)] = 5;
  RunFor(20min);
  const PowerPlan earlier_plan = plan_;
  policy_ = MakePowerPolicy(config_);
  RunFor(kStep);
  for (const auto& [id, volume] : plan_.volumes) {
    EXPECT_EQ(volume.manager, earlier_plan.volumes.at(id).manager);
  }
}

TEST_F(PowerPolicyTest, OnlyServingNodeTakesNoMoreManagersThanACoreNode) {
  StartCluster(10, 4);
  for (int count = 0; count < 12; ++count) read_rates_[CreateVolume(kGiB)] = 1;
  RunFor(5min);
  EXPECT_EQ(std::ranges::count_if(plan_.volumes,
                                  [](const auto& entry) { return entry.second.manager == 1; }),
            4);
}

TEST_F(PowerPolicyTest, ManagersAreNotColocatedWithDisksThatHaveNoMechanics) {
  config_.disk.profile = "passthrough";
  StartCluster(10, 4);
  const VolumeId volume = CreateVolume(kGiB);
  read_rates_[volume] = 5;
  RunFor(5min);
  EXPECT_FALSE(ListDisks(volume, 0).contains({plan_.volumes.at(volume).manager, 0}));
}

TEST_F(PowerPolicyTest, ManyLightVolumesOfOneManagerSpreadOverTheCore) {
  StartCluster(6, 2);
  for (int count = 0; count < 300; ++count) CreateVolume(kGiB);
  RunFor(1min);
  const NodeId first_host = plan_.volumes.at(1).manager;
  for (auto& [id, volume] : cluster_.volumes) volume.manager = first_host;
  policy_ = MakePowerPolicy(config_);
  RunFor(5min);
  std::map<NodeId, int> volume_counts;
  for (const auto& [id, volume] : plan_.volumes) ++volume_counts[volume.manager];
  EXPECT_EQ(volume_counts.size(), 3);
  EXPECT_LT(volume_counts[first_host], 150);
}

TEST_F(PowerPolicyTest, DailyJobIsAnticipatedAfterControllerFailover) {
  StartCluster(6, 2);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(2h);
  read_rates_[volume] = 1;
  RunFor(30min);
  read_rates_.clear();
  RunFor(10h);

  const std::string history = policy_->SaveHistory(volume);
  policy_ = MakePowerPolicy(config_);
  policy_->RestoreHistory(volume, history);
  RunFor(kStep);
  EXPECT_EQ(GetState(volume), kSleeping);
  RunFor(12h + 30min);
  EXPECT_EQ(GetState(volume), kSleeping);
  RunFor(58min);
  EXPECT_EQ(GetState(volume), kReduced);
}

TEST_F(PowerPolicyTest, PeriodicReaderStaysWithinStartStopBudget) {
  config_.policy.targets_each_volume = false;
  StartCluster(6, 2);
  read_rates_[CreateVolume(kHomeCapacity)] = 1000;
  CreateVolume(kHomeCapacity);
  const VolumeId polled = CreateVolume(100 * kGiB);
  for (Duration elapsed{}; elapsed < 24h; elapsed += 12min) {
    RunFor(12min);
    RecordReads(polled, 1);
  }
  EXPECT_THAT(GetDisk(GetHome(polled, 0)).spin_up_count,
              testing::AllOf(testing::Gt(2), testing::Le(12)));
}

TEST_F(PowerPolicyTest, SmallStallBudgetKeepsOnlyTheDiskWithTheMostBurstsSpinning) {
  StartCluster(6, 12);
  read_rates_[CreateVolume(kHomeCapacity)] = 12;
  const VolumeId large = CreateVolume(4 * kTiB);
  const std::array volumes = {large, CreateVolume(100 * kGiB), CreateVolume(100 * kGiB),
                              CreateVolume(100 * kGiB)};
  for (size_t index = 0; index < 12; ++index) {
    RecordReads(volumes[index % volumes.size()], 40);
    RunFor(3h);
  }
  EXPECT_EQ(GetState(volumes[1]), kSleeping);
  EXPECT_EQ(GetState(large), kSleeping);
  EXPECT_THAT(plan_.volumes.at(large).reason, testing::HasSubstr("disks spinning"));

  for (const DiskId disk : ListDisks(large, 0)) {
    if (disk == GetHome(large, 0)) continue;  // It also serves the volume that is being read.
    EXPECT_EQ(IsSpinning(GetDisk(disk).state), disk == GetHome(volumes[1], 0));
  }
}

TEST_F(PowerPolicyTest, AnyOneFailureLeavesOneLogPair) {
  for (const uint32_t node_count : {3, 4, 10}) {
    config_.policy.name = "offload";
    cluster_ = {};
    StartCluster(node_count, 2);
    const VolumeId volume = CreateVolume(kGiB);
    RunFor(1min);
    for (NodeId failed = 1; failed <= node_count; ++failed) {
      EXPECT_TRUE(std::ranges::any_of(plan_.volumes.at(volume).log_pairs, [&](const LogPair& pair) {
        return pair[0].node != failed && pair[1].node != failed && pair[0].node != pair[1].node;
      }));
    }
  }
}

TEST_F(PowerPolicyTest, NoServerPowersOffWhileTheLogsAreFull) {
  StartCluster(10, 2);
  CreateVolume(kGiB);
  RunFor(9min);
  for (auto& [id, node] : cluster_.nodes) {
    node.disks[0].log_fill_fraction = 1;
    node.disks[1].log_fill_fraction = 0.5;
  }
  RunFor(5min);
  EXPECT_EQ(CountPoweredNodes(), 10);
}

TEST_F(PowerPolicyTest, IdleTimeoutLeavesAFullHomeLog) {
  config_.policy.name = "idle-timeout";
  StartCluster(6, 2);
  const VolumeId volume = CreateVolume(kGiB);
  const auto logs_on_home = testing::Contains(testing::Contains(GetHome(volume, 0)));
  RunFor(kStep);
  ASSERT_THAT(plan_.volumes.at(volume).log_pairs, logs_on_home);
  GetDisk(GetHome(volume, 0)).log_fill_fraction = 0.8;
  RunFor(kStep);
  EXPECT_THAT(plan_.volumes.at(volume).log_pairs,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Not(logs_on_home)));
}

TEST_F(PowerPolicyTest, LogPairsSpanRacks) {
  config_.policy.name = "offload";
  StartCluster(12, 2);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = id <= 7 ? "a" : "b";
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(1min);
  ASSERT_EQ(plan_.volumes.at(volume).log_pairs.size(), 2);
  for (const auto& [first, second] : plan_.volumes.at(volume).log_pairs) {
    EXPECT_NE(cluster_.nodes.at(first.node).record.rack,
              cluster_.nodes.at(second.node).record.rack);
  }
}

TEST_F(PowerPolicyTest, SleepingVolumeDoesNotLogOnItsOnlyServers) {
  StartCluster(6, 1);
  RunFor(kStep);
  const VolumeId volume = CreateVolume(kGiB);
  cluster_.volumes.at(volume).command = {.should_sleep = true, .time = cluster_.time};
  RunFor(30s);
  EXPECT_EQ(GetDisk(GetHome(volume, 0)).state, DiskState::kStandby);
  EXPECT_EQ(GetDisk(GetHome(volume, 1)).state, DiskState::kStandby);
}

TEST_F(PowerPolicyTest, OffloadSleepsSixtySecondsAfterTheLastRead) {
  config_.policy.name = "offload";
  StartCluster(6, 2);
  const VolumeId volume = CreateVolume(kGiB);
  RunFor(5min);
  RecordReads(volume, 1);
  RunFor(55s);
  EXPECT_EQ(GetState(volume), kActive);
  RunFor(15s);
  EXPECT_EQ(GetState(volume), kSleeping);
  EXPECT_EQ(CountPoweredNodes(), 6);
}

// Seven servers hold the first homes of seven busy volumes.
class PowerCapTest : public PolicyFixture {
 protected:
  void StartBusyCluster(VolumeClass volume_class = VolumeClass::kStandard) {
    StartCluster(20, 1);
    for (int index = 0; index < 7; ++index) read_rates_[CreateVolume(770 * kGiB, volume_class)] = 1;
    RunFor(1h);
  }
  void AddStream(NodeId first, NodeId second) {
    cluster_.volumes.at(1).state.streams = {
        {.members = {{{.disk = {first, 0}}, {.disk = {second, 0}}}}}};
    ++cluster_.volumes.at(1).change_count;
  }
};

TEST_F(PowerCapTest, ShedRemovesExactlyTheReserve) {
  StartBusyCluster();
  ASSERT_EQ(CountPoweredNodes(), 10);
  const std::vector<NodeId> reserve = plan_.shed_reserve;
  ASSERT_EQ(reserve.size(), 3);
  cluster_.cap = {.max_machine_count = 7};
  RunFor(kStep);
  EXPECT_EQ(CountPoweredNodes(), 7);
  for (const NodeId node : reserve) EXPECT_FALSE(IsPowered(node));
  for (const auto& [id, volume] : plan_.volumes) EXPECT_EQ(volume.power_state, kReduced);
}

TEST_F(PowerCapTest, ReserveIsHeldOnlyInItsHours) {
  config_.policy.shed_reserve_start_hour = 2;
  StartBusyCluster();
  EXPECT_EQ(CountPoweredNodes(), 7);
  RunFor(1h);
  EXPECT_EQ(CountPoweredNodes(), 10);
}

TEST_F(PowerCapTest, FailedServerIsExchangedForItsPartner) {
  StartBusyCluster();
  cluster_.cap = {.max_machine_count = 7};
  RunFor(1min);
  cluster_.nodes.at(GetHome(1, 0).node).power_state = NodePowerState::kFailed;
  RunFor(1min);
  EXPECT_EQ(CountPoweredNodes(), 7);
  EXPECT_TRUE(IsPowered(GetHome(1, 1).node));
}

TEST_F(PowerCapTest, FailedServerIsExchangedForAllItsPartnersIfTheCapHasRoom) {
  StartBusyCluster();
  ASSERT_EQ(ListDisks(2, 1).size(), 3);
  cluster_.cap = {.max_machine_count = 9};
  RunFor(1min);
  cluster_.nodes.at(GetHome(2, 0).node).power_state = NodePowerState::kFailed;
  RunFor(1min);
  EXPECT_EQ(CountPoweredNodes(), 9);
  for (const DiskId disk : ListDisks(2, 1)) EXPECT_TRUE(IsPowered(disk.node));
  for (const auto& [id, volume] : plan_.volumes) EXPECT_NE(volume.power_state, kSleeping);
}

TEST_F(PowerCapTest, DrainingLastHomeIsNotExchangedForOneThatIsOff) {
  StartBusyCluster();
  ASSERT_EQ(ListDisks(1, 1).size(), 2);
  cluster_.cap = {.max_machine_count = 8};
  RunFor(1min);
  cluster_.nodes.at(GetHome(1, 0).node).power_state = NodePowerState::kOff;
  for (const DiskId disk : ListDisks(1, 1)) {
    cluster_.nodes.at(disk.node).power_state = NodePowerState::kDraining;
  }
  RunFor(kStep);
  for (const DiskId disk : ListDisks(1, 1)) EXPECT_TRUE(IsPowered(disk.node));
  EXPECT_FALSE(IsPowered(GetHome(1, 0).node));
}

TEST_F(PowerCapTest, DrainingPartOfACopyIsExchangedForAWholeCopy) {
  StartBusyCluster();
  ASSERT_EQ(ListDisks(1, 1).size(), 2);
  cluster_.cap = {.max_machine_count = 7};
  RunFor(1min);
  cluster_.nodes.at(GetHome(1, 0).node).power_state = NodePowerState::kOff;
  cluster_.nodes.at(GetHome(1, 1).node).power_state = NodePowerState::kDraining;
  RunFor(kStep);
  // The last powered home of an awake volume would never finish its drain.
  EXPECT_EQ(plan_.volumes.at(1).power_state, kSleeping);
  EXPECT_FALSE(IsPowered(GetHome(1, 1).node));
  RunFor(2min);
  EXPECT_EQ(CountPoweredNodes(), 7);
  EXPECT_TRUE(IsPowered(GetHome(1, 0).node));
  for (const auto& [id, volume] : plan_.volumes) EXPECT_EQ(volume.power_state, kReduced);
}

TEST_F(PowerCapTest, ShedAbortsABootInsteadOfWaitingForADrain) {
  StartBusyCluster();
  const NodeId draining = plan_.shed_reserve[0];
  const NodeId booting = plan_.shed_reserve[1];
  AddStream(draining, GetHome(1, 0).node);
  cluster_.nodes.at(draining).power_state = NodePowerState::kDraining;
  cluster_.nodes.at(booting).power_state = NodePowerState::kBooting;
  cluster_.volumes.at(1).report.GetMutable().home_disks = {
      {.disk = {booting, 0}, .pending_bytes = 10 * kGiB, .pending_age = 24h}};
  EXPECT_TRUE(
      policy_->PreviewCap(cluster_, {.max_machine_count = 9}).nodes.at(booting).should_be_powered);
  EXPECT_FALSE(
      policy_->PreviewCap(cluster_, {.max_machine_count = 8}).nodes.at(booting).should_be_powered);
}

TEST_F(PowerCapTest, ShedTakesAServerWithoutLogsIfADrainIsOverdue) {
  StartBusyCluster();
  const NodeId draining = plan_.shed_reserve.front();
  AddStream(draining, GetHome(1, 0).node);
  cluster_.cap = {.max_machine_count = 7};
  for (Duration elapsed{}; elapsed <= 15s; elapsed += kStep) {
    cluster_.nodes.at(draining).power_state = NodePowerState::kDraining;
    RunFor(kStep);
    EXPECT_EQ(CountPoweredNodes(), elapsed < 15s ? 7 : 6);
  }
  EXPECT_TRUE(IsPowered(GetHome(1, 0).node));
}

TEST_F(PowerCapTest, FreeSlotRotatesAmongUrgentBacklogs) {
  StartBusyCluster();
  cluster_.cap = {.max_machine_count = 7};
  RunFor(1min);
  const auto set_backlog_age = [&](VolumeId id, Duration age) {
    VolumeReport& report = cluster_.volumes.at(id).report.GetMutable();
    report.backlog_fraction = 0.7;
    report.home_disks = {{.disk = GetHome(id, 1), .pending_bytes = kGiB, .pending_age = age}};
  };
  set_backlog_age(1, 3h);
  set_backlog_age(6, 2h);
  cluster_.cap = {.max_machine_count = 8};
  RunFor(kStep);
  set_backlog_age(1, 1h);
  cluster_.volumes.at(6).report.GetMutable().phase = ManagerPhase::kServing;
  cluster_.volumes.at(6).report.GetMutable().needed_nodes = {GetHome(6, 1).node};
  RunFor(kStep);
  EXPECT_TRUE(IsPowered(GetHome(1, 1).node));
  set_backlog_age(1, 5s);
  RunFor(kStep);
  EXPECT_TRUE(IsPowered(GetHome(6, 1).node));
  EXPECT_EQ(CountPoweredNodes(), 8);
}

TEST_F(PowerCapTest, LogsOfBlockedRecoveryStayPowered) {
  StartBusyCluster();
  const NodeId node = plan_.shed_reserve.front();
  AddStream(node, GetHome(1, 0).node);
  cluster_.volumes.at(1).report.GetMutable().needed_nodes = {GetHome(1, 0).node};
  cluster_.cap = {.max_machine_count = 7};
  RunFor(kStep);
  EXPECT_TRUE(IsPowered(node));
  EXPECT_EQ(CountPoweredNodes(), 7);
}

TEST_F(PowerCapTest, EmptyStreamOfABlockedRecoveryDoesNotPreventAnExchange) {
  StartCluster(5, 1);
  VolumeObservation& volume = cluster_.volumes.at(CreateVolume(kGiB));
  RunFor(kStep);
  cluster_.nodes.at(5).power_state = NodePowerState::kFailed;
  volume.report.GetMutable().epoch = 2;
  volume.report.GetMutable().needed_nodes = {5};
  volume.state.streams = {{.epoch = 1, .members = {{{.disk = {1, 0}}, {.disk = {5, 0}}}}},
                          {.epoch = 2, .members = {{{.disk = {2, 0}}, {.disk = {3, 0}}}}}};
  ++volume.change_count;
  const PowerPlan plan = policy_->PreviewCap(cluster_, {.max_machine_count = 2});
  EXPECT_EQ(plan.cap_obstacle, "");
  EXPECT_TRUE(plan.nodes.at(1).should_be_powered);

  volume.state.streams.back().committed_end_index = 1;
  EXPECT_THAT(policy_->PreviewCap(cluster_, {.max_machine_count = 2}).cap_obstacle,
              testing::HasSubstr("cannot recover yet"));
}

TEST_F(PowerCapTest, FullLogsDoNotOverflowIntoTheFreeSlot) {
  StartBusyCluster(VolumeClass::kLatency);
  cluster_.cap = {.max_machine_count = 8};
  for (auto& [id, node] : cluster_.nodes) {
    for (DiskReport& disk : node.disks) disk.log_fill_fraction = 0.7;
  }
  RunFor(1min);
  ASSERT_EQ(plan_.shed_reserve.size(), 1);
  EXPECT_TRUE(plan_.nodes.at(plan_.shed_reserve.front()).disks.front().should_drain_log);
}

TEST_F(PowerCapTest, OneLogWithSpaceDoesNotPreventOverflowIntoTheReserve) {
  StartBusyCluster();
  const NodeId reserve_node = plan_.shed_reserve.front();
  ASSERT_TRUE(plan_.nodes.at(reserve_node).disks.front().should_drain_log);
  for (auto& [id, node] : cluster_.nodes) {
    for (DiskReport& disk : node.disks) disk.log_fill_fraction = 0.89;
  }
  GetDisk(plan_.volumes.at(1).log_pairs.front().front()).log_fill_fraction = 0.5;
  RunFor(kStep);
  EXPECT_FALSE(plan_.nodes.at(reserve_node).disks.front().should_drain_log);
}

TEST_F(PowerCapTest, ShedKeepsALogHostWhoseRecordsFitNowhereElse) {
  StartBusyCluster();
  const NodeId overflow = plan_.shed_reserve.front();
  const auto set_fill = [&](double fill) {
    for (auto& [id, node] : cluster_.nodes) node.disks.front().log_fill_fraction = fill;
  };
  set_fill(0.7);
  RunFor(kStep);
  AddStream(overflow, GetHome(1, 0).node);
  set_fill(0.4);
  cluster_.cap = {.max_machine_count = 9};
  RunFor(1min);
  EXPECT_FALSE(plan_.nodes.at(overflow).disks.front().should_drain_log);
}

TEST_F(PowerCapTest, LongCapKeepsOneServerExchangeableForArchiveReads) {
  config_.policy.shed_reserve_percent = 0;
  StartBusyCluster();
  CreateVolume(770 * kGiB, VolumeClass::kArchive);
  RunFor(1h);
  cluster_.cap = {.max_machine_count = 3};
  const auto count_log_hosts = [&] {
    return std::ranges::count_if(plan_.nodes, [](const auto& entry) {
      return !entry.second.disks.front().should_drain_log;
    });
  };
  RunFor(20min);
  EXPECT_EQ(count_log_hosts(), 3);
  RunFor(20min);
  EXPECT_EQ(count_log_hosts(), 2);
}

TEST_F(PowerCapTest, DeepCapPutsLeastActiveVolumesToSleep) {
  StartBusyCluster();
  read_rates_[6] = 10;
  RunFor(5min);
  cluster_.cap = {.max_machine_count = 3};
  RunFor(1min);
  EXPECT_EQ(CountPoweredNodes(), 3);
  EXPECT_TRUE(IsPowered(ListDisks(6, 0).rbegin()->node));
  EXPECT_TRUE(std::ranges::any_of(
      plan_.volumes, [](const auto& entry) { return entry.second.power_state == kSleeping; }));
}

TEST_F(PowerCapTest, PreviewNamesWhatPreventsTheCap) {
  StartBusyCluster(VolumeClass::kLatency);
  EXPECT_THAT(policy_->PreviewCap(cluster_, {.max_machine_count = 3}).cap_obstacle,
              testing::HasSubstr("class latency"));
  RunFor(kStep);
  EXPECT_EQ(CountPoweredNodes(), 15);  // Seven with first homes, and their eight partners.
}

TEST_F(PowerCapTest, SoftCapIsExceededForVolumesThatAreBeingRead) {
  StartBusyCluster();
  cluster_.cap = {.max_machine_count = 3, .is_soft = true};
  RunFor(1min);
  EXPECT_EQ(CountPoweredNodes(), 7);
  EXPECT_THAT(plan_.cap_obstacle, testing::HasSubstr("soft"));
}

}  // namespace
}  // namespace spindown

#include "device/disk_profile.h"
#include "policy/policy_test_fixture.h"

namespace spindown {
namespace {

using LogPlannerTest = PolicyFixture;

TEST_F(LogPlannerTest, NextPolicyKeepsTheManagersAndLogPairsOfEveryVolume) {
  StartCluster(24, 12);
  for (int count = 0; count < 96; ++count) read_rates_[CreateVolume(400 * kGiB)] = 10;
  const auto run_with_writes = [&](Duration duration) {
    for (; duration > 0s; duration -= kStep) {
      for (auto& [id, volume] : cluster_.volumes) {
        volume.report.GetMutable().counters.write_count += 5 * id * 2;
      }
      RunFor(kStep);
    }
  };
  run_with_writes(1h);
  const PowerPlan previous = plan_;
  ASSERT_GT(previous.roles.log_groups.size(), 2);

  const std::unique_ptr<PowerPolicy> previous_policy =
      std::exchange(policy_, MakePowerPolicy(config_));
  policy_->RestoreRoles(previous.roles);
  for (auto& [id, volume] : cluster_.volumes) {
    policy_->RestoreHistory(id, previous_policy->SaveHistory(id));
    volume.manager_hold_end = cluster_.time + 15min;
    for (const LogPair& pair : previous.volumes.at(id).log_pairs) {
      volume.state.streams.push_back({.members = {StreamMember{pair[0]}, StreamMember{pair[1]}}});
    }
  }
  ASSERT_GT(previous.roles.stall_credit.value_or(StallCredit()).earned_credit, 0);
  for (int minute = 0; minute < 45; ++minute) {
    run_with_writes(minute == 0 ? kStep : 1min);
    if (minute == 0) EXPECT_EQ(plan_.roles.stall_credit, previous.roles.stall_credit);
    for (const auto& [id, expected] : previous.volumes) {
      ASSERT_EQ(plan_.volumes.at(id).log_pairs, expected.log_pairs) << "minute=" << minute;
      ASSERT_EQ(plan_.volumes.at(id).manager, expected.manager) << "minute=" << minute;
    }
  }
}

TEST_F(LogPlannerTest, HundredsOfLightWritersShareOneGroup) {
  StartCluster(12, 12);
  for (int count = 0; count < 600; ++count) CreateVolume(kGiB);
  for (Duration elapsed{}; elapsed < 5min; elapsed += kStep) {
    for (auto& [id, volume] : cluster_.volumes) {
      volume.report.GetMutable().counters.write_count += 10;
    }
    RunFor(kStep);
  }
  EXPECT_EQ(plan_.roles.log_groups.size(), 1);
}

TEST_F(LogPlannerTest, GroupOfManyVolumesRarelyReplacesAMemberAndKeepsOnePair) {
  StartCluster(12, 12);
  const VolumeId id = CreateVolume(kGiB);
  for (int count = 1; count < 1900; ++count) CreateVolume(kGiB);
  RunFor(kStep);
  int change_count = 0;
  for (Duration elapsed{}; elapsed < 5min; elapsed += kStep) {
    const std::vector<LogPair> previous_pairs = plan_.volumes.at(id).log_pairs;
    // A member with a home costs more than an empty disk.
    VolumeObservation& volume = cluster_.volumes.at(id);
    volume.record.GetMutable().runs.front().disks.front() =
        plan_.roles.log_groups.at(0).disks.at(0);
    ++volume.change_count;
    RunFor(kStep);
    if (plan_.volumes.at(id).log_pairs == previous_pairs) continue;
    ++change_count;
    EXPECT_THAT(previous_pairs, testing::Contains(plan_.volumes.at(id).log_pairs.at(0)));
  }
  EXPECT_THAT(change_count, testing::AllOf(testing::Ge(1), testing::Le(5)));

  const DiskId full_disk = plan_.roles.log_groups.at(0).disks.at(0);
  GetDisk(full_disk).log_fill_fraction = kThrottleThreshold;
  RunFor(2 * kStep);
  EXPECT_THAT(plan_.roles.log_groups.at(0).disks, testing::Not(testing::Contains(full_disk)));
}

TEST_F(LogPlannerTest, LogLeavesTheDiskOfAVolumeThatQueueingMakesMissItsTarget) {
  StartCluster(12, 4);
  for (int count = 0; count < 24; ++count) read_rates_[CreateVolume(750 * kGiB)] = 1;
  RunFor(1h);
  const auto get_members = [&] { return plan_.roles.log_groups.at(0).disks; };
  const auto volume = std::ranges::find_if(cluster_.volumes, [&](const auto& entry) {
    return std::ranges::count(get_members(), GetHome(entry.first, 0)) > 0;
  });
  ASSERT_NE(volume, cluster_.volumes.end());
  volume->second.report.GetMutable().counters.slow_read_count += 35;
  RunFor(1min);
  EXPECT_THAT(get_members(), testing::Not(testing::Contains(GetHome(volume->first, 0))));
}

TEST_F(LogPlannerTest, MixedClusterLogsOnFlashUntilThatFills) {
  constexpr uint32_t kFlashIndex = 3;
  StartCluster(12, kFlashIndex + 1);
  const auto has_flash = [](NodeId node) { return node % 2 == 0; };
  for (auto& [id, node] : cluster_.nodes) {
    node.record.devices.assign(kFlashIndex + 1, ResolveDiskProfile(config_.disk).DescribeDevice());
    if (has_flash(id)) node.record.devices.back() = MakeLogDeviceProfile(kTiB).DescribeDevice();
  }
  const auto is_flash = [&](DiskId id) { return has_flash(id.node) && id.index == kFlashIndex; };
  for (int count = 0; count < 24; ++count) read_rates_[CreateVolume(400 * kGiB)] = 10;
  RunFor(1h);
  for (const auto& [id, volume] : cluster_.volumes) {
    EXPECT_TRUE(std::ranges::all_of(plan_.volumes.at(id).log_pairs.at(0), is_flash));
    for (const RunPlacement& run : volume.record->runs) {
      EXPECT_TRUE(std::ranges::none_of(run.disks, is_flash));
    }
  }

  for (const auto& [id, node] : cluster_.nodes) {
    if (!has_flash(id)) continue;
    EXPECT_FALSE(plan_.nodes.at(id).disks.at(kFlashIndex).directive.idle_timeout);
    GetDisk({id, kFlashIndex}).log_fill_fraction = kThrottleThreshold;
  }
  RunFor(5min);
  for (const auto& [id, volume] : cluster_.volumes) {
    EXPECT_TRUE(std::ranges::none_of(plan_.volumes.at(id).log_pairs.at(0), is_flash));
  }
}

TEST_F(LogPlannerTest, LossOfAMemberOfTheFirstPairKeepsTheSecondPair) {
  StartCluster(48, 4);  // Its core has more than three nodes.
  for (int count = 0; count < 96; ++count) read_rates_[CreateVolume(400 * kGiB)] = 10;
  RunFor(1h);
  const std::vector<DiskId> members = plan_.roles.log_groups.at(0).disks;
  ASSERT_EQ(members.size(), 4);
  cluster_.nodes.at(members[0].node).power_state = NodePowerState::kFailed;
  RunFor(kStep);
  EXPECT_THAT(plan_.roles.log_groups.at(0).disks,
              testing::ElementsAre(members[2], members[3], members[1], testing::_));
}

TEST_F(LogPlannerTest, FailedMemberIsReplacedByASpinningDisk) {
  StartCluster(48, 4);
  for (int count = 0; count < 96; ++count) read_rates_[CreateVolume(400 * kGiB)] = 1;
  RunFor(1h);
  const std::vector<DiskId> members = plan_.roles.log_groups.at(0).disks;
  for (const auto& [id, node] : cluster_.nodes) {
    for (DiskId disk{id, 0}; disk.index < node.disks.size(); ++disk.index) {
      if (disk.index != 1 && std::ranges::count(members, disk) == 0) {
        GetDisk(disk).state = DiskState::kStandby;
      }
    }
  }
  cluster_.nodes.at(members.at(0).node).power_state = NodePowerState::kFailed;
  RunFor(kStep);
  EXPECT_EQ(plan_.roles.log_groups.at(0).disks.at(3).index, 1);
}

TEST_F(LogPlannerTest, GroupKeepsItsWorkingMembersWhileTheNodesOfARackAreDeclaredFailed) {
  StartCluster(12, 4);
  for (auto& [id, node] : cluster_.nodes) node.record.rack = fmt::format("r{}", (id - 1) / 4);
  for (int count = 0; count < 24; ++count) read_rates_[CreateVolume(400 * kGiB)] = 10;
  RunFor(1h);
  const auto get_members = [&] { return plan_.roles.log_groups.at(0).disks; };
  ASSERT_GE(get_members().size(), 3);
  const DiskId expensive_member = get_members()[1];
  // The last node of the first member's rack, which has no log.
  const NodeId failed_node = (get_members()[0].node + 3) / 4 * 4;
  ASSERT_EQ(std::ranges::count(get_members(), failed_node, &DiskId::node), 0);

  cluster_.nodes.at(failed_node).power_state = NodePowerState::kFailed;
  GetDisk(expensive_member).log_fill_fraction = kThrottleThreshold - 0.01;
  RunFor(kStep);
  EXPECT_THAT(get_members(), testing::Contains(expensive_member));
  RunFor(30s);
  EXPECT_THAT(get_members(), testing::Not(testing::Contains(expensive_member)));
}

}  // namespace
}  // namespace spindown

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using ManagerAssignerTest = ControllerFixture;

TEST_F(ManagerAssignerTest, FailoverIsBatchedAndNotRateLimited) {
  for (int index = 0; index < 300; ++index) CreateVolume(fmt::format("v{}", index));
  const Revision initial_revision = metadata.revision();
  GetServer(1).Crash();
  ASSERT_TRUE(world.RunUntil([&] { return GetServer(2).reports.size() == 300; }, 3s));
  std::set<Revision> revisions;
  for (const KeyValue& entry : metadata.List("epochs/")) revisions.insert(entry.revision);
  EXPECT_GT(*revisions.begin(), initial_revision);
  EXPECT_EQ(revisions.size(), 1);
}

TEST_F(ManagerAssignerTest, FailoverThatExceedsOneTransactionIsSplit) {
  constexpr size_t kVolumeCount = 1100;
  std::vector<Future<Result<VolumeId>>> creations;
  while (creations.size() < kVolumeCount) {
    creations.push_back(GetLeader().CreateVolume({fmt::format("v{}", creations.size()), kMiB}));
  }
  for (const auto& creation : creations) ASSERT_TRUE(Await(creation));
  GetServer(1).Crash();
  ASSERT_TRUE(world.RunUntil([&] { return GetServer(2).reports.size() == kVolumeCount; }, 3s));
  std::set<Revision> revisions;
  for (const KeyValue& entry : metadata.List("epochs/")) revisions.insert(entry.revision);
  EXPECT_EQ(revisions.size(), 2);
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
    const auto page = PeekRecord<EpochPageRecord>(metadata, volume / EpochPageRecord::kVolumeCount);
    ASSERT_EQ(page.record.epochs.at(volume % EpochPageRecord::kVolumeCount), 2) << volume;
  }
}

TEST_F(ManagerAssignerTest, EpochPagesHoldTheEpochOfEveryVolume) {
  for (int index = 0; index < 300; ++index) CreateVolume(fmt::format("v{}", index));
  ReplaceLeader();
  GetServer(1).reports[257].phase = ManagerPhase::kStopped;
  ASSERT_TRUE(world.RunUntil([&] { return GetEpoch(257).epoch == 2; }, 5s));
  const EpochChangeRecord changes = PeekRecord<EpochChangeRecord>(metadata, "").record;
  EXPECT_EQ(changes.term, GetLeader().store().term());
  EXPECT_EQ(changes.write_counts, (std::vector<uint64_t>{0, 1}));
  EXPECT_EQ(metadata.List(std::string(EpochPageRecord::kKeyPrefix)).size(), 2);
  for (VolumeId volume = 1; volume <= 300; ++volume) {
    const auto page = PeekRecord<EpochPageRecord>(metadata, volume / EpochPageRecord::kVolumeCount);
    EXPECT_EQ(page.record.epochs.at(volume % EpochPageRecord::kVolumeCount),
              GetEpoch(volume).epoch);
  }
}

TEST_F(ManagerAssignerTest, NodeThatNoOtherJournalMentionsBecomesNoManager) {
  const VolumeId volume = CreateVolume();
  GetServer(2).is_unknown_to_peers = true;
  ReplaceLeader();
  GetServer(1).Crash();
  world.RunFor(5s);
  EXPECT_NE(GetEpoch(volume).manager, 2);
  GetServer(2).is_unknown_to_peers = false;
  EXPECT_TRUE(world.RunUntil([&] { return GetEpoch(volume).manager == 2; }, 2s));
}

TEST_F(ManagerAssignerTest, DamagedHomeMovesNoManagerAwayFromItsGateway) {
  constexpr NodeId kManager = 5;
  script.preferred_manager = kManager;
  const VolumeId volume = CreateVolume();
  ReportLinksRequest gateway_report{.gateway_name = "gateway", .open_volumes = {volume}};
  for (const auto& [id, node] : GetLeader().observation().nodes) {
    if (id != kManager) gateway_report.silent_peers.push_back({GetServer(id).address(), 1min});
  }
  const auto report_broken_links = [&] {
    for (int count = 0; count < 5; ++count) {
      world.RunFor(1s);
      EXPECT_TRUE(GetLeader().HandleLinkReport(gateway_report));
      EXPECT_TRUE(GetLeader().HandleLinkReport(
          {.node = kManager, .silent_peers = {{GetServer(1).address(), 1min}}}));
    }
  };
  report_broken_links();
  VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  state.runs[0].homes[1].is_damaged = true;
  GetServer(kManager).reports.at(volume).layout_revision = PutRecord(metadata, state);
  GetServer(kManager).damaged_home_node = 2;
  report_broken_links();
  EXPECT_EQ(GetEpoch(volume).manager, kManager);
}

TEST_F(ManagerAssignerTest, ManagerThatReachesOnlyADamagedHomeMoves) {
  constexpr NodeId kManager = 5;
  script.preferred_manager = kManager;
  const VolumeId volume = CreateVolume();
  const auto report_broken_link = [&] {
    for (int count = 0; count < 5; ++count) {
      world.RunFor(1s);
      EXPECT_TRUE(GetLeader().HandleLinkReport(
          {.node = kManager, .silent_peers = {{GetServer(1).address(), 1min}}}));
    }
  };
  report_broken_link();
  ASSERT_EQ(GetEpoch(volume).manager, kManager);
  VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  state.runs[0].homes[1].is_damaged = true;
  GetServer(kManager).reports.at(volume).layout_revision = PutRecord(metadata, state);
  GetServer(kManager).damaged_home_node = 2;
  report_broken_link();
  EXPECT_NE(GetEpoch(volume).manager, kManager);
}

TEST_F(ManagerAssignerTest, HandoversAreRateLimited) {
  config.controller.handovers_per_second = 2;
  for (int index = 0; index < 10; ++index) CreateVolume(fmt::format("v{}", index));
  script.preferred_manager = 2;
  ASSERT_TRUE(world.RunUntil([&] { return !GetServer(2).reports.empty(); }, 6s));
  world.RunFor(1500ms);
  EXPECT_EQ(GetServer(2).reports.size(), 4);
  world.RunFor(5s);
  EXPECT_EQ(GetServer(2).reports.size(), 10);
  EXPECT_TRUE(GetServer(1).reports.empty());
}

TEST_F(ManagerAssignerTest, PlannedPowerOffEndsTheWaitOfQueuedHandovers) {
  config.controller.handovers_per_second = 1;
  script.preferred_manager = 4;
  for (int index = 0; index < 20; ++index) CreateVolume(fmt::format("v{}", index));
  script.preferred_manager = 2;
  ASSERT_TRUE(world.RunUntil([&] { return !GetServer(2).reports.empty(); }, 6s));
  script.off_nodes = {4};
  EXPECT_TRUE(world.RunUntil([&] { return GetServer(2).reports.size() == 20; }, 8s));
}

TEST_F(ManagerAssignerTest, NodeThatKeepsFailingRegainsNoManager) {
  const VolumeId volume = CreateVolume();
  for (int count = 0; count < 10; ++count) {
    GetServer(1).process().Pause();
    world.RunFor(3s);
    GetServer(1).process().Resume();
    world.RunFor(20s);
  }
  EXPECT_EQ(GetEpoch(volume).epoch, 2);
  world.RunFor(2min);
  EXPECT_EQ(GetEpoch(volume).manager, 1);
}

TEST_F(ManagerAssignerTest, UndetectedRestartStartsNewEpoch) {
  const VolumeId volume = CreateVolume();
  GetServer(1).power().Reset(ResetType::kForceOff);
  GetServer(1).power().PowerOnImmediately();
  world.RunFor(2s);
  EXPECT_EQ(GetEpoch(volume).manager_boot_id, 2);
  EXPECT_EQ(GetServer(1).reports[volume].epoch, 2);
}

TEST_F(ManagerAssignerTest, ReportedProgressReachesLaterEpochs) {
  const VolumeId volume = CreateVolume();
  GetServer(1).reports[volume].open_streams = {{.stream = 1, .committed_end_index = 7}};
  for (const Epoch epoch : {2, 3}) {
    GetServer(1).reports[volume].phase = ManagerPhase::kStopped;
    world.RunFor(5s);
    ASSERT_EQ(GetEpoch(volume).epoch, epoch);
    EXPECT_EQ(GetEpoch(volume).open_streams.at(0).committed_end_index, 7);
  }
}

TEST_F(ManagerAssignerTest, StoppedManagerIsReplacedAndCountersStayCumulative) {
  const VolumeId volume = CreateVolume();
  GetServer(1).reports[volume].counters.read_count = 7;
  GetServer(1).reports[volume].phase = ManagerPhase::kStopped;
  world.RunFor(1s);
  ASSERT_EQ(GetEpoch(volume).epoch, 2);
  GetServer(1).reports[volume].counters.read_count = 5;
  world.RunFor(2s);
  EXPECT_EQ(GetLeader().observation().volumes.at(volume).report->counters.read_count, 12);
}

TEST_F(ManagerAssignerTest, ManagerThatKeepsStoppingIsReplacedWithBackoff) {
  const VolumeId volume = CreateVolume();
  for (int step = 0; step < 600; ++step) {
    GetServer(1).reports[volume].phase = ManagerPhase::kStopped;
    world.RunFor(100ms);
  }
  EXPECT_THAT(GetEpoch(volume).epoch, testing::AllOf(testing::Gt(5), testing::Lt(15)));
}

}  // namespace
}  // namespace spindown

#include <array>
#include <set>

#include "base/protobuf.h"
#include "base/text.h"
#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using VolumeServiceTest = ControllerFixture;

TEST_F(VolumeServiceTest, InvalidSpecificationsAreRejected) {
  const std::vector<VolumeSpecification> specifications = {
      {"", kGiB},
      {"a/b", kGiB},
      {"-a", kGiB},
      {std::string(kMaxNameSize + 1, 'a'), kGiB},
      {"a", 0},
      {"a", 513},
      {"a", kMaxVolumeSize + kSectorSize},
      {.name = "a", .size = kGiB, .replica_count = 1}};
  for (const VolumeSpecification& specification : specifications) {
    EXPECT_TRUE(
        HasError(Await(GetLeader().CreateVolume(specification)), ErrorCode::kInvalidArgument))
        << specification.name << " " << specification.size;
  }
  EXPECT_TRUE(HasError(Await(GetLeader().CreateVolume({"a", 2 * kTiB})), ErrorCode::kNoSpace));
  EXPECT_TRUE(metadata.List("volume").empty());
}

TEST(VolumeLimitTest, RunsBeyondTheLimitAreRefused) {
  const RunPlacer place_runs = [](const VolumeRecord& record) {
    std::vector<RunPlacement> runs;
    for (uint64_t offset = record.runs.size() * kGiB; offset < record.size; offset += kGiB) {
      runs.push_back({.range = {offset, kGiB}});
    }
    return runs;
  };
  VolumeRecord record{.size = kMaxVolumeRunCount * kGiB};
  EXPECT_TRUE(AppendRuns(place_runs, record));
  record.size += kSectorSize;
  EXPECT_TRUE(HasError(AppendRuns(place_runs, record), ErrorCode::kLimitExceeded));
}

TEST(VolumeLimitTest, StateFitsAnEtcdRequestWhileThreeHomesOfEachRunMove) {
  const Version version{uint64_t{1} << 55U};
  const HomeRecord home{
      .id = 1'000'000, .disk = {1000, 63}, .watermark = version, .verified_boot_id = 10'000};
  HomeRecord target = home;
  target.is_readable = false;
  target.replacement = Replacement{.base_watermark = version};
  const RunState run{{home, home, home, target, target, target}};
  const VolumeState state{.runs = std::vector(kMaxVolumeRunCount, run)};
  // The rest of the 3 MiB holds the allocated and lost ranges.
  EXPECT_LT(EncodeProtobuf(state).size(), 2 * kMiB);
}

TEST_F(VolumeServiceTest, OneOfTwoConcurrentCreationsOfOneNameSucceeds) {
  const auto first = GetLeader().CreateVolume({"share", kGiB});
  const auto second = GetLeader().CreateVolume({"share", kGiB});
  EXPECT_TRUE(Await(first));
  EXPECT_TRUE(HasError(Await(second), ErrorCode::kAlreadyExists));
}

TEST_F(VolumeServiceTest, ConcurrentCreationsShareTransactions) {
  std::vector<Future<Result<VolumeId>>> creations;
  while (creations.size() < 100) {
    creations.push_back(GetLeader().CreateVolume({fmt::format("v{}", creations.size()), kGiB}));
  }
  std::set<Revision> revisions;
  for (VolumeId id = 1; id <= creations.size(); ++id) {
    ASSERT_EQ(Await(creations[id - 1]).value(), id);
    revisions.insert(PeekRecord<VolumeRecord>(metadata, id).revision);
  }
  EXPECT_EQ(revisions.size(), 3);
}

TEST_F(VolumeServiceTest, RejectedCreationsDoNotFailTheirBatch) {
  const std::array creations = {
      GetLeader().CreateVolume({"a", kGiB}),     GetLeader().CreateVolume({"b", kGiB}),
      GetLeader().CreateVolume({"b", kGiB}),     GetLeader().CreateVolume({"c", kGiB}),
      GetLeader().CreateVolume({"d", 2 * kTiB}), GetLeader().CreateVolume({"d", kGiB})};
  EXPECT_TRUE(HasError(Await(creations[2]), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(HasError(Await(creations[4]), ErrorCode::kNoSpace));
  EXPECT_EQ(Await(creations[5]).value(), 4);
}

TEST_F(VolumeServiceTest, ResizeCompletesWhenAppliedAndNeverShrinks) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(volume, {.size = 2 * kGiB})));
  EXPECT_EQ(PeekRecord<VolumeState>(metadata, volume).record.runs.size(), 2);
  EXPECT_FALSE(Await(GetLeader().UpdateVolume(volume, {.size = kGiB})));
}

TEST_F(VolumeServiceTest, DeletionRemovesEveryRecordAndTheIdIsNotReused) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(volume)));
  ReplaceLeader();
  world.RunFor(1s);
  EXPECT_TRUE(metadata.List("volume").empty());
  EXPECT_TRUE(metadata.List("epochs/").empty());
  EXPECT_TRUE(GetServer(1).directive.volumes.empty());
  EXPECT_EQ(CreateVolume(), volume + 1);
}

TEST_F(VolumeServiceTest, SleepAndWakeCompleteWhenTheDisksHaveFollowed) {
  const VolumeId volume = CreateVolume();
  const ClusterState& cluster = GetLeader().cluster();
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, true)));
  EXPECT_EQ(cluster.GetDiskState({2, 0}), DiskState::kStandby);
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, false)));
  EXPECT_EQ(cluster.GetDiskState({2, 0}), DiskState::kIdle);
  EXPECT_EQ(CountEvents("volume_sleeping"), 1);
  EXPECT_EQ(CountEvents("volume_active"), 1);
}

TEST_F(VolumeServiceTest, SleepCommandSurvivesFailoverUntilTheVolumeWakes) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, true)));
  ReplaceLeader();
  EXPECT_EQ(GetLeader().plan().volumes.at(volume).power_state, VolumePowerState::kSleeping);
  script.ignores_commands = true;
  world.RunFor(6s);
  script.ignores_commands = false;
  ReplaceLeader();
  EXPECT_EQ(GetLeader().plan().volumes.at(volume).power_state, VolumePowerState::kActive);
}

TEST_F(VolumeServiceTest, SleepWaitsForReclaimButNotForever) {
  const VolumeId reclaimed = CreateVolume("reclaimed");
  const VolumeId stuck = CreateVolume("stuck");
  for (auto& [id, report] : GetServer(1).reports) {
    report.home_disks = {{.disk = {1, 0}, .pending_bytes = kMiB, .pending_age = 1h}};
  }
  const auto first_sleep = GetLeader().SetVolumeSleeping(reclaimed, true);
  const auto second_sleep = GetLeader().SetVolumeSleeping(stuck, true);
  world.RunFor(10s);
  EXPECT_FALSE(first_sleep.is_ready());
  GetServer(1).reports[reclaimed].home_disks[0].pending_age = 1s;  // Only later writes remain.
  EXPECT_TRUE(world.RunToCompletion(first_sleep, 2s));
  EXPECT_TRUE(world.RunToCompletion(second_sleep, 1min));
}

TEST_F(VolumeServiceTest, LatencyClassRefusesSleep) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().UpdateVolume(volume, {.volume_class = VolumeClass::kLatency})));
  EXPECT_TRUE(HasError(Await(GetLeader().SetVolumeSleeping(volume, true)), ErrorCode::kConflict));
}

}  // namespace
}  // namespace spindown

// The preservation of old units for snapshots, beside full logs and sleeping homes.

#include <gtest/gtest.h>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

class PreservationTest : public SnapshotTest {
 protected:
  static Payload MakeData(uint64_t size, char value) {
    return Payload::FromBytes(std::string(size, value));
  }
  bool WaitUntil(const std::function<bool()>& condition) {
    const TimePoint deadline = world_.clock().GetTime() + wait_timeout_;
    while (!condition() && world_.clock().GetTime() < deadline) world_.RunFor(5s);
    return condition();
  }
  bool WaitForReclaim() {
    GetLeader().SetReclaimAll(true);
    return WaitUntil([&] {
      EXPECT_TRUE(Await(GetLeader().RefreshReports()));
      return std::ranges::all_of(GetLeader().observation().volumes, [](const auto& volume) {
        return volume.second.report->offloaded_bytes == 0;
      });
    });
  }

  Duration wait_timeout_ = 20min;
};

TEST_F(PreservationTest, WritesToManyUnitsWakeNoHome) {
  Config config;
  config.disk.log_capacity = 2 * kGiB;  // The reserve holds 910 pending units.
  constexpr ByteRange kAll{0, 1024 * kUnitSize};
  StartCluster(config, {{.name = "share", .size = kTiB}});
  ASSERT_TRUE(Fill("share", kAll, 'a'));
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(kVolume, true)));
  Await(Sleep(10min));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  const auto connection = Open("share");
  for (uint64_t offset = 0; offset < kAll.end(); offset += kUnitSize) {
    const TimePoint start_time = world_.clock().GetTime();
    ASSERT_TRUE(Await(connection->Write(offset, MakeData(kSectorSize, 'b'))));
    ASSERT_LT(world_.clock().GetTime() - start_time, 1s) << "offset=" << offset;
  }
  for (const DiskId disk : GetVolume().record->runs.front().disks) {
    EXPECT_FALSE(IsSpinning(GetLeader().cluster().GetDiskState(disk)));
  }
  CutPower();
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(kVolume, false)));
  ASSERT_TRUE(WaitForReclaim());
  EXPECT_TRUE(IsFilled("share@old", kAll, 'a'));
}

TEST_F(PreservationTest, WritePassesOnlyAWaitingTrimOfAnotherRange) {
  constexpr ByteRange kTrimmed{0, 64 * kMiB};
  StartCluster(MakeSmallConfig(kGiB), {{.name = "share", .size = 128 * kMiB}});
  ASSERT_TRUE(Fill("share", kTrimmed, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  const auto connection = Open("share");
  const auto trim = connection->WriteZeros(kTrimmed);
  const auto overlapping_write = connection->Write(0, MakeData(kSectorSize, 'c'));
  ASSERT_TRUE(Await(connection->Write(kTrimmed.end(), MakeData(kSectorSize, 'b'))));
  EXPECT_FALSE(trim.is_ready());
  EXPECT_TRUE(IsFilled("share", {kTrimmed.end(), kSectorSize}, 'b'));
  ASSERT_TRUE(Await(trim));
  ASSERT_TRUE(Await(overlapping_write));
  EXPECT_TRUE(IsFilled("share", {0, kSectorSize}, 'c'));
  EXPECT_TRUE(IsFilled("share", {kSectorSize, kTrimmed.length - kSectorSize}, '\0'));
  EXPECT_TRUE(IsFilled("share@old", kTrimmed, 'a'));
}

TEST_F(PreservationTest, WriteDoesNotPassAWaitingTrimOfItsUnit) {
  Config config = MakeSmallConfig(kGiB);
  config.disk.log_capacity = kMiB;  // Its reserve holds no pending unit.
  StartCluster(config, {{.name = "share", .size = kMiB}});
  ASSERT_TRUE(Fill("share", {0, kUnitSize}, 'a'));
  ASSERT_TRUE(WaitForReclaim());
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Fill("share", {kUnitSize, kSectorSize}, 'b'));
  const auto connection = Open("share");
  const uint64_t preserved_count = world_.probes().hit_counts().at("snapshot.unit_preserved");
  const auto trim = connection->WriteZeros({0, kSectorSize});
  ASSERT_TRUE(Await(connection->Write(kUnitSize / 2, MakeData(kSectorSize, 'b'))));
  EXPECT_GT(world_.probes().hit_counts().at("snapshot.unit_preserved"), preserved_count);
  EXPECT_TRUE(Await(trim));
}

TEST_F(PreservationTest, RevertLeavesTheReserveToThePreservation) {
  Config config = MakeSmallConfig(kGiB);
  config.disk.log_capacity = 4 * kMiB;
  constexpr ByteRange kAll{0, 16 * kMiB};
  StartCluster(config, {{.name = "share", .size = kAll.length}});
  ASSERT_TRUE(Fill("share", kAll, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  for (int round_index = 0; round_index < 16; ++round_index) {
    ASSERT_TRUE(Fill("share", kAll, 'b'));
    ASSERT_TRUE(CreateSnapshot("share@new"));
    for (uint64_t offset = 0; offset < kAll.end(); offset += 2 * kMiB) {
      ASSERT_TRUE(Await(Open("share")->WriteZeros({offset, (2 * kMiB) - kUnitSize})));
    }
    ASSERT_TRUE(WaitForReclaim());
    Await(Sleep(1min));  // Until no connection is listed.
    ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
    ASSERT_TRUE(WaitUntil([&] { return !GetVolume().record->revert_intent; }))
        << "round_index=" << round_index << ": " << GetVolume().report->blocked_reason;
    ASSERT_TRUE(IsFilled("share", kAll, 'a'));
    ASSERT_TRUE(IsFilled("share@new", kAll, 'b'));
    ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "new"})));
  }
}

// Forbids background I/O on every disk while `forbids_reclaim` is set, as for sleeping homes.
class ReclaimBlockingPolicy final : public PowerPolicy {
 public:
  ReclaimBlockingPolicy(const Config& config, const bool& forbids_reclaim)
      : policy_(MakePowerPolicy(config)), forbids_reclaim_(forbids_reclaim) {}

  const PowerPlan& UpdatePlan(const ClusterObservation& cluster) override {
    plan_ = policy_->UpdatePlan(cluster);
    if (!forbids_reclaim_) return plan_;
    for (auto& [id, node] : plan_.nodes) {
      for (DiskPlan& disk : node.disks) disk.reclaim_mode = ReclaimMode::kNone;
    }
    return plan_;
  }
  PowerPlan PreviewCap(const ClusterObservation& cluster, const PowerCap& cap) const override {
    return policy_->PreviewCap(cluster, cap);
  }
  std::vector<HomeMove> PlanMoves(const ClusterObservation& cluster,
                                  const std::vector<DiskId>& lost_disks) override {
    return policy_->PlanMoves(cluster, lost_disks);
  }
  std::string SaveHistory(VolumeId volume) const override { return policy_->SaveHistory(volume); }
  void RestoreHistory(VolumeId volume, const std::string& history) override {
    policy_->RestoreHistory(volume, history);
  }

 private:
  std::unique_ptr<PowerPolicy> policy_;
  const bool& forbids_reclaim_;
  PowerPlan plan_;
};

struct ExcessCase {
  uint64_t log_capacity = 0;
  size_t volume_count = 0;
  uint64_t volume_size = 0;
  uint64_t write_size = 0;  // For each unit. 0 trims the volume.
  bool cuts_power = false;
  bool has_short_timeouts = false;
};

class ExcessTest : public PreservationTest, public testing::WithParamInterface<ExcessCase> {
 protected:
  static Task<> WriteUnits(VolumeConnection& connection, uint64_t write_size) {
    if (write_size == 0) EXPECT_TRUE(co_await connection.WriteZeros({0, connection.size()}));
    for (uint64_t offset = 0; write_size > 0 && offset < connection.size();) {
      std::vector<Future<Result<>>> writes;
      for (; writes.size() < 16 && offset < connection.size(); offset += kUnitSize) {
        writes.push_back(connection.Write(offset, Payload::FromZeros(write_size)));
      }
      for (const auto& write : writes) {
        const Result<> written = co_await write;
        EXPECT_TRUE(written) << "offset=" << offset << ": " << written.error().message;
        if (!written) co_return;
      }
    }
  }
  void WriteAndVerifyVolumes(const ExcessCase& load);

  bool forbids_reclaim_ = false;
};

// The volumes are written while no reclaim is allowed, and another one fills the logs.
void ExcessTest::WriteAndVerifyVolumes(const ExcessCase& load) {
  const auto [log_capacity, volume_count, volume_size, write_size, cuts_power, has_short_timeouts] =
      load;
  Config config = MakeSmallConfig(128 * log_capacity);
  config.disk.log_capacity = log_capacity;
  if (has_short_timeouts) {
    config.manager.request_timeout = 1min;
    wait_timeout_ = 2min;
  }
  const ByteRange marker{volume_size / 2, 2 * kUnitSize};
  // The zeros of a preallocated volume are preserved like other data.
  std::vector<VolumeSpecification> volumes(volume_count,
                                           {.size = volume_size, .is_preallocated = true});
  for (size_t index = 0; index < volumes.size(); ++index) {
    volumes[index].name = fmt::format("share{}", index);
  }
  volumes.push_back({.name = "busy", .size = 2 * log_capacity});
  const auto make_policy = [this](const Config& policy_config) {
    return std::make_unique<ReclaimBlockingPolicy>(policy_config, forbids_reclaim_);
  };
  cluster_.emplace(world_, SimulatedClusterOptions{
                               .config = config, .node_count = 4, .make_policy = make_policy});
  gateway_.emplace(*cluster_, "gateway:1");
  ASSERT_TRUE(Await(cluster_->CreateVolumes(volumes)));
  volumes.pop_back();
  std::vector<std::unique_ptr<VolumeConnection>> connections;
  for (const VolumeSpecification& volume : volumes) {
    ASSERT_TRUE(Fill(volume.name, marker, 'a'));
    ASSERT_TRUE(CreateSnapshot(volume.name + "@old"));
    connections.push_back(Open(volume.name));
  }
  ASSERT_TRUE(WaitForReclaim());
  Await(Sleep(1min));  // Until the logs are truncated.

  forbids_reclaim_ = true;
  Await(Sleep(10s));
  TaskScope tasks;
  for (const auto& connection : connections) tasks.Spawn(WriteUnits(*connection, write_size));
  const auto busy = Open("busy");
  tasks.Spawn(WriteUnits(*busy, kUnitSize));
  Await(Sleep(FromSeconds(static_cast<double>(log_capacity) / (16 * kMiB))));
  forbids_reclaim_ = false;
  if (cuts_power) CutPower();
  Await(tasks.Join());
  ASSERT_TRUE(WaitForReclaim());
  for (const VolumeSpecification& volume : volumes) {
    EXPECT_TRUE(IsFilled(volume.name + "@old", marker, 'a'));
    EXPECT_TRUE(IsFilled(volume.name, {marker.offset, kSectorSize}, '\0'));
  }
}

TEST_P(ExcessTest, LogsRotateUntilAllUnitsArePreserved) { WriteAndVerifyVolumes(GetParam()); }

INSTANTIATE_TEST_SUITE_P(Loads, ExcessTest,
                         testing::Values(ExcessCase{16 * kMiB, 12, 2 * kMiB, 16 * kKiB},
                                         ExcessCase{256 * kMiB, 12, 32 * kMiB, 0, true},
                                         ExcessCase{256 * kMiB, 32, 32 * kMiB, 64 * kKiB},
                                         ExcessCase{2 * kGiB, 4, 768 * kMiB, 4 * kKiB},
                                         ExcessCase{2 * kGiB, 4, 768 * kMiB, 16 * kKiB, true}));

// The pending units of these volumes exceed the relocation reserves.
std::vector<ExcessCase> ListOverloads() {
  std::vector<ExcessCase> loads;
  for (uint64_t write_size = 16 * kKiB; write_size <= 48 * kKiB; write_size += 4 * kKiB) {
    loads.push_back({.log_capacity = 16 * kMiB,
                     .volume_count = 32,
                     .volume_size = 2 * kMiB,
                     .write_size = write_size,
                     .has_short_timeouts = true});
  }
  return loads;
}

INSTANTIATE_TEST_SUITE_P(Overloads, ExcessTest, testing::ValuesIn(ListOverloads()));

}  // namespace
}  // namespace spindown

// Reverts, clones and deletions beside concurrent clients, failovers and lost data.

#include <gtest/gtest.h>

#include "controller/volumes/snapshot_checks.h"
#include "metadata/records.h"
#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

class SnapshotFaultTest : public SnapshotTest {
 protected:
  static constexpr VolumeId kClone = 2;
  static constexpr ByteRange kAll{0, 64 * kMiB};
  static constexpr ByteRange kFirstUnit{0, kUnitSize};
  static constexpr ByteRange kLastUnit{kAll.length - kUnitSize, kUnitSize};

  explicit SnapshotFaultTest(uint64_t cache_size = 0) {
    Config config = MakeSmallConfig(kGiB);
    config.policy.name = "always-on";
    config.node.cache_size = cache_size;
    config.manager.lazy_reclaim_age = 10s;
    StartCluster(config, {{.name = "share", .size = kAll.length}});
    Await(Sleep(1min));
  }

  template <typename Record = VolumeRecord>
  Record GetStored(VolumeId volume) {
    return DecodeRecord<Record>(cluster_->metadata().Get(MakeKey<Record>(volume))).value().record;
  }
  SimulatedServer& GetManager(VolumeId volume) {
    return cluster_->GetServer(GetStored<EpochRecord>(volume).manager);
  }
  bool WaitUntil(const std::function<bool()>& condition, Duration interval = 100ms) {
    const TimePoint deadline = world_.clock().GetTime() + 30min;
    while (!condition() && world_.clock().GetTime() < deadline) world_.RunFor(interval);
    return condition();
  }
  static Payload MakeUnit(char value) { return Payload::FromBytes(std::string(kUnitSize, value)); }
  bool HasReadError(const std::string& name, ByteRange range) {
    return HasError(Await(Open(name)->ReadWithin(range, 5min)), ErrorCode::kIoError);
  }
  // "share@old" gets 'a' in `range`, and the volume 'b'.
  void WriteAroundSnapshot(ByteRange range) {
    ASSERT_TRUE(Fill("share", range, 'a'));
    ASSERT_TRUE(CreateSnapshot("share@old"));
    ASSERT_TRUE(Fill("share", range, 'b'));
    Await(Sleep(5min));
  }
  void StartClone() {
    ASSERT_TRUE(Fill("share", kAll, 'a'));
    Await(Sleep(5min));
    ASSERT_TRUE(CreateSnapshot("share@old"));
    ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, "clone")));
  }
  // Restarts the cluster with empty files of that `suffix`, and returns their earlier contents.
  std::map<NodeId, VirtualStorage::Snapshot> RestartWithoutFiles(std::string_view suffix) {
    std::map<NodeId, VirtualStorage::Snapshot> saved_files;
    cluster_->SetMainsPower(false);
    for (SimulatedServer& server : cluster_->servers()) {
      auto& files = saved_files[server.id()] = server.storage().TakeSnapshot();
      std::erase_if(files, [&](const auto& file) { return !file.first.ends_with(suffix); });
      for (const auto& [name, contents] : files) server.storage().EraseFile(name);
    }
    cluster_->SetMainsPower(true);
    Await(Sleep(5min));
    return saved_files;
  }
  // Restarts the cluster with the state that a repair stores after the destruction of `range`.
  void RestartWithLostRange(VolumeId volume, ByteRange range) {
    cluster_->SetMainsPower(false);
    auto state = GetStored<VolumeState>(volume);
    state.lost_ranges = {range};
    state.loss_version = Version::Make(GetStored<EpochRecord>(volume).epoch + 1, 0);
    ASSERT_TRUE(cluster_->metadata().Commit(
        {.puts = {{MakeKey<VolumeState>(volume), EncodeRecord(state)}}}));
    cluster_->SetMainsPower(true);
    Await(Sleep(5min));
  }
  // Flips a bit in each sector that is filled with `value`, in the files of that `suffix`.
  void CorruptSectors(std::string_view suffix, char value) {
    const std::string sector(kSectorSize, value);
    for (SimulatedServer& server : cluster_->servers()) {
      for (const auto& [name, contents] : server.storage().TakeSnapshot()) {
        if (!name.ends_with(suffix)) continue;
        const Payload data = contents.Read({0, 2 * kGiB});
        for (uint64_t offset = 0; const Segment& segment : data.segments()) {
          const std::string_view bytes = segment.buffer ? segment.bytes() : "";
          for (size_t index = bytes.find(sector); index != std::string_view::npos;
               index = bytes.find(sector, index + kSectorSize)) {
            server.storage().FlipBit(name, offset + index + (kSectorSize / 2));
          }
          offset += segment.length;
        }
      }
    }
  }
  void CreateSnapshotWithDestroyedSector() {
    ASSERT_TRUE(Fill("share", {0, 8 * kSectorSize}, 'a'));
    Await(Sleep(5min));
    ASSERT_TRUE(CreateSnapshot("share@old"));
    CorruptSectors(".homes", 'a');
  }
};

TEST_F(SnapshotFaultTest, ClientWaitsForARevertThatItsManagerHasNotHeardOf) {
  WriteAroundSnapshot({0, 2 * kUnitSize});
  GetLeader().StartRevert({"share", "old"});
  ASSERT_TRUE(WaitUntil([&] { return GetStored(kVolume).revert_intent.has_value(); }, 10us));
  cluster_->KillController(0);
  const auto connection = Open("share");
  const auto write = connection->Write(0, MakeUnit('c'));
  Await(Sleep(1min));
  cluster_->StartController(0);
  ASSERT_TRUE(Await(write));
  ASSERT_TRUE(WaitUntil([&] { return !GetStored(kVolume).revert_intent; }));
  EXPECT_TRUE(IsFilled("share", kFirstUnit, 'c'));
  EXPECT_TRUE(IsFilled("share", {kUnitSize, kUnitSize}, 'a'));
}

TEST_F(SnapshotFaultTest, RevertAtAnyTimeOfAHandshakeKeepsTheConnectionAndItsWrite) {
  WriteAroundSnapshot(kFirstUnit);
  const auto revert_after = [&](Duration delay) -> Task<> {
    co_await Sleep(delay);
    std::ignore = co_await cluster_->FindLeader()->StartRevert({"share", "old"});
  };
  for (Duration delay{}; delay < 2s; delay += 100ms) {
    TaskScope revert;
    revert.Spawn(revert_after(delay));
    world_.fabric().SetSendDelay("gateway:1", 300ms);
    auto connection = Open("share");
    world_.fabric().SetSendDelay("gateway:1", 0ms);
    ASSERT_TRUE(Await(connection->Write(0, MakeUnit('c')))) << ToSeconds(delay);
    Await(Sleep(10s));
    ASSERT_TRUE(IsFilled("share", kFirstUnit, 'c')) << ToSeconds(delay);
    connection.reset();
    Await(Sleep(1s));
  }
}

TEST_F(SnapshotFaultTest, ClientThatWaitsForARevertSurvivesAFailover) {
  WriteAroundSnapshot(kAll);
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  const auto connection = Open("share");
  ASSERT_TRUE(GetStored(kVolume).revert_intent);
  GetManager(kVolume).RestartProcess();
  EXPECT_TRUE(Await(connection->Write(0, MakeUnit('c'))));
  EXPECT_TRUE(IsFilled("share", kLastUnit, 'a'));
}

TEST_F(SnapshotFaultTest, RevertOverADestroyedUnitKeepsTheNewerSnapshot) {
  CreateSnapshotWithDestroyedSector();
  ASSERT_TRUE(Fill("share", kFirstUnit, 'b'));
  Await(Sleep(5min));
  ASSERT_TRUE(CreateSnapshot("share@new"));
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  EXPECT_TRUE(HasReadError("share", kFirstUnit));
  EXPECT_TRUE(IsFilled("share@new", kFirstUnit, 'b'));
}

class CachedSnapshotFaultTest : public SnapshotFaultTest {
 protected:
  CachedSnapshotFaultTest() : SnapshotFaultTest(/*cache_size=*/64 * kMiB) {}
};

TEST_F(CachedSnapshotFaultTest, RevertOverADestroyedUnitHidesItsCachedData) {
  CreateSnapshotWithDestroyedSector();
  ASSERT_TRUE(Fill("share", kFirstUnit, 'b'));
  ASSERT_TRUE(IsFilled("share", {0, kSectorSize}, 'b'));
  Await(Sleep(5min));
  ASSERT_TRUE(IsFilled("share", {0, kSectorSize}, 'b'));
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  EXPECT_TRUE(HasReadError("share", {0, kSectorSize}));
}

TEST_F(SnapshotFaultTest, DestroyedLogRecordKeepsTheUnitOfAnEarlierSnapshot) {
  ASSERT_TRUE(Fill("share", kFirstUnit, 'a'));
  Await(Sleep(5min));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Fill("share", kFirstUnit, 'b'));
  CorruptSectors(".log", 'b');
  ASSERT_TRUE(WaitUntil([&] { return !GetStored<VolumeState>(kVolume).lost_ranges.empty(); }));
  EXPECT_TRUE(IsFilled("share@old", kFirstUnit, 'a'));
}

TEST_F(SnapshotFaultTest, PartlyRevertedVolumeFailsReadsUntilItsLostSnapshotIsDeleted) {
  WriteAroundSnapshot(kAll);
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  RestartWithLostRange(kVolume, {kSnapshotStoreOffset, kUnitSize});
  EXPECT_TRUE(HasReadError("share", kLastUnit));
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "old"})));
  EXPECT_TRUE(IsFilled("share", kLastUnit, 'b'));
}

TEST_F(SnapshotFaultTest, DeletionOfAnotherSnapshotOfItsVersionAcceptsNoPartialRevert) {
  ASSERT_TRUE(Fill("share", kAll, 'a'));
  for (const char* const name : {"share@other", "share@old"}) ASSERT_TRUE(CreateSnapshot(name));
  ASSERT_EQ(GetStored(kVolume).snapshots[0].version, GetStored(kVolume).snapshots[1].version);
  ASSERT_TRUE(Fill("share", kAll, 'b'));
  Await(Sleep(5min));
  ASSERT_TRUE(Await(GetLeader().StartRevert({"share", "old"})));
  EXPECT_TRUE(
      HasError(Await(GetLeader().DeleteSnapshot({"share", "other"})), ErrorCode::kConflict));
  RestartWithLostRange(kVolume, {kSnapshotStoreOffset, kUnitSize});
  ASSERT_TRUE(HasReadError("share", kLastUnit));
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "other"})));
  EXPECT_TRUE(HasReadError("share", kLastUnit));
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "old"})));
  EXPECT_TRUE(IsFilled("share", kLastUnit, 'b'));
}

TEST_F(SnapshotFaultTest, DeletionKeepsASnapshotThatWasCreatedWhileItWaited) {
  auto connection = Open("share");
  const auto deletion = GetLeader().DeleteVolume(kVolume);
  ASSERT_TRUE(CreateSnapshot("share@new"));
  ASSERT_FALSE(deletion.is_ready());
  connection.reset();
  EXPECT_TRUE(HasError(Await(deletion), ErrorCode::kConflict));
  EXPECT_TRUE(FindSnapshot(GetLeader().cluster(), {"share", "new"}));
}

TEST_F(SnapshotFaultTest, LossInAnUnusedStoreDoesNotAffectLaterSnapshots) {
  WriteAroundSnapshot(kFirstUnit);
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "old"})));
  RestartWithLostRange(kVolume, {kSnapshotStoreOffset, 4 * kUnitSize});
  EXPECT_TRUE(GetStored<VolumeState>(kVolume).lost_ranges.empty());
  WriteAroundSnapshot(kFirstUnit);
  CutPower();
  EXPECT_TRUE(IsFilled("share@old", kFirstUnit, 'a'));
}

TEST_F(SnapshotFaultTest, LostSlotFailsOnlyItsUnitAndIsZeroedOnceItIsFree) {
  WriteAroundSnapshot({0, 2 * kUnitSize});
  RestartWithLostRange(kVolume, {kSnapshotStoreOffset + (2 * kUnitSize), 4 * kUnitSize});
  EXPECT_TRUE(IsFilled("share@old", kFirstUnit, 'a'));
  EXPECT_TRUE(HasReadError("share@old", {kUnitSize, kUnitSize}));
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "old"})));
  EXPECT_TRUE(WaitUntil([&] { return GetStored<VolumeState>(kVolume).lost_ranges.empty(); }));
}

TEST_F(SnapshotFaultTest, LostSlotIsZeroedByTheManagerThatCreatedTheStore) {
  const Epoch epoch = GetStored<EpochRecord>(kVolume).epoch;
  const auto has_loss = [&] { return !GetStored<VolumeState>(kVolume).lost_ranges.empty(); };
  WriteAroundSnapshot(kFirstUnit);
  CorruptSectors(".homes", 'a');
  ASSERT_TRUE(HasReadError("share@old", kFirstUnit));
  ASSERT_TRUE(WaitUntil(has_loss));
  ASSERT_TRUE(Await(GetLeader().DeleteSnapshot({"share", "old"})));
  EXPECT_TRUE(WaitUntil(std::not_fn(has_loss)));
  EXPECT_EQ(GetStored<EpochRecord>(kVolume).epoch, epoch);
}

TEST_F(SnapshotFaultTest, SnapshotReadFailsWhileEveryHomeIsEmpty) {
  WriteAroundSnapshot(kFirstUnit);
  RestartWithoutFiles(".homes");
  EXPECT_TRUE(HasReadError("share@old", kFirstUnit));
  EXPECT_TRUE(FindIntactSnapshot(GetLeader().cluster(), {"share", "old"}));
}

TEST_F(SnapshotFaultTest, CloneWaitsForTheLogsOfItsOrigin) {
  ASSERT_TRUE(Fill("share", kAll, 'a'));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  RestartWithoutFiles(".log");
  ASSERT_TRUE(HasReadError("share@old", kLastUnit));
  ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, "clone")));
  EXPECT_TRUE(HasReadError("clone", kLastUnit));
  Await(Sleep(5min));
  EXPECT_TRUE(GetStored<VolumeState>(kClone).lost_ranges.empty());
  EXPECT_TRUE(GetStored(kClone).clone_origin);
}

TEST_F(SnapshotFaultTest, CloneContinuesWhenTheHomesOfItsOriginReturn) {
  WriteAroundSnapshot(kAll);
  const auto saved_files = RestartWithoutFiles(".homes");
  ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, "clone")));
  EXPECT_TRUE(HasReadError("clone", kLastUnit));

  cluster_->SetMainsPower(false);
  for (const auto& [node, files] : saved_files) {
    cluster_->GetServer(node).storage().RestoreSnapshot(files);
  }
  cluster_->SetMainsPower(true);
  Await(Sleep(5min));
  EXPECT_TRUE(IsFilled("clone", kAll, 'a'));
}

TEST_F(SnapshotFaultTest, CommitOfACloneRefusesALostSnapshot) {
  WriteAroundSnapshot(kFirstUnit);
  const CloneOrigin origin{kVolume, GetStored(kVolume).snapshots.front().version, kAll.length};
  RestartWithLostRange(kVolume, {kSnapshotStoreOffset, kUnitSize});
  ASSERT_TRUE(HasReadError("share@old", kFirstUnit));
  ASSERT_TRUE(Await(GetLeader().RefreshReports()));
  const auto creation =
      GetLeader().CreateVolume({.name = "clone", .size = kAll.length, .clone_origin = origin});
  EXPECT_TRUE(HasError(Await(creation), ErrorCode::kConflict));
}

TEST_F(SnapshotFaultTest, CloneWithALostBitmapKeepsItsDataAndFailsTheUncopiedUnits) {
  StartClone();
  ASSERT_TRUE(Fill("clone", {0, kSectorSize}, 'b'));
  RestartWithLostRange(kClone, {kCloneBitmapOffset, kUnitSize});
  ASSERT_TRUE(HasReadError("clone", kLastUnit));
  EXPECT_TRUE(IsFilled("clone", {0, kSectorSize}, 'b'));
  EXPECT_TRUE(IsFilled("clone", {kSectorSize, kSectorSize}, 'a'));
  ASSERT_TRUE(Fill("clone", kAll, 'c'));
  EXPECT_TRUE(IsFilled("clone", kAll, 'c'));
  EXPECT_TRUE(WaitUntil([&] { return GetStored<VolumeState>(kClone).lost_ranges.empty(); }));
}

TEST_F(SnapshotFaultTest, CloneKeepsTheRouteToItsOriginWithoutTheMetadataStore) {
  StartClone();
  const auto connection = Open("clone");
  ASSERT_TRUE(Await(connection->Read(kFirstUnit)));
  ASSERT_NE(GetManager(kVolume).id(), GetManager(kClone).id());
  cluster_->metadata().SetFaults({.is_unavailable = true});
  GetManager(kVolume).GetProcess().Pause();
  Await(Sleep(25s));
  GetManager(kVolume).GetProcess().Resume();
  EXPECT_TRUE(Await(connection->ReadWithin(kLastUnit, 1min)));
}

TEST_F(SnapshotFaultTest, LostUnitOfACloneIsAllocated) {
  CreateSnapshotWithDestroyedSector();
  ASSERT_TRUE(Await(GetLeader().CloneSnapshot({"share", "old"}, "clone")));
  ASSERT_TRUE(WaitUntil([&] { return !GetStored(kClone).clone_origin; }));
  EXPECT_TRUE(HasReadError("clone", kFirstUnit));
  EXPECT_EQ(Await(Open("clone")->GetAllocation(kAll)).value(), std::vector{kFirstUnit});
}

}  // namespace
}  // namespace spindown

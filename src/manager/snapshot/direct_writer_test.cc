// The preservation of units while no log accepts a record.

#include <gtest/gtest-spi.h>

#include <cmath>

#include "manager/testing/manager_fixture.h"
#include "metadata/records.h"
#include "rpc/log_messages.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {
namespace {

// The volume's homes are on the nodes 1 and 2, its logs on 3 and 4, and its store on 5 and 6.
class DirectWriterTest : public ManagerFixture {
 protected:
  static constexpr uint64_t kUnitSize = 16 * kKiB;
  static constexpr uint64_t kUnitCount = kRunSize / kUnitSize;

  DirectWriterTest() {
    config_.disk.capacity = kGiB;
    config_.disk.log_capacity = 128 * kMiB;
    // Without release requests, the first refused record is one of the preservation.
    config_.logger.release_fill_fraction = 2;
    record_.size = kRunSize;
    record_.runs[1] = {{kSnapshotStoreOffset, kRunSize / 2}, {{5, 0}, {6, 0}}};
    record_.runs.push_back({{record_.runs[1].range.end(), 2 * kRunSize}, {{5, 0}, {6, 0}}});
    record_.snapshot_unit_size = kUnitSize;
    directive_.log_pairs.pop_back();
    StartCluster();
    for (uint64_t index = 0; index < kUnitCount; ++index) {
      Write({index * kUnitSize, kSectorSize}, GetOldByte(index));
    }
    ReclaimEverything();
    SetSnapshot(Version::Make(directive_.epoch, kUnitCount));
    for (const NodeId node : {1, 2, 5, 6, 7}) FillLog(node);
  }

  static char GetOldByte(uint64_t unit_index) { return static_cast<char>('a' + (unit_index % 26)); }

  void SetSnapshot(Version version) {
    record_.snapshots = {{.name = "old", .version = version, .size = record_.size}};
    StoreRecord();
    world_.RunFor(1s);
  }

  template <typename Request>
  auto CallAsOtherVolume(NodeId node, Request request) {
    request.header = {.volume = 2, .epoch = 1, .boot_id = 1, .node = node};
    request.stream = 1;
    Network& network = other_manager_.network();
    return world_.RunToCompletion(
        CallPeer(network, network.ResolvePeer(GetNodeAddress(node)), std::move(request), 1min));
  }

  // Appends for another volume, until the log of `node` refuses a sector of `append_class`, or
  // exceeds `max_fill_fraction`.
  void FillLog(NodeId node, AppendClass append_class = AppendClass::kRecovery,
               double max_fill_fraction = INFINITY) {
    AppendLogRequest request{.append_class = append_class};
    for (uint64_t size = 256 * kKiB; size >= kSectorSize;) {
      request.records = {
          {Version::Make(1, request.first_index + 1), {0, size}, Payload::FromZeros(size)}};
      if (const auto response = CallAsOtherVolume(node, request)) {
        if (response->fill_fraction > max_fill_fraction) return;
        ++request.first_index;
      } else {
        ASSERT_TRUE(HasError(response, ErrorCode::kNoSpace)) << response.error().message;
        size /= 2;
      }
    }
  }

  void OverwriteUnitsWhileHomesAreOff(uint64_t unit_count = kUnitCount) {
    for (const NodeId node : {1, 2}) KillNode(node, NodePowerState::kOff);
    for (uint64_t index = 0; index < unit_count; ++index) {
      Write({index * kUnitSize, kSectorSize}, 'N');
    }
  }

  void OverwriteUnitsAndFillLogs() {
    OverwriteUnitsWhileHomesAreOff();
    for (const NodeId node : {3, 4}) FillLog(node);
    StartReclaim();
  }

  void StartReclaim() {
    for (const NodeId node : {1, 2}) StartNode(node);
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  }

  // The recovery finds one copy of the last record, so it must log it again.
  void FailOverWithFullLogs() {
    KillManager();
    for (const NodeId node : {3, 4}) FillLog(node);
    KillNode(4);
    StartManager();
    world_.RunFor(1s);
    StartNode(4);
  }

  void FreeLogs() {
    for (const NodeId node : {3, 4}) {
      ASSERT_TRUE(CallAsOtherVolume(
          node, TruncateLogRequest{.start_index = TruncateLogRequest::kRemoveStream}));
    }
  }

  // Preserves the first quarter of the units directly, and then frees the logs.
  void LeaveUnloggedEntries() {
    OverwriteUnitsWhileHomesAreOff(kUnitCount / 4);
    for (const NodeId node : {3, 4}) FillLog(node);
    StartReclaim();
    ASSERT_TRUE(WaitForReclaim());
    FreeLogs();
    world_.RunFor(1min);
    ASSERT_FALSE(GetStoredState().unlogged_entries.empty());
  }

  // Overwrites `range`, and expects its reclaim. The metadata store remains unavailable.
  void ExpectReclaimWithoutMetadata(ByteRange range) {
    for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kNone;
    world_.RunFor(1s);
    Write({range.offset, kSectorSize}, 'X');  // Opens a stream.
    metadata_.SetFaults({.is_unavailable = true});
    for (uint64_t offset = range.offset; offset < range.end(); offset += kUnitSize) {
      Write({offset, kSectorSize}, 'X');
    }
    for (const NodeId node : {1, 2, 5, 6}) GetView(node).reclaim_mode = ReclaimMode::kEager;
    EXPECT_TRUE(WaitForReclaim()) << GetReport().blocked_reason;
  }

  bool WaitForReclaim() {
    return WaitUntil([&] { return IsServing() && GetReport().offloaded_bytes == 0; });
  }
  bool IsServing() { return GetReport().phase == ManagerPhase::kServing; }

  void ExpectSnapshot(const std::function<char(uint64_t)>& get_byte = GetOldByte) {
    for (uint64_t index = 0; index < kUnitCount; ++index) {
      const auto response = Call(ReadSnapshotRequest{.version = record_.snapshots[0].version,
                                                     .range = {index * kUnitSize, kSectorSize}});
      ASSERT_TRUE(response) << response.error().message;
      ASSERT_EQ(response->data.ToString().front(), get_byte(index)) << "index=" << index;
    }
  }

 private:
  VirtualProcess other_manager_{world_, "other-manager:1"};
};

TEST_F(DirectWriterTest, ReclaimNeedsNoLogSpace) {
  OverwriteUnitsAndFillLogs();
  ASSERT_TRUE(WaitForReclaim()) << GetReport().blocked_reason;
  EXPECT_GT(CountProbeHits("snapshot.logging_cancelled"), 0);
  EXPECT_GT(CountProbeHits("snapshot.unlogged_entries_flushed"), 0);
  for (const VolumeState state = GetStoredState(); const HomeRecord& home : state.runs[1].homes) {
    EXPECT_GT(home.watermark, state.decided_version);
  }
  EXPECT_THAT(GetStoredState().unlogged_entries.size(),
              testing::AllOf(testing::Gt(0), testing::Lt(kUnitCount)));
  KillNode(5);
  ExpectSnapshot();
  StartNode(5);
  KillNode(6);
  FailOver();
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, ReusedSlotsOverrideCancelledRecordsAndUnloggedEntries) {
  OverwriteUnitsAndFillLogs();
  ASSERT_TRUE(WaitForReclaim());
  FreeLogs();
  SetSnapshot(Version::Make(directive_.epoch, 2 * kUnitCount));
  Write({0, kRunSize}, 0);
  EXPECT_GT(CountProbeHits("snapshot.record_discarded"), 0);
  for (const NodeId node : {5, 6}) GetView(node).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitForReclaim());
  EXPECT_TRUE(GetStoredState().unlogged_entries.empty());
  FailOver();
  ExpectSnapshot([](uint64_t /*unit_index*/) { return 'N'; });
}

TEST_F(DirectWriterTest, LoggedBatchesAfterADirectOneNeedNoMetadata) {
  LeaveUnloggedEntries();
  ExpectReclaimWithoutMetadata({kRunSize / 2, kRunSize / 4});
  metadata_.SetFaults({});
  EXPECT_TRUE(WaitUntil([&] { return GetStoredState().unlogged_entries.empty(); }));
  FailOver();
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, SlotIsNotReusedUntilTheRemovalOfItsUnloggedEntryIsStored) {
  LeaveUnloggedEntries();
  SetSnapshot(Version::Make(directive_.epoch, kUnitCount + (kUnitCount / 4)));
  ExpectReclaimWithoutMetadata({0, kRunSize / 2});
  KillManager();
  world_.RunFor(10s);
  metadata_.SetFaults({});
  ASSERT_FALSE(GetStoredState().unlogged_entries.empty());
  StartManager();
  WaitUntilServing();
  ExpectSnapshot([](uint64_t index) { return index < kUnitCount / 4 ? 'N' : GetOldByte(index); });
}

TEST_F(DirectWriterTest, DirectBatchFlushesUnloggedEntriesToAllHomes) {
  OverwriteUnitsAndFillLogs();
  ASSERT_TRUE(WaitForReclaim());
  EXPECT_GT(CountProbeHits("snapshot.unlogged_entries_flushed"), 0);
  EXPECT_LE(GetStoredState().unlogged_entries.size(), kUnitCount / 2);
  // Each new manager loads the table from a different home.
  for (const NodeId node : {5, 6}) {
    KillNode(node);
    FailOver();
    ExpectSnapshot();
    StartNode(node);
  }
}

TEST_F(DirectWriterTest, SnapshotSurvivesCrashesDuringDirectWrites) {
  OverwriteUnitsAndFillLogs();
  int crash_count = 0;
  for (; GetReport().offloaded_bytes > 0; ++crash_count) {
    const uint64_t hit_count = CountProbeHits("snapshot.unit_preserved_directly");
    ASSERT_TRUE(WaitUntil([&] {
      return CountProbeHits("snapshot.unit_preserved_directly") > hit_count ||
             GetReport().offloaded_bytes == 0;
    })) << GetReport().blocked_reason;
    world_.RunFor(crash_count * 17ms);
    KillManager();
    for (const NodeId node : {5, 6}) KillNode(node);
    for (const NodeId node : {5, 6}) StartNode(node);
    StartManager();
    WaitUntilServing();
  }
  EXPECT_GT(crash_count, 3);
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, StoreHomeThatIsOffIsRequested) {
  KillNode(6, NodePowerState::kOff);
  OverwriteUnitsAndFillLogs();
  ASSERT_TRUE(WaitUntil([&] { return GetReport().needed_nodes == std::vector<NodeId>{6}; }));
  StartNode(6);
  ASSERT_TRUE(WaitForReclaim());
  KillNode(5);
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, DestroyedStoreHomeIsReplacedBetweenDirectWrites) {
  OverwriteUnitsAndFillLogs();
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("snapshot.unit_preserved_directly") > 0; }));
  RemoveNode(6);
  for (const size_t index : {1, 2}) record_.runs[index].disks[1] = {7, 0};
  StoreRecord();
  GetView(7).reclaim_mode = ReclaimMode::kEager;
  ASSERT_TRUE(WaitForReclaim()) << GetReport().blocked_reason;
  KillNode(5);
  FailOver();
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, ReserveIsUsedWhileAStoreHomeIsUnresponsive) {
  OverwriteUnitsWhileHomesAreOff(kUnitCount / 4);
  for (const NodeId node : {3, 4}) FillLog(node, AppendClass::kClient);
  GetProcess(6).Pause();
  StartReclaim();
  EXPECT_TRUE(WaitUntil([&] {
    return GetStoredState().runs[0].homes[0].watermark > record_.snapshots[0].version;
  })) << GetReport().blocked_reason;
  GetProcess(6).Resume();
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, UnloggedEntriesKeepTheSnapshotAfterAnAcceptedLoss) {
  ASSERT_NO_FATAL_FAILURE(LeaveUnloggedEntries());
  for (const NodeId node : {1, 2}) GetView(node).reclaim_mode = ReclaimMode::kNone;
  world_.RunFor(1s);
  Write({kRunSize - kUnitSize, kSectorSize}, 'X');
  world_.RunFor(2min);
  KillManager();
  for (const NodeId node : {3, 4}) {
    KillNode(node);
    GetStorage(node).EraseFile("disk00.log");
    StartNode(node);
  }
  StartManager();
  world_.RunFor(1min);
  record_.abandoned_streams = GetReport().lost_streams;
  ASSERT_FALSE(record_.abandoned_streams.empty());
  StoreRecord();
  WaitUntilServing();
  EXPECT_FALSE(GetStoredState().unlogged_entries.empty());
  ExpectSnapshot();
}

TEST_F(DirectWriterTest, RecoveryCompletesWithFullLogs) {
  OverwriteUnitsWhileHomesAreOff();
  // The reclaim of these records frees whole segments.
  for (int index = 0; index < 512; ++index) Write({0, 32 * kKiB}, 'N');
  FailOverWithFullLogs();
  for (const NodeId node : {1, 2}) StartNode(node);
  ASSERT_TRUE(WaitUntil([&] { return IsServing(); })) << GetReport().blocked_reason;
  EXPECT_GT(CountProbeHits("manager.recovery_reclaimed"), 0);
  EXPECT_EQ(Read({kRunSize - kUnitSize, 2 * kSectorSize}), "N0");
  FailOver();
  ExpectSnapshot();
}

// A direct preservation takes no version, and neither does the write that waits for it.
TEST_F(DirectWriterTest, EntryOfAnAbandonedCutDoesNotServeALaterSnapshot) {
  const auto begin_cut = [&](uint64_t cut_id) {
    return Call(BeginCutRequest{
        .record_revision = directive_.record_revision, .cut_id = cut_id, .hold_timeout = 1min});
  };
  const auto end_cut = [&](uint64_t cut_id) {
    return Call(EndCutRequest{.cut_id = cut_id}).value().version;
  };
  const auto count_preserved = [&] { return CountProbeHits("snapshot.unit_preserved_directly"); };
  record_.snapshots.clear();
  StoreRecord();
  world_.RunFor(1s);
  for (const NodeId node : {3, 4}) FillLog(node, AppendClass::kClient, 0.95);
  Write({0, kSectorSize}, GetOldByte(0));

  ASSERT_TRUE(begin_cut(1));
  end_cut(1);
  const auto write = Send(MakeWrite({0, kSectorSize}, 'N'));
  ASSERT_TRUE(WaitUntil([&] { return CountProbeHits("snapshot.write_awaited_preservation") > 0; }));
  ASSERT_TRUE(begin_cut(2));
  ASSERT_TRUE(WaitUntil([&] { return count_preserved() == 1; }));
  ASSERT_TRUE(Call(AttachVolumeRequest{.connection_number = 1}));
  ASSERT_TRUE(HasError(world_.RunToCompletion(write), ErrorCode::kDetached));
  StoreRecord();  // Abandons both cuts, which frees the first slot.
  world_.RunFor(1s);
  ASSERT_TRUE(begin_cut(3));
  SetSnapshot(end_cut(3));

  // The second unit gets the first slot, but its entry is not committed.
  metadata_.SetFaults({.is_unavailable = true});
  WriteVolumeRequest request = MakeWrite({kUnitSize, kSectorSize}, 'N');
  request.connection_number = 1;
  const auto unfinished_write = Send(request);
  ASSERT_TRUE(WaitUntil([&] { return HasStoredSector(6, GetOldByte(1)); }));
  world_.RunFor(1s);
  KillManager();
  metadata_.SetFaults({});
  StartManager();
  WaitUntilServing();
  ExpectSnapshot();
}

// Expected to fail; see journal/bugs/open/recovery-cannot-preserve-units.md.
TEST_F(DirectWriterTest, RecoveryOfATableRecordCompletesWithFullLogs) {
  OverwriteUnitsWhileHomesAreOff();
  for (int index = 0; index < 512; ++index) Write({0, 32 * kKiB}, 'N');
  StartReclaim();
  while (CountProbeHits("snapshot.unit_preserved") == 0) world_.RunFor(100us);
  FailOverWithFullLogs();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(WaitUntil([&] { return IsServing(); })), "IsServing");

  record_.snapshots.clear();
  StoreRecord();
  ASSERT_TRUE(WaitUntil([&] { return IsServing(); })) << GetReport().blocked_reason;
  EXPECT_EQ(Read({kRunSize - kUnitSize, 2 * kSectorSize}), "N0");
}

}  // namespace
}  // namespace spindown::manager

#include "metadata/journal/metadata_journal.h"

#include <gtest/gtest.h>

#include "base/device_info.h"
#include "metadata/cluster_record.h"
#include "metadata/connection_list.h"
#include "metadata/journal/journaled_store.h"
#include "metadata/journal/metadata_restore.h"
#include "metadata/journal/rollback_check.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

class MetadataJournalTest : public testing::Test {
 protected:
  MetadataJournal OpenJournal() {
    return world.RunToCompletion(MetadataJournal::Open(storage)).value();
  }

  void AppendValue(MetadataJournal& journal, const std::string& key, const SnapshotValue& value) {
    MetadataSnapshot changes;
    changes.Merge(key, value);
    ASSERT_TRUE(world.RunToCompletion(journal.Append(changes)));
  }

  static Task<> AppendEmptyFrame(MetadataJournal& journal) {
    std::ignore = co_await journal.Append({});
  }

  static Task<> RunStore(JournaledStore& store, Result<>& outcome) {
    outcome = co_await store.Run();
  }

  static Task<> CommitValue(MetadataStore& store, bool& has_returned) {
    std::ignore = co_await store.Commit({.puts = {{"key", "value"}}});
    has_returned = true;
  }

  static Task<> CommitNode(MetadataStore& store, NodeRecord node) {
    std::ignore =
        co_await store.Commit({.puts = {{MakeKey<NodeRecord>(node.id), EncodeRecord(node)}}});
  }

  VirtualWorld world{1};
  VirtualStorage storage{world};
  VirtualProcess process{world, "n01:1", &storage};
  MemoryMetadataServer server{world};
  MemoryMetadataStore metadata{server, process};
};

TEST_F(MetadataJournalTest, CompactionKeepsOldKeysAndBoundsTheFiles) {
  MetadataJournal journal = OpenJournal();
  AppendValue(journal, "old", {.revision = 1, .value = "kept"});
  // In total more than both files can hold.
  constexpr Revision kLastRevision = 2100;
  for (Revision revision = 2; revision <= kLastRevision; ++revision) {
    AppendValue(journal, "hot", {.revision = revision, .value = std::string(256 * kKiB, 'x')});
    if (revision % 101 == 0) journal = OpenJournal();
  }
  journal = OpenJournal();
  EXPECT_FALSE(journal.is_damaged());
  EXPECT_EQ(journal.snapshot().values().at("old").value, "kept");
  EXPECT_EQ(journal.snapshot().values().at("hot").revision, kLastRevision);
}

TEST_F(MetadataJournalTest, NodeThatStopsDuringItsRegistrationNeedsNoRestoreFlag) {
  MetadataJournal journal = OpenJournal();
  AppendValue(journal, MakeKey<NodeRecord>(1),
              {.revision = 1, .value = EncodeRecord(NodeRecord{.id = 1, .boot_id = 1})});
  const MetadataSnapshot previous_boot = journal.snapshot();
  const Revision revision =
      server.Commit({.puts = {{MakeKey<ClusterRecord>(""), EncodeRecord(ClusterRecord{.id = 9})}}})
          .value();
  {
    JournaledStore store(metadata, std::move(journal));
    Result<> outcome;
    TaskScope tasks;
    tasks.Spawn(RunStore(store, outcome));
    tasks.Spawn(CommitNode(store, {.id = 1, .boot_id = 2}));
    ASSERT_TRUE(world.RunUntil([&] { return server.revision() > revision; }, 1s));
  }
  std::array sources = {SnapshotFrame{0, world.RunToCompletion(ReadBackup(metadata)).value()},
                        SnapshotFrame{1, OpenJournal().snapshot()}};
  ASSERT_EQ(sources[1].snapshot.FindRecord<NodeRecord>(1).value().boot_id, 1);
  EXPECT_EQ(MergeForRestore(sources, {}).value().snapshot.FindRecord<NodeRecord>(1).value().boot_id,
            2);

  sources[1].snapshot = previous_boot;
  EXPECT_TRUE(HasError(MergeForRestore(sources, {}), ErrorCode::kConflict));
}

TEST_F(MetadataJournalTest, TornLastFrameIsIgnoredButAnEarlierOneIsDamage) {
  MetadataJournal journal = OpenJournal();
  for (const char* key : {"a", "b", "c"}) AppendValue(journal, key, {.revision = 1, .value = "v"});
  storage.GetContents("metadata0.journal")
      .Write(2 * kMaxPhysicalSectorSize,
             Payload::FromBytes(std::string(kMaxPhysicalSectorSize, 'x')));
  journal = OpenJournal();
  EXPECT_FALSE(journal.is_damaged());
  EXPECT_EQ(journal.snapshot().values().size(), 2);
  for (const char* key : {"d", "e"}) AppendValue(journal, key, {.revision = 1, .value = "v"});
  storage.FlipBit("metadata0.journal", kMaxPhysicalSectorSize - 1);  // In the padding.
  EXPECT_FALSE(OpenJournal().is_damaged());

  storage.FlipBit("metadata0.journal", 20);
  EXPECT_TRUE(OpenJournal().is_damaged());
}

TEST_F(MetadataJournalTest, PowerCutsDuringAppendsAreNotDamage) {
  for (int cut_count = 0; cut_count < 300; ++cut_count) {
    MetadataJournal journal = OpenJournal();
    ASSERT_FALSE(journal.is_damaged()) << "cut_count=" << cut_count;
    if (cut_count % 3 != 0) AppendValue(journal, "key", {.revision = cut_count, .value = "v"});
    TaskScope tasks;
    tasks.Spawn(AppendEmptyFrame(journal));
    world.RunFor(0ns);
    tasks.CancelAll();
    storage.CutPower();
  }
}

TEST_F(MetadataJournalTest, TornDiscardAfterCompactionIsNotDamage) {
  MetadataJournal journal = OpenJournal();
  for (const char* key : {"a", "b", "c"}) AppendValue(journal, key, {.revision = 1, .value = "v"});
  SparseContents& contents = storage.GetContents("metadata0.journal");
  const ByteRange range = {2 * kMaxPhysicalSectorSize, kSectorSize};
  const std::string old_frame = contents.Read(range).ToString();
  journal = OpenJournal();  // Appends to metadata1.journal.
  AppendValue(journal, "large", {.revision = 2, .value = std::string(kMiB, 'x')});
  ASSERT_EQ(contents.Read(range).ToString(), std::string(kSectorSize, '\0'));
  contents.Write(range.offset, Payload::FromBytes(old_frame));

  journal = OpenJournal();
  EXPECT_FALSE(journal.is_damaged());
  for (const char* key : {"d", "e"}) AppendValue(journal, key, {.revision = 3, .value = "v"});
  journal = OpenJournal();
  EXPECT_FALSE(journal.is_damaged());
  EXPECT_EQ(journal.snapshot().values().size(), 6);

  storage.FlipBit("metadata0.journal", 20);  // In the frame of "d", which the compaction lacks.
  EXPECT_TRUE(OpenJournal().is_damaged());
}

TEST_F(MetadataJournalTest, DamagedUnalignedFrameIsNotTakenForPadding) {
  std::string frames;
  for (int index = 0; index < 9; ++index) frames += EncodeSnapshotFrame({});
  OpenJournal();
  storage.GetContents("metadata0.journal").Write(0, Payload::FromBytes(frames));
  EXPECT_FALSE(OpenJournal().is_damaged());
  storage.FlipBit("metadata0.journal", 7 * kSectorSize);
  EXPECT_TRUE(OpenJournal().is_damaged());
}

TEST_F(MetadataJournalTest, StoreJournalsReadsAndCommitsBeforeReturning) {
  ASSERT_TRUE(world.RunToCompletion(metadata.Commit({.puts = {{"read", "foreign"}}})));
  ASSERT_TRUE(server.Commit({.puts = {{"confirmed", "foreign"}}}));
  JournaledStore store(metadata, OpenJournal());
  Result<> outcome;
  TaskScope scope;
  scope.Spawn(RunStore(store, outcome));
  ASSERT_TRUE(world.RunToCompletion(store.Get("read")));
  ASSERT_TRUE(world.RunToCompletion(store.Get("absent")));
  ASSERT_TRUE(world.RunToCompletion(store.GetConfirmed(MakeKey<EpochRecord>(7))));
  ASSERT_TRUE(world.RunToCompletion(store.GetConfirmed("confirmed")));
  ASSERT_FALSE(world.RunToCompletion(
      store.Commit({.comparisons = {{"read", 0}}, .puts = {{"rejected", "own"}}})));
  ASSERT_TRUE(world.RunToCompletion(store.Commit({.puts = {{"written", "own"}}})));
  storage.CutPower();

  const MetadataSnapshot::Values values = OpenJournal().snapshot().values();
  EXPECT_EQ(values.size(), 3);
  EXPECT_EQ(values.at("read").value, "foreign");
  EXPECT_EQ(values.at("written").value, "own");
  EXPECT_EQ(values.at("confirmed").value, "foreign");
}

TEST_F(MetadataJournalTest, BatchTakesOneRequestAndJournalsEveryValue) {
  ASSERT_TRUE(server.Commit({.puts = {{"first", "a"}, {"second", "b"}}}));
  JournaledStore store(metadata, OpenJournal());
  Result<> outcome;
  TaskScope scope;
  scope.Spawn(RunStore(store, outcome));
  ASSERT_TRUE(world.RunToCompletion(store.Commit({.puts = {{"written", "own"}}})));
  world.RunFor(1s);
  const uint64_t request_count = server.request_count();
  EXPECT_EQ(world.RunToCompletion(store.GetBatch({"first", "absent", "second"})).value().size(), 3);
  EXPECT_EQ(server.request_count(), request_count + 1);
  storage.CutPower();

  const MetadataSnapshot::Values values = OpenJournal().snapshot().values();
  EXPECT_EQ(values.size(), 3);
  EXPECT_EQ(values.at("second").value, "b");
}

TEST_F(MetadataJournalTest, BatchDetectsAValueThatIsOlderThanTheJournal) {
  const Revision revision = server.Commit({.puts = {{MakeKey<EpochRecord>(7), "old"}}}).value();
  MetadataJournal journal = OpenJournal();
  AppendValue(journal, MakeKey<EpochRecord>(7), {.revision = revision + 5, .value = "new"});
  JournaledStore store(metadata, std::move(journal));
  EXPECT_FALSE(world.RunToCompletion(store.GetBatch({"absent", MakeKey<EpochRecord>(7)})));
  EXPECT_TRUE(store.GetRollbackEvidence().is_ready());
}

TEST_F(MetadataJournalTest, DeletedVolumesLeaveTheJournalOfANodeThatOnlyManagedThem) {
  JournaledStore store(metadata, OpenJournal());
  Result<> outcome;
  TaskScope scope;
  scope.Spawn(RunStore(store, outcome));
  for (VolumeId id = 1; id <= 500; ++id) {
    const std::string key = MakeKey<VolumeState>(id);
    ASSERT_TRUE(
        world.RunToCompletion(store.Commit({.puts = {{key, std::string(66 * kKiB, 'x')}}})));
    const std::string deleted = EncodeRecord(DeletedVolumesRecord{{{{1, id}}}});
    ASSERT_TRUE(
        server.Commit({.puts = {{MakeKey<DeletedVolumesRecord>(""), deleted}}, .deletes = {key}}));
    ASSERT_LT(store.snapshot().values().size(), 40);
  }
}

TEST_F(MetadataJournalTest, CommitThatCannotBeJournaledNeverReturns) {
  JournaledStore store(metadata, OpenJournal());
  storage.SetFull(true);
  Result<> outcome;
  bool has_returned = false;
  TaskScope scope;
  scope.Spawn(RunStore(store, outcome));
  scope.Spawn(CommitValue(store, has_returned));
  world.RunFor(1min);
  EXPECT_TRUE(HasError(outcome, ErrorCode::kNoSpace));
  EXPECT_FALSE(has_returned);
}

TEST_F(MetadataJournalTest, FramesAfterALargeZeroedRangeAreReadAndExposeTheDamage) {
  MetadataJournal journal = OpenJournal();
  for (Revision revision = 1; revision <= 200; ++revision) {
    AppendValue(journal, "key", {.revision = revision, .value = "v"});
  }
  storage.GetContents("metadata0.journal").Write(256 * kKiB, Payload::FromZeros(512 * kKiB));
  journal = OpenJournal();
  EXPECT_TRUE(journal.is_damaged());
  EXPECT_EQ(journal.snapshot().values().at("key").revision, 200);
}

TEST_F(MetadataJournalTest, ValueOlderThanTheJournaledOneEndsTheUseOfTheStore) {
  ASSERT_TRUE(server.Commit({.puts = {{"key", "old"}}}));
  const MemoryMetadataServer::Contents old_contents = server.CopyContents();
  JournaledStore store(metadata, OpenJournal());
  Result<> outcome;
  TaskScope tasks;
  tasks.Spawn(RunStore(store, outcome));
  ASSERT_TRUE(world.RunToCompletion(store.Commit({.puts = {{"key", "new"}}})));

  server.ReplaceContents(old_contents);
  EXPECT_FALSE(world.RunToCompletion(store.Get("key")));
  EXPECT_TRUE(store.GetRollbackEvidence().is_ready());
  EXPECT_FALSE(world.RunToCompletion(store.Commit({.puts = {{"other", ""}}})));
}

TEST_F(MetadataJournalTest, MissingKeyIsARollbackOnlyIfItIsNeverDeleted) {
  JournaledStore store(metadata, OpenJournal());
  Result<> outcome;
  TaskScope tasks;
  tasks.Spawn(RunStore(store, outcome));
  for (const bool is_permanent : {false, true}) {
    const std::string key =
        is_permanent ? MakeKey<NodeRecord>(1) : MakeKey<ConnectionListRecord>(1);
    ASSERT_TRUE(server.Commit({.puts = {{key, "value"}}}));
    ASSERT_TRUE(world.RunToCompletion(store.Get(key)));
    ASSERT_TRUE(server.Commit({.deletes = {key}}));
    EXPECT_EQ(world.RunToCompletion(store.Get(key)).has_value(), !is_permanent);
    ASSERT_EQ(store.GetRollbackEvidence().is_ready(), is_permanent);
  }
}

TEST_F(MetadataJournalTest, ReadAfterARestoreIsJournaledFromTheAdditionOfACheckpoint) {
  ASSERT_TRUE(server.Commit(
      {.puts = {{MakeKey<RestoreRecord>(""), EncodeRecord(RestoreRecord{1})}, {"key", "value"}}}));
  // The second read completes during the append of the checkpoint.
  VirtualStorage slow_storage(world, {.max_latency = 100ms});
  JournaledStore store(metadata,
                       world.RunToCompletion(MetadataJournal::Open(slow_storage)).value());
  Result<> outcome;
  TaskScope tasks;
  tasks.Spawn(RunStore(store, outcome));
  ASSERT_TRUE(world.RunToCompletion(store.Get("key")));
  EXPECT_FALSE(store.snapshot().values().contains("key"));

  MetadataSnapshot checkpoint;
  checkpoint.Merge(MakeKey<CheckpointRecord>(""), {1, 1, EncodeRecord(CheckpointRecord())});
  store.AddToJournal(checkpoint);
  ASSERT_TRUE(world.RunToCompletion(store.Get("key")));
  EXPECT_TRUE(store.snapshot().values().contains("key"));
}

TEST_F(MetadataJournalTest, OmittedNodeWithAVolumeRefutesARestoreUntilThatHasServed) {
  MetadataSnapshot journal;
  journal.ReplaceRecord(1, VolumeState{.id = 1});
  for (const bool is_unconfirmed : {true, false}) {
    const WitnessRecord witnesses{.is_restore_unconfirmed = is_unconfirmed};
    ASSERT_TRUE(
        server.Commit({.puts = {{MakeKey<RestoreRecord>(""), EncodeRecord(RestoreRecord{1})},
                                {MakeKey<WitnessRecord>(""), EncodeRecord(witnesses)}}}));
    EXPECT_EQ(world.RunToCompletion(FindRollback(metadata, journal, 7)).value().has_value(),
              is_unconfirmed);
  }
}

// The third physical sector of each file is unreadable unless it holds zeros.
class FailedSyncFile final : public File {
 public:
  explicit FailedSyncFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  Future<Result<Payload>> Read(std::span<const ByteRange> ranges) override {
    constexpr ByteRange kSector{2 * kMaxPhysicalSectorSize, kMaxPhysicalSectorSize};
    if (!ranges.front().Overlaps(kSector) || file_->IsHole(kSector)) return file_->Read(ranges);
    return MakeReadyFuture<Result<Payload>>(MakeError(ErrorCode::kIoError, "EIO"));
  }
  Future<Result<>> WriteDurably(std::vector<WritePiece> pieces) override {
    return file_->WriteDurably(std::move(pieces));
  }
  Future<Result<>> Discard(ByteRange range) override { return file_->Discard(range); }
  bool IsHole(ByteRange range) const override { return file_->IsHole(range); }

 private:
  std::unique_ptr<File> file_;
};

class FailedSyncJournalTest : public MetadataJournalTest, public Storage {
 public:
  Result<std::unique_ptr<File>> OpenFile(const std::string& name, uint64_t size) override {
    return std::make_unique<FailedSyncFile>(storage.OpenFile(name, size).value());
  }
};

TEST_F(FailedSyncJournalTest, UnreadableSectorLosesOnlyItsFrame) {
  MetadataJournal journal = OpenJournal();
  for (const char* key : {"a", "b", "c"}) AppendValue(journal, key, {.revision = 1, .value = "x"});
  const Result<MetadataJournal> opened = world.RunToCompletion(MetadataJournal::Open(*this));
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->snapshot().values().size(), 2);
  EXPECT_TRUE(opened->is_damaged());
}

}  // namespace
}  // namespace spindown

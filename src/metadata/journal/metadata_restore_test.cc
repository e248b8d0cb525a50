#include "metadata/journal/metadata_restore.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/cluster_record.h"
#include "metadata/feature_level.h"
#include "metadata/journal/boot_intent.h"
#include "metadata/journal/discarded_volumes.h"
#include "metadata/journal/known_nodes.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

using testing::HasSubstr;

constexpr size_t kBackup = 0;

// `sources` holds a backup, and then the journals of nodes 1 and 2 at the index of their ID.
class MetadataRestoreTest : public testing::Test {
 protected:
  MetadataRestoreTest() {
    AddRecord(kBackup, "", ClusterRecord{.id = 9});
    for (const NodeId node : {1, 2}) {
      sources[node].source_node = node;
      AddRecord(kBackup, node, NodeRecord{.id = node, .boot_id = 1});
      AddRecord(node, node, NodeRecord{.id = node, .boot_id = 1});
    }
  }

  template <typename Record, typename Id>
  void AddRecord(size_t source, Id id, const Record& record, Revision revision = 1,
                 uint64_t generation = 0) {
    sources[source].snapshot.Merge(MakeKey<Record>(id),
                                   {generation, revision, EncodeRecord(record)});
  }

  Result<> Restore(const MergeOptions& options = {}) {
    const Result<RestoredMetadata> merged = MergeForRestore(sources, options);
    if (!merged) return ForwardError(merged);
    warnings = merged->warnings;
    return world.RunToCompletion(WriteRestoredMetadata(metadata, merged->snapshot));
  }

  template <typename Record, typename Id>
  Record GetRestored(Id id) {
    return world.RunToCompletion(GetRecord<Record>(metadata, id)).value().record;
  }

  template <typename Record>
  size_t CountRestored() {
    return world.RunToCompletion(ListRecords<Record>(metadata)).value().size();
  }

  // Only a record of a volume names `boot_id` of node 2.
  void ExpectOutdatedJournal(BootId boot_id) {
    const Result<> restored = Restore();
    ASSERT_FALSE(restored);
    EXPECT_THAT(restored.error().message, HasSubstr("node n02"));
    ASSERT_TRUE(Restore({.nodes_without_journal = {2}}));
    EXPECT_GT(GetRestored<NodeRecord>(2).boot_id, boot_id);
    EXPECT_GT(GetRestored<NodeRecord>(2).unplanned_boot_id, boot_id);
  }

  std::array<SnapshotFrame, 3> sources;
  std::vector<std::string> warnings;
  VirtualWorld world{1};
  VirtualProcess process{world, "cli:1"};
  MemoryMetadataServer server{world};
  MemoryMetadataStore metadata{server, process};
};

TEST_F(MetadataRestoreTest, RefusesTheFeatureLevelOfALaterRelease) {
  AddRecord(kBackup, "", FeatureLevelRecord{kSupportedFeatureLevel + 1});
  EXPECT_TRUE(HasError(Restore(), ErrorCode::kUnsupportedVersion));
}

TEST_F(MetadataRestoreTest, GenerationTakesPrecedenceOverRevision) {
  AddRecord(kBackup, 1, EpochRecord{.id = 1, .epoch = 1}, 900);
  AddRecord(1, 1, EpochRecord{.id = 1, .epoch = 3}, 8, 1);
  AddRecord(2, 1, EpochRecord{.id = 1, .epoch = 2}, 5, 1);
  AddRecord(kBackup, 1, VolumeRecord{.id = 1, .name = "share"});
  ASSERT_TRUE(Restore());
  EXPECT_EQ(GetRestored<EpochRecord>(1).epoch, 3 + 256);
  EXPECT_EQ(GetRestored<EpochPageRecord>(0).epochs.at(1), 3 + 256);
  EXPECT_EQ(GetRestored<RestoreRecord>("").generation, 2);
}

TEST_F(MetadataRestoreTest, VolumeWhoseResizeIsOnlyInItsStateKeepsItsEarlierRuns) {
  AddRecord(1, 1,
            VolumeRecord{.id = 1, .name = "share", .size = kMiB, .runs = {{{0, kMiB}, {{1, 0}}}}});
  AddRecord(2, 1,
            VolumeState{.id = 1,
                        .next_home_id = 3,
                        .runs = {{.homes = {{1, {1, 0}}}}, {.homes = {{2, {1, 0}}}}}});
  ASSERT_TRUE(Restore());
  ASSERT_EQ(CountRestored<VolumeRecord>(), 1);
  EXPECT_EQ(GetRestored<VolumeState>(1).runs.size(), 1);
  EXPECT_TRUE(GetRestored<VolumeRecord>(1).skipped_home_ids.Contains(2));
  EXPECT_THAT(warnings, testing::Contains(HasSubstr("last resize")));
}

TEST_F(MetadataRestoreTest, DeletedVolumesStayDeletedAndTheirIdsAreNotReused) {
  AddRecord(kBackup, 1, VolumeRecord{.id = 1, .name = "reused"});
  AddRecord(kBackup, 3, VolumeRecord{.id = 3, .name = "deleted"});
  AddRecord(kBackup, "deleted", VolumeNameRecord{"deleted", 3});
  AddRecord(1, 2, VolumeRecord{.id = 2, .name = "reused"});
  AddRecord(1, "", DeletedVolumesRecord{{{{1, 1}}}});
  sources[2].snapshot.Merge(MakeKey<EpochRecord>(3), {});  // As release 0.1.0 journaled it.
  ASSERT_TRUE(Restore());
  EXPECT_EQ(CountRestored<VolumeRecord>(), 1);
  EXPECT_EQ(CountRestored<VolumeNameRecord>(), 1);
  EXPECT_EQ(GetRestored<VolumeNameRecord>("reused").id, 2);
  EXPECT_EQ(GetRestored<VolumeCounterRecord>("").last_id, 3 + 131072);
  EXPECT_TRUE(GetRestored<DeletedVolumesRecord>("").ids.Contains(3));
}

TEST_F(MetadataRestoreTest, VolumeWhoseNameWasReusedIsKeptWithoutARecordOfItsDeletion) {
  AddRecord(kBackup, 1, VolumeRecord{.id = 1, .name = "reused"});
  AddRecord(1, 2, VolumeRecord{.id = 2, .name = "reused"});
  ASSERT_TRUE(Restore());
  EXPECT_EQ(GetRestored<VolumeNameRecord>("reused").id, 2);
  EXPECT_THAT(warnings, testing::ElementsAre(HasSubstr(GetRestored<VolumeRecord>(1).name)));
}

TEST_F(MetadataRestoreTest, StateWithoutAVolumeRecordIsNeitherReusedNorDeleted) {
  AddRecord(1, 7, VolumeState{.id = 7});
  ASSERT_TRUE(Restore());
  EXPECT_EQ(CountRestored<VolumeState>(), 0);
  EXPECT_GE(GetRestored<VolumeCounterRecord>("").last_id, 7);
  EXPECT_FALSE(GetRestored<DeletedVolumesRecord>("").ids.Contains(7));
  EXPECT_THAT(warnings, testing::ElementsAre(HasSubstr("unlisted list")));
}

TEST_F(MetadataRestoreTest, NodeThatOnlyAVolumeMentionsNeedsAJournalAndGetsARecord) {
  AddRecord(1, 1, VolumeRecord{.id = 1, .name = "share", .runs = {{.disks = {{1, 0}, {6, 3}}}}});
  EXPECT_THAT(Restore().error().message, HasSubstr("node n06"));
  ASSERT_TRUE(Restore({.removed_nodes = {6}}));
  EXPECT_TRUE(GetRestored<NodeRecord>(6).is_removed);
  EXPECT_EQ(GetRestored<NodeRecord>(6).disk_count, 4);
}

TEST_F(MetadataRestoreTest, CheckpointNamesTheNodesThatJoinedOrLeftAfterTheBackup) {
  AddRecord(1, "", CheckpointRecord{.nodes = {{{1, 4}}}, .removed_nodes = {{{3, 3}}}});
  EXPECT_THAT(Restore().error().message, HasSubstr("node n04 is missing"));
  ASSERT_TRUE(Restore({.nodes_without_journal = {4}}));
  EXPECT_TRUE(GetRestored<NodeRecord>(3).is_removed);
  EXPECT_FALSE(GetRestored<NodeRecord>(4).is_removed);
}

TEST_F(MetadataRestoreTest, NodeThatAnyJournalKnowsNeedsAJournal) {
  AddRecord(1, "", KnownNodesRecord{{{{1, 3}}}}, 1);
  AddRecord(2, "", KnownNodesRecord{{{{1, 2}}}}, 2);
  const Result<> restored = Restore();
  ASSERT_FALSE(restored);
  EXPECT_THAT(restored.error().message, HasSubstr("node n03 is missing"));
  ASSERT_TRUE(Restore({.nodes_without_journal = {3}}));
  EXPECT_EQ(CountRestored<KnownNodesRecord>(), 0);
}

TEST_F(MetadataRestoreTest, MissingJournalRequiresRemovalOfItsNode) {
  sources[2] = {};
  EXPECT_THAT(Restore().error().message, HasSubstr("node n02"));
  ASSERT_TRUE(Restore({.removed_nodes = {2}}));
  EXPECT_TRUE(GetRestored<NodeRecord>(2).is_removed);
}

TEST_F(MetadataRestoreTest, NodeWithoutAJournalDoesNotCountAsPoweredOff) {
  sources[2] = {};
  AddRecord(kBackup, 2, NodeRecord{.id = 2, .boot_id = 1, .power_state = NodePowerState::kOff}, 9);
  ASSERT_TRUE(Restore({.nodes_without_journal = {2}}));
  EXPECT_EQ(GetRestored<NodeRecord>(2).power_state, NodePowerState::kOn);
}

TEST_F(MetadataRestoreTest, FlagAppliesToAJournalThatAppearsCurrent) {
  ASSERT_TRUE(Restore({.nodes_without_journal = {2}}));
  EXPECT_EQ(GetRestored<NodeRecord>(1).boot_id, 1);
  EXPECT_EQ(GetRestored<NodeRecord>(2).boot_id, 1 + 65536);
}

TEST_F(MetadataRestoreTest, LogsOfANodeWithoutAJournalCountAsReset) {
  sources[2] = {};
  ASSERT_TRUE(Restore({.nodes_without_journal = {2}}));
  EXPECT_THAT(GetRestored<NodeRecord>(1).log_reset_boot_ids, testing::ElementsAre(0));
  EXPECT_THAT(GetRestored<NodeRecord>(2).log_reset_boot_ids, testing::ElementsAre(1 + 65536));
}

TEST_F(MetadataRestoreTest, UnreadableHomeIsRetainedIfItsSourceIsLostWithTheManager) {
  AddRecord(1, 1, VolumeRecord{.id = 1, .name = "share", .runs = {{}, {}}});
  AddRecord(1, 1, EpochRecord{.id = 1, .manager = 2});
  VolumeState state{.id = 1, .next_home_id = 5};
  state.runs = {{.homes = {{1, {2, 0}}, {2, {1, 0}}}}, {.homes = {{3, {1, 0}}, {4, {2, 0}}}}};
  for (RunState& run : state.runs) run.homes[1].is_readable = false;
  AddRecord(1, 1, state);
  sources[2] = {};
  ASSERT_TRUE(Restore({.removed_nodes = {2}}));
  EXPECT_TRUE(GetRestored<VolumeRecord>(1).skipped_home_ids.Contains(2));
  EXPECT_FALSE(GetRestored<VolumeRecord>(1).skipped_home_ids.Contains(4));
}

TEST_F(MetadataRestoreTest, RackLabelComesFromTheJournalOfAPeer) {
  AddRecord(1, 3, NodeRecord{.id = 3, .rack = "r3", .boot_id = 1});
  EXPECT_THAT(Restore().error().message, HasSubstr("node n03 is missing"));
  ASSERT_TRUE(Restore({.nodes_without_journal = {3}}));
  EXPECT_EQ(GetRestored<NodeRecord>(3).rack, "r3");
}

TEST_F(MetadataRestoreTest, OldBackupGivesUpNoCopy) {
  AddRecord(kBackup, 1,
            NodeRecord{.id = 1, .boot_id = 1, .is_removal_pending = true, .destroyed_disks = {0}},
            2);
  ASSERT_TRUE(Restore());
  EXPECT_FALSE(GetRestored<NodeRecord>(1).is_removal_pending);
  EXPECT_TRUE(GetRestored<NodeRecord>(1).destroyed_disks.empty());
}

TEST_F(MetadataRestoreTest, BootIdWithAnIntentButNoNodeRecordIsNotReused) {
  AddRecord(kBackup, 2, NodeRecord{.id = 2, .boot_id = 1, .power_state = NodePowerState::kOff}, 9);
  AddRecord(2, 2, BootIntentRecord{.boot_id = 3});
  ASSERT_TRUE(Restore());
  const auto node = GetRestored<NodeRecord>(2);
  EXPECT_EQ(node.boot_id, 3);
  EXPECT_EQ(node.unplanned_boot_id, 3);
  EXPECT_EQ(node.power_state, NodePowerState::kOn);
}

TEST_F(MetadataRestoreTest, JournalFromAnEarlierBootIsRejected) {
  AddRecord(1, 2, NodeRecord{.id = 2, .boot_id = 2}, 5);
  EXPECT_THAT(Restore().error().message, HasSubstr("node n02"));
}

TEST_F(MetadataRestoreTest, StreamExposesAJournalFromAnEarlierBoot) {
  VolumeState state{.id = 1};
  state.streams.emplace_back().members = {{{{1, 0}, 1}, {{2, 0}, 2}}};
  AddRecord(1, 1, state);
  ExpectOutdatedJournal(2);
}

TEST_F(MetadataRestoreTest, HomeExposesAJournalFromAnEarlierBoot) {
  VolumeState state{.id = 1};
  state.runs.emplace_back().homes.push_back({.disk = {2, 0}, .verified_boot_id = 2});
  AddRecord(1, 1, state);
  ExpectOutdatedJournal(2);
}

TEST_F(MetadataRestoreTest, EpochExposesAJournalFromBeforeAnEarlierRestore) {
  AddRecord(1, 1, EpochRecord{.id = 1, .manager = 2, .manager_boot_id = 65540});
  ExpectOutdatedJournal(65540);
}

TEST_F(MetadataRestoreTest, BackupOfAnotherClusterIsRejected) {
  AddRecord(1, "", ClusterRecord{.id = 10});
  EXPECT_THAT(Restore().error().message, HasSubstr("2 clusters"));
}

TEST_F(MetadataRestoreTest, ManyKeysSpanTransactionsAndOnlyFillAnEmptyStore) {
  for (VolumeId id = 1; id <= 300; ++id) {
    AddRecord(1, id, VolumeRecord{.id = id, .name = std::to_string(id)});
  }
  ASSERT_TRUE(Restore());
  EXPECT_EQ(CountRestored<EpochRecord>(), 300);
  EXPECT_TRUE(HasError(Restore(), ErrorCode::kAlreadyExists));
}

TEST_F(MetadataRestoreTest, VolumeThatThePreviousRestoreLackedIsOmittedOnlyIfItWasDiscarded) {
  const auto add_volume = [&](VolumeId id, const char* name, NodeId node, uint64_t generation) {
    AddRecord(1, id, VolumeRecord{.id = id, .name = name, .runs = {{{0, kMiB}, {{node, 0}}}}}, 1,
              generation);
  };
  add_volume(1, "restored", 1, 0);
  add_volume(2, "discarded", 1, 0);
  add_volume(3, "unlisted", 1, 0);
  add_volume(4, "unsearched", 2, 0);
  add_volume(5, "created-later", 1, 1);
  AddRecord(1, "", RestoredVolumesRecord{1, {{{1, 1}}}}, 1, 1);
  AddRecord(1, 1, UnlistedDataRecord{1, 1, {{.key = {2}, .is_discarded = true}, {.key = {3}}}}, 1,
            1);
  ASSERT_TRUE(Restore());
  EXPECT_EQ(CountRestored<VolumeRecord>(), 4);
  EXPECT_THAT(warnings, testing::ElementsAre(HasSubstr("volume discarded is omitted")));
}

TEST_F(MetadataRestoreTest, VolumeWithALogOrAHomeOnAnUnsearchedNodeIsNotOmitted) {
  for (const VolumeId id : {1, 2}) {
    AddRecord(1, id,
              VolumeRecord{.id = id, .name = std::to_string(id), .runs = {{{0, kMiB}, {{1, 0}}}}});
  }
  VolumeState logged{.id = 1};
  logged.streams.emplace_back().members = {{{{1, 0}, 1}, {{2, 0}, 1}}};
  AddRecord(1, 1, logged);
  AddRecord(1, 2, VolumeState{.id = 2, .runs = {{.homes = {{1, {2, 0}}}}}});
  AddRecord(1, "", RestoredVolumesRecord{1}, 1, 1);
  AddRecord(1, 1, UnlistedDataRecord{1, 1}, 1, 1);
  ASSERT_TRUE(Restore());
  EXPECT_EQ(CountRestored<VolumeRecord>(), 2);
}

}  // namespace
}  // namespace spindown
